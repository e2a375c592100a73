#include "operations/cluster_client.hpp"

#include <fmt/format.h>

#include <boost/uuid/random_generator.hpp>
#include <boost/uuid/uuid_io.hpp>
#include <nlohmann/json.hpp>
#include <thread>

#include "core/errors.hpp"
#include "history/segments.hpp"
#include "operations/host_requests.hpp"
#include "operations/interruption.hpp"
#include "runtime/directories/state_directory.hpp"
#include "runtime/launcher/progress_printer.hpp"
#include "runtime/node_key.hpp"
#include "runtime/service/operation_lease.hpp"
#include "runtime/service/operator_socket.hpp"
#include "runtime/service/stopped_launcher_error.hpp"

namespace skylease {
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Shortfall, tile, epoch, excess_count, minimum_count)
}

namespace skylease::operations {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(NodeState, key, name, host, is_local, is_running,
                                                has_answered, faults, metrics, region, status,
                                                member_index, slot, is_region_active, is_scheduled,
                                                shortfalls)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ClusterState, scenario, time_s, time, is_resuming,
                                                is_rotating_keys, hosts_without_new_key,
                                                host_differences, write_error, launcher_pid, nodes,
                                                recovering_regions, start_us)

namespace {

using nlohmann::json;
using runtime::send_operator_request;

constexpr Duration poll_interval = 100ms;
constexpr Duration progress_interval = 3s;
constexpr Duration host_request_timeout = 10s;

json list_keys(std::span<const NodeState> nodes) {
  json keys = json::array();
  for (const NodeState& node : nodes) keys.push_back(node.key);
  return keys;
}

}  // namespace

/// An operation on another machine, whose launcher holds the lock for it.
class ClusterClient::RemoteOperation {
 public:
  RemoteOperation(std::filesystem::path directory, std::string host_name)
      : directory_(std::move(directory)), host_name_(std::move(host_name)) {}
  RemoteOperation(const RemoteOperation&) = delete;
  RemoteOperation& operator=(const RemoteOperation&) = delete;

  ~RemoteOperation() {
    try {
      if (is_locked_) send_request({{"command", "unlock_operations"}});
    } catch (const std::exception&) {
      // The lock expires.
    }
  }

  void lock() {
    send_request({{"command", "lock_operations"}});
    is_locked_ = true;
  }

  json send_request(json request) const {
    request["operation"] = id_;
    return send_host_request(directory_, host_name_, std::move(request), host_request_timeout);
  }

 private:
  std::filesystem::path directory_;
  std::string host_name_;
  std::string id_ = boost::uuids::to_string(boost::uuids::random_generator()());
  bool is_locked_ = false;
};

ClusterClient ClusterClient::make_host_client(std::string host_name) const {
  ClusterClient client(directory_, timeout_);
  client.has_restarted_nodes_ = has_restarted_nodes_;
  client.remote_ = std::make_shared<RemoteOperation>(directory_, std::move(host_name));
  return client;
}

json ClusterClient::send_request(json request) const {
  return remote_ ? remote_->send_request(std::move(request))
                 : send_operator_request(directory_, std::move(request));
}

ClusterState ClusterClient::describe_cluster(json selection) const {
  selection["command"] = "describe";
  selection["metrics"] = {"active_gateway",
                          "admitted_users",
                          "assignment",
                          "clock_synchronized",
                          "clock_unconfirmed",
                          "committed_minimums",
                          "committed_users",
                          "customers",
                          "data_lost",
                          "disk_failing",
                          "disk_stalled",
                          "draining",
                          "duplicate_names",
                          "gateways_unreachable",
                          "has_leader",
                          "importing_hosts",
                          "last_log_index",
                          "last_log_term",
                          "leader",
                          "leased_floor_bps",
                          "links",
                          "min_rate_users",
                          "min_rate_users_served",
                          "ready",
                          "refused_users",
                          "served_users",
                          "serving",
                          "shortfalls_known",
                          "standby",
                          "term",
                          "users_without_row",
                          "voting"};
  return send_request(std::move(selection));
}

