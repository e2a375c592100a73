// Availability and traffic of each direction. docs/report.md defines them.
#pragma once

#include "checker/measures/epoch_series.hpp"
#include "checker/records/user_timeline.hpp"

namespace skylease::checker {

/// The measured epochs in which a user is owed a minimum in one direction and has a usable access
/// node, and those of them in which that direction is below it.
struct DirectionEpochs {
  std::uint64_t total_count = 0;
  std::uint64_t lost_count = 0;
};

struct DirectionMeasures {
  explicit DirectionMeasures(EpochSpan epochs)
      : offered_uplink_bps(epochs), delivered_uplink_bps(epochs) {}

  void add_user(const UserTimeline& user);
  void merge_measures(const DirectionMeasures& other);

  bool has_uplink = false;  ///< Some user had an uplink minimum or demand.
  DirectionEpochs downlink_minimums;
  DirectionEpochs uplink_minimums;
  EpochSeries offered_uplink_bps;
  EpochSeries delivered_uplink_bps;
};

}  // namespace skylease::checker
