// Reads the times of the points of a route.
#pragma once

#include <span>

#include "scenario/track.hpp"

namespace skylease::input {

/// Sets each `time_s` from the field `time`. A time only serves to detect position errors, so an
/// unreadable one stays absent. Throws `InputError` if the intervals between the points depend on
/// an unknown `date_order`.
void read_track_times(std::span<TrackPoint> track, DateOrder date_order);

}  // namespace skylease::input
