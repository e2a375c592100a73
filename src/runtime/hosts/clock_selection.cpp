#include "runtime/hosts/clock_selection.hpp"

#include <algorithm>

#include "core/timing.hpp"

namespace skylease::runtime {
namespace {

/// Twice the error that the clock of a node can have and still be confirmed.
constexpr Duration max_clock_difference = 500ms;

constexpr Duration max_ignored_error = 2ms;
/// A larger error is no drift. It can be that of a machine that started alone with a wrong clock.
constexpr Duration max_error_without_majority = 10s;

/// Returns the error that `ahead_count` clocks that are ahead prove, or `behind_count` others.
Duration find_proven_error(std::vector<ClockBounds> clocks, std::size_t ahead_count,
                           std::size_t behind_count) {
  if (behind_count > clocks.size()) return {};
  std::ranges::sort(clocks, std::greater(), &ClockBounds::low);
  if (const ClockBounds& ahead = clocks[ahead_count - 1]; ahead.low > max_ignored_error)
    return ahead.low + ahead.min_delay;
  std::ranges::sort(clocks, {}, &ClockBounds::high);
  const ClockBounds& behind = clocks[behind_count - 1];
  return behind.high < -max_ignored_error ? behind.high - behind.min_delay : Duration::zero();
}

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

Duration estimate_clock_error(const std::vector<std::optional<ClockBounds>>& clocks,
                              std::size_t host_count) {
  std::vector<ClockBounds> answers;
  for (const std::optional<ClockBounds>& clock : clocks) {
    if (clock) answers.push_back(*clock);
  }
  if (answers.empty()) return {};
  Duration error = find_proven_error(answers, (answers.size() + 1) / 2, answers.size() / 2 + 1);
  if (answers.size() % 2 == 0 && error <= max_clock_error) {
    std::vector<ClockBounds> votes = answers;
    votes.push_back(answers.front());
    error = find_proven_error(votes, votes.size() / 2 + 1, votes.size() / 2 + 1);
  }
  if (std::chrono::abs(error) <= max_error_without_majority) return error;
  const std::size_t majority_count =
      std::max({clocks.size() / 2 + 1, (host_count + 1) / 2, std::size_t{2}});
  return find_proven_error(answers, majority_count, majority_count);
}

}  // namespace skylease::runtime
