#pragma once

#include <vector>

#include "terminal/terminal_group.hpp"
#include "terminal/timer_wheel.hpp"
#include "world/world.hpp"

namespace skylease::terminal_host {

/// Applies arrivals, changes of demand and terms, and departures in steps of 10 ms, whatever the
/// network does, and records how late each step finished.
class LoadGenerator {
 public:
  LoadGenerator(const World& world, terminal::UserRange users, terminal::TerminalGroup& terminals,
                NodeContext& context);

  /// Call on a restart. Generated users send before they save, so each user that has arrived can
  /// have a request that the log lacks.
  void assume_earlier_requests();
  void handle_timer();
  Time get_next_timer() const { return std::max(next_step_, next_slice_); }

 private:
  struct UserLoad {
    DemandState demand;  ///< Before the arrival, `next_change` is the arrival time.
    Time departure = infinite_time;
    Time next_terms_change = infinite_time;
    bool has_arrived = false;
  };

  void advance_user(std::uint32_t index, Time now);

  const World& world_;
  terminal::UserRange users_;
  terminal::TerminalGroup& terminals_;
  NodeContext& context_;
  std::vector<UserLoad> loads_;
  terminal::TimerWheel timers_;
  Time next_step_;  ///< The first step that has not finished.
  Time next_slice_ = Time::min();
};

}  // namespace skylease::terminal_host
