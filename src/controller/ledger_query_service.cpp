#include "controller/ledger_query_service.hpp"

namespace skylease::controller {
namespace {

/// No row is added to an answer of this size.
constexpr std::size_t answer_budget_bytes = 800;
/// About 1 ms of the leader's time.
constexpr std::uint64_t max_user_count = 50'000;

}  // namespace

wire::LedgerAnswer list_minimums(const Ledger& ledger, std::uint32_t first_user,
                                 std::uint32_t end_user) {
  wire::LedgerAnswer answer;
  end_user = std::min<std::uint64_t>(end_user, first_user + max_user_count);
  std::uint32_t user = first_user;
  for (std::size_t byte_count = 0; user < end_user && byte_count < answer_budget_bytes; ++user) {
    const LedgerEntry* const entry = ledger.find_entry(to_id<UserId>(user));
    if (entry && entry->is_served() && entry->terms.min_rate_bps > 0)
      byte_count += append_row(*answer.mutable_minimums(), *entry);
  }
  answer.set_next_user(user);
  return answer;
}

}  // namespace skylease::controller
