// The measures that are sums over users. docs/report.md defines them. All sums are integers, so
// the result does not depend on how users are divided between threads.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <vector>

#include "checker/containers/duration_histogram.hpp"
#include "checker/measures/direction_measures.hpp"
#include "checker/measures/outages.hpp"
#include "checker/records/link_events.hpp"
#include "checker/records/user_timeline.hpp"

namespace skylease::checker {

struct PopulationMeasures {
  std::uint64_t requested = 0;
  std::uint64_t admitted = 0;
  std::uint64_t unprotected = 0;
  /// Users who were never admitted, by the reason of their last refusal.
  std::map<AdmissionReason, std::uint64_t> refused_by_reason;
  std::uint64_t accepted_changes = 0;
  std::uint64_t refused_changes = 0;
  std::uint64_t admitted_minimums = 0;
  std::uint64_t admitted_min_rate_bps = 0;  ///< Each user counts with its highest minimum.
  std::uint64_t min_rate_epochs = 0;        ///< Admitted, with a usable access node.
  std::uint64_t lost_min_rate_epochs = 0;
  std::uint64_t uncovered_min_rate_epochs = 0;  ///< Admitted, without a usable access node.
  /// The epochs in which a user needs service and has a usable access node, and the sum of the
  /// rates that were delivered in them.
  std::uint64_t active_epochs = 0;
  std::uint64_t active_rate_sum_bps = 0;

  void merge_measures(const PopulationMeasures& other);
  double get_availability() const;
  /// Counts uncovered epochs as lost.
  double get_service_availability() const;
};

enum class TrafficClass : std::uint8_t { min_rate, best_effort };
enum class DropKind : std::uint8_t { planned, unplanned, unplanned_with_controller_fault };
/// What made the access node of an unplanned drop unusable.
enum class DropCause : std::uint8_t { kill_or_pause, cut, signal };

struct Storm {
  bool by_setting = false;  ///< Otherwise by a failure.
  AccessNodeId satellite{};
  Time time{};

  auto operator<=>(const Storm&) const = default;
};

struct StormMeasures {
  std::uint64_t user_count = 0;
  /// Users who lost more than two epochs to a failure, or still held the link at a setting.
  std::uint64_t late_user_count = 0;
  /// For a failure. `infinite_time` stands for a user who never recovered.
  DurationHistogram recovery_times;
};

/// The minimums of a tile, a region or a priority.
struct AreaMeasures {
  std::uint64_t min_rate_epochs = 0;
  std::uint64_t lost_min_rate_epochs = 0;
  /// Users who asked for a minimum and were ever in the tile, and those of them who were admitted.
  std::uint64_t requested_minimums = 0;
  std::uint64_t admitted_minimums = 0;

  void merge_measures(const AreaMeasures& other);
  double get_availability() const;
};

struct ServiceMeasures {
  explicit ServiceMeasures(const RunContext& context);

  void add_user(const UserTimeline& user, const std::vector<LinkDrop>& drops);
  void merge_measures(const ServiceMeasures& other);
  PopulationMeasures sum_populations() const;

  std::vector<PopulationMeasures> populations;
  std::map<TileId, AreaMeasures> tiles;
  std::map<int, AreaMeasures> priorities;
  /// Of all users, admitted or not; those without a usable access node.
  std::uint64_t terminal_epochs = 0;
  std::uint64_t uncovered_epochs = 0;
  std::uint64_t interfered_grant_epochs = 0;  ///< Of grant rows, including the warm-up.
  DurationHistogram answer_times;
  DurationHistogram repeat_answer_times;
  std::uint32_t max_requests_per_answer = 0;

  std::map<OutageCause, std::uint64_t> lost_epochs_by_cause;
  /// `infinite_time` stands for a user who never recovered.
  std::map<std::pair<TrafficClass, DropKind>, DurationHistogram> restore_times;
  std::map<std::pair<TrafficClass, DropCause>, DurationHistogram> unplanned_restore_times;
  /// Of minimums on a node that had a lease at a gateway when that failed.
  DurationHistogram lease_restore_times;
  /// Planned restores of minimums that an unplanned drop prolonged.
  std::uint64_t interrupted_handovers = 0;
  std::uint64_t drops_without_alternative = 0;
  DurationHistogram best_effort_waits;
  std::map<Storm, StormMeasures> storms;
  /// Excludes suspended minimums, which `check_shortfalls` evaluates.
  std::uint64_t unserved_users_at_end = 0;

  std::uint64_t admitted_epochs = 0;
  std::uint64_t added_links = 0;
  std::map<LinkEndReason, std::uint64_t> ended_links;

  /// Unit-epochs of working grants that carry demand; those with the origin `plan`.
  std::uint64_t traffic_units = 0;
  std::uint64_t planned_traffic_units = 0;

  EpochSeries min_rate_users;  ///< Admitted, with a usable access node.
  EpochSeries lost_min_rate_users;
  EpochSeries offered_bps;
  EpochSeries delivered_bps;
  EpochSeries leased_units;
  DirectionMeasures directions;
  /// Each user's mean delivered rate over its active epochs.
  std::vector<std::uint32_t> user_rates_bps;
};

}  // namespace skylease::checker
