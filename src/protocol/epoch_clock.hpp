#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <vector>

#include "core/node.hpp"
#include "core/timing.hpp"
#include "protocol/drift_reports.hpp"
#include "protocol/messages.pb.h"

namespace skylease {

/// Cluster time: the node's monotonic clock plus an offset that round trips to peers correct.
///
/// A round trip confines the offset to an interval, however its delay divides between the two
/// directions. The offset is constant until most peers exclude it, so jitter cannot disturb a
/// correct clock. It then follows the median of the peers' midpoints for a limited time.
///
/// A restarted node has just read a wall clock that can be wrong, as can that of every node that
/// restarted with it. It therefore *calibrates* against clocks that kept running, and those ignore
/// it meanwhile. If none kept running, access nodes take the time of terminal hosts.
///
/// A clock is *confirmed* by a majority of confirmed clocks, of terminal hosts or, at the cluster's
/// first start, of wall clocks. No timeout confirms it.
///
/// Access nodes compare cluster time with the terminal hosts' time and report any drift to their
/// gateways. Each clock corrects it only within its peers' bounds, so all move together.
class EpochClock {
 public:
  EpochClock(NodeContext& context, NodeAddress self, bool first_start = true);

  /// Returns cluster time. Once confirmed, it steps only by more than `max_clock_error`, except on
  /// a calibrating gateway.
  Time get_time() const;
  /// Returns the first reading of the node's clock at which `get_time()` reaches `cluster_time`.
  Time to_local_time(Time cluster_time) const;
  std::uint64_t get_step_count() const { return step_count_; }
  /// True if the clock agrees with a majority of its best sources, which can all be wrong.
  bool is_synchronized() const;
  /// True if the clock was confirmed, and is synchronized. Only then may a node announce grants,
  /// plan or sign tokens.
  bool is_confirmed() const { return was_confirmed_ && is_synchronized(); }
  /// True if the clock was confirmed, but a majority now contradicts it.
  bool is_refuted() const { return was_confirmed_ && !is_synchronized(); }
  /// Returns how far a synchronized clock can be behind cluster time. It is below `max_clock_error`
  /// only after round trips to calibrated peers.
  Duration get_max_lag() const;
  /// Likewise, how far it can be ahead.
  Duration get_max_lead() const;
  bool is_calibrating() const { return context_.get_time() < calibration_end_; }
  /// True while the clock is not confirmed, is calibrating or drifting, or any peer contradicts it.
  bool needs_samples() const {
    return !is_confirmed() || is_calibrating() || contradicted_ || has_drift();
  }
  /// True while peers report that cluster time differs from the terminal hosts' time.
  bool has_drift() const { return get_reported_drift(context_.get_time()) != 0us; }
  /// True if the clock is not confirmed, although its usual peers have had time to answer.
  bool needs_terminal_time() const;
  /// True while the clock has the unchanged time of the cluster's first start and no peer
  /// contradicts it. It has then inherited no peer's error.
  bool has_initial_time() const { return first_start_ && target_offset_ == 0us && !contradicted_; }
  Metrics get_metrics() const;

  /// These two set what later responses carry.
  void set_draining(bool is_draining) { is_draining_ = is_draining; }
  void set_timeout_extension(Duration extension) { timeout_extension_ = extension; }
  void request_time(NodeAddress peer);
  /// Returns the round-trip time if `response` answers an outstanding request to `peer`.
  std::optional<Duration> get_round_trip(NodeAddress peer,
                                         const wire::TimeResponse& response) const;
  /// Answers a TimeRequest or consumes a TimeResponse. Returns false for any other body.
  bool handle_message(const Envelope& envelope, const wire::Message& message);

 private:
  /// Inclusive bounds of the offset.
  struct Interval {
    Duration low{};
    Duration high{};

    Duration get_midpoint() const { return (low + high) / 2; }
    bool contains(Duration offset) const { return low <= offset && offset <= high; }
    bool overlaps(Interval other) const { return low <= other.high && other.low <= high; }
    Duration clamp_offset(Duration offset) const { return std::clamp(offset, low, high); }
    /// True if `offset` is provably wrong by more than `max_clock_error`.
    bool refutes_offset(Duration offset) const {
      return std::chrono::abs(clamp_offset(offset) - offset) > max_clock_error;
    }
    bool is_near(Duration offset) const {
      return high - offset <= max_clock_error && offset - low <= max_clock_error;
    }
  };

  struct Request {
    NodeAddress peer;
    std::uint64_t nonce = 0;
    Time sent{};
  };

  enum class Quality : std::uint8_t {
    unsynchronized,
    first_start,  ///< Not synchronized, and not restarted.
    provisional,
    calibrating,
    terminal,
    calibrated
  };

  struct Source {
    NodeAddress peer;
    Quality quality = Quality::unsynchronized;
    Time updated{};
    std::vector<Interval> samples;
    Interval proven_bounds;
    Interval bounds;  ///< Narrower once the midpoint is trusted.

    void add_sample(Interval sample);
  };

  Duration get_offset(Time local_time) const;
  void handle_response(NodeAddress peer, const wire::TimeResponse& response);
  Source& touch_source(NodeAddress peer, Time now);
  bool has_source(Quality quality) const;
  Quality get_required_quality() const;
  std::vector<Interval> list_bounds(Quality quality, Interval Source::*bounds) const;
  std::vector<Interval> collect_votes(Time now, Interval Source::*bounds) const;
  static Interval find_majority(std::vector<Interval> votes);
  void update_terminal_bounds();
  Interval get_error_bounds() const;
  bool is_refuted_by_terminals(Duration offset) const;
  std::optional<Duration> measure_drift(Time now) const;
  Duration get_reported_drift(Time now) const;
  Duration correct_drift(Duration target, Duration estimate, Time now) const;
  void update_estimate(Time now);

  NodeContext& context_;
  NodeAddress self_;
  bool first_start_;
  Time start_time_;
  Time calibration_end_;
  Time terminal_wait_end_ = infinite_time;  ///< By then, several terminal hosts have answered.
  Time gateway_wait_end_ = infinite_time;
  bool is_draining_ = false;
  Duration timeout_extension_{};
  std::vector<Request> requests_;
  std::vector<Source> sources_;  ///< The least recently updated comes first.
  std::optional<Time> first_response_time_;
  std::uint64_t response_count_ = 0;
  std::uint64_t step_count_ = 0;

  /// The offset moves from `start_offset_` at `slew_start_` toward `target_offset_`.
  Time slew_start_{};
  Duration start_offset_{};
  Duration target_offset_{};
  /// What a majority of the sources allows. Set once the clock has been synchronized, and always
  /// near `target_offset_`.
  std::optional<Interval> consensus_;
  Interval proven_consensus_;   ///< Likewise, however the delays divide between the directions.
  bool is_provisional_ = true;  ///< Every consensus so far came from restarted clocks.
  bool was_confirmed_ = false;
  bool contradicted_ = false;
  /// The offset follows the peers' midpoints until `response_count_` reaches this value. Without a
  /// limit, clocks that follow each other would accumulate the bias of their midpoints.
  std::uint64_t refinement_end_count_ = 0;
  Time step_time_ = infinite_time;           ///< When a clock that stays far from its peers steps.
  std::optional<Interval> terminal_bounds_;  ///< What a majority of the sampled hosts allows.
  /// Several hosts, or one and this node's wall clock, support `terminal_bounds_`.
  bool has_terminal_quorum_ = false;
  DriftReports drift_reports_;
};

}  // namespace skylease
