// Finds the links that end before their user's next review.
#include "core/timing.hpp"
#include "core/work.hpp"
#include "scheduler/planner.hpp"
#include "topology/avoidance.hpp"

namespace skylease::scheduler {
namespace {

/// True if a satellite of `user`, whose tile has a view, may set in [first_epoch, last_epoch].
bool has_setting_link(const UserState& user, Epoch first_epoch, Epoch last_epoch) {
  const TileTable& tile = *user.tile_table;
  return std::ranges::any_of(user.links, [&](const PlannedLink& link) {
    const std::span<const TilePass> passes = tile.find_passes(link.node);
    if (passes.empty()) return tile.omits_satellite(link.node);
    const Epoch set_epoch = tile.get_first_epoch() + passes.front().set_offset;
    return set_epoch >= first_epoch && set_epoch <= last_epoch;
  });
}

}  // namespace

// A view shows an avoidance only seconds ahead, which can be long before an idle user's next
// review.
void Planner::queue_users_of_avoided_satellites() {
  constexpr UserIndex prefetch_distance = 8;
  constexpr Epoch slice_count = min_view_lookahead_epochs / 2;
  const Epoch set_epoch = get_interval_start(epoch_) + avoidance_interval_epochs;
  const Epoch slice = epoch_ + min_view_lookahead_epochs - 1 - set_epoch;
  if (slice < 0 || slice >= slice_count) return;
  const auto end_index = static_cast<UserIndex>(users_.size() * (slice + 1) / slice_count);
  for (auto index = static_cast<UserIndex>(users_.size() * slice / slice_count); index < end_index;
       ++index) {
    // The second stage follows a pointer that the first has loaded.
    prefetch_object(users_[std::min(index + 2 * prefetch_distance, end_index - 1)]);
    if (const TileTable* next_tile =
            users_[std::min(index + prefetch_distance, end_index - 1)].tile_table)
      prefetch_object(*next_tile);
    const UserState& user = users_[index];
    if (user.links.empty()) continue;
    TileTable& tile = *user.tile_table;
    if (!tile.has_view(epoch_) && !tile.request_view(views_, epoch_)) {
      queue_user(index, Priority::review);
    } else if (has_setting_link(user, set_epoch, set_epoch)) {
      queue_user(index, user.has_minimum() ? Priority::handover : Priority::link_expiry);
    }
  }
}

// After a failover the queue has all idle users, and takes `review_cycle_epochs` to drain.
void Planner::queue_expiring_reviews(std::size_t max_review_count) {
  constexpr std::size_t max_check_count = 100'000;
  constexpr std::size_t prefetch_distance = 16;
  constexpr Epoch lead_epochs = Epoch{review_cycle_epochs} + best_effort_handover_lead_epochs;
  const UserQueue& queue = queues_[to_index(Priority::review)];
  if (queue.size() <= max_review_count) return;
  const std::size_t first_offset = checked_review_count_;
  const std::size_t end_offset = std::min(queue.size(), first_offset + max_check_count);
  for (std::size_t& offset = checked_review_count_; offset < end_offset; ++offset) {
    if (offset + prefetch_distance < end_offset)
      prefetch_object(users_[queue[offset + prefetch_distance]]);
    const UserIndex index = queue[offset];
    const UserState& user = users_[index];
    if (user.queued_priority != Priority::review || user.links.empty()) continue;
    if (!user.tile_table->has_view(epoch_) && !user.tile_table->request_view(views_, epoch_)) break;
    if (has_setting_link(user, epoch_, epoch_ + lead_epochs))
      queue_user(index, Priority::link_expiry);
  }
  charge_work(Work::satellite_test, 2 * (checked_review_count_ - first_offset));
}

}  // namespace skylease::scheduler
