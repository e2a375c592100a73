#include "runtime/node/role_adapter.hpp"

#include "access_node/access_node.hpp"
#include "core/errors.hpp"
#include "gateway/gateway.hpp"

namespace skylease::runtime {

std::unique_ptr<DiskWriter> RoleAdapter::load_files(const ClusterDirectory& directory,
                                                    const wire::ClusterConfig& /*config*/,
                                                    NodeOptions& options) {
  std::error_code error;  // These roles must start on a full disk.
  std::filesystem::create_directory(directory.get_data_path(options.address), error);
  return nullptr;
}

std::unique_ptr<Node> RoleAdapter::start_node(const Network& network, NodeOptions&& options,
                                              NodeContext& context) {
  if (options.address.role == Role::gateway) return make_gateway(network, options, context);
  SKYLEASE_ASSERT(options.address.role == Role::access_node);
  return make_access_node(network, options, context);
}

}  // namespace skylease::runtime
