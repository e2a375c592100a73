#pragma once

#include <cstddef>
#include <map>
#include <span>
#include <string_view>
#include <vector>

#include "history/run_summary.hpp"
#include "runtime/launcher/supervisor.hpp"

namespace skylease::runtime {

/// Writes one line to standard error.
void print_line(std::string_view text);
/// While it exists, `print_line` does not wait for a standard error that blocks, and drops the
/// lines beyond a backlog limit. Its destructor waits for the backlog.
class BackgroundPrinting {
 public:
  BackgroundPrinting();
  BackgroundPrinting(const BackgroundPrinting&) = delete;
  BackgroundPrinting& operator=(const BackgroundPrinting&) = delete;
  ~BackgroundPrinting();
};

/// Returns the first `names`, and how many follow.
std::string abbreviate_names(std::span<const std::string_view> names);

/// Prints the state of the local terminal hosts' users, and faults as they start and end.
class ProgressPrinter {
 public:
  ProgressPrinter(const RunClock& clock, Supervisor& supervisor, Time end)
      : clock_(clock), supervisor_(supervisor), end_(end) {}

  void print_timed_line(std::string_view text) const;
  /// Queries the terminal hosts in turn, and prints a line when all have answered.
  void request_status_line();
  /// Prints what changed in `records` since the last call.
  void print_fault_changes(const std::vector<FaultRecord>& records);

 private:
  void query_next_host();
  void add_answer(const wire::NodeAnswer& answer);

  const RunClock& clock_;
  Supervisor& supervisor_;
  Time end_;
  std::vector<NodeAddress> unanswered_hosts_;  ///< Only the last has been queried.
  Metrics sums_;
  /// The `end` of each record at the last call.
  std::vector<Time> printed_ends_;
};

}  // namespace skylease::runtime
