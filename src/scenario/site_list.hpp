#pragma once

#include <span>
#include <vector>

#include "scenario/site_file.hpp"
#include "scenario/track.hpp"

namespace skylease::input {

/// Counts the rows or objects of a file, and also its points, lines and skipped records together.
inline constexpr std::size_t max_site_record_count = 3'000'000;

/// Collects the features of one site file. Throws `InputError` beyond `max_site_record_count`.
class SiteList {
 public:
  void add_point(std::shared_ptr<const Record> record, const LatLon& position);
  /// Adds the lines that `split_track` makes of `track`.
  void add_track(const std::shared_ptr<const Record>& record, std::span<const TrackPoint> track);
  void skip_record(const Record& record, const RecordError& error);
  /// Call for each pair of numbers that the file gives as a position, before checking its range.
  void count_position(const LatLon& position);

  /// Returns the number of calls of `skip_record`.
  std::size_t get_unusable_count() const { return unusable_count_; }
  /// Returns the features, and appends to `skipped`. Throws `InputError` if the counted positions
  /// have their axes swapped, because those that are in range would be wrong too.
  std::vector<Feature> take_features(const TextFile& file, std::vector<SkippedRecord>& skipped);

 private:
  void check_size(const Record& record) const;

  std::vector<Feature> features_;
  std::vector<SkippedRecord> skipped_;
  std::size_t unusable_count_ = 0;
  std::size_t position_count_ = 0;
  std::size_t swapped_count_ = 0;    ///< Positions that are valid only with their axes swapped.
  std::size_t unswapped_count_ = 0;  ///< Positions that are valid only as they are.
};

}  // namespace skylease::input
