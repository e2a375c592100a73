#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>

#include "runtime/directories/state_directory.hpp"
#include "runtime/launcher/launcher_base.hpp"
#include "runtime/service/answer_gatherer.hpp"
#include "runtime/service/host_router.hpp"
#include "runtime/service/layout_exchange.hpp"
#include "runtime/service/operator_socket.hpp"
#include "runtime/service/snapshot_server.hpp"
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
  using Answers = AnswerGatherer::Answers;
  using Responder = OperatorSocket::Responder;

  static constexpr Duration command_timeout = 30s;

  struct Backoff {
    Time last_failure{};
    Duration delay{};
  };

  /// An `apply` that is stored, and that no node has been told to load.
  struct UnloadedUpdate {
    Scenario previous_scenario;
    Epoch first_epoch = 0;
    bool is_delayed = false;  ///< By a failed write.
  };

  /// The remaining steps until the local nodes use `deployment_` and `setup_.keys`.
  struct Rollout {
    bool changes_network = false;  ///< Until the running nodes have reloaded it.
    bool changes_peers = false;
    bool are_files_written = false;
    bool has_deadline = false;  ///< Other machines keep the epoch, so it cannot wait for the disk.
    bool has_failed = false;    ///< Until the next tick.
    bool is_waiting = false;    ///< For the answers of a batch.
    std::optional<UnloadedUpdate> update;  ///< Only on one machine.
    NodeSet outdated_nodes;
    NodeSet added_nodes;
    std::vector<NodeAddress> silent_nodes;
    std::vector<Responder> responders;
  };

  /// A segment whose terminal hosts are closing their files.
  struct Rotation {
    std::uint64_t number = 0;
    RunSummary summary;
    bool is_intact = false;
    std::vector<Responder> responders;
  };

  void run_step(std::string_view description, const std::function<void()>& step);
  void wait_for_work();
  bool has_diskless_work() const;
  void run_diskless_work();
  /// Runs `task` on another thread, and rethrows its exception. Meanwhile, this thread continues
  /// with `run_diskless_work`, so `task` must not use the supervisor, the schedule or the drains.
  void run_disk_task(const std::function<void()>& task);
  void run_completions(AnswerGatherer& gatherer);
  void start_nodes();
  void record_first_start();
  void stop_nodes();
  void handle_tick();
  void restart_terminal_hosts(Time now);
  void poll_service_state();
  bool has_service_resumed(const Answers& answers);
  void complete_restore();
  void complete_recoveries();
  void repeat_all_requests();
  void restart_failed_nodes();
  Duration advance_backoff(NodeAddress node);
  void sleep_until(Time time);
  std::vector<NodeAddress> list_terminal_hosts() const;
  void query_nodes(AnswerGatherer& gatherer, const std::vector<NodeAddress>& nodes,
                   AnswerGatherer::Handler handler);
  void record_voting(NodeAddress replica, Time query_time);

  // These are in history_rotation.cpp.
  void rotate_history();
  void rotate_segment();
  void handle_rotation_answers(std::uint64_t number, const Answers& answers);
  void finish_rotation(bool are_files_complete);
  std::map<NodeAddress, wire::LauncherCommand> create_record_files();
  void start_memory_sample();
  /// Describes the current segment so far, without its CPU time and memory.
  RunSummary describe_segment() const;
  void write_checkpoint();
  RunSummary summarize_segment();
  void finish_segment(std::uint64_t number, const RunSummary& summary, bool is_complete);

  // These are in rollout.cpp.
  void publish_keys();
  /// Makes the rollout, which can be in progress, write the nodes' files again.
  Rollout& start_rollout();
  /// Responds when the rollout is complete, or when its next attempt fails.
  void await_rollout(const Json& request, const Responder& respond);
  bool can_advance_rollout() const {
    return rollout_ && !rollout_->is_waiting && !rollout_->has_failed;
  }
  void advance_rollout();
  void write_rollout_files(Rollout& rollout);
  void write_node_files(bool writes_peers, bool writes_network);
  /// Brings the directory up to date. While that fails, the nodes get their files from memory.
  void flush_deployment();
  bool has_other_hosts() const { return deployment_.scenario.hosts.size() > 1; }
  void send_rollout_batch(Rollout& rollout, NodeSet& nodes,
                          const std::function<void(NodeAddress)>& action);

  // These are in service_requests.cpp.
  void accept_request(const Json& request, const Responder& respond);
  void dispatch_request(const Json& request, const Responder& respond);
  Json handle_request(const Json& request);
  void flush_history(const Json& request, const Responder& respond);
  void query_cluster(const Json& request, const Responder& respond);
  Json describe_cluster(const Json& request, const Answers& answers);
  void add_launcher_state(NodeAddress node, wire::NodeAnswer& answer) const;
  Json end_drains(const Json& request);
  void record_drains(const NodeSet& nodes, bool is_drained);
  Json drain_nodes(const Json& request);
  void accept_restart(const Json& request, const Responder& respond);
  void probe_disk();
  void restart_nodes(const Json& request, const Responder& respond);
  bool finish_replacements(const DiskReplacements& replacements) const;
  Json delete_replaced_disks(const Json& request);
  void recover_replicas(const Json& request, const Responder& respond);
  Json retire_replicas(const Json& request);
  NodeSet select_nodes(const Json& request);
  NodeSet select_local_nodes(const Json& request);
  void require_local_nodes(const NodeSet& nodes) const;
  Json list_names(const NodeSet& nodes) const;

  // These are in fault_requests.cpp.
  Json resolve_fault(const Json& request);
  Json inject_fault(const Json& request);
  Json resolve_heal(const Json& request);
  Json heal_nodes(const Json& request);
  Json list_faults(const Json& request);
  NodeSet filter_own_nodes(const NodeSet& nodes) const;

  // These are in key_rotation.cpp.
  Json rotate_token(const Json& request);
  Json rotate_keys(const Json& request);
  void advance_key_rotation();
  /// Returns the other hosts that lack the newest key.
  std::set<std::string> list_lagging_hosts();

  // These are in network_changes.cpp.
  void update_network(const Json& request, const Responder& respond);
  /// Stores `updated` and starts its rollout. Has no effect if it throws. With `has_deadline`,
  /// `flush_deployment` stores it.
  void deploy_scenario(const Scenario& updated, bool has_deadline = false);
  Json describe_scenario(const Json& request);
  bool is_late(const UnloadedUpdate& update) const;
  void postpone_late_update(UnloadedUpdate& update);
  /// Returns the stored scenario, with the network and layout of `deployment_`.
  Scenario read_deployed_scenario();
  Scenario read_stored_scenario();
  void store_deployed_scenario();
  void publish_element_catalog();
  void check_remote_revisions();
  /// Returns whether a node of another machine has a higher network revision.
  Json find_newer_network(const Json& request);
  bool may_be_member(NodeAddress node) const;
  /// Adds the removed replicas whose successor votes to `replaced_replicas_`.
  void confirm_replacements();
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
  HostRouter router_{io_, deployment_, setup_, socket_};
  SnapshotServer snapshots_{io_, deployment_, directory_.get_root()};
  MemoryMonitor memory_;
  LayoutExchange layout_{io_, clock_, deployment_, supervisor_, host_channel_.get()};
  bool is_stop_requested_ = false;
  AnswerGatherer gatherer_{io_, supervisor_, observer_};
  AnswerGatherer request_gatherer_{io_, supervisor_, observer_};  ///< Its handlers use no disk.
  std::deque<std::function<void()>> disk_requests_;  ///< Only the main loop dispatches these.
  Time disk_probe_expiry_ = Time::min();
  bool is_serving_ = false;
  std::optional<Rollout> rollout_;
  bool is_scenario_stored_ = true;
  std::deque<std::string> unrecorded_element_files_;  ///< Stored with the scenario.
  std::string write_error_;                           ///< Of the last `flush_deployment`, or empty.
  Time network_reload_time_{};
  std::optional<Rotation> rotation_;
  std::vector<Responder> flush_responders_;  ///< They wait for the next rotation.
  NodeSet replaced_replicas_;
  std::set<RegionId> recovering_regions_;  ///< From `recover` until they have a leader.
  std::uint64_t host_failure_count_ = 0;
  bool is_polling_service_ = false;
  bool is_segment_intact_ = true;   ///< False after an I/O error in the current segment.
  bool are_keys_published_ = true;  ///< The nodes' credentials are up to date.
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
