// An upper bound on the minimums that admission control could accept.
#pragma once

#include <functional>
#include <span>

#include "core/time.hpp"
#include "topology/network.hpp"

namespace skylease::bounds {

/// Stationary users with one channel and one minimum.
struct MinimumClass {
  Vec3 position;
  double loss_db = 0;  ///< Includes the fade margin.
  std::uint32_t min_rate_bps = 0;
  double weight = 1;  ///< Proportional to the number of users.
};

/// Counts of users, summed over the classes.
struct MinimumBound {
  double same_ratio_count = 0;  ///< In the ratio of the weights.
  double any_ratio_count = 0;   ///< In whatever ratio suits each instant.
};

/// Returns how many minimums fit from time 0 for `horizon`, and at least one orbit, after the loss
/// of any one access node or, with backhaul limits, gateway, by linear programs at the tightest
/// instants of a 2 s grid. As in admission control, a class needs nothing while no access node
/// covers it. The counts are 0 if none ever does.
MinimumBound compute_minimum_bound(const Network& network, std::span<const MinimumClass> classes,
                                   Duration horizon = {});

/// Returns the factor by which the weights of `get_classes(epoch)`, which are counts of users, can
/// grow and still fit in each epoch of `duration`, on the same grid and after the same loss.
/// `get_classes` is called from several threads.
double compute_growth_bound(const Network& network,
                            const std::function<std::vector<MinimumClass>(Epoch)>& get_classes,
                            Duration duration);

}  // namespace skylease::bounds
