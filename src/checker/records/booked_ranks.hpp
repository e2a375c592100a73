// When a user was within a booking, by its recorded bookings and its true position.
#pragma once

#include <optional>
#include <span>

#include "core/records.hpp"
#include "world/world.hpp"

namespace skylease::wire {
class BookingList;
}

namespace skylease::checker {

/// Returns null unless `record` has valid bookings.
std::shared_ptr<const wire::BookingList> decode_booking_list(const BookingRecord& record);

class BookedRanks {
 public:
  /// `admissions` are the rows of `user`, in the order of recording.
  BookedRanks(const World& world, UserId user, std::span<const AdmissionRecord> admissions);

  /// True if the user books its route, or has had a booking.
  bool has_bookings() const { return route_end_epoch_ > 0 || !lists_.empty(); }
  /// The same for bookings that start in `epoch` or earlier.
  bool has_started_booking(Epoch epoch) const;
  /// Returns the epoch that the user ranks by at the latest in `epoch`, unless its admission is
  /// later, or nothing if it is within no booking.
  std::optional<Epoch> find_booked_epoch(Epoch epoch) const;
  /// Whether the user is within a booking of `rank_epoch` or earlier in any epoch of [first, last].
  /// A host ranks one epoch ahead, so each list that it had in an epoch or the one before counts.
  bool is_ever_booked(Epoch first, Epoch last, Epoch rank_epoch) const;
  /// The same for all of those epochs and lists.
  bool is_always_booked(Epoch first, Epoch last, Epoch rank_epoch) const;
  /// Whether one of the user's bookings has `rank_epoch`.
  bool has_rank_epoch(Epoch rank_epoch) const;

 private:
  std::optional<Epoch> find_booked_epoch(const wire::BookingList& list, Epoch epoch) const;
  /// Returns whether the user is within a booking of `rank_epoch` or earlier in `epoch`, by each
  /// list that counts for it.
  std::vector<bool> test_lists(Epoch epoch, Epoch rank_epoch) const;

  const World& world_;
  UserId user_;
  Epoch route_end_epoch_;
  std::vector<std::pair<Epoch, std::shared_ptr<const wire::BookingList>>> lists_;
  std::vector<std::pair<Epoch, ServiceTerms>> terms_;  ///< Of each acknowledgement.
};

}  // namespace skylease::checker
