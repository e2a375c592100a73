#include "scenario/site_list.hpp"

#include <fmt/format.h>

#include "scenario/record_list.hpp"

namespace skylease::input {

void SiteList::add_point(std::shared_ptr<const Record> record, const LatLon& position) {
  check_size(*record);
  features_.push_back({std::move(record), {position}});
}

void SiteList::add_track(const std::shared_ptr<const Record>& record,
                         std::span<const TrackPoint> track) {
  for (Route& route : split_track(track, skipped_)) {
    check_size(*record);
    features_.push_back({.record = record, .points = std::move(route), .is_line = true});
  }
}

void SiteList::skip_record(const Record& record, const RecordError& error) {
  check_size(record);
  ++unusable_count_;
  skipped_.push_back(record.make_skipped(error));
}

void SiteList::count_position(const LatLon& position) {
  const auto is_valid = [](double lat_deg, double lon_deg) {
    return latitude_range_deg.contains(lat_deg) && longitude_range_deg.contains(lon_deg);
  };
  const bool is_valid_as_given = is_valid(position.lat_deg, position.lon_deg);
  const bool is_valid_if_swapped = is_valid(position.lon_deg, position.lat_deg);
  ++position_count_;
  swapped_count_ += is_valid_if_swapped && !is_valid_as_given;
  unswapped_count_ += is_valid_as_given && !is_valid_if_swapped;
}

std::vector<Feature> SiteList::take_features(const TextFile& file,
                                             std::vector<SkippedRecord>& skipped) {
  // One position, or up to 5% of them, can be typing errors.
  if (swapped_count_ > std::max({std::size_t{1}, position_count_ / 20, unswapped_count_})) {
    reject_input(
        file.get_name(),
        fmt::format("{} of {} positions are valid only with latitude and longitude "
                    "swapped; correct the file, or set columns.lat and columns.lon:\n{}",
                    swapped_count_, position_count_, summarize_skipped_records(skipped_, 1)));
  }
  std::ranges::move(skipped_, std::back_inserter(skipped));
  return std::move(features_);
}

void SiteList::check_size(const Record& record) const {
  check_record_count(record, features_.size() + skipped_.size() + 1, max_site_record_count);
}

}  // namespace skylease::input
