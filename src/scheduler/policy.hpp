// A policy only ranks candidates. The allocator decides what is feasible.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace skylease {
namespace scheduler {

struct Candidate;

struct Policy {
  /// Returns a positive score. Ratios matter: hysteresis is applied as a factor.
  float (*score_candidate)(const Candidate& candidate) = nullptr;
  /// Whether a user leaves a working beam for one with a better score.
  bool rebalances = false;
  /// Whether the score is `get_share_rate_bps()`, less any discount for a new link. A search then
  /// skips slower beams, and stops at one with enough idle units.
  bool follows_load = false;
};

/// Throws `InputError` if no policy has that `name`.
const Policy& get_policy(std::string_view name);

}  // namespace scheduler

std::vector<std::string> get_policy_names();

}  // namespace skylease
