#include "runtime/directories/cluster_directory.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include "core/errors.hpp"
#include "history/file_io.hpp"
#include "runtime/network/keys.hpp"
#include "runtime/network/sealed_key_ring.hpp"
#include "runtime/node_key.hpp"

namespace skylease::runtime {
namespace {

namespace fs = std::filesystem;

constexpr std::uint32_t file_version = 1;
/// Version 2 holds all accepted keys.
constexpr std::uint32_t previous_keys_version = 2;
constexpr std::string_view network_name = "network.bin";
constexpr std::string_view world_name = "world.bin";
constexpr std::string_view config_name = "config.bin";
constexpr std::string_view keys_name = "keys";
constexpr std::string_view previous_keys_name = "previous.keys";
constexpr std::string_view faults_name = "faults";

/// A restarting node can read the file while a network update replaces it.
void write_node_file(const fs::path& path, std::string_view bytes, mode_t mode = 0644) {
  const fs::path temporary_path = path.string() + ".new";
  write_all(open_file(temporary_path, O_WRONLY | O_CREAT | O_TRUNC, mode), bytes);
  fs::rename(temporary_path, path);
}

template <typename Message>
void write_message(const fs::path& path, Message& message, mode_t mode) {
  message.set_version(file_version);
  write_node_file(path, message.SerializeAsString(), mode);
}

template <typename Message, typename Predicate>
Message read_message(const fs::path& path, Predicate is_consistent,
                     std::uint32_t max_version = file_version) {
  Message message;
  if (!message.ParseFromString(history::read_file(path)) || !is_consistent(message)) {
    throw InputError(fmt::format("{}: not a valid {}", path.string(), message.GetTypeName()));
  }
  if (message.version() < file_version || message.version() > max_version) {
    throw InputError(fmt::format("{}: version is {}, expected {}", path.string(), message.version(),
                                 max_version));
  }
  return message;
}

}  // namespace

wire::ClusterConfig make_cluster_config(const std::string& policy, const Tunables& tunables,
                                        const EndpointMap& endpoints) {
  wire::ClusterConfig config;
  config.set_policy(policy);
  visit_tunables(tunables, [&](const std::string& key, auto value, double, double) {
    (*config.mutable_tunables())[key] = static_cast<double>(value);
  });
  for (const auto& [node, endpoint] : endpoints) {
    config.add_node_keys(to_filter_key(node));
    config.add_ipv4_addresses(endpoint.ipv4_address);
    config.add_ports(endpoint.port);
  }
  return config;
}

Tunables get_tunables(const wire::ClusterConfig& config) {
  Tunables tunables;
  visit_tunables(tunables, [&]<typename Value>(const std::string& key, Value& value, double minimum,
                                               double maximum) {
    const auto found = config.tunables().find(key);
    if (found == config.tunables().end()) return;
    if (!(found->second >= minimum && found->second <= maximum)) {
      throw InputError(fmt::format("{}: {} = {} is outside [{}, {}]", config_name, key,
                                   found->second, minimum, maximum));
    }
    value = static_cast<Value>(found->second);
  });
  return tunables;
}

std::optional<Endpoint> find_endpoint(const wire::ClusterConfig& config, NodeAddress node) {
  const auto& keys = config.node_keys();
  const auto [first, last] = std::equal_range(keys.begin(), keys.end(), to_filter_key(node));
  if (first == last) return std::nullopt;
  const int index = first - keys.begin();
  return Endpoint{config.ipv4_addresses(index), static_cast<std::uint16_t>(config.ports(index))};
}

Network parse_node_network(const std::string& bytes, NodeAddress reader) {
  if (reader.role != Role::access_node) return parse_network(bytes);
  return parse_network_excerpt(bytes, to_id<AccessNodeId>(reader.index));
}

void ClusterDirectory::create_exclusively(std::string_view serialized_scenario) const {
  const auto make_error = [this](const fs::path& path) {
    return InputError(
        fmt::format("output directory {} already contains '{}'; remove it or choose another "
                    "directory",
                    get_root().string(), path.filename().string()));
  };
  for (const fs::path& path : {get_scenario_path(), get_metrics_path(), get_cluster_path()}) {
    std::error_code error;  // `create` reports an inaccessible directory.
    if (fs::exists(path, error)) throw make_error(path);
  }
  create(serialized_scenario);
  // Of two launchers that passed the test above at the same time, only one continues.
  if (!fs::create_directory(get_cluster_path())) throw make_error(get_cluster_path());
  create_temporary_directories();
}

fs::path ClusterDirectory::get_keys_path() const { return get_cluster_path() / keys_name; }

void ClusterDirectory::create_temporary_directories() const {
  fs::create_directory(get_cluster_path() / faults_name);
  fs::create_directory(get_keys_path());
  fs::permissions(get_keys_path(), fs::perms::owner_all);
}

fs::path ClusterDirectory::get_backup_path(NodeAddress node) const {
  return get_cluster_path() / get_file_stem(node);
}

fs::path ClusterDirectory::get_archive_path(NodeAddress node, Epoch epoch) const {
  return fmt::format("{}.before-epoch-{}", get_data_path(node).string(), epoch);
}

fs::path ClusterDirectory::get_capture_path(NodeAddress node) const {
  return get_cluster_path() / faults_name / fmt::format("{}.capture", get_file_stem(node));
}

fs::path ClusterDirectory::get_disk_copy_path(NodeAddress node, std::size_t copy_id) const {
  return get_cluster_path() / faults_name / fmt::format("{}.disk-{}", get_file_stem(node), copy_id);
}

fs::path ClusterDirectory::find_unused_history_path(NodeAddress node) const {
  std::uint32_t incarnation = 0;
  while (fs::exists(get_history_path(node, incarnation))) ++incarnation;
  // In a state directory, the path has a symbolic link that changes while the file is in use.
  return fs::weakly_canonical(get_history_path(node, incarnation));
}

void ClusterDirectory::write_network(const Network& network) const {
  write_node_file(get_cluster_path() / network_name, serialize_network(network));
}

Network ClusterDirectory::read_network() const {
  return parse_network(history::read_file(get_cluster_path() / network_name));
}

Network ClusterDirectory::read_network(NodeAddress reader) const {
  return parse_node_network(history::read_file(get_cluster_path() / network_name), reader);
}

void ClusterDirectory::write_world_file(std::string_view bytes) const {
  write_node_file(get_cluster_path() / world_name, bytes);
}

std::string ClusterDirectory::read_world_file() const {
  return history::read_file(get_cluster_path() / world_name);
}

void ClusterDirectory::write_config(wire::ClusterConfig config) const {
  write_message(get_cluster_path() / config_name, config, 0644);
}

wire::ClusterConfig ClusterDirectory::read_config() const {
  return read_message<wire::ClusterConfig>(
      get_cluster_path() / config_name, [](const wire::ClusterConfig& config) {
        return config.ipv4_addresses_size() == config.node_keys_size() &&
               config.ports_size() == config.node_keys_size();
      });
}

void ClusterDirectory::write_credential(NodeAddress node, wire::Credential credential) const {
  write_message(get_credential_path(node), credential, 0600);
}

wire::Credential ClusterDirectory::read_credential(NodeAddress node) const {
  return read_message<wire::Credential>(
      get_credential_path(node), [](const wire::Credential& credential) {
        const std::size_t byte_count = credential.peer_node_keys_size() * key_bytes;
        return credential.pair_keys().size() == byte_count &&
               std::ranges::all_of(credential.secondary_pair_keys(), [&](const std::string& keys) {
                 return keys.size() == byte_count;
               });
      });
}

void ClusterDirectory::store_previous_keys(wire::PreviousKeys keys) const {
  keys.set_version(previous_keys_version);
  store_private_file(get_previous_keys_path(), keys.SerializeAsString());
}

wire::PreviousKeys ClusterDirectory::read_previous_keys() const {
  const fs::path path = get_previous_keys_path();
  if (!fs::exists(path)) return {};
  return read_message<wire::PreviousKeys>(
      path,
      [](const wire::PreviousKeys& keys) {
        return keys.run_key().size() == keys.token_key().size();
      },
      sealed_key_ring_version);
}

fs::path ClusterDirectory::get_previous_keys_path() const {
  return get_cluster_path() / previous_keys_name;
}

bool ClusterDirectory::is_derived_entry(const fs::path& path) const {
  return std::ranges::any_of(
      std::array{network_name, world_name, config_name, keys_name, faults_name},
      [&](std::string_view name) { return path == get_cluster_path() / name; });
}

void ClusterDirectory::remove_temporary_files() const {
  fs::remove_all(get_keys_path());
  fs::remove_all(get_cluster_path() / faults_name);
}

fs::path ClusterDirectory::get_credential_path(NodeAddress node) const {
  return get_keys_path() / fmt::format("{}.keys", get_file_stem(node));
}

}  // namespace skylease::runtime
