// Everything that a replica does while it leads one term. None of it outlives the term.
// It starts with the vote, but only loads users and reads leases until the replica has won.
#pragma once

#include "controller/admission_service.hpp"
#include "controller/advance_fencer.hpp"
#include "controller/controller.hpp"
#include "controller/pass_schedule.hpp"
#include "controller/registry_service.hpp"
#include "controller/session_table.hpp"
#include "controller/split_sweeper.hpp"
#include "controller/stall_meter.hpp"
#include "controller/terminal_copy_table.hpp"
#include "controller/transfer_service.hpp"
#include "controller/uplink_intake.hpp"
#include "protocol/epoch_clock.hpp"
#include "protocol/ledger_queries.pb.h"

namespace skylease::controller {

class Leadership {
 public:
  /// `warm_planner` is null, or has the ledger's served users.
  Leadership(Environment& environment, const EpochClock& clock,
             std::unique_ptr<scheduler::Planner> warm_planner);

  /// These two return false if `message` is malformed, or of a kind that the sender cannot send.
  bool handle_node_message(AccessNodeId node, GatewayId gateway, const wire::Message& message);
  bool handle_region_message(RegionId source, const wire::Message& message);
  void handle_unserved_node(const wire::UnservedNode& notice, std::size_t follower_index) {
    sessions_.handle_unserved_node(notice, follower_index);
  }
  void prefetch_commits(std::span<const LedgerEntry> entries) const {
    for (const LedgerEntry& entry : entries) {
      proposals_.prefetch_index(entry.user);
      planner_.prefetch_index(entry.user);
      users_.prefetch_commit(entry.user);
    }
    for (const LedgerEntry& entry : entries) proposals_.prefetch_proposal(entry.user);
  }
  void handle_commit(const LedgerEntry& entry);
  /// Returns nothing until the leader is ready.
  std::optional<wire::LedgerAnswer> answer_ledger_query(const wire::LedgerQuery& query) const;
  /// Returns false if `payload` is malformed.
  bool handle_registry_message(NodeAddress source, std::string_view payload,
                               const TerminalCopyTable& copies);
  void set_foreign_loads(std::span<const TileLoad> loads);
  /// Call after `set_foreign_loads` with the loads of `message`.
  void handle_border_loads(RegionId source, const wire::BorderLoads& message);

  void handle_network_change() { planner_.handle_network_change(); }
  void handle_timer();
  Time get_next_timer() const { return next_timer_; }

  bool awaits_first_lease(UserId user) const { return users_.awaits_first_lease(user); }
  Term get_term() const { return term_; }
  std::size_t get_user_count() const { return planner_.get_user_count(); }
  /// True while the leader takes over the region or works on a burst of requests.
  bool is_busy() const;
  /// True unless it has been busy for a short time.
  bool can_encode_snapshot() const;
  /// True if a call of some tens of milliseconds would not delay the periodic pass.
  bool has_time_before_pass() const;
  std::optional<LeaderAudit> audit_users() const;
  const SplitSweeper& get_sweeper() const { return sweeper_; }

 private:
  /// Returns the users that `load_users` must load although the planner is warm.
  std::vector<UserId> adopt_warm_planner();
  void load_users(Time deadline);
  Duration get_tick_interval() const;
  void flush_downlinks();
  bool can_admit() const;
  Time get_next_pass_time() const;
  /// Returns the end of a slice of `duration` that starts now, and ends before the periodic pass.
  Time get_slice_deadline(Duration duration) const;
  void begin_epoch(Epoch epoch);
  void run_pass(bool periodic);
  void record_epoch(Time started);

  Environment& environment_;
  const EpochClock& clock_;
  Time start_time_ = environment_.get_time();
  Term term_;
  Epoch epoch_;
  bool is_warm_;
  std::unique_ptr<scheduler::Planner> owned_planner_;
  scheduler::Planner& planner_ = *owned_planner_;
  SessionTable sessions_;
  ForecastWorker forecast_;
  LoadRegistry loads_;
  LoadRecovery recovery_{environment_, planner_};
  rpc::Endpoint registry_endpoint_{environment_.context, environment_.options.address,
                                   [this](const rpc::Ticket& ticket, const std::string& request) {
                                     registry_.handle_call(ticket, request);
                                   }};
  HoldClient holds_{environment_, planner_, registry_endpoint_};
  ProposalQueue proposals_;
  DownlinkQueue downlinks_;
  TransferService transfers_;
  ChangeService changes_{environment_, planner_, loads_, proposals_};
  AdmissionParts parts_{environment_, planner_,   loads_,     recovery_, holds_,
                        proposals_,   downlinks_, transfers_, changes_};
  ServedUsers users_{parts_};
  RequestEvaluator evaluator_{parts_, users_};
  AdmissionService admissions_{parts_, users_, evaluator_};
  SplitSweeper sweeper_{environment_, planner_, transfers_};
  UplinkIntake uplinks_;
  AdvanceFencer fencer_;
  RegistryService registry_{environment_, planner_,   transfers_,
                            admissions_,  downlinks_, registry_endpoint_};
  PassSchedule schedule_{environment_.get_limits()};

  /// The ledger's users when the term began. Their order keeps those of a tile together in memory.
  std::vector<UserId> inherited_users_;
  std::size_t loaded_entry_count_ = 0;
  bool users_loaded_ = false;
  scheduler::PassNumber pass_ = 0;
  Time next_timer_;
  StallMeter stalls_{start_time_};
  Time last_idle_time_ = start_time_;
  Time last_downlink_time_ = start_time_;
  bool has_settled_ = false;
  /// Accumulates the passes since the last periodic one.
  EpochRecord record_;
};

}  // namespace skylease::controller
