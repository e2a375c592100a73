#include "forecast/bottleneck.hpp"

namespace skylease {

std::string_view get_bottleneck_name(BottleneckKind kind) {
  switch (kind) {
    case BottleneckKind::none:
      break;
    case BottleneckKind::downlink:
      return "downlink";
    case BottleneckKind::cell:
      return "cell";
    case BottleneckKind::feeder:
      return "feeder";
    case BottleneckKind::gateway:
      return "gateway";
    case BottleneckKind::uplink:
      return "uplink";
  }
  return "unknown";
}

std::optional<std::string> find_bottleneck_node(const Network& network,
                                                const Bottleneck& bottleneck) {
  const bool is_gateway = bottleneck.kind == BottleneckKind::gateway;
  const std::size_t count = is_gateway ? network.gateways.size() : network.get_access_node_count();
  if (!bottleneck.node_index || *bottleneck.node_index >= count) return std::nullopt;
  return get_node_name(network,
                       {is_gateway ? Role::gateway : Role::access_node, *bottleneck.node_index});
}

}  // namespace skylease
