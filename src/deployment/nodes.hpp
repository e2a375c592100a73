// The names, sites and constructors of a network's nodes.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "core/node.hpp"

namespace skylease {

struct Network;
class World;

/// Nodes start at least this long before time 0, so that by then leaders exist and the access
/// nodes' start-up silence is over.
inline constexpr Duration startup_duration = 2s;

/// Returns every node of `network`, sorted.
std::vector<NodeAddress> list_all_nodes(const Network& network);

/// Returns the gateway site of a gateway or a replica. Other nodes have none.
std::optional<GatewayId> find_site(const Network& network, NodeAddress address);

/// Returns the zone of a gateway or a replica. Other nodes have none.
std::optional<ZoneId> find_zone(const Network& network, NodeAddress address);

/// Starts the state machine of `options.address`. A terminal host needs `world`, and is a
/// `TerminalHost`. The registry needs it if a population has `book_route`.
std::unique_ptr<Node> make_node(const Network& network, const World* world, NodeOptions options,
                                NodeContext& context);

}  // namespace skylease
