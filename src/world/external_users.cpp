#include "world/external_users.hpp"

#include <algorithm>

#include "core/hash_tables.hpp"

namespace skylease {
namespace {

constexpr double microdegrees_per_degree = 1e6;

auto find_applicable_record(const std::vector<ExternalRecord>& records, Epoch epoch) {
  return std::prev(std::ranges::upper_bound(records.begin() + 1, records.end(), epoch, {},
                                            &ExternalRecord::epoch));
}

}  // namespace

void set_position(ExternalRecord& record, const LatLon& position) {
  record.lat_microdeg = std::lround(position.lat_deg * microdegrees_per_degree);
  record.lon_microdeg = std::lround(position.lon_deg * microdegrees_per_degree);
}

LatLon get_lat_lon(const ExternalRecord& record) {
  return {record.lat_microdeg / microdegrees_per_degree,
          record.lon_microdeg / microdegrees_per_degree};
}

void ExternalUsers::add_record(const ExternalRecord& record) {
  std::vector<ExternalRecord>& records = records_[record.user];
  if (!records.empty() && records.back().epoch == record.epoch) records.pop_back();
  records.push_back(record);
}

void ExternalUsers::discard_records(UserId user, Epoch epoch) {
  std::vector<ExternalRecord>& records = records_.at(user);
  records.erase(records.begin(), find_applicable_record(records, epoch));
}

void ExternalUsers::remove_records(UserId user) {
  records_.erase(user);
  shrink_if_sparse(records_);
}

const ExternalRecord* ExternalUsers::find_record(UserId user, Epoch epoch) const {
  const auto entry = records_.find(user);
  return entry == records_.end() ? nullptr : &*find_applicable_record(entry->second, epoch);
}

const ExternalRecord* ExternalUsers::find_last_record(UserId user) const {
  return find_record(user, get_epoch(infinite_time));
}

bool ExternalUsers::has_moved(UserId user) const {
  const std::vector<ExternalRecord>& records = records_.at(user);
  return std::ranges::adjacent_find(records, std::not_equal_to(), get_lat_lon) != records.end();
}

std::string_view ExternalUsers::get_name(UserId user) const {
  const auto entry = names_.find(user);
  return entry == names_.end() ? std::string_view() : entry->second;
}

}  // namespace skylease
