#pragma once

#include <deque>

#include "deployment/deployment.hpp"
#include "runtime/network/key_ring.hpp"
#include "simulator/virtual_cluster.hpp"
#include "specification/reporter.hpp"

namespace skylease {

/// What a machine keeps outside the disks of its nodes.
struct MachineDisk {
  specification::Parts parts;
  runtime::KeyRing keys;
};

/// Stands for a launcher. It runs the same client and reporter.
struct VirtualMachine {
  MachineDisk disk;
  bool is_cut = false;
  bool is_disk_full = false;  ///< Only for `disk`.
  Scenario scenario;          ///< Deployed.
  Network network;            ///< Of its nodes.
  std::vector<NodeAddress> nodes;
  std::optional<specification::Client> client;  ///< Absent while the machine is down.
  std::optional<specification::Reporter> reporter;
  std::uint64_t start_count = 0;
};

/// A simulated cluster whose machines each follow the specification from their own cache.
class ChangingCluster {
 public:
  /// With `has_joined_host`, the last machine has joined for access nodes.
  ChangingCluster(Random& random, bool has_joined_host);

  Time get_time() const { return cluster_.get_time(); }
  /// Runs for one `status_interval`, in which each launcher takes one step.
  void run_step();

  std::deque<VirtualMachine>& get_machines() { return machines_; }
  /// Has the newest parts that any machine has deployed.
  const Deployment& get_newest() const { return newest_; }
  /// Returns null unless the node runs.
  Node* find_node(NodeAddress address) const;
  std::vector<std::string> list_node_failures() const;

  void start_machine(std::size_t index);
  void stop_machine(std::size_t index);
  void set_cut(std::size_t index, bool is_cut);
  /// Skips the nodes that no machine has started yet.
  void execute_command(FaultCommand::Operation operation, const std::vector<NodeAddress>& nodes);
  void call_node(NodeAddress address, const std::function<void()>& function) {
    cluster_.call_node(address, function);
  }

 private:
  std::unique_ptr<Node> create_node(NodeOptions options, NodeContext& context);
  wire::NodeConditions make_conditions(NodeAddress node) const;
  void call_registry(std::size_t index, const wire::SpecificationCall& call,
                     const specification::Client::ReplyHandler& handler);
  wire::LayoutAnswer query_replica(NodeAddress replica, const wire::LayoutQuery& query);
  void deploy_parts(std::size_t index);
  void run_launcher(std::size_t index);

  Random& random_;
  Deployment newest_;
  double loss_ = random_.draw_bernoulli(0.5) ? random_.draw_uniform(0, 0.05) : 0;
  std::deque<VirtualMachine> machines_;
  simulator::VirtualCluster cluster_;
  std::set<NodeAddress> running_nodes_;
  std::deque<std::function<void()>> replies_;  ///< From agents to their launchers.
};

}  // namespace skylease
