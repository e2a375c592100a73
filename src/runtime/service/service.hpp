#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>

#include "runtime/directories/state_directory.hpp"
#include "runtime/launcher/launcher_base.hpp"
#include "runtime/service/layout_exchange.hpp"
#include "runtime/service/ledger_relay.hpp"
#include "runtime/service/operator_socket.hpp"
#include "runtime/system/memory_monitor.hpp"

namespace skylease::runtime {

/// The launcher of `skylease up`. It restarts nodes that fail, rotates the history, and executes
/// operators' requests. Each request is one short step; src/operations composes the procedures.
class Service : private LauncherBase {
 public:
  /// Network updates change `deployment`. Both arguments must outlive the service.
  Service(Deployment& deployment, const LaunchOptions& options);

  /// Runs until a `stop` request, SIGINT or SIGTERM.
  void run_cluster();

 private:
  using Json = nlohmann::json;

  struct Backoff {
    Time last_failure{};
    Duration delay{};
  };

  struct Rollout {
    NodeSet added_nodes;
    Time reload_time{};  ///< When the last running node had reloaded.
  };

  void start_nodes();
  void record_first_start();
  void stop_nodes();
  void handle_tick();
  bool has_service_resumed();
  void complete_restore();
  void restart_failed_nodes();
  Duration advance_backoff(NodeAddress node);
  void rotate_history();
  void rotate_segment();
  std::map<NodeAddress, wire::LauncherCommand> create_record_files();
  void start_memory_sample();
  RunSummary summarize_segment();
  void finish_segment(std::uint64_t number, const RunSummary& summary);
  std::vector<wire::NodeAnswer> wait_for_commands(const std::vector<NodeAddress>& nodes);
  void sleep_until(Time time);
  std::vector<NodeAddress> list_terminal_hosts() const;
  std::vector<wire::NodeAnswer> query_nodes(const std::vector<NodeAddress>& nodes);
  void record_voting(NodeAddress replica);

  // These are in service_requests.cpp.
  Json handle_request(const Json& request);
  Json describe_cluster(const Json& request);
  Json inject_fault(const Json& request);
  Json end_faults(const Json& request);
  Json drain_nodes(const Json& request);
  Json restart_nodes(const Json& request);
  Json recover_replicas(const Json& request);
  Json retire_replicas(const Json& request);
  NodeSet select_nodes(const Json& request);
  NodeSet select_local_nodes(const Json& request);
  void require_local_nodes(const NodeSet& nodes) const;
  Json list_names(const NodeSet& nodes) const;

  // These are in key_rotation.cpp.
  Json rotate_token(const Json& request);
  Json rotate_keys(const Json& request);
  void advance_key_rotation();
  void publish_keys();
  /// Returns the other hosts that lack the newest key or, if `needs_switch`, do not sign with it.
  std::set<std::string> list_lagging_hosts(bool needs_switch);

  // These are in network_changes.cpp.
  Json update_network(const Json& request);
  /// Stores `updated`, makes the running nodes reload, and starts the added ones.
  Rollout deploy_scenario(const Scenario& updated);
  void check_remote_revisions();
  void reload_nodes(std::vector<NodeAddress> nodes, const wire::LauncherCommand& command);
  void remove_retired_nodes(Time now);

  // These are in layout_requests.cpp.
  void apply_layout_changes();
  LayoutAnswers query_layout(const wire::LayoutQuery& query);
  Json prepare_layout_change(const Json& request);
  Json propose_layout_change(const Json& request);
  Json describe_unfinished_change(const Json& request);

  Deployment& current_deployment_;
  const LaunchOptions& options_;
  StateDirectory& state_;
  SegmentStore segments_;
  OperatorSocket socket_;
  MemoryMonitor memory_;
  LayoutExchange layout_{io_, clock_, deployment_, supervisor_, host_channel_.get()};
  LedgerRelay ledger_relay_{io_, clock_, deployment_, supervisor_, observer_};
  bool is_stop_requested_ = false;
  bool has_recovered_terminals_ = false;  ///< Since the last start of any terminal host.
  bool is_segment_intact_ = true;         ///< False after an I/O error in the current segment.
  bool are_keys_published_ = true;        ///< The nodes' credentials are up to date.
  Time old_key_end_ = infinite_time;
  Time next_tick_{};
  Time next_rotation_{};
  /// Absent after a restart of terminal hosts, until their users are served again.
  std::optional<Time> segment_start_;
  Time previous_segment_end_{};
  Time leaders_ready_time_ = infinite_time;
  PerRole<Duration> segment_cpu_times_{};
  std::vector<std::string> segment_failures_;
  std::vector<VotingRecord> segment_voting_replicas_;
  std::map<NodeAddress, Time> voting_times_;  ///< Of each replica's last `VotingRecord`.
  std::map<NodeAddress, Backoff> backoffs_;
  std::map<NodeAddress, Time> host_restart_times_;
};

}  // namespace skylease::runtime
