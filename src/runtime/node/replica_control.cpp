#include "runtime/node/replica_control.hpp"

#include "controller/controller.hpp"
#include "registry/registry_node.hpp"

namespace skylease::runtime {

using registry::RegistryNode;

std::string describe_status(const Node& node) {
  const auto* const registry = dynamic_cast<const RegistryNode*>(&node);
  return registry ? registry->describe_status() : describe_replica_status(node);
}

void raise_term(Node& node, Term min_term) {
  auto* const registry = dynamic_cast<RegistryNode*>(&node);
  registry ? registry->raise_term(min_term) : raise_replica_term(node, min_term);
}

void force_recovery(Node& node, const wire::ForcedRecovery& recovery) {
  const raft::Membership membership{{recovery.members().begin(), recovery.members().end()}};
  if (auto* const registry = dynamic_cast<RegistryNode*>(&node))
    return registry->force_recovery(recovery.min_term(), recovery.is_voting(), membership);
  force_replica_recovery(node, recovery.min_term(), recovery.is_voting(), membership);
}

wire::LayoutAnswer query_layout(Node& node, const wire::LayoutQuery& query) {
  auto* const registry = dynamic_cast<RegistryNode*>(&node);
  return registry ? registry->answer_layout_query(query) : answer_layout_query(node, query);
}

}  // namespace skylease::runtime
