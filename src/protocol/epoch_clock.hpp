#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "core/node.hpp"
#include "core/timing.hpp"
#include "protocol/messages.pb.h"

namespace skylease {

/// Cluster time: the node's monotonic clock plus an offset that round trips to peers correct.
///
/// A round trip confines the offset to an interval, however its delay divides between the two
/// directions. The offset stays 0 until most peers exclude that value, so jitter cannot disturb a
/// correct clock. From then on it follows the median of the peers' midpoints.
///
/// A restarted node has just read a wall clock that can be wrong, as can that of every node that
/// restarted with it. It therefore *calibrates* against clocks that kept running, and those ignore
/// it meanwhile. If none kept running, access nodes take the time of terminal hosts.
class EpochClock {
 public:
  EpochClock(NodeContext& context, NodeAddress self, bool first_start = true);

  /// Returns cluster time. It can step only before `is_synchronized()` first returns true, or
  /// while calibrating. A controller or access node then steps only by more than `max_clock_error`.
  Time get_time() const;
  /// Returns the first reading of the node's clock at which `get_time()` reaches `cluster_time`.
  Time to_local_time(Time cluster_time) const;
  std::uint64_t get_step_count() const { return step_count_; }
  bool is_synchronized() const;
  /// Returns how far a synchronized clock can be behind cluster time. It is below `max_clock_error`
  /// only after round trips to calibrated peers.
  Duration get_max_lag() const;
  /// Likewise, how far it can be ahead.
  Duration get_max_lead() const;
  bool is_calibrating() const { return context_.get_time() < calibration_end_; }
  /// True while the clock is not synchronized, is calibrating, or any peer contradicts it.
  bool needs_samples() const { return !is_synchronized() || is_calibrating() || contradicted_; }
  /// True while the clock is calibrating and no calibrated peer has answered.
  bool needs_terminal_time() const;
  Metrics get_metrics() const;

  /// Sets the flag that later responses carry.
  void set_draining(bool is_draining) { is_draining_ = is_draining; }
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
  std::vector<Interval> collect_votes(Time now, Interval Source::*bounds) const;
  static Interval find_majority(std::vector<Interval> votes);
  void update_estimate(Time now);

  NodeContext& context_;
  NodeAddress self_;
  Time calibration_end_;
  Time gateway_wait_end_ = infinite_time;
  bool is_draining_ = false;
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
  bool follows_peers_ = false;
  bool contradicted_ = false;
};

}  // namespace skylease
