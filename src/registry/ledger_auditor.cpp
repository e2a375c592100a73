#include "registry/ledger_auditor.hpp"

#include <ranges>

namespace skylease::registry {
namespace {

constexpr Duration page_interval = 100ms;
/// Repairs yield to a burst of requests.
constexpr Duration burst_page_interval = 1s;
constexpr std::size_t min_burst_user_count = 5000;
constexpr Duration pass_interval = 500ms;
constexpr int rows_per_sweep_step = 2000;

}  // namespace

Duration LedgerAuditor::get_page_interval() const {
  return environment_.table.get_pending_users().size() < min_burst_user_count ? page_interval
                                                                              : burst_page_interval;
}

void LedgerAuditor::handle_timer() {
  const CustomerTable::RangeMap& ranges = environment_.table.get_ranges();
  if (ranges.empty()) return;
  for (const RegionId region : regions_.list_regions()) {
    RegionAudit& audit = audits_.try_emplace(region, RegionAudit{{regions_, region}}).first->second;
    if (environment_.get_time() < audit.next_page_time) continue;
    audit.next_page_time = environment_.get_time() + get_page_interval();
    audit.scanner.read_next_page(
        make_ledger_scan(std::views::values(ranges)),
        std::bind_front(&LedgerAuditor::handle_page, this, region, std::ref(audit)));
  }
  continue_sweep();
}

void LedgerAuditor::continue_sweep() {
  if (environment_.get_time() < next_sweep_time_) return;
  next_sweep_time_ = environment_.get_time() + get_page_interval();
  // The first pass that ends in a round can have begun before it.
  const bool has_pass =
      std::ranges::any_of(audits_, [](const auto& entry) { return entry.second.pass_count >= 2; });
  if (!swept_round_ && has_pass &&
      std::ranges::all_of(regions_.list_regions(), [this](RegionId region) {
        return audits_.at(region).pass_count >= 2 || !regions_.has_leader(region);
      })) {
    swept_round_ = std::exchange(round_, {environment_.table.get_cursor().revision()});
    next_swept_user_ = 0;
    for (auto& [region, audit] : audits_) {
      if (std::exchange(audit.pass_count, 0) >= 2) swept_round_->read_regions.insert(region);
    }
  }
  const customer::CustomerRows& rows = environment_.table.get_rows();
  for (int count = 0; swept_round_ && count < rows_per_sweep_step; ++count) {
    const std::optional<UserId> user = rows.find_next_user(next_swept_user_, UINT32_MAX);
    if (!user) return swept_round_.reset();
    next_swept_user_ = to_index(*user) + 1;
    if (swept_round_->served_users.contains(*user)) continue;
    const wire::Customer row = *rows.find_row(*user);
    if (row.phase() == wire::Customer::ADMITTED && row.revision() <= swept_round_->start_revision &&
        swept_round_->read_regions.contains(to_id<RegionId>(row.region())))
      driver_.verify_admission(row);
  }
}

void LedgerAuditor::handle_page(RegionId region, RegionAudit& audit, const wire::RegionReply& page,
                                bool is_last) {
  for (const wire::ScannedEntry& entry : page.entries()) {
    const auto user = to_id<UserId>(entry.user());
    const wire::IdentifierRange* const range = environment_.table.find_range(entry.user());
    if (!range) continue;
    if (environment_.table.get_rows().contains(user)) {
      round_.served_users.insert(user);
      driver_.compare_entry(region, user, entry.decision().sequence());
      continue;
    }
    audit.next_users_without_row.insert(user);
    if (entry.user() < range->next_user()) continue;
    wire::RegistryOperation operation;
    *operation.mutable_range() = *range;
    operation.mutable_range()->set_next_user(entry.user() + 1);
    proposals_.propose_operation(std::move(operation));
  }
  if (!is_last) return;
  ++audit.pass_count;
  audit.users_without_row = std::exchange(audit.next_users_without_row, {});
  audit.next_page_time = environment_.get_time() + pass_interval;
}

std::size_t LedgerAuditor::count_users_without_row() const {
  std::size_t count = 0;
  for (const auto& [region, audit] : audits_) count += audit.users_without_row.size();
  return count;
}

std::vector<UserId> LedgerAuditor::list_users_without_row(std::size_t max_count) const {
  std::vector<UserId> users;
  for (const auto& [region, audit] : audits_) {
    for (auto next = audit.users_without_row.begin();
         next != audit.users_without_row.end() && users.size() < max_count; ++next) {
      users.push_back(*next);
    }
  }
  return users;
}

}  // namespace skylease::registry
