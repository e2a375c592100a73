#include "controller/border_router.hpp"

#include "core/timing.hpp"

namespace skylease::controller {
namespace {

constexpr int relay_nodes_per_request = 3;
constexpr Duration detour_lifetime = 2s;

}  // namespace

wire::Message BorderRouter::make_relayed_message(RegionId region,
                                                 const wire::Message& message) const {
  wire::Message copy;
  wire::RelayedBorderLoads& relayed = *copy.mutable_relayed_border_loads();
  relayed.set_source_region(to_index(environment_.region));
  relayed.set_destination_region(to_index(region));
  *relayed.mutable_loads() = message.border_loads();
  return copy;
}

const BorderRouter::Detour* BorderRouter::find_detour(RegionId region) const {
  const auto found = detours_.find(region);
  return found != detours_.end() && environment_.get_time() < found->second.expiry ? &found->second
                                                                                   : nullptr;
}

void BorderRouter::note_direct_message(RegionId region) {
  direct_path_expiries_[region] = environment_.get_time() + detour_lifetime;
}

void BorderRouter::send_message(RegionId region, const wire::Message& message) const {
  environment_.send_to_region(region, message);
  if (const Detour* const detour = find_detour(region))
    environment_.send_to_node(detour->node, detour->gateway, make_relayed_message(region, message));
}

void BorderRouter::send_request(RegionId region, const wire::Message& message, bool is_overdue) {
  environment_.send_to_region(region, message);
  const auto direct = direct_path_expiries_.find(region);
  const bool has_direct_path =
      direct != direct_path_expiries_.end() && environment_.get_time() < direct->second;
  if (!is_overdue && (has_direct_path || !find_detour(region))) return;
  const wire::Message relayed = make_relayed_message(region, message);
  AccessNodeId& node = last_relay_nodes_[region];
  for (int count = 0; count < relay_nodes_per_request; ++count) {
    const std::optional<AccessNodeId> next_node = sessions_.find_next_responsive_node(node);
    if (!next_node) return;
    node = *next_node;
    sessions_.find_session(node)->send_message(relayed);
  }
}

void BorderRouter::add_detour(RegionId region, AccessNodeId node, GatewayId gateway) {
  detours_[region] = {node, gateway, environment_.get_time() + detour_lifetime};
}

std::optional<bool> BorderRouter::reaches_covering_nodes(TileId tile, Epoch epoch) {
  const auto is_responsive = [&](AccessNodeId node) {
    return sessions_.open_session(node).is_responsive(environment_.get_input_time());
  };
  const TileView* const view = environment_.views.request_view(tile, epoch);
  if (!view) return std::nullopt;
  bool reaches_all = true;
  for (const BeamPass& pass : view->passes) {
    const bool is_covering = pass.start_epoch <= epoch && epoch < pass.end_epoch;
    reaches_all &= is_responsive(pass.access_node) || !is_covering;
  }
  for (const AccessNodeId cell : view->cells)
    reaches_all &=
        is_responsive(cell) || !environment_.network.get_cell(cell).lifetime.contains(epoch);
  return reaches_all;
}

}  // namespace skylease::controller
