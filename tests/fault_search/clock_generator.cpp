#include "fault_search/clock_generator.hpp"

#include <algorithm>
#include <vector>

#include "fault_search/scenario_writer.hpp"
#include "fault_search/small_generator.hpp"
#include "scenario/scenario.hpp"

namespace skylease::fault_search {
namespace {

constexpr std::uint64_t random_stream = 0x636c'6f63'6b73;
constexpr double min_downtime_s = 0.01;  ///< As in the class `small`.
constexpr double recovery_duration_s = 8;

using Selectors = std::vector<std::string>;

std::string format_selectors(const Selectors& selectors) {
  return fmt::format("[\"{}\"]", fmt::join(selectors, "\", \""));
}

class ClockGenerator : ScenarioWriter {
 public:
  ClockGenerator(std::uint64_t seed, int max_fault_count)
      : ScenarioWriter(Random(seed, random_stream)), remaining_fault_count_(max_fault_count) {
    text_ = generate_small_scenario(seed, 0);
    const Scenario scenario = parse_scenario(text_);
    for (const auto& gateway : scenario.gateways) {
      if (std::ranges::count(zones_, "zone:" + gateway.zone) == 0)
        zones_.push_back("zone:" + gateway.zone);
    }
    if (!scenario.ground_cells.empty()) access_nodes_.emplace_back("cell:*");
  }

  std::string generate_scenario() {
    for (int count = draw_integer(1, 3); count > 0; --count) {
      const double start_s = end_s_ + random_.draw_uniform(0.1, 4);
      if (zones_.size() > 1 && random_.draw_bernoulli(0.65)) {
        add_zone_isolation(start_s);
      } else {
        add_cluster_restart(start_s);
      }
    }
    // The first such key is that of `[run]`.
    const std::size_t key_start = text_.find("duration_s = ");
    text_.replace(key_start, text_.find('\n', key_start) - key_start,
                  fmt::format("duration_s = {:.0f}", std::max(18.0, end_s_ + recovery_duration_s)));
    return std::move(text_);
  }

 private:
  void add_fault(std::string_view action, const Selectors& target, double start_s,
                 double duration_s, std::string_view extra_keys = "") {
    end_s_ = std::max(end_s_, start_s + duration_s);
    if (remaining_fault_count_-- <= 0) return;
    add_line("\n[[faults]]\nat_s = {:.3f}\naction = \"{}\"\ntarget = {}\nduration_s = {:.3f}",
             start_s, action, format_selectors(target), duration_s);
    if (!extra_keys.empty()) add_line("{}", extra_keys);
  }

  void add_clock_step(const Selectors& target, double start_s, double duration_s) {
    const int sign = draw_choice({-1, 1});
    const int offset_ms =
        sign * draw_choice({40, 120, 240, 350, 350, 550, 2000, 60'000, 1'830'000});
    add_fault("clock_step", target, start_s, duration_s, fmt::format("offset_ms = {}", offset_ms));
  }

  /// One zone restarts in isolation. For a while, the access nodes then reach only that zone.
  void add_zone_isolation(double start_s) {
    Selectors other_zones = zones_;
    const Selectors zone{zones_[random_.draw_index(zones_.size())]};
    std::erase(other_zones, zone.front());
    const std::string peer_key = "peer = " + format_selectors(other_zones);
    const double isolation_s = draw_choice({2, 21, 21, 30});
    // A restarted access node grants nothing without a leader, so the zones reconnect first.
    const double reconnection_delay_s = random_.draw_uniform(0.4, 0.9);
    const double partition_s = reconnection_delay_s + random_.draw_uniform(0.8, 3);
    add_clock_step(zone, start_s, draw_choice({1.0, isolation_s + partition_s}));
    add_fault("cut", zone, start_s, isolation_s);
    add_fault("cut", zone, start_s, isolation_s + reconnection_delay_s, peer_key);
    add_fault("kill", zone, start_s + 0.1, 0);
    if (random_.draw_bernoulli(0.2))
      add_fault("kill", zone, start_s + random_.draw_uniform(0.5, isolation_s), 0);

    const double partition_start_s = start_s + isolation_s;
    add_fault("cut", access_nodes_, partition_start_s, partition_s, peer_key);
    if (random_.draw_bernoulli(0.3)) add_clock_step(access_nodes_, partition_start_s, partition_s);
    add_fault("kill", access_nodes_, partition_start_s + random_.draw_uniform(0.01, 0.2),
              min_downtime_s);
    double restart_s = partition_start_s + partition_s + random_.draw_uniform(0, 0.1);
    for (int count = draw_integer(0, 3); count > 0; --count) {
      add_fault("kill", access_nodes_, restart_s, min_downtime_s);
      restart_s += random_.draw_uniform(0.3, 2);
    }
  }

  /// Most roles restart within seconds, each with its own wall clock.
  void add_cluster_restart(double start_s) {
    for (const Selectors& target : {Selectors{"controller:*"}, {"gateway:*"}, access_nodes_}) {
      if (random_.draw_bernoulli(0.15)) continue;
      const double downtime_s = draw_choice({min_downtime_s, 0.5, 2.0});
      const double spread_s = draw_choice({0, 0, 3});
      if (random_.draw_bernoulli(0.8)) add_clock_step(target, start_s, downtime_s + spread_s + 1);
      if (random_.draw_bernoulli(0.2)) add_fault("cut", target, start_s, draw_choice({3, 26}));
      add_fault("kill", target, start_s + 0.1, downtime_s, fmt::format("spread_s = {}", spread_s));
      end_s_ = std::max(end_s_, start_s + downtime_s + spread_s);
    }
  }

  int remaining_fault_count_;
  Selectors zones_;
  Selectors access_nodes_{"satellite:*"};
  double end_s_ = 2;  ///< When all faults so far have ended.
};

}  // namespace

std::string generate_clock_scenario(std::uint64_t seed, int max_fault_count) {
  return ClockGenerator(seed, max_fault_count).generate_scenario();
}

}  // namespace skylease::fault_search
