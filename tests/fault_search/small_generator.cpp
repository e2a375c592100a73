#include "fault_search/small_generator.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <string_view>

#include "fault_search/scenario_check.hpp"
#include "fault_search/scenario_writer.hpp"
#include "fault_search/service_generator.hpp"
#include "orbit/orbit.hpp"
#include "scheduler/policy.hpp"

namespace skylease::fault_search {
namespace {

constexpr int run_duration_s = 18;
/// Every fault, fade and relay impairment has ended by this time.
constexpr int heal_time_s = 11;
constexpr double elevation_mask_deg = 25;

/// Returns the angle at the Earth's centre between a satellite and the edge of its footprint.
double get_footprint_angle(double altitude_km) {
  const double mask = to_radians(elevation_mask_deg);
  return std::acos(std::cos(mask) * earth_radius_km / (earth_radius_km + altitude_km)) - mask;
}

class SmallGenerator : ScenarioWriter {
 public:
  explicit SmallGenerator(std::uint64_t seed) : ScenarioWriter(Random(seed)) {}

  std::string generate_scenario(int max_fault_count) {
    const std::vector<std::string> policies = get_policy_names();
    add_line("{}{}", policy_prefix, policies[random_.draw_index(policies.size())]);
    add_line("[run]\nstart = 2024-11-18T12:00:00Z\nduration_s = {}", run_duration_s);
    add_line("seed = {}", random_.draw_bits() >> 1);  // TOML integers are signed.
    add_number_choice("users_per_host", {40, 50'000, 50'000});
    centre_.lat_deg = random_.draw_uniform(-55, 55);
    centre_.lon_deg = random_.draw_bernoulli(0.1) ? 180 : random_.draw_uniform(-180, 180);
    add_shell();
    if (random_.draw_bernoulli(0.5)) {
      add_horizon_satellite();
    }
    add_gateways();
    for (int count = draw_integer(1, 3); count > 0; --count) {
      add_population();
    }
    add_tunables();
    add_relay_entries();

    const int fault_count = std::min(draw_integer(1, 8), max_fault_count);
    for (int index = 0; index < fault_count; ++index) {
      add_fault();
    }
    return std::move(text_);
  }

 private:
  void add_shell() {
    const double altitude_km = draw_choice({1000, 1400, 1800});
    const double covered_fraction = (1 - std::cos(get_footprint_angle(altitude_km))) / 2;
    const double mean_visible_count = random_.draw_uniform(2, 4);
    const auto plane_count = std::lround(std::sqrt(mean_visible_count / covered_fraction));
    add_line("\n[[shells]]\nname = \"main\"\nsatellites = {}\nplanes = {}\nphasing = 1",
             plane_count * plane_count, plane_count);
    add_line("altitude_km = {}\ninclination_deg = 60", altitude_km);
    add_uniform("anomaly_offset_deg", 0, 359);
  }

  /// Adds a polar satellite that sets on the centre, or rises there, during the run.
  void add_horizon_satellite() {
    constexpr double altitude_km = 1000;
    const double edge_deg = draw_choice({1, 1, -1}) * to_degrees(get_footprint_angle(altitude_km));
    const double travel_deg =
        360 * random_.draw_uniform(3, heal_time_s) / get_period_s(CircularOrbit{altitude_km});
    add_line("\n[[shells]]\nname = \"horizon\"\nsatellites = 1\nplanes = 1\nphasing = 0");
    add_line("altitude_km = {}\ninclination_deg = 90", altitude_km);
    add_line("raan_offset_deg = {:.3f}", centre_.lon_deg);
    add_line("anomaly_offset_deg = {:.3f}", centre_.lat_deg + edge_deg - travel_deg);
  }

  void add_gateways() {
    zone_count_ = draw_choice({1, 2, 3, 3, 3, 5, 5, 5});
    gateway_count_ = std::max(3, zone_count_ + draw_integer(0, 1));
    disk_loss_budget_ = get_replica_count() / 2;
    for (int index = 0; index < gateway_count_; ++index) {
      add_line("\n[[gateways]]\nname = \"g{}\"\nzone = \"z{}\"", index, index % zone_count_);
      add_position(draw_position(centre_, draw_choice({10, 30, 90})));
    }
  }

  int get_replica_count() const { return zone_count_ >= 5 ? 5 : 3; }

  void add_population() {
    const LatLon centre = draw_position(centre_, draw_choice({0.2, 2.0}));
    const double radius_km = draw_choice({15, 60, 250});
    const int user_count = draw_integer(20, 100);
    user_count_ += user_count;
    add_line("\n[[populations]]\nname = \"p{}\"\ncount = {}", population_count_++, user_count);
    add_area(centre, radius_km);
    const std::string_view kind = draw_choice({"fixed", "fixed", "ship", "train"});
    add_string("kind", kind);
    if (kind != "fixed") {
      // High speeds make users cross tile and region borders within the run.
      add_number_choice("speed_kmh", {30, 300, 1200});
      add_line("vehicles = {}", draw_choice({5, 20, user_count}));
    }
    add_service_terms();
    add_traffic();
    for (int count = draw_choice({0, 0, 1, 2}); count > 0; --count) {
      add_line("\n[[ground_cells]]\nname = \"c{}\"", cell_count_++);
      add_position(draw_position(centre, 0.1));
    }
    if (random_.draw_bernoulli(0.3)) {
      add_fade(centre, radius_km);
    }
  }

