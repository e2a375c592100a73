#pragma once

#include "access_node/gateway_leases.hpp"
#include "access_node/link_table.hpp"

namespace skylease::access_node {

/// Connects the links of an access node that has a backhaul limit with its gateway leases.
class BackhaulLimit {
 public:
  /// True if the feeder link of `self`, or any gateway, has a limit.
  static bool is_needed(const Identity& self);

  /// `links` must outlive the object, and has no floor yet.
  BackhaulLimit(const Identity& self, const Tunables& tunables, LinkTable& links);

  /// Gives the links the budget for the map of `epoch`.
  void begin_epoch(Epoch epoch);
  /// True if that map must change and renew nothing, because floors lack an answer from any
  /// gateway. They are then kept, as during a cut.
  bool is_cut_off() const { return is_cut_off_; }
  /// True if the floors in that map do not work unless a suspected gateway does.
  bool needs_suspected_gateways() const { return needs_suspected_gateways_; }
  /// Renews the leases after the map of `epoch`.
  void end_epoch(Epoch epoch, bool is_awake);
  /// Asks for the floors that a plan or claim has added. `epoch` is that of the last map.
  void request_floors(Epoch epoch);
  /// Returns false if `lease` is malformed.
  bool handle_lease(GatewayId gateway, const wire::CapacityLease& lease);
  void add_metrics(Metrics& metrics) const;

 private:
  CapacityDemand get_demand() const;

  GatewayLeases leases_;
  LinkTable& links_;
  RateBudget budget_;
  bool is_cut_off_ = false;
  bool needs_suspected_gateways_ = false;
};

}  // namespace skylease::access_node
