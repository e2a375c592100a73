#pragma once

#include <functional>

#include "api_agent/api_agent.hpp"
#include "checker/checker.hpp"
#include "deployment/fault_schedule.hpp"
#include "simulator/virtual_cluster.hpp"

namespace skylease {

/// A simulated cluster of three or five machines with customers, drawn from a seed.
class SearchCluster : private ClusterObserver {
 public:
  /// Faults, relay losses and API calls end here.
  static constexpr Time fault_end = 25s;

  /// `extra_keys` are added to the scenario.
  SearchCluster(Random& random, bool has_lossy_relay, const std::string& extra_keys = "");

  const Deployment& get_deployment() const { return deployment_; }
  Time get_time() const { return cluster_.get_time(); }
  void run_until(Time end);
  /// `observer` is called for each killed node.
  void add_kill_observer(std::function<void(NodeAddress)> observer) {
    kill_observers_.push_back(std::move(observer));
  }

  std::vector<NodeAddress> list_nodes(Role role) const;
  /// Omits the access nodes, which stand for hardware.
  NodeSet list_machine_nodes(std::size_t machine_index) const;
  /// Returns null while the node is dead.
  Node* find_node(NodeAddress address) const { return cluster_.find_process(address)->get_node(); }
  bool is_paused(NodeAddress address) const { return paused_nodes_.contains(address); }
  /// Returns null while the agent is dead or paused.
  ApiAgent* find_agent(NodeAddress address) const;
  /// Returns the members of a region's group, or without a region those of the registry.
  std::vector<NodeAddress> list_members(std::optional<RegionId> region) const;
  std::optional<NodeAddress> find_leader(std::optional<RegionId> region) const;
  /// Whether no fault is in effect, and every replica that is a member votes.
  bool is_healthy() const;

  void call_node(NodeAddress address, const std::function<void()>& function) {
    cluster_.call_node(address, function);
  }
  /// Returns the running instances of `host` that are no standby.
  std::vector<NodeAddress> list_serving_instances(TerminalHostId host) const;
  /// Returns the state of `user` on the only serving instance of its terminal host.
  wire::UserSnapshot read_live_state(UserId user) const;
  void inject_fault(const FaultSpec& spec, const NodeSet& targets);
  /// Acts on `nodes` at once, outside the fault schedule.
  void execute_command(FaultCommand::Operation operation, const std::vector<NodeAddress>& nodes,
                       std::size_t copy_id = 0);
  /// The next start of `node` finds no file. `erase_disk` leaves the second copies.
  void replace_disks(NodeAddress node) { replaced_nodes_.insert(node); }
  std::vector<std::string> list_node_failures() const;
  /// Stops the nodes, and checks the five promises.
  Verdict check_promises();
  /// Requires `check_promises`.
  const RunHistory& get_history() const { return history_; }

 private:
  // The faults name their targets, so the schedule observes nothing.
  Metrics read_metrics(NodeAddress /*address*/) override { return {}; }
  std::vector<std::uint32_t> count_min_rate_users(std::size_t /*population_index*/) override {
    return {};
  }
  void execute_command(const FaultCommand& command);

  Deployment deployment_;
  NodeSet replaced_nodes_;
  simulator::VirtualCluster cluster_;
  FaultSchedule schedule_{deployment_, *this};
  NodeSet paused_nodes_;
  RunHistory history_;
  std::vector<std::function<void(NodeAddress)>> kill_observers_;
};

}  // namespace skylease
