// Counts computation in units of work, so that the simulator can charge virtual time for it.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>

namespace skylease {

/// work.cpp has the cost of one unit of each kind.
enum class Work : std::uint8_t {
  // The simulator charges these for every role.
  timer_call,
  timer_wake_up,  ///< Of an idle node, whose caches are cold.
  datagram,       ///< Sent or received.
  datagram_byte,  ///< Includes the encoding or parsing of its rows.
  // Geometry.
  orbit_frame,
  satellite_test,  ///< Whether a satellite is near a point.
  satellite_pass,
  sky_track,
  neighbour_track,
  colour_power,
  // Controllers.
  uplink_row,
  admission_step,
  forecast_request,
  forecast_link,
  ledger_entry,
  snapshot_entry,
  added_user,
  adopted_lease,
  planned_user,
  beam_candidate,
  // Access nodes.
  placed_share,
  // Terminal hosts.
  terminal_review,
  floor_search,
  beam_signal,
  applied_grant,
  group_member,  ///< A user in a group request or grant. Access nodes charge it too.
};

/// Adds the cost of `count` units to the calling thread. Call it in each loop whose length depends
/// on the load. `count` must not depend on a cache that several nodes share.
void charge_work(Work kind, std::size_t count = 1);
/// Adds `time`, which can be negative. It moves a charge from one thread to another.
void charge_time(std::chrono::nanoseconds time);

/// Returns the cost of all work that the calling thread has charged. Only the simulator uses it.
std::chrono::nanoseconds get_charged_time();

}  // namespace skylease
