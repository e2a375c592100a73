#pragma once

#include <asio/signal_set.hpp>
#include <asio/steady_timer.hpp>

#include "history/run_summary.hpp"
#include "runtime/launcher/supervisor.hpp"
#include "runtime/system/run_clock.hpp"

namespace skylease::runtime {

/// Records a `pause` fault for each node that another program stops together with its launcher,
/// which is a pause of the machine. A node that stops alone counts as hung, and gets no record.
class PauseMonitor {
 public:
  PauseMonitor(asio::io_context& io, const RunClock& clock, const Supervisor& supervisor);

  /// Appends the pauses that had not ended before `min_end`.
  void append_pauses(Time min_end, std::vector<FaultRecord>& faults) const;

 private:
  struct Stop {
    pid_t pid = 0;
    FaultRecord record;
    bool includes_launcher = false;
  };

  void watch_launcher();
  void poll_nodes();
  void handle_state_change(pid_t pid, bool is_stopped, Time now);

  const RunClock& clock_;
  const Supervisor& supervisor_;
  asio::signal_set continue_signal_;
  asio::steady_timer timer_;
  Time last_poll_time_;
  Time launcher_resume_time_ = Time::min();
  std::vector<Stop> stops_;
};

}  // namespace skylease::runtime
