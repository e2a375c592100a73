#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>

#include "core/tunables.hpp"
#include "history/output_directory.hpp"
#include "runtime/cluster.pb.h"
#include "runtime/network/udp_socket.hpp"
#include "scenario/scenario.hpp"
#include "topology/network.hpp"

namespace skylease::runtime {

using EndpointMap = std::map<NodeAddress, Endpoint>;

wire::ClusterConfig make_cluster_config(const std::string& policy, const Tunables& tunables,
                                        const EndpointMap& endpoints);
Tunables get_tunables(const wire::ClusterConfig& config);
std::optional<Endpoint> find_endpoint(const wire::ClusterConfig& config, NodeAddress node);

/// Returns an excerpt to an access node.
Network parse_node_network(const std::string& bytes, NodeAddress reader);

/// The entries that a run on processes adds to an output directory. See docs/history.md.
/// The read functions throw InputError for a missing or damaged file.
class ClusterDirectory : public OutputDirectory {
 public:
  using OutputDirectory::OutputDirectory;

  /// Creates the layout. Throws InputError rather than replace an earlier run or any other file.
  void create_exclusively(std::string_view serialized_scenario) const;

  std::filesystem::path get_metrics_path() const { return get_root() / "metrics.json"; }
  std::filesystem::path get_cluster_path() const { return get_root() / "cluster"; }
  std::filesystem::path get_keys_path() const;
  std::filesystem::path get_launcher_log_path() const { return get_root() / "logs/launcher.log"; }
  /// The directory of the node's backup files. See storage/backup_files.hpp.
  std::filesystem::path get_backup_path(NodeAddress node) const;
  /// Where the node's data directory is set aside in `epoch`.
  std::filesystem::path get_archive_path(NodeAddress node, Epoch epoch) const;
  std::filesystem::path get_capture_path(NodeAddress node) const;
  std::filesystem::path get_disk_copy_path(NodeAddress node, std::size_t copy_id) const;
  /// Returns the history path of the first incarnation of `node` that has no file yet.
  std::filesystem::path find_unused_history_path(NodeAddress node) const;

  void write_network(const Network& network) const;
  Network read_network() const;
  Network read_network(NodeAddress reader) const;
  /// Stores only the seed, populations and fades, which is all that a terminal host needs.
  void write_world(const Scenario& scenario) const;
  World read_world() const;
  void write_config(wire::ClusterConfig config) const;
  wire::ClusterConfig read_config() const;
  void write_credential(NodeAddress node, wire::Credential credential) const;
  wire::Credential read_credential(NodeAddress node) const;
  /// Returns once the keys are durable.
  void store_previous_keys(wire::PreviousKeys keys) const;
  /// The result is empty before the first rotation.
  wire::PreviousKeys read_previous_keys() const;
  std::filesystem::path get_previous_keys_path() const;
  /// Whether each start of a launcher creates the file or directory `path` anew.
  bool is_derived_entry(const std::filesystem::path& path) const;

  void create_temporary_directories() const;
  /// Removes the keys, captures and disk copies, which a finished run does not need.
  void remove_temporary_files() const;

 private:
  void write_world_file(std::string_view bytes) const;
  std::string read_world_file() const;
  std::filesystem::path get_credential_path(NodeAddress node) const;
};

}  // namespace skylease::runtime
