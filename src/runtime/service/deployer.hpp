#pragma once

#include "runtime/service/node_file_writer.hpp"

namespace skylease::runtime {

/// Brings the committed network and layout, and this machine's keys, into force in its nodes. No
/// step waits for a node or a disk.
class Deployer {
 public:
  /// `change_handler` is called after each change of the deployment.
  Deployer(const ServiceEnvironment& environment, std::function<void()> change_handler)
      : environment_(environment), change_handler_(std::move(change_handler)) {}

  /// Whether one of `parts` is newer than the deployment. False for a second after a failure.
  bool can_deploy_parts(const specification::Parts& parts) const;
  void deploy_parts(const specification::Parts& parts);
  /// Gives the nodes the addresses that the other hosts' names have now.
  void update_addresses();
  /// Gives the nodes the keys of `MachineSetup`.
  void publish_keys();
  /// Stops the nodes whose retirement has taken effect. `have_started` is false before the nodes'
  /// first start, when no group can depend on a removed replica.
  void remove_retired_nodes(Time now, bool have_started = true);

  bool has_work() const;
  void run_work();

  /// Whether the nodes have everything that was deployed or published.
  bool is_idle() const { return !rollout_; }
  /// These have no version of the keys.
  const specification::Versions& get_loaded_versions() const { return loaded_versions_; }
  const specification::Versions& get_applied_versions() const { return applied_versions_; }
  /// Returns when the nodes last reloaded the network.
  Time get_reload_time() const { return reload_time_; }
  /// Returns why `deploy_parts` has failed, or an empty string.
  const std::string& get_error() const { return error_; }
  /// Whether a part has given the identifier of a node to another, or placed a node on another
  /// machine. The launcher must then restart; see `adopt_parts`.
  bool has_diverged() const { return has_diverged_; }
  NodeFileWriter& get_writer() { return writer_; }
  const NodeFileWriter& get_writer() const { return writer_; }

 private:
  /// The remaining steps until the local nodes use the deployment and the keys.
  struct Rollout {
    bool changes_network = false;  ///< Until the running nodes have reloaded it.
    bool is_waiting = false;       ///< For the answers of a batch.
    NodeSet outdated_nodes;
    NodeSet added_nodes;
    std::vector<NodeAddress> silent_nodes;
  };

  specification::Versions get_deployed_versions() const;
  void deploy_scenario(Scenario updated, const std::string& element_catalog);
  /// Makes the rollout, which can be in progress, reload all nodes.
  Rollout& start_rollout();
  bool can_advance_rollout() const;
  void advance_rollout();
  void send_batch(NodeSet& nodes, const std::function<void(NodeAddress)>& action);
  bool may_be_member(NodeAddress node) const;
  void confirm_replacement(NodeAddress replica);

  const ServiceEnvironment& environment_;
  std::function<void()> change_handler_;
  NodeFileWriter writer_{environment_};
  std::optional<Rollout> rollout_;
  specification::Versions loaded_versions_ = get_deployed_versions();
  specification::Versions applied_versions_ = loaded_versions_;
  Time reload_time_ = Time::min();
  std::string error_;
  Time retry_time_ = Time::min();
  bool has_diverged_ = false;
  NodeSet replaced_replicas_;  ///< Removed ones whose successor votes.
};

}  // namespace skylease::runtime
