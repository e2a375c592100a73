#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>

#include "runtime/directories/state_directory.hpp"
#include "runtime/launcher/launcher_base.hpp"
#include "runtime/service/address_monitor.hpp"
#include "runtime/service/change_requests.hpp"
#include "runtime/service/history_rotator.hpp"
#include "runtime/service/host_router.hpp"
#include "runtime/service/peer_exchange.hpp"
#include "runtime/service/replica_seeder.hpp"
#include "runtime/service/restart_intent.hpp"
#include "runtime/service/snapshot_server.hpp"

namespace skylease::runtime {

/// The launcher of `skylease up`. It restarts nodes that fail, rotates the history, and executes
/// operators' requests. Each request is one short step; src/operations composes the procedures.
class Service : private LauncherBase {
 public:
  /// Network updates change `deployment`. Both arguments must outlive the service.
  Service(Deployment& deployment, const LaunchOptions& options);

  /// Runs until a `stop` request, SIGINT or SIGTERM. Throws `DivergedCacheError`.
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

  void wait_for_work();
  bool has_diskless_work() const;
  void run_diskless_work();
  void deploy_changes();
  /// Runs `task` on another thread, and rethrows its exception. Meanwhile, this thread continues
  /// with `run_diskless_work`, so `task` must not use the supervisor, the schedule, the drains or
  /// the deployment.
  void run_disk_task(const std::function<void()>& task);
  void run_completions(AnswerGatherer& gatherer);
  void start_nodes();
  void record_first_start();
  void stop_nodes();
  void handle_tick();
  void restart_terminal_hosts(Time now);
  void poll_service_state();
  void poll_clock_confirmation();
  bool has_service_resumed(const Answers& answers);
  void complete_restore();
  void complete_recoveries();
  void repeat_all_requests();
  void restart_failed_nodes();
  Duration advance_backoff(NodeAddress node);
  void describe_machine(Time min_end, RunSummary& summary) const;
  void query_nodes(AnswerGatherer& gatherer, const std::vector<NodeAddress>& nodes,
                   AnswerGatherer::Handler handler);

  // These are in service_requests.cpp.
  void accept_request(const Json& request, const Responder& respond);
  void dispatch_request(const Json& request, const Responder& respond);
  Json handle_request(const Json& request);
  void flush_history(const Json& request, const Responder& respond);
  void query_cluster(const Json& request, const Responder& respond);
  Json describe_cluster(const Json& request, const Answers& answers);
  void add_launcher_state(NodeAddress node, wire::NodeAnswer& answer) const;
  Json end_drains(const Json& request);
  NodeSet end_drain_faults(const NodeSet& nodes);
  void end_abandoned_drains();
  void record_drains(const NodeSet& nodes, bool is_drained);
  Json drain_nodes(const Json& request);
  void accept_restart(const Json& request, const Responder& respond);
  void probe_disk();
  void restart_nodes(const Json& request, const Responder& respond);
  bool finish_replacements(const DiskReplacements& replacements, Time kill_time);
  Json delete_replaced_disks(const Json& request);
  void recover_replicas(const Json& request, const Responder& respond);
  Json retire_replicas(const Json& request);
  Json rotate_token(const Json& request);
  Json rotate_keys(const Json& request);
  Json read_removed_log(const Json& request);
  Json answer_first_contact(const Json& request);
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

  Deployment& current_deployment_;
  const LaunchOptions& options_;
  StateDirectory& state_;
  OperatorSocket socket_;
  HostRouter router_{io_, deployment_, setup_, socket_, directory_.get_root()};
  SnapshotServer snapshots_{io_, deployment_, directory_.get_root()};
  std::vector<Responder> stop_responders_;  ///< Each learns of lost service records.
  AnswerGatherer gatherer_{io_, supervisor_, observer_};
  AnswerGatherer request_gatherer_{io_, supervisor_, observer_};  ///< Its handlers use no disk.
  std::deque<std::function<void()>> disk_requests_;  ///< Only the main loop dispatches these.
  Time disk_probe_expiry_ = Time::min();
  RestartIntent restart_intent_;
  NodeSet temporary_drains_;  ///< They are not stored, and end with the command that began them.
  bool is_serving_ = false;
  ServiceEnvironment environment_;
  Deployer deployer_;
  KeyRotator keys_{environment_, deployer_};
  RegistryReporter reporter_{environment_, deployer_, keys_};
  ChangeRequests changes_{environment_, deployer_, reporter_};
  PeerExchange peers_{environment_, reporter_.get_client()};
  ReplicaSeeder seeder_{environment_};
  AddressMonitor addresses_{environment_};
  HistoryRotator history_{environment_, gatherer_, deployer_.get_writer(),
                          std::bind_front(&Service::describe_machine, this)};
  std::set<RegionId> recovering_regions_;  ///< From `recover` until they have a leader.
  std::uint64_t host_failure_count_ = 0;
  bool is_polling_service_ = false;
  Time next_tick_{};
  Time leaders_ready_time_ = infinite_time;
  std::map<NodeAddress, Backoff> backoffs_;
  std::map<NodeAddress, Time> host_restart_times_;
};

}  // namespace skylease::runtime
