#include "runtime/hosts/clock_selection.hpp"

#include <algorithm>

namespace skylease::runtime {
namespace {

/// Twice the error that the clock of a node can have and still be confirmed.
constexpr Duration max_clock_difference = 500ms;

bool do_clocks_agree(const ClockEstimate& first, const ClockEstimate& second) {
  return std::chrono::abs(first.offset - second.offset) <=
         max_clock_difference + (first.round_trip + second.round_trip) / 2;
}

std::ptrdiff_t count_votes(const ClockEstimates& estimates, const ClockEstimate& clock) {
  return std::ranges::count_if(estimates, [&](const std::optional<ClockEstimate>& other) {
    return other && other->is_in_use && do_clocks_agree(clock, *other);
  });
}

}  // namespace

std::size_t select_clock_source(const ClockEstimates& estimates) {
  const auto get_rank = [&](const std::optional<ClockEstimate>& clock) {
    if (!clock || !clock->is_in_use) return std::pair(std::ptrdiff_t{clock ? 0 : -1}, 0us);
    return std::pair(count_votes(estimates, *clock), -std::chrono::abs(clock->offset));
  };
  const ClockEstimate best = std::ranges::max_element(estimates, {}, get_rank)->value();
  const auto first = std::ranges::find_if(estimates, &std::optional<ClockEstimate>::has_value);
  // A machine that has started alone runs on its own wall clock.
  const std::ptrdiff_t vote_count = count_votes(estimates, best);
  const bool is_established = vote_count >= 2 && 2 * vote_count >= std::ssize(estimates);
  if (const ClockEstimate first_clock = first->value();
      !is_established && !first_clock.is_in_use && !do_clocks_agree(best, first_clock))
    return first - estimates.begin();
  return std::ranges::find_if(estimates,
                              [&](const std::optional<ClockEstimate>& clock) {
                                return clock && clock->is_in_use == best.is_in_use &&
                                       do_clocks_agree(best, *clock);
                              }) -
         estimates.begin();
}

bool is_clock_outvoted(const ClockEstimates& estimates) {
  const ClockEstimate source = estimates[select_clock_source(estimates)].value();
  return !do_clocks_agree(source, {}) && 2 * count_votes(estimates, source) > std::ssize(estimates);
}

}  // namespace skylease::runtime
