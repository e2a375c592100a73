#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <span>
#include <string_view>
#include <vector>

#include "core/records.hpp"
#include "orbit/geometry.hpp"

namespace skylease {

/// Rounds `position` to the resolution of the history, so that the terminal and the checker use
/// identical coordinates.
void set_position(ExternalRecord& record, const LatLon& position);
LatLon get_lat_lon(const ExternalRecord& record);

/// The positions, terms and names that applications gave their terminals.
class ExternalUsers {
 public:
  /// The epochs of one user's records never decrease. A record replaces one of the same epoch.
  void add_record(const ExternalRecord& record);
  /// Removes the records of `user` that do not apply to `epoch` or later.
  void discard_records(UserId user, Epoch epoch);
  void remove_records(UserId user);
  /// Returns null if `user` has no record. A user's first record also applies before its epoch.
  const ExternalRecord* find_record(UserId user, Epoch epoch) const;
  const ExternalRecord* find_last_record(UserId user) const;
  /// Whether the records of `user`, which has one, differ in their positions.
  bool has_moved(UserId user) const;
  std::size_t get_user_count() const { return records_.size(); }

  /// The epochs of one user's records never decrease.
  void add_bookings(const BookingRecord& record) { bookings_[record.user].push_back(record); }
  std::span<const BookingRecord> get_bookings(UserId user) const {
    const auto entry = bookings_.find(user);
    return entry == bookings_.end() ? std::span<const BookingRecord>() : entry->second;
  }

  void set_name(const NameRecord& record) { names_[record.user] = record.name; }
  /// Returns an empty name for a user without one.
  std::string_view get_name(UserId user) const;

 private:
  boost::unordered_flat_map<UserId, std::vector<ExternalRecord>> records_;
  boost::unordered_flat_map<UserId, std::vector<BookingRecord>> bookings_;
  boost::unordered_flat_map<UserId, std::string> names_;
};

}  // namespace skylease
