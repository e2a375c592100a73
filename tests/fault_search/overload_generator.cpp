#include "fault_search/overload_generator.hpp"

#include "fault_search/overload_check.hpp"
#include "fault_search/scenario_check.hpp"
#include "fault_search/scenario_writer.hpp"

namespace skylease::fault_search {
namespace {

constexpr std::uint64_t overload_stream = 0x6f76'6572'6c6f'6164;

// The cores that the admitted users of a burst scenario need; see journal/shared-cpus.md.
constexpr double controller_cores_per_region = 0.04;
constexpr double gateway_cores = 0.015;
constexpr double gateway_cores_per_region = 0.006;
constexpr double access_node_cores = 0.08;
constexpr double terminal_host_cores = 0.03;

class OverloadGenerator : ScenarioWriter {
 public:
  OverloadGenerator(Random random, bool has_trigger)
      : ScenarioWriter(random), has_trigger_(has_trigger) {}

  std::string generate_scenario() {
    add_line("{}", overload_line);
    centre_.lat_deg = random_.draw_uniform(-50, 50);
    centre_.lon_deg = random_.draw_uniform(-180, 180);
    if (random_.draw_bernoulli(0.2)) {
      add_short_fade();
    } else {
      add_arrival_burst();
    }
    return std::move(text_);
  }

 private:
  /// Returns some roles, and the cores that they need before the burst.
  std::pair<std::string_view, double> draw_roles(int region_count) {
    const double controller_cores = region_count * controller_cores_per_region;
    const double control_cores =
        controller_cores + gateway_cores + region_count * gateway_cores_per_region;
    using Choice = std::pair<std::string_view, double>;
    const Choice control_roles{"controller,gateway,registry", control_cores};
    return draw_choice<Choice>({control_roles,
                                control_roles,
                                {"controller", controller_cores},
                                {"access-node", access_node_cores},
                                {"all", control_cores + access_node_cores + terminal_host_cores}});
  }

  void add_arrival_burst() {
    const int region_count = draw_integer(1, 3);
    const auto [roles, required_cores] = draw_roles(region_count);
    const double start_s = 3;
    const double end_s = start_s + random_.draw_uniform(4, 8);
    add_line("{}{}=1x{:.4f}@{}-{:.3f}", cpu_group_prefix, roles,
             required_cores * random_.draw_uniform(1.25, 1.8), start_s, end_s);
    const int resident_count = draw_integer(2000, 4000);
    const int newcomer_count = draw_integer(25'000, 60'000);
    const int burst_count = has_trigger_ ? newcomer_count : 1;
    const double late_arrival_s = end_s + to_seconds(overload_recovery_duration);
    add_network(std::ceil(late_arrival_s + 0.2 + to_seconds(late_admission_duration)));
    constexpr int late_count = 50;
    add_line("\n[scheduler]\nregion_user_count = {}",
             (resident_count + burst_count + late_count) / region_count + 1);
    const double radius_km = random_.draw_uniform(300, 450);
    add_population("residents", resident_count, radius_km, 0.1, {0, 1.5});
    const double burst_start_s = start_s + random_.draw_uniform(0.5, 1);
    add_population("newcomers", burst_count, radius_km, 0.05,
                   {burst_start_s, burst_start_s + draw_choice({0.2, 1.0, 2.0})});
    add_population("late", late_count, radius_km, 0.2, {late_arrival_s, late_arrival_s + 0.2});
  }

  /// The fade can end before the terminal host has reviewed all of its terminals.
  void add_short_fade() {
    const int user_count = draw_integer(10'000, 20'000);
    // A real host was as fast as 0.3 modelled cores. This scales that from 40,000 users.
    add_line("{}terminal-host=1x{:.4f}@3-9", cpu_group_prefix,
             user_count / 40'000.0 * random_.draw_uniform(0.3, 0.5));
    add_network(9);
    add_population("town", user_count, 50, 0.01, {0, 2});
    if (!has_trigger_) return;
    add_line("\n[[fades]]\nloss_db = 20");
    add_area(centre_, 200);
    const double start_s = random_.draw_uniform(4.5, 5.5);
    add_line("start_s = {:.3f}\nend_s = {:.3f}", start_s, start_s + draw_log_uniform(0.1, 0.6));
  }

  void add_network(double duration_s) {
    add_line("\n[run]\nstart = 2024-11-18T12:00:00Z\nduration_s = {}", duration_s);
    add_line("seed = {}", random_.draw_bits() >> 1);  // TOML integers are signed.
    add_line("users_per_host = 100000");
    for (int index = 0; index < 3; ++index) {
      add_line("\n[[gateways]]\nname = \"g{0}\"\nzone = \"z{0}\"", index);
      add_position(draw_position(centre_, 10));
    }
    add_line("\n[[shells]]\nsatellites = 1200\nplanes = 40\nphasing = 1");
    add_uniform("anomaly_offset_deg", 0, 12);
  }

  void add_population(std::string_view name, int user_count, double radius_km,
                      double min_rate_share, std::pair<double, double> arrival_s) {
    add_line("\n[[populations]]\nname = \"{}\"\ncount = {}", name, user_count);
    add_area(centre_, radius_km);
    add_line("min_rate_share = {}\nmin_rate_kbps = 128\ndemand_kbps = 1500\noff_s = 28",
             min_rate_share);
    add_line("arrival_s = [{:.3f}, {:.3f}]", arrival_s.first, arrival_s.second);
  }

  bool has_trigger_;
  LatLon centre_;
};

}  // namespace

std::string generate_overload_scenario(std::uint64_t seed, bool has_trigger) {
  return OverloadGenerator(Random(seed, overload_stream), has_trigger).generate_scenario();
}

}  // namespace skylease::fault_search
