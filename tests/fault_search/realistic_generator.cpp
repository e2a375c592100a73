#include "fault_search/realistic_generator.hpp"

#include <algorithm>
#include <set>

#include "fault_search/scenario_writer.hpp"
#include "fault_search/service_generator.hpp"

namespace skylease::fault_search {
namespace {

constexpr double min_user_count = 2000;
constexpr double max_user_count = 40'000;
/// A run lasts this long after its last event, so that the 5 s limit can expire.
constexpr double observation_duration_s = 6;
/// Faults select from this many nearest gateways, because the others carry no traffic.
constexpr std::size_t target_gateway_count = 5;

enum class PopulationRole : std::uint8_t { residents, late_crowd, vehicles };

struct PopulationDraw {
  PopulationRole role = PopulationRole::residents;
  int user_count = 0;
  int min_rate_kbps = 0;
  double min_rate_share = 0;
};

std::vector<GatewayInput> load_gateways() {
  static const Scenario scenario = parse_scenario(
      "include = ['base/network.toml']\n"
      "populations = [{ count = 1, area = { lat_deg = 0, lon_deg = 0, radius_km = 1 } }]",
      CASE_DIRECTORY);
  return scenario.gateways;
}

/// Returns roughly the sum of the minimums that an area admits in clear sky. It is fitted to the
/// table in journal/admission-control.md: the orbits are densest at latitude 53.
double estimate_capacity_kbps(LatLon centre, double radius_km) {
  const double distance_deg = std::abs(std::abs(centre.lat_deg) - 53);
  return (3e6 + 5e6 * std::max(0.0, 1 - distance_deg / 22)) * std::max(1.0, 0.65 + radius_km / 150);
}

class RealisticGenerator : ScenarioWriter {
 public:
  RealisticGenerator(std::uint64_t seed, FaultMode mode)
      : ScenarioWriter(Random(seed, 1 + to_index(mode))), seed_(seed), mode_(mode) {}

  std::string generate_scenario(int max_fault_count) {
    const auto user_count = static_cast<int>(draw_log_uniform(min_user_count, max_user_count));
    draw_load(user_count);
    add_gateways();
    add_line("\n[[shells]]\nsatellites = 1200\nplanes = 40\nphasing = 1");
    add_uniform("anomaly_offset_deg", 0, 12);
    for (const PopulationDraw& population : populations_) add_population(population);
    for (int count = draw_choice({0, 0, 1, 2}); count > 0; --count) {
      add_line("\n[[ground_cells]]\nname = \"c{}\"", targets_.cell_count++);
      add_position(draw_position(centre_, 0.05));
    }
    if (random_.draw_bernoulli(0.6)) add_rain();
    if (random_.draw_bernoulli(0.1)) add_blockage();
    add_relay_entries();

    targets_.terminal_host_count = draw_integer(1, 3);
    const GeneratedFaults faults =
        generate_realistic_faults(Random(random_.draw_bits()), mode_, targets_, max_fault_count);
    text_ += faults.toml;
    add_line("\n[run]\nstart = 2024-11-18T12:00:00Z\nduration_s = {}",
             std::ceil(std::max(last_event_s_, faults.last_event_s) + observation_duration_s));
    add_line("seed = {}", random_.draw_bits() >> 1);  // TOML integers are signed.
    add_line("users_per_host = {}", user_count / targets_.terminal_host_count + 1);
    return add_service_classes(text_, seed_, std::max(last_event_s_, faults.last_event_s));
  }

 private:
  double draw_event_time(double low_s, double high_s) {
    const double time_s = random_.draw_uniform(low_s, high_s);
    last_event_s_ = std::max(last_event_s_, time_s);
    return time_s;
  }

  LatLon draw_nearby_position(double range_km) {
    return draw_position(centre_, to_degrees(range_km / earth_radius_km));
  }

  /// Rejection sampling keeps the user count log-uniform, and in 90% of the seeds makes the
  /// requested minimums 1.2 to 5 times the capacity.
  void draw_load(int user_count) {
    const double min_load_factor = random_.draw_bernoulli(0.9) ? 1.2 : 0.3;
    for (double load_factor = 0; load_factor < min_load_factor || load_factor > 5;) {
      centre_.lat_deg = random_.draw_uniform(-68, 68);
      centre_.lon_deg = random_.draw_uniform(-180, 180);
      radius_km_ = draw_log_uniform(3, 250);
      load_factor = draw_populations(user_count) / estimate_capacity_kbps(centre_, radius_km_);
    }
  }

  /// Divides `user_count` between populations. Returns the sum of their minimums in kbit/s.
  double draw_populations(int user_count) {
    using enum PopulationRole;
    populations_.clear();
    double requested_kbps = 0;
    for (int count = draw_integer(1, 4); count > 0; --count) {
      PopulationDraw population;
      if (!populations_.empty()) population.role = draw_choice({residents, late_crowd, vehicles});
      const double fraction = count == 1 ? 1 : random_.draw_uniform(0.3, 0.95);
      population.user_count = static_cast<int>(fraction * user_count);
      population.min_rate_kbps = draw_choice({64, 128, 256, 512, 1000, 2000});
      population.min_rate_share = std::min(1.0, random_.draw_uniform(0.02, 1.3));
      user_count -= population.user_count;
      requested_kbps +=
          population.min_rate_share * population.user_count * population.min_rate_kbps;
      populations_.push_back(population);
    }
    return requested_kbps;
  }

