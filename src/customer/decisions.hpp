// Converts between a region's `Answer` and the `Decision` that the registry stores.
#pragma once

#include "customer/customer.pb.h"
#include "protocol/rows.hpp"

namespace skylease::customer {

wire::Decision encode_decision(const Answer& answer);
Answer decode_decision(UserId user, const wire::Decision& decision);

inline AnswerKind get_kind(const wire::Decision& decision) {
  return to_id<AnswerKind>(decision.kind());
}

}  // namespace skylease::customer
