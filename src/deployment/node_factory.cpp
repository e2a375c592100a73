#include "access_node/access_node.hpp"
#include "api_agent/api_agent.hpp"
#include "controller/controller.hpp"
#include "core/errors.hpp"
#include "deployment/nodes.hpp"
#include "gateway/gateway.hpp"
#include "registry/registry_node.hpp"
#include "terminal_host/terminal_host.hpp"
#include "world/booked_routes.hpp"

namespace skylease {

std::unique_ptr<Node> make_node(const Network& network, const World* world, NodeOptions options,
                                NodeContext& context) {
  switch (options.address.role) {
    case Role::controller:
      return make_controller(network, std::move(options), context);
    case Role::access_node:
      return make_access_node(network, options, context);
    case Role::gateway:
      return make_gateway(network, options, context);
    case Role::registry:
      return std::make_unique<registry::RegistryNode>(network, std::move(options), context,
                                                      world ? make_route_table(*world) : nullptr);
    case Role::api_agent:
      return std::make_unique<ApiAgent>(network, options, context);
    case Role::terminal_host:
      break;
  }
  SKYLEASE_ASSERT(world != nullptr);
  return std::make_unique<TerminalHost>(network, *world, std::move(options), context);
}

}  // namespace skylease