  /// Adds all 40 gateways, or the nearest one of each of the nearest three or five zones.
  void add_gateways() {
    std::vector<GatewayInput> gateways = load_gateways();
    std::ranges::stable_sort(gateways, {}, [&](const GatewayInput& gateway) {
      return get_surface_distance_km(gateway.position, to_position(centre_));
    });
    if (random_.draw_bernoulli(0.85)) {
      std::set<std::string> zones;
      std::erase_if(gateways, [&](const auto& entry) { return !zones.insert(entry.zone).second; });
      gateways.resize(draw_choice({3, 5, 5}));
    }
    add_line("gateways = [");
    for (const GatewayInput& gateway : gateways) {
      const LatLon position = to_lat_lon(gateway.position);
      add_line(R"(  {{ name = "{}", zone = "{}", lat_deg = {:.2f}, lon_deg = {:.2f} }},)",
               gateway.name, gateway.zone, position.lat_deg, position.lon_deg);
    }
    add_line("]");
    gateways.resize(std::min(gateways.size(), target_gateway_count));
    targets_.gateways = std::move(gateways);
  }

  void add_population(const PopulationDraw& population) {
    add_line("\n[[populations]]\nname = \"p{}\"\ncount = {}", targets_.population_count++,
             population.user_count);
    if (population.role == PopulationRole::residents) {
      add_area(centre_, radius_km_);
    } else {
      const LatLon centre = draw_nearby_position(radius_km_ / 2);
      add_area(centre, radius_km_ * random_.draw_uniform(0.3, 1.2));
    }
    if (population.role == PopulationRole::vehicles) {
      add_string("kind", draw_choice({"ship", "train"}));
      // High speeds make users cross tile borders within the run.
      add_number_choice("speed_kmh", {30, 300, 2000});
      add_line("vehicles = {}", std::min(population.user_count, draw_choice({5, 50, 1000})));
    }
    add_line("min_rate_share = {:.3f}\nmin_rate_kbps = {}", population.min_rate_share,
             population.min_rate_kbps);
    if (random_.draw_bernoulli(0.15)) add_string("protection", "dedicated");
    if (random_.draw_bernoulli(0.2)) add_number_choice("max_links", {1, 2});
    add_number_choice("demand_kbps", {1500, 4000, 12'000});
    add_string("demand_distribution", draw_choice({"fixed", "pareto"}));
    add_number_choice("off_s", {3, 28.3, 28.3});
    add_arrivals_and_departures(population.role == PopulationRole::late_crowd);
  }

  void add_arrivals_and_departures(bool is_late) {
    const double start_s = is_late ? random_.draw_uniform(4, 9) : 0;
    const double end_s =
        is_late ? draw_event_time(start_s + 0.1, start_s + 2) : draw_event_time(1, 5);
    add_line("arrival_s = [{:.3f}, {:.3f}]", start_s, end_s);
    if (random_.draw_bernoulli(0.25)) {
      const double departure_s = draw_event_time(end_s + 0.5, end_s + 4);
      add_line("departure_s = [{:.3f}, {:.3f}]", departure_s,
               departure_s + draw_log_uniform(1, 200));
    }
  }

  /// Adds rain of up to 10 dB in total. It falls from before the admissions, or starts later in one
  /// or several steps.
  void add_rain() {
    const LatLon centre = draw_nearby_position(radius_km_ / 2);
    const double radius_km = radius_km_ * draw_log_uniform(0.5, 5);
    const double loss_db = random_.draw_uniform(1, 10);
    const bool is_late = random_.draw_bernoulli(0.65);
    const int step_count = is_late ? draw_choice({1, 1, 6}) : 1;
    const double end_s = random_.draw_bernoulli(0.25) ? draw_event_time(13, 15) : 0;
    double start_s = is_late ? random_.draw_uniform(1, 7) : 0;
    for (int step = 0; step < step_count; ++step) {
      if (is_late) start_s = draw_event_time(start_s + 0.2, start_s + 0.9);
      add_line("\n[[fades]]\nstart_s = {:.3f}\nloss_db = {:.3f}", start_s, loss_db / step_count);
      if (end_s > 0) add_line("end_s = {:.3f}", end_s);
      add_area(centre, radius_km);
    }
  }

  void add_window(double probability_of_end) {
    const double start_s = draw_event_time(0, 8);
    add_line("start_s = {:.3f}", start_s);
    if (random_.draw_bernoulli(probability_of_end)) {
      add_line("end_s = {:.3f}", draw_event_time(start_s + 0.2, start_s + 6));
    }
  }

  void add_blockage() {
    add_line("\n[[fades]]\nblocked = true");
    add_window(1);
    add_area(draw_nearby_position(radius_km_ / 2), radius_km_ / 2);
  }

  void add_relay_entries() {
    if (random_.draw_bernoulli(0.5)) {
      add_line("\n[[relay]]\ndelay_ms = [{}, 80]", draw_choice({20, 20, 60}));
    }
    if (random_.draw_bernoulli(0.4)) return;
    add_line("\n[[relay]]");
    add_window(0.25);
    add_number_choice("loss", {0, 0.005, 0.02, 0.05});
    add_number_choice("reorder", {0, 0.02, 0.1, 0.2});
    add_number_choice("reorder_ms", {50, 250, 500});
    add_number_choice("duplicate", {0, 0, 0.05});
    add_number_choice("radio_loss", {0, 0, 0.005, 0.02});
  }

  std::uint64_t seed_;
  FaultMode mode_;
  LatLon centre_;
  double radius_km_ = 0;
  std::vector<PopulationDraw> populations_;
  FaultTargets targets_;
  /// The initial value lets refused users repeat their requests in every run.
  double last_event_s_ = 8;
};

}  // namespace

std::string generate_realistic_scenario(std::uint64_t seed, FaultMode mode, int max_fault_count) {
  return RealisticGenerator(seed, mode).generate_scenario(max_fault_count);
}

}  // namespace skylease::fault_search
