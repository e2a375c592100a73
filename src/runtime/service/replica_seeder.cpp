#include "runtime/service/replica_seeder.hpp"

#include <boost/algorithm/hex.hpp>
#include <nlohmann/json.hpp>

#include "core/errors.hpp"
#include "history/file_io.hpp"
#include "raft/log_file.hpp"
#include "runtime/service/operator_socket.hpp"

namespace skylease::runtime {
namespace {

using Json = nlohmann::json;

constexpr Duration query_timeout = 1s;
constexpr Duration call_timeout = 10s;

}  // namespace

/// Omits the moves that began after the restore.
std::vector<NodeAddress> ReplicaSeeder::list_removed_predecessors(NodeAddress replica) const {
  const Network& network = environment_.deployment.network;
  const auto [region, member_index] = network.locate_replica(replica);
  const ControllerReplica& placement = network.get_controller(region.replicas[member_index]);
  const Epoch restore_epoch = get_epoch(Time(environment_.state.get_min_term()));
  std::vector<NodeAddress> predecessors;
  if (placement.is_removed || !placement.addition ||
      placement.addition->first_epoch > restore_epoch)
    return predecessors;
  for (std::size_t index = 0; index < member_index; ++index) {
    if (network.get_slot(region, index) == placement.addition->slot &&
        network.get_controller(region.replicas[index]).is_removed)
      predecessors.push_back(get_member_address(replica.role, region, index));
  }
  return predecessors;
}

void ReplicaSeeder::seed_replicas() {
  if (!is_restored_) return;
  std::vector<NodeAddress> replicas = environment_.supervisor.list_nodes();
  std::erase_if(replicas, [this](NodeAddress node) {
    return !is_replica(node.role) || settled_replicas_.contains(node) ||
           list_removed_predecessors(node).empty();
  });
  environment_.gatherer.gather_answers(replicas, query_timeout, [this](const auto& answers) {
    for (const auto& [replica, answer] : answers) {
      if (answer.metrics().empty() || settled_replicas_.contains(replica)) continue;
      auto log = received_logs_.extract(replica);
      if (get_metric(answer, "data_lost") == 0) {
        settled_replicas_.insert(replica);
      } else if (get_metric(answer, "has_leader") > 0) {
        continue;  // It gets the leader's log.
      } else if (log) {
        restart_with_log(replica, std::move(log.mapped()));
      } else {
        for (const NodeAddress predecessor : list_removed_predecessors(replica))
          request_log(replica, predecessor);
      }
    }
  });
}

void ReplicaSeeder::request_log(NodeAddress replica, NodeAddress predecessor) {
  const MachineSetup& setup = environment_.setup;
  call_launcher(environment_.io,
                setup.host->launcher_endpoints[environment_.deployment.get_host_index(predecessor)],
                setup.keys.list_run_keys(),
                {{"command", "read_removed_log"}, {"key", to_filter_key(predecessor)}},
                call_timeout, [this, replica](const std::function<Json()>& get_result) {
                  try {
                    const std::string log = get_result();
                    if (!settled_replicas_.contains(replica))
                      received_logs_[replica] = boost::algorithm::unhex(log);
                  } catch (const std::runtime_error&) {
                    // That machine is down, lacks the move so far, or has no such log.
                  }
                });
}

Json ReplicaSeeder::read_removed_log(const Json& request) {
  const Network& network = environment_.deployment.network;
  const NodeAddress node = parse_node_key(request.at("key")).value();
  if (environment_.state.get_min_term() == 0 || !is_replica(node.role) ||
      node.index >= network.get_node_count(node.role) ||
      get_end_epoch(network, node) == Lifetime::unbounded)
    throw InputError("the node is not a removed replica of a restored machine");
  std::string log;
  environment_.run_disk_task([&] {
    log = history::read_file(environment_.directory.get_data_path(node) / raft::log_file_name);
    const raft::DecodedFile decoded = raft::decode_file(log);
    if (decoded.condition == raft::FileCondition::corrupt || decoded.state.data_lost)
      throw InputError("the log of the removed replica is lost");
  });
  return boost::algorithm::hex(log);
}

void ReplicaSeeder::restart_with_log(NodeAddress replica, std::string log) {
  settled_replicas_.insert(replica);
  environment_.progress.print_timed_line(get_node_name(environment_.deployment.network, replica) +
                                         " continues from the restored log of its predecessor");
  const Time now = environment_.get_time();
  environment_.schedule.inject_fault({.action = FaultAction::kill}, {replica}, now);
  environment_.executor.execute_steps(now);
  environment_.supervisor.submit_disk_task(
      replica, [path = environment_.directory.get_data_path(replica) / raft::log_file_name,
                log = std::move(log)] { store_private_file(path, log); });
  environment_.schedule.end_faults(
      {replica}, [](FaultAction action) { return action == FaultAction::kill; }, now);
  environment_.executor.execute_steps(now);
}

}  // namespace skylease::runtime
