#include "scheduler/minimum_split.hpp"

namespace skylease::scheduler {
namespace {

std::optional<MinimumSplit> fill_beams(const UserState& user, std::span<const Candidate> candidates,
                                       bool uses_avoided_nodes, int slack_units) {
  MinimumSplit parts;
  // An access node rejects a reservation that takes the failure headroom of other minimums.
  const auto get_free_units = [&](const Candidate& candidate) {
    return candidate.free_floor_units - slack_units -
           (candidate.load ? candidate.load->get_headroom_units() : 0);
  };
  const auto get_free_rate_bps = [&](const Candidate& candidate) {
    const bool is_used = std::ranges::any_of(
        parts, [&](const FloorPart& part) { return part.candidate->node == candidate.node; });
    return candidate.score > 0 && !is_used && (uses_avoided_nodes || !candidate.avoided)
               ? std::int64_t{get_free_units(candidate)} *
                     get_unit_rate_bps(candidate.cqi, candidate.bandwidth)
               : 0;
  };
  for (std::int64_t missing_bps = user.terms.min_rate_bps; missing_bps > 0;) {
    const auto best = std::ranges::max_element(candidates, {}, get_free_rate_bps);
    if (best == candidates.end() || get_free_rate_bps(*best) <= 0 ||
        parts.size() == user.terms.max_links) {
      return std::nullopt;
    }
    const auto floor_units = static_cast<int>(std::min<std::int64_t>(
        get_required_units(missing_bps, best->cqi, best->bandwidth), get_free_units(*best)));
    parts.push_back({&*best, floor_units});
    missing_bps -= std::int64_t{floor_units} * get_unit_rate_bps(best->cqi, best->bandwidth);
  }
  return parts;
}

}  // namespace

std::optional<MinimumSplit> find_split(const UserState& user,
                                       std::span<const Candidate> candidates) {
  // The planner does not know the headroom that other regions have reserved.
  for (const int slack_units : {floor_slack_units, 0}) {
    if (auto split = fill_beams(user, candidates, /*uses_avoided_nodes=*/false, slack_units))
      return split;
  }
  return fill_beams(user, candidates, /*uses_avoided_nodes=*/true, 0);
}

}  // namespace skylease::scheduler
