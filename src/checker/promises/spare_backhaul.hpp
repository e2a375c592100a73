#pragma once

#include <map>

#include "checker/promises/held_units.hpp"

namespace skylease::checker {

/// What the gateways of an access node leave for its floors, whatever the leases were. The result
/// is a lower bound: the floors of each bent pipe that sees one of those gateways count against
/// them, and those floors of other nodes that the remaining gateways cannot carry. Floors below
/// the waiting user's `priority` do not count. Not thread-safe.
class SpareBackhaul {
 public:
  SpareBackhaul(const RunContext& context, const HeldUnitStore& held_units)
      : context_(context), held_units_(held_units) {}

  /// False if nothing limits the floors of `node`.
  bool is_limited(AccessNodeId node) const {
    return !context_.backhaul.get_leased_rates().empty() ||
           context_.network.get_payload(node).feeder_bps;
  }
  /// `epochs` are within one window.
  EpochVector<std::int64_t> compute_gateway_rates(AccessNodeId node, EpochSpan epochs,
                                                  int priority);
  std::int64_t get_feeder_bps(AccessNodeId node) const {
    return to_rate_limit(context_.network.get_payload(node).feeder_bps);
  }

 private:
  /// The rates that leases can hold for floors, in one window.
  struct Window {
    std::map<AccessNodeId, EpochVector<std::int64_t>> bent_pipe_rates_bps;
    std::map<AccessNodeId, EpochVector<std::int64_t>> other_rates_bps;
    EpochVector<std::int64_t> other_sums_bps;
    /// The epochs in which every node of `other_rates_bps` that has floors can use the gateway.
    std::map<GatewayId, EpochSet> common_epochs;
  };

  Window& load_window(Epoch epoch, int priority);
  const EpochSet& get_common_epochs(Window& window, GatewayId gateway);
  /// Returns the capacity that `node` cannot use, but all nodes with inter-satellite links can.
  EpochVector<std::int64_t> compute_remote_rates(Window& window, AccessNodeId node,
                                                 EpochSpan epochs);
  /// Returns the epochs in which `node` had the time to lease from `gateway`.
  const EpochSet& get_settled_epochs(AccessNodeId node, GatewayId gateway);
  /// Returns the epochs in which `other` can hold leases at a gateway that `node` sees.
  const EpochSet& get_shared_epochs(AccessNodeId node, AccessNodeId other);

  const RunContext& context_;
  const HeldUnitStore& held_units_;
  std::map<std::pair<Epoch, int>, Window> windows_;  ///< By first epoch and priority.
  std::map<std::pair<AccessNodeId, GatewayId>, EpochSet> settled_epochs_;
  std::map<std::pair<AccessNodeId, AccessNodeId>, EpochSet> shared_epochs_;
};

}  // namespace skylease::checker
