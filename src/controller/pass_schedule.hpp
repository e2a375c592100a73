// When a leader plans, for how long, and which users.
#pragma once

#include <optional>

#include "core/load_limits.hpp"
#include "core/timing.hpp"
#include "scheduler/user_state.hpp"

namespace skylease::controller {

struct PassConditions {
  bool periodic = false;
  bool is_settling = false;
  bool has_responsive_node = true;
  bool has_newcomers = false;
  std::size_t urgent_user_count = 0;
  /// Messages wait for so long that their senders will repeat them.
  bool has_input_backlog = false;
};

/// *Reviews* check the links of idle users after a failover. A quota per epoch paces them, so that
/// their changes reach access nodes and terminal hosts at a bounded rate.
class PassSchedule {
 public:
  explicit PassSchedule(const LoadLimits& limits = default_load_limits) : limits_(limits) {}

  /// `user_count` is that of the region's subscribers, or of its users if there are more.
  void begin_epoch(Epoch epoch, std::size_t user_count);
  /// Returns the lowest priority that a pass plans now, or nothing if no pass is due.
  std::optional<scheduler::Priority> choose_lowest_priority(const PassConditions& conditions) const;
  /// Returns how long a pass may take if it starts at `now`, in cluster time.
  Duration get_budget(bool periodic, Time now) const;
  std::size_t get_review_quota() const { return review_quota_; }
  /// `unplanned_priority` is the first that the pass did not finish.
  void finish_pass(scheduler::Priority lowest_priority, scheduler::Priority unplanned_priority,
                   std::size_t review_count);

 private:
  const LoadLimits& limits_;
  Epoch epoch_ = 0;
  std::size_t review_quota_ = 0;
  /// No pass of this epoch has finished the changed users, so the next tick continues with them.
  bool has_backlog_ = false;
};

}  // namespace skylease::controller