  void add_service_terms() {
    const bool is_overloaded = random_.draw_bernoulli(0.12);
    add_line("min_rate_share = {}", is_overloaded ? 0.9 : draw_choice({0.0, 0.2, 0.5, 1.0}));
    add_line("min_rate_kbps = {}", is_overloaded ? 40'000 : draw_choice({64, 256, 2000}));
    add_string("protection", draw_choice({"shared", "shared", "dedicated"}));
    add_line("require_protection = {}", random_.draw_bernoulli(0.1));
    add_number_choice("max_links", {1, 2, 3, 3, 3});
  }

  void add_traffic() {
    add_number_choice("demand_kbps", {500, 5000, 50'000});
    add_string("demand_distribution", draw_choice({"fixed", "pareto"}));
    const std::string_view activity = draw_choice({"exponential", "always", "periodic"});
    add_string("activity", activity);
    if (activity != "always") {
      add_uniform("on_s", 1, 5);
      add_uniform("off_s", 1, 8);
    }
    const int last_arrival_s = draw_choice({0, 1, 1, 7});
    add_line("arrival_s = [0, {}]", last_arrival_s);
    if (random_.draw_bernoulli(0.15)) {
      add_line("departure_s = [{}, 30]", last_arrival_s + 1);
    }
  }

  void add_window() {
    const double start_s = random_.draw_uniform(0, heal_time_s - 1);
    add_line("start_s = {:.3f}", start_s);
    add_uniform("end_s", start_s + 0.2, heal_time_s);
  }

  void add_fade(LatLon centre, double max_radius_km) {
    add_line("\n[[fades]]");
    add_window();
    add_area(centre, random_.draw_uniform(0.3, 1) * max_radius_km);
    if (random_.draw_bernoulli(0.3)) {
      add_line("blocked = true");
    } else {
      add_uniform("loss_db", 1, 12);
    }
  }

  void add_tunables() {
    add_line("\n[scheduler]");
    add_line("region_user_count = {}", std::max(10, user_count_ / draw_choice({1, 1, 2, 2, 3})));
    add_number_choice("snapshot_threshold_kib", {1, 4, 16'384});
    random_.draw_bernoulli(0.5);  // Without this draw, every recorded seed would change.
    add_line("protection_grants = {}", random_.draw_bernoulli(0.5));
    // A draw here would change the scenario of every recorded seed.
    add_line("beacon_link_count = {}", 1 + user_count_ % 3 * 50);
    add_line("warm_follower_user_count = {}", user_count_ % 5 < 2 ? 0 : 250'000);
    add_line("copy_level_units = {}", user_count_ % 4 == 0 ? 10'000 : 100);
    if (random_.draw_bernoulli(0.5)) {
      return;
    }
    add_number_choice("best_effort_floor_kbps", {16, 16, 20'000});
    add_number_choice("fade_margin_db", {0, 2, 5});
    add_number_choice("lease_epochs", {30, 60, 150});
    add_number_choice("min_rate_grant_epochs", {1, 2, 3, 5});
    add_number_choice("best_effort_grant_epochs", {1, 2, 3});
    add_number_choice("move_hysteresis", {0, 0.3, 1});
    add_number_choice("dwell_epochs", {5, 30, 100});
    add_number_choice("share_tolerance", {0, 0.25, 0.5});
  }

  void add_relay_entries() {
    if (random_.draw_bernoulli(0.6)) {
      add_line("\n[[relay]]\ndelay_ms = [{}, 80]", draw_choice({20, 20, 70}));
    }
    for (int count = draw_choice({0, 0, 1, 2}); count > 0; --count) {
      add_line("\n[[relay]]");
      add_window();
      add_string("target", random_.draw_bernoulli(0.5) ? "*" : draw_selector());
      add_number_choice("loss", {0, 0.005, 0.03});
      add_number_choice("radio_loss", {0, 0, 0.02});
      add_number_choice("duplicate", {0, 0.02, 0.3});
      add_number_choice("reorder", {0, 0.02, 0.2});
      add_number_choice("reorder_ms", {20, 150});
    }
  }

  /// Selects at most one replica of each group.
  std::string draw_replica_selector() {
    const std::string_view kind =
        draw_choice({"leader", "leader", "follower", "controller", "registry"});
    if (kind == "registry")
      return fmt::format("registry:{}", random_.draw_index(get_replica_count()));
    return kind == "controller"
               ? fmt::format("controller:*.{}", random_.draw_index(get_replica_count()))
               : fmt::format("{}:p{}", kind, random_.draw_index(population_count_));
  }

  std::string draw_access_node_selector() {
    if (cell_count_ > 0 && random_.draw_bernoulli(0.25)) {
      return fmt::format("cell:c{}", random_.draw_index(cell_count_));
    }
    return random_.draw_bernoulli(0.1)
               ? "satellite:*"
               : fmt::format("busiest:p{}", random_.draw_index(population_count_));
  }

  std::string draw_selector() {
    const double choice = random_.draw_uniform();
    if (choice < 0.4) {
      return draw_replica_selector();
    }
    if (choice < 0.7) {
      return draw_access_node_selector();
    }
    if (choice < 0.82) {
      return fmt::format("gateway:g{}", random_.draw_index(gateway_count_));
    }
    if (choice < 0.92) {
      return fmt::format("zone:z{}", random_.draw_index(zone_count_));
    }
    return draw_choice({"controller:*", "controller:0.*", "gateway:*", "registry:*"});
  }

  void add_fault() {
    // Half of the faults start during the reaction to the previous one.
    fault_time_s_ = fault_time_s_ > 0 && random_.draw_bernoulli(0.5)
                        ? fault_time_s_ + std::max(0.0, random_.draw_uniform(-0.2, 1))
                        : random_.draw_uniform(0.2, heal_time_s - 2);
    fault_time_s_ = std::min<double>(fault_time_s_, heal_time_s - 1);
    const std::string_view action =
        draw_choice({"kill", "kill", "kill", "kill", "kill", "pause", "pause", "cut", "cut", "cut",
                     "hold", "replay", "clock_step", "slow_disk", "full_disk", "rerequest"});
    add_line("\n[[faults]]\nat_s = {:.3f}\naction = \"{}\"", fault_time_s_, action);
    if (action == "kill") {
      add_kill_keys();
    } else if (action == "cut") {
      add_cut_keys();
    } else if (action == "clock_step") {
      add_clock_step_keys();
    } else if (action == "rerequest") {
      add_line("target = \"population:p{}\"", random_.draw_index(population_count_));
    } else if (action == "replay") {
      add_string("target", draw_selector());
      const double end_s = random_.draw_uniform(0.1, fault_time_s_);
      add_line("window_s = [{:.3f}, {:.3f}]", std::max(0.0, end_s - draw_choice({0.5, 3.0})),
               end_s);
    } else {
      add_string("target", action.ends_with("disk") ? draw_replica_selector() : draw_selector());
      const double end_s = add_duration();
      if (action == "hold") {
        add_uniform("deliver_at_s", end_s + 0.01, heal_time_s);
      } else if (action == "slow_disk") {
        add_number_choice("sync_ms", {20, 200, 2000});
      }
    }
  }

  /// Returns the end time of the fault.
  double add_duration() {
    const double duration_s = std::min(random_.draw_uniform(0.01, draw_choice({0.3, 2.0, 6.0})),
                                       heal_time_s - 0.1 - fault_time_s_);
    add_line("duration_s = {:.3f}", duration_s);
    return fault_time_s_ + duration_s;
  }

  void add_kill_keys() {
    const double end_s = add_duration();
    if (disk_loss_budget_ == 0 || random_.draw_bernoulli(0.6)) {
      add_string("target", draw_selector());
      if (random_.draw_bernoulli(0.3)) {
        add_uniform("spread_s", 0, std::min(2.0, heal_time_s - end_s));
      }
      return;
    }
    --disk_loss_budget_;
    add_string("target", draw_replica_selector());
    const std::string_view disk = draw_choice({"old", "empty"});
    add_string("disk", disk);
    if (disk == "old") {
      add_uniform("disk_at_s", 0, fault_time_s_);
    }
  }

  void add_cut_keys() {
    add_duration();
    add_string("target", draw_selector());
    if (random_.draw_bernoulli(0.5)) {
      add_string("peer", random_.draw_bernoulli(0.2) ? "gateway:*" : draw_selector());
    }
    add_string("direction", draw_choice({"both", "both", "in", "out"}));
  }

  /// A node reads its wall clock only when it starts, so the step comes with a restart.
  void add_clock_step_keys() {
    const std::string name = fmt::format("clock-step-{}", clock_step_count_++);
    add_string("name", name);
    add_string("target", draw_selector());
    add_number_choice("offset_ms", {-60'000, -550, -40, 40, 550, 60'000});
    add_line("duration_s = {:.3f}", heal_time_s - fault_time_s_);
    add_line("\n[[faults]]\nat_s = {:.3f}\naction = \"kill\"", fault_time_s_ + 0.01);
    add_string("target", "fault:" + name);
    add_uniform("duration_s", 0.01, 0.5);
  }

  LatLon centre_;
  int zone_count_ = 0;
  int gateway_count_ = 0;
  int cell_count_ = 0;
  int population_count_ = 0;
  int user_count_ = 0;
  int clock_step_count_ = 0;
  /// How many more replicas of a group can lose their disks while they stay a minority.
  int disk_loss_budget_ = 0;
  double fault_time_s_ = 0;
};

}  // namespace

std::string generate_small_scenario(std::uint64_t seed, int max_fault_count) {
  return add_service_classes(SmallGenerator(seed).generate_scenario(max_fault_count), seed,
                             heal_time_s);
}

}  // namespace skylease::fault_search
