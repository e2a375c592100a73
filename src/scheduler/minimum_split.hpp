// Divides one minimum among beams, where no beam has room for it.
#pragma once

#include <boost/container/static_vector.hpp>
#include <optional>
#include <span>

#include "scheduler/candidates.hpp"

namespace skylease::scheduler {

/// Fade margins and dedicated copies leave this much of a beam for minimums that must move there.
inline constexpr int floor_slack_units = units_per_beam / 10;

struct FloorPart {
  const Candidate* candidate = nullptr;
  int floor_units = 0;  ///< At `candidate->cqi`, so without a fade margin.
};

/// Floors on different access nodes that together carry a minimum.
using MinimumSplit = boost::container::static_vector<FloorPart, max_links_per_user>;

/// Splits the minimum over the beams with the most room, and over avoided access nodes only if the
/// others do not suffice. `candidates` have scores.
std::optional<MinimumSplit> find_split(const UserState& user,
                                       std::span<const Candidate> candidates);

}  // namespace skylease::scheduler
