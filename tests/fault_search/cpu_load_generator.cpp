#include "fault_search/cpu_load_generator.hpp"

#include <vector>

#include "fault_search/scenario_check.hpp"
#include "fault_search/scenario_writer.hpp"

namespace skylease::fault_search {
namespace {

constexpr std::uint64_t starved_stream = 0x7374'6172'7665;
constexpr std::uint64_t dense_stream = 0x64'656e'7365;
/// A run lasts this long after its last event, so that the 5 s limit can expire.
constexpr double observation_duration_s = 6;

class CpuLoadGenerator : ScenarioWriter {
 public:
  CpuLoadGenerator(Random random, int max_fault_count)
      : ScenarioWriter(random), remaining_fault_count_(max_fault_count) {}

  std::string generate_starved_scenario() {
    add_network(1200);
    const auto user_count = static_cast<int>(draw_log_uniform(12'000, 50'000));
    // Geometry is the largest cost, and a tile has 2 to 130 users.
    const double radius_km = std::sqrt(user_count) * draw_choice({3, 10, 15, 22});
    const double start_s = random_.draw_uniform(2, 3);
    const double duration_s = draw_choice({2.0, 8.0, 8.0}) + random_.draw_uniform(0, 4);
    const auto resident_count = static_cast<int>(user_count * random_.draw_uniform(0.1, 0.5));
    add_population(resident_count, radius_km, 0, 2);
    const double arrival_s = start_s + random_.draw_uniform(-0.5, 0.5);
    add_population(user_count - resident_count, radius_km, arrival_s,
                   arrival_s + draw_choice({0.2, 2.0, 4.0, 8.0}));
    // With this share, a leader or a terminal host is saturated during the arrivals.
    const double saturated_share = 0.02 + user_count / 800'000.0;
    for (const std::string_view target : draw_starved_targets()) {
      const double share = saturated_share * draw_choice({0.15, 1.0, 1.0, 1.0});
      if (!add_fault_header("slow_cpu", start_s, duration_s)) break;
      add_string("target", target);
      add_line("cpu_share = {:.4f}", share * draw_log_uniform(0.6, 1.8));
    }
    last_event_s_ =
        std::max(last_event_s_, start_s + duration_s + to_seconds(cpu_recovery_duration));
    if (random_.draw_bernoulli(0.3)) {
      const double time_s = start_s + random_.draw_uniform(0, duration_s);
      add_outage(time_s, draw_choice({"leader:p0", "follower:p0", "busiest:p0"}));
    }
    return finish_scenario(user_count);
  }

  std::string generate_dense_scenario() {
    add_network(static_cast<int>(draw_log_uniform(6000, 24'000)));
    const auto user_count = static_cast<int>(draw_log_uniform(500, 4000));
    const double radius_km = random_.draw_uniform(300, 1200);
    const int burst_count = random_.draw_bernoulli(0.5) ? user_count / 2 : 0;
    const double arrival_end_s = random_.draw_uniform(2, 5);
    add_population(user_count - burst_count, radius_km, 0, arrival_end_s);
    const double fault_time_s = arrival_end_s + random_.draw_uniform(1, 3);
    if (burst_count > 0) {
      const double arrival_s = fault_time_s + random_.draw_uniform(-2, 2);
      add_population(burst_count, radius_km, arrival_s, arrival_s + draw_log_uniform(0.1, 2));
    }
    add_outage(fault_time_s, "leader:p0");
    return finish_scenario(user_count);
  }

 private:
  /// Adds one gateway in each of three or five zones, and one shell.
  void add_network(int satellite_count) {
    centre_.lat_deg = random_.draw_uniform(-55, 55);
    centre_.lon_deg = random_.draw_uniform(-180, 180);
    for (int index = draw_choice({3, 5}); index > 0; --index) {
      add_line("\n[[gateways]]\nname = \"g{0}\"\nzone = \"z{0}\"", index);
      add_position(draw_position(centre_, 15));
    }
    const auto plane_count = static_cast<int>(1.16 * std::sqrt(satellite_count));
    add_line("\n[[shells]]\nsatellites = {}\nplanes = {}\nphasing = 1",
             satellite_count / plane_count * plane_count, plane_count);
    add_uniform("anomaly_offset_deg", 0, 12);
    add_line("\n[[relay]]\ndelay_ms = [20, 80]");
    add_number_choice("loss", {0, 0, 0.001});
  }

  void add_population(int user_count, double radius_km, double start_s, double end_s) {
    add_line("\n[[populations]]\nname = \"p{}\"\ncount = {}", population_count_++, user_count);
    add_area(centre_, radius_km);
    add_uniform("min_rate_share", 0.02, 0.2);
    add_number_choice("min_rate_kbps", {64, 256, 512});
    add_number_choice("demand_kbps", {1500, 50'000});
    add_string("activity", draw_choice({"always", "exponential"}));
    add_line("arrival_s = [{:.3f}, {:.3f}]", start_s, end_s);
    last_event_s_ = std::max(last_event_s_, end_s);
  }

  std::vector<std::string_view> draw_starved_targets() {
    std::vector<std::string_view> targets;
    while (targets.empty()) {
      if (random_.draw_bernoulli(0.8))
        targets.push_back(draw_choice({"leader:p0", "leader:p0", "follower:p0", "controller:*"}));
      if (random_.draw_bernoulli(0.7))
        targets.push_back(draw_choice({"terminal_host:*", "terminal_host:*", "terminal_host:0"}));
      if (random_.draw_bernoulli(0.15))
        targets.push_back(draw_choice({"satellite:*", "busiest:p0"}));
      if (random_.draw_bernoulli(0.15)) targets.push_back(draw_choice({"gateway:*", "zone:z1"}));
    }
    return targets;
  }

  /// Returns false if the scenario has all of its faults.
  bool add_fault_header(std::string_view action, double start_s, double duration_s) {
    if (remaining_fault_count_-- <= 0) return false;
    add_line("\n[[faults]]\nat_s = {:.3f}\nduration_s = {:.3f}", start_s, duration_s);
    add_string("action", action);
    last_event_s_ = std::max(last_event_s_, start_s + duration_s);
    return true;
  }

  void add_outage(double start_s, std::string_view target) {
    const std::string_view action = draw_choice({"kill", "kill", "pause", "cut"});
    if (add_fault_header(action, start_s, random_.draw_uniform(0.5, 3)))
      add_string("target", target);
  }

  std::string finish_scenario(int user_count) {
    add_line("\n[run]\nstart = 2024-11-18T12:00:00Z\nduration_s = {}",
             std::ceil(last_event_s_ + observation_duration_s));
    add_line("seed = {}", random_.draw_bits() >> 1);  // TOML integers are signed.
    add_line("users_per_host = {}", user_count / draw_integer(1, 3) + 1);
    return std::move(text_);
  }

  int remaining_fault_count_;
  int population_count_ = 0;
  LatLon centre_;
  double last_event_s_ = 0;
};

}  // namespace

std::string generate_starved_scenario(std::uint64_t seed, int max_fault_count) {
  return CpuLoadGenerator(Random(seed, starved_stream), max_fault_count)
      .generate_starved_scenario();
}

std::string generate_dense_scenario(std::uint64_t seed, int max_fault_count) {
  return CpuLoadGenerator(Random(seed, dense_stream), max_fault_count).generate_dense_scenario();
}

}  // namespace skylease::fault_search
