// The methods of `ExternalTerminals` for itineraries and bookings.
#include "core/timing.hpp"
#include "customer/positions.hpp"
#include "customer/transitions.hpp"
#include "terminal_host/external_terminals.hpp"
#include "terminal_host/journeys.hpp"

namespace skylease::terminal_host {
namespace {

/// Grant maps and the terminals' timers are handled between two calls.
constexpr int max_journey_steps_per_call = 32;

}  // namespace

void ExternalTerminals::resume_journey(wire::Customer& row) const {
  // As in `apply_row`. `schedule_journey` finds only later steps and changes of bookings.
  const Epoch epoch = get_epoch(context_.get_time()) + 1;
  const Epoch itinerary_entry_epoch =
      customer::find_last_itinerary_entry(radio_.get_network(), row, epoch);
  const wire::TerminalPosition position = customer::get_row_position(row, epoch);
  if (customer::is_admitted(row) &&
      (itinerary_entry_epoch > 0 ||
       customer::to_lat_lon(position) != customer::to_lat_lon(row.position())))
    row.set_has_moved(true);
  *row.mutable_position() = position;
  row.set_entry_epoch(std::max(
      {row.entry_epoch(), itinerary_entry_epoch, customer::find_last_entry_epoch(row, epoch)}));
  update_booked_rank(row, /*previous_epoch=*/0, epoch);
}

void ExternalTerminals::schedule_journey(const wire::Customer& row) {
  const auto user = to_id<UserId>(row.user());
  if (const auto entry = journey_epochs_.find(user); entry != journey_epochs_.end()) {
    journey_queue_.erase({entry->second, user});
    journey_epochs_.erase(entry);
  }
  // A row is applied in the epoch before the one that it describes.
  const Epoch epoch = get_epoch(context_.get_time());
  std::optional<Epoch> next_epoch = find_next_booking_change(row, epoch + 1);
  if (row.has_itinerary()) {
    const Follower follower(row);
    const TileId tile = world_.get_user_tile(user, epoch);
    const std::optional<Epoch> step_epoch = follower.find_next_step(epoch);
    const TileId next_tile =
        step_epoch ? customer::get_position_tile(follower.get_position(*step_epoch)) : tile;
    std::optional<Epoch> change_epoch = follower.find_next_step(epoch + 1);
    if (next_tile != tile && epoch < *step_epoch - next_tile_epochs) {
      change_epoch = *step_epoch - next_tile_epochs + 1;
    } else if (next_tile != tile && world_.get_user_tile(user, *step_epoch - 1) == tile) {
      radio_.announce_tile(user, next_tile, *step_epoch);
      terminals_.request_review(user);
    }
    if (step_epoch == epoch + 1 && change_epoch)
      change_epoch = *change_epoch - next_tile_epochs + 1;
    if (change_epoch) next_epoch = std::min(next_epoch.value_or(*change_epoch), *change_epoch);
  }
  if (!next_epoch) return;
  journey_queue_.emplace(journey_epochs_[user] = *next_epoch - 1, user);
}

std::vector<UserId> ExternalTerminals::advance_journeys() {
  std::vector<UserId> moved_users;
  const Epoch epoch = get_epoch(context_.get_time());
  for (int count = 0; count < max_journey_steps_per_call && !journey_queue_.empty() &&
                      journey_queue_.begin()->first <= epoch;
       ++count) {
    const UserId user = journey_queue_.extract(journey_queue_.begin()).value().second;
    journey_epochs_.erase(user);
    wire::Customer row = cache_.get_rows().find_row(user).value();
    if (!has_journey(row) || row.is_deleted()) continue;
    if (row.has_itinerary()) moved_users.push_back(user);
    apply_row(std::move(row));
  }
  return moved_users;
}

void ExternalTerminals::record_bookings(const wire::Customer& row) {
  if (!row.has_booking_list()) return;
  context_.get_history().add_bookings({get_epoch(context_.get_time()), to_id<UserId>(row.user()),
                                       row.booking_list().SerializeAsString()});
}

}  // namespace skylease::terminal_host
