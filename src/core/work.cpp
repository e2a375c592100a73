#include "core/work.hpp"

namespace skylease {
namespace {

using namespace std::chrono_literals;

/// CPU time per unit on real processes. journal/cost-model.md has the calibration.
constexpr std::chrono::nanoseconds get_unit_cost(Work kind) {
  switch (kind) {
    case Work::timer_call:
      return 10us;
    case Work::timer_wake_up:
      return 150us;
    case Work::datagram:
      return 6us;
    case Work::datagram_byte:
      return 8ns;
    case Work::orbit_frame:
      return 180ns;
    case Work::satellite_test:
      return 20ns;
    case Work::satellite_pass:
      return 900ns;
    case Work::sky_track:
      return 45ns;
    case Work::neighbour_track:
      return 110ns;
    case Work::colour_power:
      return 240ns;
    case Work::uplink_row:
      return 400ns;
    case Work::admission_step:
      return 700ns;
    case Work::forecast_request:
      return 230ns;
    case Work::forecast_link:
      return 90ns;
    case Work::ledger_entry:
      return 600ns;
    case Work::snapshot_entry:
      return 100ns;
    case Work::added_user:
      return 300ns;
    case Work::adopted_lease:
      return 100ns;
    case Work::planned_user:
      return 600ns;
    case Work::beam_candidate:
      return 250ns;
    case Work::placed_share:
      return 4700ns;
    case Work::terminal_review:
      return 600ns;
    case Work::floor_search:
      return 2us;
    case Work::beam_signal:
      return 300ns;
    case Work::applied_grant:
      return 1100ns;
    case Work::group_member:
      return 200ns;
  }
  return 0ns;
}

thread_local std::chrono::nanoseconds charged_time{};

}  // namespace

void charge_work(Work kind, std::size_t count) {
  charged_time += get_unit_cost(kind) * static_cast<std::int64_t>(count);
}

void charge_time(std::chrono::nanoseconds time) { charged_time += time; }

std::chrono::nanoseconds get_charged_time() { return charged_time; }

}  // namespace skylease
