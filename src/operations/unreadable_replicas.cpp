#include "operations/unreadable_replicas.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include "deployment/nodes.hpp"
#include "history/file_io.hpp"
#include "operations/cluster_client.hpp"
#include "raft/log_file.hpp"
#include "raft/quorum.hpp"
#include "runtime/directories/data_directory.hpp"
#include "runtime/directories/state_directory.hpp"

namespace skylease::operations {
namespace {

namespace fs = std::filesystem;
using runtime::ClusterDirectory;

/// A running replica can replace or remove a file at any time.
std::error_code find_read_error(const fs::path& path) try {
  if (fs::is_directory(path)) {
    for (const fs::path& entry : fs::directory_iterator(path)) {
      if (entry.filename() == runtime::temporary_file_name || entry.filename() == "lost+found" ||
          runtime::is_replaced_file(entry))
        continue;
      if (const std::error_code error = find_read_error(entry)) return error;
    }
  } else if (fs::is_regular_file(path)) {
    const runtime::FileDescriptor file = runtime::open_file(path, O_RDONLY);
    std::string buffer(1 << 16, '\0');
    while (runtime::check_system_call(::read(file.get(), buffer.data(), buffer.size()), "read") >
           0) {
    }
  }
  return {};
} catch (const std::system_error& error) {
  return error.code() == std::errc::no_such_file_or_directory ? std::error_code() : error.code();
}

bool has_intact_log(const ClusterDirectory& backup, NodeAddress replica) {
  const fs::path path = backup.get_data_path(replica) / raft::log_file_name;
  if (!fs::exists(path)) return false;
  const raft::DecodedFile log = raft::decode_file(history::read_file(path));
  return log.condition != raft::FileCondition::corrupt && !log.state.data_lost;
}

bool is_healthy(const NodeState& replica) {
  return replica.has_answered && !replica.has_flag("data_lost") &&
         !replica.has_flag("disk_failing");
}

/// Another machine's backup can rely on `omitted` only while that appears healthy, so it may rely
/// on other machines only while it does not.
NodeSet list_remote_substitutes(const Nodes& replicas, NodeAddress omitted) {
  NodeSet substitutes;
  for (const NodeState& replica : filter_nodes(replicas, is_healthy)) {
    if (replica.get_address() == omitted) return {};
    if (!replica.is_local) substitutes.insert(replica.get_address());
  }
  return substitutes;
}

}  // namespace

UnreadableReplicas find_unreadable_replicas(const ClusterDirectory& state) {
  UnreadableReplicas replicas;
  for (const fs::path& path : fs::directory_iterator(state.get_root() / "data")) {
    const std::string name = path.filename();
    if (!(name.starts_with("controller-") || name.starts_with("registry-")) || path.has_extension())
      continue;
    if (const std::error_code error = find_read_error(path)) replicas[path] = error.message();
  }
  return replicas;
}

void check_omitted_replicas(const ClusterDirectory& state, const ClusterDirectory& backup,
                            const UnreadableReplicas& omitted) {
  if (omitted.empty()) return;
  const Scenario scenario = deserialize_scenario(backup.read_serialized_scenario());
  const Network network = Deployment(scenario).network;
  const Epoch epoch = get_epoch(
      Time(runtime::read_state(runtime::get_state_path(backup.get_root())).last_time_us()));
  Nodes replicas;
  if (scenario.hosts.size() > 1 && runtime::is_launcher_running(state.get_root()))
    replicas = ClusterClient(state.get_root(), {}).select_nodes({"controller:*", "registry:*"});
  for (const NodeAddress node : list_all_nodes(network)) {
    const auto error = omitted.find(state.get_data_path(node));
    if (error == omitted.end()) continue;
    const NodeSet substitutes = list_remote_substitutes(replicas, node);
    const Region& region = network.locate_replica(node).first;
    std::set<std::size_t> lost_slots;
    for (std::size_t index = 0; index < region.replicas.size(); ++index) {
      const ControllerReplica& member = network.get_controller(region.replicas[index]);
      const NodeAddress address = get_member_address(node.role, region, index);
      if (member.is_removed || (member.addition && member.addition->first_epoch > epoch)) continue;
      if (!substitutes.contains(address) && !has_intact_log(backup, address))
        lost_slots.insert(network.get_slot(region, index));
    }
    const std::size_t slot_count = network.count_slots(region);
    if (slot_count - lost_slots.size() >= raft::get_majority_count(slot_count)) continue;
    throw std::runtime_error(fmt::format(
        "cannot read {} ({}), and no majority of its group is known to have an intact log; repair "
        "the disk, or `replace`, `move` or stop {}",
        error->first.string(), error->second,
        node.role == Role::registry ? get_node_name(network, node)
                                    : network.controllers[node.index].name));
  }
}

}  // namespace skylease::operations
