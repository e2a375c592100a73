// One epoch's allocation, relaxed: units are divisible and a user may use any number of beams.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <vector>

#include "core/identifiers.hpp"
#include "core/resources.hpp"

namespace skylease::bounds {

/// A beam that can serve a user, and the highest modulation that it supports (at least 1).
struct BeamOption {
  AccessNodeId node{};
  BeamIndex beam = 0;
  Cqi cqi = 0;
  Bandwidth bandwidth;
  std::uint8_t beams_per_node = default_beam_count;  ///< The same in all options of a problem.

  /// Returns an index that is unique among the beams of all access nodes.
  std::uint32_t get_beam_key() const { return to_index(node) * beams_per_node + beam; }
  auto operator<=>(const BeamOption&) const = default;
  friend std::size_t hash_value(const BeamOption& option) {
    return option.get_beam_key() * (max_cqi + 1) + option.cqi;
  }
};

/// Requires `floor_bps <= cap_bps` and `cap_bps > 0`.
struct RateRange {
  std::uint32_t floor_bps = 0;
  std::uint32_t cap_bps = 0;
};

/// Users with identical options. The relaxation loses nothing by treating them as one flow.
struct UserGroup {
  std::vector<BeamOption> options;
  std::vector<RateRange> users;
  double total_cap_bps = 0;
};

class AllocationProblem {
 public:
  /// Ignores a user without options.
  void add_user(const std::vector<BeamOption>& options, RateRange range);

  const std::vector<UserGroup>& get_groups() const { return groups_; }
  /// Returns a value above every beam key.
  std::uint32_t get_beam_key_limit() const { return beam_key_limit_; }

 private:
  boost::unordered_flat_map<std::vector<BeamOption>, std::uint32_t> group_indexes_;
  std::vector<UserGroup> groups_;
  std::uint32_t beam_key_limit_ = 0;
};

}  // namespace skylease::bounds
