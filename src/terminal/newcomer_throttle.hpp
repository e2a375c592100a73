#pragma once

#include <array>
#include <boost/unordered/unordered_flat_set.hpp>
#include <deque>
#include <map>
#include <vector>

#include "terminal/admission_client.hpp"
#include "terminal/overload_meter.hpp"
#include "terminal/request_window.hpp"
#include "terminal/terminal_table.hpp"

namespace skylease::terminal {

/// Queues the requests of newcomers until their region's `RequestWindow` has room, minimums first.
/// One that finds none in time is refused with `overloaded`, which costs no message and no commit,
/// unless only the window's slow start has delayed it.
/// See journal/newcomer-throttle.md.
class NewcomerThrottle {
 public:
  /// The users whose wait has ended.
  struct Decisions {
    std::vector<UserId> permitted_users;
    std::vector<UserId> refused_users;
  };

  NewcomerThrottle(const Network& network, const HostClock& clock, TerminalTable& terminals,
                   const ReviewQueue& reviews, const CongestionMonitor& congestion,
                   AdmissionClient& admissions)
      : network_(network),
        clock_(clock),
        terminals_(terminals),
        reviews_(reviews),
        limits_(congestion.get_limits()),
        admissions_(admissions),
        host_meter_(clock, congestion) {}

  /// Returns true if the due request of the newcomer `terminal` may be sent, and else queues it.
  bool try_permit_request(Terminal& terminal);
  /// Call it before the permitted request of a newcomer is sent. Returns true after refusing it,
  /// because a backlog of this host has left too little time for the region's answer.
  bool try_refuse_late_request(Terminal& terminal);
  /// A batch to `region` had its receipt after `delay`.
  void add_receipt_delay(RegionId region, Duration delay) {
    get_region(region).meter.add_receipt_delay(delay);
  }
  void set_leader_stall(RegionId region, std::uint32_t stall_percent) {
    get_region(region).meter.set_leader_stall(stall_percent);
  }
  /// Once per epoch, updates the windows and ends the waits that it can.
  Decisions handle_timer();
  Metrics get_metrics() const;

 private:
  /// In order of precedence.
  enum RequestClass : std::uint8_t { minimum, best_effort, class_count };

  struct Entry {
    UserId user{};
    Time time{};  ///< When it was queued or permitted.
  };

  struct RegionState {
    bool has_waiting_requests() const {
      return !queues[minimum].empty() || !queues[best_effort].empty();
    }

    RequestWindow window;
    RegionOverloadMeter meter;
    std::array<std::deque<Entry>, class_count> queues;
    std::array<std::vector<Entry>, class_count> undecided;
    /// The class has requests that take far longer than usual, so further ones would only queue.
    std::array<bool, class_count> is_stalled{};
    std::array<Time, class_count> last_decision_times{initial_time, initial_time};
    std::size_t epoch_permit_count = 0;
    Time next_log_time = initial_time;
  };

  bool is_small_cluster() const;
  int compute_initial_window() const;
  RegionState& get_region(RegionId region);
  bool has_room(const RegionState& region, RequestClass request_class) const;
  /// True if the region decides requests, and has shown no recent overload.
  bool has_spare_capacity(const RegionState& region, RequestClass request_class) const;
  void permit_request(Terminal& terminal, RegionState& region, RequestClass request_class);
  void process_queue(RegionState& region, RequestClass request_class, Decisions& decisions);
  /// Returns how many entries it has removed.
  std::size_t remove_decided_requests(RegionState& region, RequestClass request_class);
  void update_window(RegionState& region, double overload, bool has_receipt);
  void log_state(RegionId id, RegionState& region) const;

  const Network& network_;
  const HostClock& clock_;
  TerminalTable& terminals_;
  const ReviewQueue& reviews_;
  const LoadLimits& limits_;
  AdmissionClient& admissions_;
  HostOverloadMeter host_meter_;
  std::map<RegionId, RegionState> regions_;
  /// Up to `min_throttled_user_count` users that are admitted or permitted. While there are fewer,
  /// no window applies.
  boost::unordered_flat_set<UserId> unthrottled_users_;
  Time next_update_time_ = initial_time;
  std::uint64_t refusal_count_ = 0;
};

}  // namespace skylease::terminal
