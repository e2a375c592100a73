#include "operations/backup_majorities.hpp"

#include <fmt/format.h>

#include "deployment/deployment.hpp"
#include "deployment/nodes.hpp"
#include "history/file_io.hpp"
#include "raft/log_file.hpp"
#include "raft/quorum.hpp"
#include "runtime/directories/state_directory.hpp"

namespace skylease::operations {
namespace {

namespace fs = std::filesystem;
using runtime::ClusterDirectory;

class BackupContents {
 public:
  explicit BackupContents(const fs::path& directory)
      : directory_(directory),
        state_(runtime::read_state(runtime::get_state_path(directory))),
        deployment_(deserialize_scenario(ClusterDirectory(directory).read_serialized_scenario())) {}

  const Network& get_network() const { return deployment_.network; }

  /// The result is empty for the machine that wrote the backup.
  std::string get_host_name(NodeAddress node) const {
    if (state_.host_name().empty()) return {};
    const std::string& name = deployment_.scenario.hosts[deployment_.get_host_index(node)].name;
    return name == state_.host_name() ? "" : name;
  }

  /// Whether the group of `replica` must have had logs when the backup was made.
  bool has_started_group(NodeAddress replica) const {
    return get_network().locate_replica(replica).first.first_epoch < get_last_epoch() &&
           (replica.role != Role::registry ||
            state_.version() >= runtime::first_registry_state_version);
  }

  bool has_majority(NodeAddress replica) {
    const Network& network = get_network();
    const Epoch epoch = get_last_epoch();
    const Region& region = network.locate_replica(replica).first;
    if (region.first_epoch == Region::inactive) return true;
    std::set<std::size_t> lost_slots;
    for (std::size_t index = 0; index < region.replicas.size(); ++index) {
      const ControllerReplica& member = network.get_controller(region.replicas[index]);
      if (member.is_removed || (member.addition && member.addition->first_epoch > epoch)) continue;
      if (!has_intact_log(get_member_address(replica.role, region, index)))
        lost_slots.insert(network.get_slot(region, index));
    }
    const std::size_t slot_count = network.count_slots(region);
    return slot_count - lost_slots.size() >= raft::get_majority_count(slot_count);
  }

  bool has_intact_log(NodeAddress replica) {
    const auto [entry, is_new] = intact_flags_.try_emplace(replica);
    if (is_new) entry->second = test_log(replica);
    return entry->second;
  }

 private:
  Epoch get_last_epoch() const { return get_epoch(Time(state_.last_time_us())); }

  bool test_log(NodeAddress replica) const {
    const ClusterDirectory machine(directory_ / get_host_subdirectory(get_host_name(replica)));
    const fs::path path = machine.get_data_path(replica) / raft::log_file_name;
    if (!fs::exists(path)) return false;
    const raft::DecodedFile log = raft::decode_file(history::read_file(path));
    return log.condition != raft::FileCondition::corrupt && !log.state.data_lost;
  }

  fs::path directory_;
  wire::ServiceState state_;
  Deployment deployment_;
  std::map<NodeAddress, bool> intact_flags_;
};

}  // namespace

fs::path get_host_subdirectory(const std::string& host_name) {
  return host_name.empty() ? fs::path() : "hosts" / fs::path(host_name);
}

std::optional<std::string> find_lost_majority(
    const fs::path& backup_directory, const std::map<std::string, std::string>& read_errors,
    const std::map<std::string, std::string>& host_errors) {
  if (read_errors.empty() && host_errors.empty()) return std::nullopt;
  BackupContents backup(backup_directory);
  const Network& network = backup.get_network();
  for (const NodeAddress node : list_all_nodes(network)) {
    if (!is_replica(node.role)) continue;
    const fs::path path = ClusterDirectory("").get_data_path(node);
    const std::string host_name = backup.get_host_name(node);
    if (!(read_errors.contains(path) || host_errors.contains(host_name)) ||
        backup.has_majority(node))
      continue;
    return fmt::format(
        "cannot read the log of {} ({}), and no majority of its group has an intact log in the "
        "backup",
        get_node_name(network, node),
        read_errors.contains(path) ? read_errors.at(path) : host_errors.at(host_name));
  }
  return std::nullopt;
}

std::optional<std::string> find_damaged_majority(const fs::path& backup_directory) {
  BackupContents backup(backup_directory);
  for (const NodeAddress node : list_all_nodes(backup.get_network())) {
    if (is_replica(node.role) && backup.has_started_group(node) && !backup.has_majority(node) &&
        !backup.has_intact_log(node)) {
      return fmt::format(
          "the log of {} is damaged or lost, and no majority of its group has an intact log in the "
          "backup",
          get_node_name(backup.get_network(), node));
    }
  }
  return std::nullopt;
}

}  // namespace skylease::operations
