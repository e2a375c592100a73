#pragma once

#include <boost/container/flat_map.hpp>
#include <optional>

#include "protocol/capacity_lease.hpp"

namespace skylease::access_node {

/// What an access node has requested from one gateway, and what that has answered.
struct GatewayContact {
  /// The leased rate of each recent epoch for which the gateway has answered.
  boost::container::flat_map<Epoch, std::int64_t> rates_bps;
  std::uint64_t sequence = 0;  ///< Of the newest lease. 0 before the first.
  std::int64_t floor_capacity_bps = unlimited_bps;
  PriorityRates preempting_bps{};  ///< See `FloorCapacity`.
  std::optional<double> level_bps;
  int silent_round_count = 0;
  std::uint64_t slow_end_round = 0;
  bool is_draining = false;
  bool has_partial_standby = false;  ///< Its newest lease has less standby capacity than requested.
  bool is_probe = false;             ///< It gets no demand until its first answer shows a gain.
  double portion = 0;
  std::uint64_t usable_round = 0;  ///< The last in which it got a part of the demand.
  CapacityDemand demand;           ///< As last requested.

  bool is_member() const { return portion > 0; }
  /// Returns 0 if the gateway has not answered for `epoch`.
  std::int64_t get_rate_bps(Epoch epoch) const;
  /// Returns the part of the requested floors that the last leased epoch carries.
  std::int64_t get_leased_floor_bps() const;
  /// Returns the rate that floors can expect in `epoch` if the gateway continues to answer. In the
  /// epochs that only floors get, up to `share_credit_bps` of the last share count too.
  std::int64_t predict_rate_bps(Epoch epoch, std::int64_t share_credit_bps) const;
};

}  // namespace skylease::access_node
