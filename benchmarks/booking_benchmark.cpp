// Compares bookings with a linear program over time, and times quotes and bookings beside 50,000
// booked voyages. Usage: booking_benchmark optimum|quotes|latency. See docs/bookings.md.
#include <fmt/format.h>

#include "support/booking_sales.hpp"
#include "support/test_network.hpp"

namespace skylease {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration orbit_duration = 6300s;
constexpr std::uint32_t large_rate_bps = 2'000'000;
/// Filling stops after this many refusals in a row.
constexpr int max_refusal_count = 100;

LatLon draw_offset(Random& random, const LatLon& centre, double range_deg) {
  return {centre.lat_deg + random.draw_uniform(-range_deg, range_deg),
          centre.lon_deg + random.draw_uniform(-range_deg, range_deg)};
}

struct Case {
  const char* name = "";
  std::function<Itinerary(Random&)> draw_itinerary;
  /// After each booking, a resident asks within this many degrees of the port.
  std::optional<double> resident_range_deg;
};

std::vector<Case> list_cases(const LatLon& port) {
  const auto draw_voyage = [=](Random& random, const LatLon& origin, Duration arrival) {
    const Vec3 berth = to_position(draw_offset(random, port, 0.05));
    const std::array waypoints = {make_waypoint(0s, origin), Waypoint{get_epoch(arrival), berth},
                                  Waypoint{get_epoch(2 * orbit_duration), berth}};
    return Itinerary(waypoints, 5, 0);
  };
  const auto draw_convoy = [=](Random& random) {
    return draw_voyage(random, draw_offset(random, {port.lat_deg - 9, port.lon_deg}, 0.15), 1800s);
  };
  const auto draw_slow_convoy = [=](Random& random) {
    return draw_voyage(random, draw_offset(random, {port.lat_deg - 1.2, port.lon_deg}, 0.05),
                       9000s);
  };
  const auto draw_arrival = [=](Random& random) {
    return draw_voyage(random, draw_offset(random, port, 6),
                       from_seconds(random.draw_uniform(1000, 5000)));
  };
  const auto draw_call = [=](Random& random) {
    const Duration start = orbit_duration * random.draw_index(2);
    return make_stay(port, start, start + orbit_duration);
  };
  const auto draw_passage = [=](Random& random) {
    const double lon_deg = port.lon_deg + random.draw_uniform(-10, 10);
    const std::array waypoints = {
        make_waypoint(0s, {port.lat_deg, lon_deg}),
        make_waypoint(2 * orbit_duration, {port.lat_deg, lon_deg + random.draw_uniform(-1, 1)})};
    return Itinerary(waypoints, 5, 0);
  };
  return {{"convoy at 50 km/h to an empty port", draw_slow_convoy},
          {"convoy at 50 km/h, with buyers in the port", draw_slow_convoy, 0.05},
          {"convoy at 2,000 km/h to an empty port", draw_convoy},
          {"convoy at 2,000 km/h, with buyers in the port", draw_convoy, 0.05},
          {"arrivals from all sides, with buyers in the port", draw_arrival, 0.05},
          {"arrivals from all sides, with buyers within 200 km", draw_arrival, 2},
          {"two successive port calls", draw_call},
          {"a lane of 20 degrees", draw_passage}};
}

void compare_with_optimum(const Network& network) {
  for (const LatLon& point : {LatLon{5, 30}, LatLon{41, -9}, LatLon{-28, 153}}) {
    // The linear program has no tolerance for distance, which matters only near a tile's edge.
    const LatLon port = to_lat_lon(get_tile_centre(get_tile(to_position(point))));
    for (const Case& each : list_cases(port)) {
      BookingSales sales(network, 2 * orbit_duration, large_rate_bps);
      Random random(1);
      int booking_count = 0;
      int resident_count = 0;
      const Clock::time_point start = Clock::now();
      for (int round = 0; round < 2; ++round, sales.wait_for_rebuild()) {
        for (int refusal_count = 0; refusal_count < max_refusal_count;) {
          const int previous_count = booking_count + resident_count;
          booking_count += sales.try_book(each.draw_itinerary(random));
          if (each.resident_range_deg) {
            resident_count +=
                sales.admit_residents(draw_offset(random, port, *each.resident_range_deg), 1);
          }
          refusal_count = booking_count + resident_count > previous_count ? 0 : refusal_count + 1;
        }
      }
      const double duration_s = std::chrono::duration<double>(Clock::now() - start).count();
      fmt::print(
          "latitude {}, {}: {} bookings and {} residents in {:.1f} s, {:.1f}% of the optimum\n",
          point.lat_deg, each.name, booking_count, resident_count, duration_s,
          100 * sales.compute_share_of_optimum(2 * orbit_duration));
      for (const Shortfall& shortfall : sales.monitor_shortfalls()) {
        fmt::print("  false alert: {} of {} minimums\n", shortfall.round_excess_count(),
                   shortfall.minimum_count);
      }
      std::fflush(stdout);
    }
  }
}

/// Compares the maximums of quotes with what is admitted afterwards.
void compare_quotes(const Network& network) {
  Random random(1);
  for (int index = 0; index < 12; ++index) {
    const LatLon town{random.draw_uniform(-60, 60), random.draw_uniform(-170, 170)};
    const std::uint32_t rate_bps = index % 2 == 0 ? 256'000 : large_rate_bps;
    BookingSales sales(network, 24h, rate_bps);
    const int neighbour_count = index % 3 * 600'000'000 / rate_bps;
    if (neighbour_count > 0) sales.admit_residents(draw_offset(random, town, 1.5), neighbour_count);
    AdmissionLoad load = sales.make_load(town);
    const Quote quote = sales.quote_position(load);
    load.terms.min_rate_bps = quote.max_rate_bps;
    const bool fits_rate = sales.quote_position(load).verdict.admitted;
    fmt::print("{} neighbours: {} quoted, {} admitted; the rate of {} bit/s {}\n", neighbour_count,
               quote.max_count, sales.admit_residents(town, 2 * quote.max_count + 1),
               quote.max_rate_bps, fits_rate ? "fits" : "does not fit");
  }
}

/// Returns a week's voyage of up to 5,000 km between two of `ports`, with a day in the second.
Itinerary draw_voyage(Random& random, std::span<const LatLon> ports) {
  while (true) {
    const Vec3 origin = to_position(ports[random.draw_index(ports.size())]);
    const Vec3 destination = to_position(ports[random.draw_index(ports.size())]);
    if (const double km = get_surface_distance_km(origin, destination); km < 3000 || km > 5000)
      continue;
    const Duration start = from_seconds(random.draw_uniform(0, to_seconds(14 * 24h)));
    const std::array<Waypoint, 3> waypoints = {{{get_epoch(start), origin},
                                                {get_epoch(start + 6 * 24h), destination},
                                                {get_epoch(start + 7 * 24h), destination}}};
    return {waypoints, 20, 3h / epoch_duration};
  }
}

void measure_latency(const Network& network) {
  Random random(1);
  std::vector<LatLon> ports(300);
  for (LatLon& port : ports) port = {random.draw_uniform(-55, 55), random.draw_uniform(-180, 180)};
  BookingSales sales(network, 24h, 256'000);
  for (const LatLon& port : ports) sales.admit_residents(port, 1000);
  const auto measure = [](const char* name, int count, const auto& call) {
    std::vector<double> times_ms;
    int accepted_count = 0;
    for (int index = 0; index < count; ++index) {
      const Clock::time_point start = Clock::now();
      accepted_count += call();
      times_ms.push_back(std::chrono::duration<double, std::milli>(Clock::now() - start).count());
    }
    std::ranges::sort(times_ms);
    fmt::print("{}: {} of {} fit; median {:.3f} ms, p99 {:.3f} ms, longest {:.1f} ms\n", name,
               accepted_count, count, times_ms[count / 2], times_ms[count * 99 / 100],
               times_ms.back());
    std::fflush(stdout);
  };
  measure("inherit a booking", 50'000, [&] {
    sales.add_booking(draw_voyage(random, ports));
    return true;
  });
  const auto draw_position = [&] {
    return draw_offset(random, ports[random.draw_index(ports.size())], 2 * random.draw_index(2));
  };
  measure("quote a position", 1000,
          [&] { return sales.quote_position(sales.make_load(draw_position())).verdict.admitted; });
  measure("book a voyage", 500, [&] { return sales.try_book(draw_voyage(random, ports)); });
  measure("quote a voyage", 100,
          [&] { return sales.quote_itinerary(draw_voyage(random, ports)).verdict.admitted; });
  measure("admit a minimum", 1000, [&] { return sales.admit_residents(draw_position(), 1); });
  measure("survey 8 of the fullest areas", 25,
          [&] { return sales.get_forecast().try_list_fullest_areas(200, 0).has_value(); });
  measure("search all bookings for shortfalls", 1,
          [&] { return sales.get_forecast().find_shortfalls(0).empty(); });
  std::vector<double> times_ms;
  for (Epoch epoch = 1; times_ms.size() < 200'000; ++epoch) {
    sales.get_forecast().advance_epoch(epoch);
    const Clock::time_point start = Clock::now();
    const bool is_complete = sales.get_forecast().monitor_shortfalls().has_value();
    times_ms.push_back(std::chrono::duration<double, std::milli>(Clock::now() - start).count());
    if (is_complete) break;
  }
  std::ranges::sort(times_ms);
  fmt::print(
      "the same in the background: {} epochs; median {:.1f} ms, p99 {:.1f} ms, longest {:.1f} ms\n",
      times_ms.size(), times_ms[times_ms.size() / 2], times_ms[times_ms.size() * 99 / 100],
      times_ms.back());
}

}  // namespace
}  // namespace skylease

int main(int argument_count, char** arguments) {
  using namespace skylease;
  const std::map<std::string_view, void (*)(const Network&)> modes = {
      {"optimum", compare_with_optimum}, {"quotes", compare_quotes}, {"latency", measure_latency}};
  if (argument_count != 2 || !modes.contains(arguments[1])) {
    fmt::print(stderr, "usage: booking_benchmark optimum|quotes|latency\n");
    return 2;
  }
  modes.at(arguments[1])(make_test_network({.cell_count = 0}));
}
