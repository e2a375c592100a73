#include "controller/pass_schedule.hpp"

#include "core/timing.hpp"

namespace skylease::controller {
namespace {

using scheduler::Priority;

}  // namespace

void PassSchedule::begin_epoch(Epoch epoch, std::size_t user_count) {
  epoch_ = epoch;
  review_quota_ = std::max(limits_.min_review_quota, user_count / review_cycle_epochs);
  has_backlog_ = true;
}

std::optional<Priority> PassSchedule::choose_lowest_priority(
    const PassConditions& conditions) const {
  if (conditions.is_settling) {
    if (!conditions.has_responsive_node ||
        conditions.urgent_user_count > limits_.max_unsettled_user_count)
      return std::nullopt;
  } else if (conditions.has_input_backlog && !conditions.periodic) {
    if (conditions.urgent_user_count == 0) return std::nullopt;
  } else if (review_quota_ > 0 && (conditions.periodic || !conditions.has_newcomers)) {
    return Priority::review;
  } else if (has_backlog_) {
    return Priority::changed;
  }
  const bool is_due = has_backlog_ || conditions.urgent_user_count > 0;
  return is_due ? std::optional(Priority::lost_link) : std::nullopt;
}

// No pass may make the next periodic plans late, however late it started itself. After a long call,
// the messages that arrived meanwhile take precedence for as long again.
Duration PassSchedule::get_budget(bool periodic, Time now) const {
  return std::min(planning_budget, periodic
                                       ? get_epoch_start(epoch_) + latest_planning_offset - now
                                       : (get_epoch_start(epoch_ + 1) + planning_offset - now) / 2);
}

void PassSchedule::finish_pass(Priority lowest_priority, Priority unplanned_priority,
                               std::size_t review_count) {
  if (lowest_priority >= Priority::changed) has_backlog_ = unplanned_priority <= Priority::changed;
  // Reviews that arrive later in the epoch wait for the periodic plans, which saves datagrams.
  const bool has_finished_reviews =
      lowest_priority == Priority::review && unplanned_priority == Priority::none;
  review_quota_ = has_finished_reviews ? 0 : review_quota_ - review_count;
}

}  // namespace skylease::controller
