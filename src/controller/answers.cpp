#include "controller/answers.hpp"

#include "protocol/answers.hpp"

namespace skylease::controller {
namespace {

constexpr double min_retry_after_ms = 5'000;
constexpr double max_retry_after_ms = 20'000;

std::uint32_t draw_retry_after_ms(Random& random) {
  return static_cast<std::uint32_t>(random.draw_uniform(min_retry_after_ms, max_retry_after_ms));
}

}  // namespace

Answer make_ledger_answer(const LedgerEntry& entry, Random& random) {
  Answer answer{entry.user, entry.sequence, AnswerKind::admitted, entry.reason, entry.terms};
  answer.change_refusal = entry.change_refusal;
  if (entry.state == LedgerState::refused) {
    answer.kind = AnswerKind::refused;
    answer.retry_after_ms = draw_retry_after_ms(random);
  } else if (entry.state == LedgerState::released) {
    answer.kind = AnswerKind::released;
  } else if (entry.state == LedgerState::transferred) {
    answer.kind = AnswerKind::redirected;
    answer.region = entry.destination;
  }
  return answer;
}

Answer make_leader_answer(const LedgerEntry& entry, const TokenKey& key, Epoch epoch,
                          Random& random) {
  Answer answer = make_ledger_answer(entry, random);
  if (answer.kind != AnswerKind::admitted) return answer;
  const auto expiry_epoch = static_cast<std::uint32_t>(epoch + token_lifetime / epoch_duration);
  answer.token = sign_token(key, {entry.user, entry.sequence, entry.terms.min_rate_bps,
                                  entry.admission_epoch, expiry_epoch, entry.terms.priority});
  return answer;
}

}  // namespace skylease::controller
