#pragma once

#include <gmock/gmock.h>

#include <deque>
#include <map>
#include <nlohmann/json.hpp>
#include <string>

#include "checker/checker.hpp"
#include "checker/records/recorded_run.hpp"
#include "core/records.hpp"
#include "radio/link_budget.hpp"

namespace skylease::checker {

/// The counters that are not 0.
using Counts = std::map<std::string, int>;

/// Returns the bookings of a user that has booked the cells of a `PlantedHistoryTest` and their
/// surroundings for `epochs`, in epoch 5.
BookingRecord make_booking_record(int user, EpochSpan epochs, std::uint32_t rate_bps);

/// Builds a history row by row. The run lasts 30 s. Four users on two terminal hosts, with at most
/// two links each, are at one point under three ground cells. The only satellite never rises. The
/// only region has one replica in each of three zones.
class PlantedHistoryTest : public testing::Test {
 protected:
  static constexpr int cell_a = 1;
  static constexpr int cell_b = 2;
  static constexpr int cell_c = 3;
  static constexpr Epoch end_epoch = 300;
  static constexpr Cqi granted_cqi = 4;
  static constexpr int min_rate_units = 100;
  static constexpr std::uint32_t min_rate_bps = min_rate_units * get_unit_rate_bps(granted_cqi);

  PlantedHistoryTest();

  void add_event(int user, Time time, AdmissionEvent event, std::uint32_t sequence = 1,
                 std::uint32_t rate_bps = min_rate_bps);
  /// Adds a request and, 200 ms later at `time`, its acknowledgement and a link to `node`.
  void admit_user(int user, std::uint32_t rate_bps, Time time = 1s, int node = cell_a);
  LinkRecord& add_link(int user, int node, Time start, Time end = infinite_time,
                       LinkEndReason reason = LinkEndReason::none);
  /// The version is `epochs.start`, sent 40 ms before it under term 1.
  GrantRecord& add_grant(int user, int node, EpochSpan epochs, int first_unit = 0,
                         int unit_count = min_rate_units, Cqi cqi = granted_cqi);
  void add_plan(Time time, Term term, PlanResult result = PlanResult::accepted,
                std::uint32_t incarnation = 0);
  FaultRecord& add_fault(std::string action, Role role, std::uint32_t index, Time start,
                         Time end = infinite_time);
  /// Cuts `node` from every controller, but from no gateway.
  FaultRecord& isolate_node(int node, Time start, Time end = infinite_time);
  void add_fade(Time start, Time end, Fade effect);
  /// Admits user 0, serves it on cell A until that is killed at 10.05 s, and serves it on cell B
  /// from `restore_epoch`.
  void plant_cell_kill(std::uint32_t rate_bps, Epoch restore_epoch);

  RecordedRun record_run() const;
  Verdict check_run(Threading threading = Threading::single_thread) const;
  nlohmann::json get_report() const { return nlohmann::json::parse(check_run().report_json); }
  Counts get_nonzero_counts(const std::string& key) const;
  Counts count_violations() const;
  Counts count_exemptions() const { return get_nonzero_counts("excused"); }
  Counts count_lost_epochs() const { return get_report()["min_rate_user_epochs"]["lost_by_cause"]; }

  Scenario scenario;
  BoundsMode bounds_mode = BoundsMode::omitted;
  int deadline_percent = 100;
  /// A planted shortage has no cause, so `count_violations` then omits `uncaused_suspension`.
  bool plants_shortage = false;
  RunSummary summary{.end = 30s, .simulated = true};
  std::deque<AdmissionRecord> admissions;
  std::deque<DemandRecord> demand;
  std::deque<LinkRecord> links;
  std::deque<GrantRecord> grants;
  std::deque<GeneratorLagRecord> generator_lags;
  std::map<std::uint32_t, std::deque<PlanRecord>> plans_by_incarnation;  ///< Of cell A.
  std::deque<FloorRecord> floors;  ///< Of the first incarnation of cell A.
  std::deque<GatewayLeaseRecord> gateway_leases;
  std::deque<EpochRecord> planning_passes;  ///< Of controller 0.
  /// By index of the registry's replica.
  std::map<std::uint32_t, std::deque<AssignmentRecord>> registry_terms;
  std::deque<LedgerRecord> ledger;  ///< Of controller 0.
};

}  // namespace skylease::checker
