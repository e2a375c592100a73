// A policy only ranks candidates. The allocator decides what is feasible.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace skylease {
namespace scheduler {

struct Candidate;

/// How `JointAllocator` values a link change of a best-effort user that idle units do not satisfy.
enum class JointMethod : std::uint8_t {
  none,           ///< Such users are planned by score, like all others.
  marginal_gain,  ///< By what each link offers at the user's present price.
  exact_gain,     ///< By splitting the user's traffic again over the changed links.
};

struct Policy {
  /// Returns a positive score. Ratios matter: hysteresis is applied as a factor.
  float (*score_candidate)(const Candidate& candidate) = nullptr;
  /// Whether a user leaves a working beam for one with a better score.
  bool rebalances = false;
  /// Whether the score is `get_share_rate_bps()`, less any discount for a new link. A search then
  /// skips slower beams, and stops at one with enough idle units.
  bool follows_load = false;
  JointMethod joint_method = JointMethod::none;
};

/// Throws `InputError` if no policy has that `name`.
const Policy& get_policy(std::string_view name);

}  // namespace scheduler

std::vector<std::string> get_policy_names();

}  // namespace skylease
