#include "customer/decisions.hpp"

#include "customer/wire_terms.hpp"

namespace skylease::customer {

wire::Decision encode_decision(const Answer& answer) {
  wire::Decision decision;
  decision.set_sequence(answer.sequence);
  decision.set_kind(to_index(answer.kind));
  decision.set_reason(to_index(answer.reason));
  *decision.mutable_terms() = to_wire_terms(answer.terms);
  decision.set_retry_after_ms(answer.retry_after_ms);
  decision.set_destination_region(to_index(answer.region));
  if (answer.token) append_row(*decision.mutable_token(), *answer.token);
  decision.set_change_refusal(to_index(answer.change_refusal));
  return decision;
}

Answer decode_decision(UserId user, const wire::Decision& decision) {
  const auto tokens = decode_rows<AdmissionToken>(decision.token());
  return {.user = user,
          .sequence = decision.sequence(),
          .kind = get_kind(decision),
          .reason = to_id<AdmissionReason>(decision.reason()),
          .terms = to_service_terms(decision.terms()),
          .retry_after_ms = decision.retry_after_ms(),
          .region = to_id<RegionId>(decision.destination_region()),
          .token = tokens && !tokens->empty() ? std::optional(tokens->front()) : std::nullopt,
          .change_refusal = to_id<AdmissionReason>(decision.change_refusal())};
}

}  // namespace skylease::customer
