#include "protocol/answers.hpp"

namespace skylease {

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
