// The answers of a Downlink, together with their tokens.
#pragma once

#include <functional>
#include <span>

#include "core/random.hpp"
#include "core/timing.hpp"
#include "protocol/messages.pb.h"
#include "protocol/rows.hpp"

namespace skylease {

/// The retry delay of a `commit_timeout` lies in this range, unless its sender is overloaded.
inline constexpr Duration min_timeout_retry_delay = 500ms;
inline constexpr Duration max_timeout_retry_delay = 2s;
/// The request can still commit and get units, whose acknowledgement can be late or lost. Even
/// under overload, the terminal therefore asks again before those units would count as leaked.
inline constexpr Duration max_overload_retry_delay = 3600ms;
inline constexpr Duration leak_deadline = 5s;
static_assert(fits_deadline(max_overload_retry_delay + epoch_duration, leak_deadline));

/// Returns a `commit_timeout`. It decides nothing: the terminal sends `sequence` again.
/// `backoff_factor` lengthens the retry delay, up to `max_overload_retry_delay`.
Answer make_timeout_refusal(UserId user, std::uint32_t sequence, Random& random,
                            std::uint32_t backoff_factor = 1);

/// Passes `send` the downlinks of term 0 that carry `answers`, which are to overdue requests.
void split_answers(RegionId region, TerminalHostId host, std::span<const Answer> answers,
                   const std::function<void(wire::Message&)>& send);
/// Returns the number of bytes that the answer and its token take on the wire.
std::size_t append_answer(wire::Downlink& downlink, const Answer& answer);
/// Returns nothing if a row is malformed, or a token belongs to no answer.
std::optional<std::vector<Answer>> decode_answers(const wire::Downlink& downlink);

}  // namespace skylease
