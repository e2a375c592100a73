// The answers of a Downlink, together with their tokens.
#pragma once

#include "protocol/messages.pb.h"
#include "protocol/rows.hpp"

namespace skylease {

/// Returns the number of bytes that the answer and its token take on the wire.
std::size_t append_answer(wire::Downlink& downlink, const Answer& answer);
/// Returns nothing if a row is malformed, or a token belongs to no answer.
std::optional<std::vector<Answer>> decode_answers(const wire::Downlink& downlink);

}  // namespace skylease