NodeAddress NodeState::get_address() const { return runtime::parse_node_key(key).value(); }

GroupId NodeState::get_group() const {
  return get_address().role == Role::registry ? registry_group : region;
}

std::string get_group_name(GroupId group) {
  return group ? fmt::format("region {}", to_index(*group)) : "the registry";
}

double NodeState::get_metric(const std::string& metric_name) const {
  const auto found = metrics.find(metric_name);
  return found == metrics.end() ? 0 : found->second;
}

Nodes filter_nodes(Nodes nodes, const std::function<bool(const NodeState&)>& predicate) {
  std::erase_if(nodes, std::not_fn(predicate));
  return nodes;
}

Nodes filter_nodes(Nodes nodes, Role role) {
  return filter_nodes(std::move(nodes),
                      [&](const NodeState& node) { return node.get_address().role == role; });
}

Nodes filter_replicas(Nodes nodes) {
  return filter_nodes(std::move(nodes),
                      [](const NodeState& node) { return is_replica(node.get_address().role); });
}

std::vector<std::string> list_names(std::span<const NodeState> nodes) {
  std::vector<std::string> names;
  for (const NodeState& node : nodes) names.push_back(node.name);
  return names;
}

std::string describe_nodes(std::span<const NodeState> nodes) {
  const std::vector<std::string> names = list_names(nodes);
  return runtime::abbreviate_names(std::vector<std::string_view>(names.begin(), names.end()));
}

void ClusterClient::lock_operations() {
  if (remote_) return remote_->lock();
  get_time();  // Reports a directory without a cluster before a file is created in it.
  lock_ = runtime::lock_operations(directory_);
}

void ClusterClient::run_operation(const std::function<void()>& operation) {
  lock_operations();
  try {
    operation();
  } catch (const runtime::StoppedLauncherError&) {
    throw std::runtime_error(fmt::format(
        "--state {}: the launcher has stopped during this command, which can have taken effect; "
        "read `status` after `up`",
        directory_.string()));
  } catch (const InputError& error) {
    if (!*has_restarted_nodes_) throw;
    throw std::runtime_error(fmt::format("{}; some nodes have already restarted", error.what()));
  }
}

ClusterState ClusterClient::query_cluster() const { return describe_cluster(json::object()); }

Nodes ClusterClient::select_nodes(const SelectorList& selectors) const {
  return describe_cluster({{"selectors", selectors}}).nodes;
}

Nodes ClusterClient::refresh_nodes(std::span<const NodeState> nodes) const {
  return describe_cluster({{"keys", list_keys(nodes)}}).nodes;
}

Time ClusterClient::get_time() const {
  return from_seconds(describe_cluster({{"keys", json::array()}}).time_s);
}

Scenario ClusterClient::read_scenario() const {
  return deserialize_scenario(send_request({{"command", "describe_scenario"}}).get<std::string>());
}

Network ClusterClient::read_network() const { return Deployment(read_scenario()).network; }

void ClusterClient::set_draining(std::span<const NodeState> nodes, bool is_draining) const {
  send_request({{"command", is_draining ? "drain" : "end_drains"}, {"keys", list_keys(nodes)}});
}

void ClusterClient::drain_temporarily(std::span<const NodeState> nodes) const {
  send_request({{"command", "drain"}, {"keys", list_keys(nodes)}, {"is_temporary", true}});
}

void ClusterClient::set_restart_intent(std::span<const NodeState> replicas) const {
  describe_cluster({{"keys", json::array()}, {"restart_intent", {{"keys", list_keys(replicas)}}}});
}

void ClusterClient::restart_nodes(
    std::span<const NodeState> nodes, RestartDisk disk,
    const std::function<std::optional<std::string>()>& find_blocker) const {
  const json request = {{"command", "restart"},
                        {"keys", list_keys(nodes)},
                        {"erases_disk", disk == RestartDisk::empty},
                        {"needs_intent", !filter_replicas({nodes.begin(), nodes.end()}).empty()}};
  wait_for([&]() -> std::optional<std::string> {
    if (auto blocker = find_blocker ? find_blocker() : std::nullopt) return blocker;
    if (send_request(request) != json(false)) return std::nullopt;
    return fmt::format("the disk of the state directory or of {} does not respond",
                       describe_nodes(nodes));
  });
  *has_restarted_nodes_ = true;
}

