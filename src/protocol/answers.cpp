#include "protocol/answers.hpp"

namespace skylease {

Answer make_timeout_refusal(UserId user, std::uint32_t sequence, Random& random,
                            std::uint32_t backoff_factor) {
  const Duration max_delay =
      std::min<Duration>(backoff_factor * max_timeout_retry_delay, max_overload_retry_delay);
  const Duration min_delay =
      std::min<Duration>(backoff_factor * min_timeout_retry_delay, max_delay);
  const double delay_ms =
      random.draw_uniform(1000 * to_seconds(min_delay), 1000 * to_seconds(max_delay));
  return {.user = user,
          .sequence = sequence,
          .kind = AnswerKind::refused,
          .reason = AdmissionReason::commit_timeout,
          .retry_after_ms = static_cast<std::uint32_t>(delay_ms)};
}

void split_answers(RegionId region, TerminalHostId host, std::span<const Answer> answers,
                   const std::function<void(wire::Message&)>& send) {
  wire::Message message;
  wire::Downlink& downlink = *message.mutable_downlink();
  downlink.set_region(to_index(region));
  downlink.set_terminal_host(to_index(host));
  for (auto next = answers.begin(); next != answers.end();) {
    for (std::size_t byte_count = 0; next != answers.end() && byte_count < row_budget_bytes;) {
      byte_count += append_answer(downlink, *next++);
    }
    send(message);
    downlink.clear_answers();
    downlink.clear_tokens();
  }
}

std::size_t append_answer(wire::Downlink& downlink, const Answer& answer) {
  return append_row(*downlink.mutable_answers(), answer) +
         (answer.token ? append_row(*downlink.mutable_tokens(), *answer.token) : 0);
}

std::optional<std::vector<Answer>> decode_answers(const wire::Downlink& downlink) {
  auto answers = decode_rows<Answer>(downlink.answers());
  const auto tokens = decode_rows<AdmissionToken>(downlink.tokens());
  if (!answers || !tokens) return std::nullopt;
  auto token = tokens->begin();
  for (Answer& answer : *answers) {
    if (token != tokens->end() && answer.kind == AnswerKind::admitted &&
        answer.user == token->user && answer.sequence == token->sequence) {
      answer.token = *token++;
    }
  }
  if (token != tokens->end()) return std::nullopt;
  return answers;
}

}  // namespace skylease
