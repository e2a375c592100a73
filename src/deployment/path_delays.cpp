#include "deployment/path_delays.hpp"

#include "deployment/nodes.hpp"

namespace skylease {
namespace {

/// An API agent belongs to no zone, so that the failure of a zone leaves every API running.
GatewayId get_path_end(const Network& network, NodeAddress node) {
  if (node.role == Role::api_agent) {
    const std::uint32_t slot_count = network.count_slots(network.get_registry_layout());
    node = {Role::registry, node.index % slot_count};
  }
  return find_site(network, node).value();
}

}  // namespace

Duration PathDelays::get_delay(const Envelope& envelope, Time now) {
  const bool is_uplink = envelope.source.role == Role::access_node;
  if (!is_uplink && envelope.destination.role != Role::access_node) {
    return get_site_delay(*network_, get_path_end(*network_, envelope.source),
                          get_path_end(*network_, envelope.destination), now);
  }
  const NodeAddress ground_end = is_uplink ? envelope.destination : envelope.source;
  const GatewayId gateway = ground_end.role == Role::gateway ? to_id<GatewayId>(ground_end.index)
                                                             : envelope.gateway.value();
  const NodeAddress access_end = is_uplink ? envelope.source : envelope.destination;
  if (!access_legs_ || now >= access_legs_expiry_) {
    access_legs_.emplace(*network_, is_uplink ? Role::access_node : Role::gateway, now,
                         mesh_cache_);
    access_legs_expiry_ = draw_expiry(now);
  }
  const Duration access_delay =
      access_legs_->get_delay(to_id<AccessNodeId>(access_end.index), gateway);
  if (ground_end.role == Role::gateway) {
    return access_delay;
  }
  return access_delay +
         get_backhaul_delay(*network_, gateway, to_id<ControllerId>(ground_end.index), now);
}

/// Randomised so that the searches of all nodes do not fall into the same epoch.
Time PathDelays::draw_expiry(Time now) {
  return now + from_seconds(to_seconds(relay_path_lifetime) * random_.draw_uniform(0.5, 1));
}

}  // namespace skylease