void ClusterClient::delete_replaced_disks(std::span<const NodeState> replicas) const {
  send_request({{"command", "delete_replaced_disks"}, {"keys", list_keys(replicas)}});
}

void ClusterClient::force_recovery(GroupId group, std::span<const NodeState> replicas,
                                   bool is_voting, const std::vector<std::size_t>& members) const {
  json request = {{"command", "recover"},
                  {"keys", list_keys(replicas)},
                  {"is_voting", is_voting},
                  {"members", members}};
  if (group) request["region"] = *group;
  send_request(request);
}

void ClusterClient::retire_replicas(std::span<const NodeState> replicas) const {
  send_request({{"command", "retire"}, {"keys", list_keys(replicas)}});
}

std::vector<std::string> ClusterClient::rotate_keys() const {
  send_request({{"command", "rotate_keys"}});
  ClusterState cluster;
  wait_for([&]() -> std::optional<std::string> {
    cluster = describe_cluster({{"keys", json::array()}});
    if (cluster.is_rotating_keys && cluster.hosts_without_new_key.empty())
      return "the nodes are changing keys, which needs the registry and all machines";
    return std::nullopt;
  });
  return cluster.hosts_without_new_key;
}

std::string ClusterClient::rotate_token(bool is_read_only, Duration grace_period) const {
  return send_request({{"command", "rotate_token"},
                       {"is_read_only", is_read_only},
                       {"grace_s", to_seconds(grace_period)}});
}

std::vector<std::string> ClusterClient::stop_cluster() const {
  std::optional<json> losses;
  wait_for([&]() -> std::optional<std::string> {
    if (!runtime::is_launcher_running(directory_)) return std::nullopt;
    try {
      if (!losses) losses = send_operator_request(directory_, {{"command", "stop"}}, timeout_);
    } catch (const std::runtime_error& error) {
      return fmt::format("the nodes have not stopped: {}", error.what());
    }
    return "the nodes are stopping";
  });
  if (!losses) return {"the launcher has ended without confirming its last service records"};
  // The launcher of an earlier release reports nothing.
  return losses->is_null() ? std::vector<std::string>() : losses->get<std::vector<std::string>>();
}

void ClusterClient::wait_for(
    const std::function<std::optional<std::string>()>& find_blocker) const {
  const auto clock = runtime::RunClock::from_current_time(Time::zero());
  Time next_progress_time = progress_interval;
  while (true) {
    throw_if_interrupted();
    const std::optional<std::string> blocker = find_blocker();
    if (!blocker) return;
    if (clock.get_time() >= timeout_) {
      throw std::runtime_error(
          fmt::format("timeout after {} s: {}", to_seconds(timeout_), *blocker));
    }
    if (clock.get_time() >= next_progress_time) {
      runtime::print_line("waiting: " + *blocker);
      next_progress_time = clock.get_time() + progress_interval;
    }
    std::this_thread::sleep_for(poll_interval);
  }
}

std::vector<std::filesystem::path> flush_live_histories(
    std::span<const std::filesystem::path> directories) {
  std::vector<std::filesystem::path> incomplete_directories;
  for (const std::filesystem::path& directory : directories) {
    const std::vector<std::uint64_t> numbers = history::is_state_directory(directory)
                                                   ? history::list_segment_numbers(directory)
                                                   : std::vector<std::uint64_t>();
    if (runtime::is_launcher_running(directory)) {
      send_operator_request(directory, {{"command", "rotate_history"}});
    }
    if (!numbers.empty() && !history::has_complete_segment(directory, numbers.back()))
      incomplete_directories.push_back(directory);
  }
  return incomplete_directories;
}

}  // namespace skylease::operations
