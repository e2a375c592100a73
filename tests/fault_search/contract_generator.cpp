#include "fault_search/contract_generator.hpp"

#include <algorithm>
#include <array>
#include <vector>

#include "fault_search/scenario_check.hpp"
#include "fault_search/scenario_writer.hpp"

namespace skylease::fault_search {
namespace {

constexpr std::uint64_t contract_stream = 0x636f'6e74'7261'6374;
/// Some satellite in view changes its beam or sets several times in this long.
constexpr double contract_run_duration_s = 40;
constexpr double last_arrival_s = 8;
constexpr double default_bandwidth_mhz = 144;
/// What the default terminal gets at 45 degrees of elevation.
constexpr double beam_kbps_per_mhz = 3100;
constexpr double cell_rate_kbps = 600'000;
constexpr double lowest_min_rate_kbps = 64;
constexpr int max_population_count = 1500;
constexpr int gateway_count = 3;

/// What a scenario has for certain. It draws everything else independently.
enum class Focus : std::uint8_t { none, single_links, feeders, weak_terminals, uplinks };

class ContractGenerator : ScenarioWriter {
 public:
  explicit ContractGenerator(std::uint64_t seed)
      : ScenarioWriter(Random(seed, contract_stream)), seed_(seed) {}

  std::string generate_scenario(bool has_fault) {
    if (has_fault) add_line("{}", single_failure_line);
    add_line("[run]\nstart = 2024-11-18T12:00:00Z\nduration_s = {}", contract_run_duration_s);
    add_line("seed = {}", random_.draw_bits() >> 1);  // TOML integers are signed.
    using enum Focus;
    focus_ = draw_choice({none, single_links, feeders, weak_terminals, uplinks});
    if (random_.draw_bernoulli(0.2)) add_line("\n[scheduler]\nfade_margin_db = 0.5");
    add_network();
    for (const std::string_view name : {"weak", "strong"}) add_terminal_type(name);
    add_focus_populations();
    for (int count = draw_integer(focus_ == none, 2); count > 0; --count) add_unusual_population();
    // Whatever the others leave, these requests are refused in the end.
    add_population(std::max(lowest_min_rate_kbps, capacity_kbps_ / draw_log_uniform(30, 300)),
                   /*load_factor=*/2, last_arrival_s - 2, none);
    for (int count = draw_choice({0, 0, 1, 2}); count > 0; --count) add_change();
    if (focus_ == uplinks) add_lower_downlink();
    if (has_fault) add_fault();
    return std::move(text_);
  }

 private:
  void add_network() {
    const std::string_view layout = draw_choice({"ring", "rings", "walker", "walker", "cells"});
    const bool has_satellites = layout != "cells";
    centre_.lon_deg = random_.draw_uniform(-180, 180);
    // The rings are equatorial.
    centre_.lat_deg = layout == "walker" ? random_.draw_uniform(-55, 55)
                      : has_satellites   ? random_.draw_uniform(-4, 4)
                                         : 40;
    radius_km_ = draw_choice({1.0, 1.0, 10.0, has_satellites ? 100.0 : 5.0});
    const double mask_deg = focus_ == Focus::weak_terminals ? 10 : draw_choice({10, 25, 25, 25});
    add_line("\n[radio]\nelevation_mask_deg = {}", mask_deg);
    const double view_factor = mask_deg == 10 ? 1.6 : 1;
    if (layout == "walker") {
      add_shell("a", 1200, 10 * view_factor * view_factor);
      add_line("planes = 40\nphasing = 1");
    } else {
      add_ring("a", has_satellites ? view_factor : 0);
      if (layout == "rings") add_ring("b", view_factor);
    }
    cell_count_ = has_satellites ? draw_choice({0, 0, 0, 1, 2}) : draw_integer(1, 3);
    for (int index = 0; index < cell_count_; ++index) {
      add_line("\n[[ground_cells]]\nname = \"c{}\"", index);
      add_position(draw_position(centre_, 0.05));
      capacity_kbps_ += cell_rate_kbps;
      beam_rate_kbps_ = std::max(beam_rate_kbps_, cell_rate_kbps / 2);
    }
    add_gateways();
    has_satellites_ = has_satellites;
  }

  void add_ring(std::string_view name, double view_factor) {
    const int satellite_count = draw_choice({36, 48, 72});
    add_shell(name, satellite_count, view_factor * satellite_count / 13);
    add_line("planes = 1\ninclination_deg = 0\naltitude_km = {}", name == "a" ? 1000 : 1200);
  }

  /// Adds a payload and the first keys of its shell, of which `visible_count` are in view.
  void add_shell(std::string_view name, int satellite_count, double visible_count) {
    add_line("\n[[payloads]]\nname = \"{}\"", name);
    const double bandwidth_mhz =
        random_.draw_bernoulli(0.5) ? default_bandwidth_mhz : draw_log_uniform(10, 400);
    add_line("bandwidth_mhz = {:.1f}\nuplink_bandwidth_mhz = {:.1f}", bandwidth_mhz,
             bandwidth_mhz / 2);
    if (random_.draw_bernoulli(0.3)) add_uniform("zenith_snr_db", 10, 26);
    double rate_kbps = beam_kbps_per_mhz * bandwidth_mhz;
    if (random_.draw_bernoulli(0.2) || focus_ == Focus::feeders) {
      const double feeder_kbps =
          rate_kbps * draw_log_uniform(0.1, focus_ == Focus::feeders ? 0.5 : 2);
      add_line("feeder_gbps = {:.6f}", feeder_kbps / 1e6);
      rate_kbps = std::min(rate_kbps, feeder_kbps);
    }
    if (random_.draw_bernoulli(0.15)) add_line("inter_satellite_links = false");
    capacity_kbps_ += visible_count * rate_kbps;
    if (visible_count > 0) beam_rate_kbps_ = std::max(beam_rate_kbps_, rate_kbps);
    add_line("\n[[shells]]\nname = \"{0}\"\npayload = \"{0}\"\nsatellites = {1}", name,
             satellite_count);
    add_uniform("anomaly_offset_deg", 0, 12);
  }

  void add_gateways() {
    const bool has_limits = random_.draw_bernoulli(0.25);
    double total_kbps = 0;
    for (int index = 0; index < gateway_count; ++index) {
      add_line("\n[[gateways]]\nname = \"g{0}\"\nzone = \"z{0}\"", index);
      add_position(draw_position(centre_, 6));
      if (!has_limits) continue;
      const double capacity_kbps = capacity_kbps_ * draw_log_uniform(0.1, 0.6);
      add_line("capacity_gbps = {:.6f}", capacity_kbps / 1e6);
      total_kbps += capacity_kbps;
    }
    if (has_limits) capacity_kbps_ = std::min(capacity_kbps_, total_kbps);
  }

  /// The highest gain of all types changes the planned SNRs, so `strong` can be the default one.
  void add_terminal_type(std::string_view name) {
    add_line("\n[[terminal_types]]\nname = \"{}\"", name);
    if (name == "strong" && random_.draw_bernoulli(0.5)) return;
    const double highest_weak_db = focus_ == Focus::weak_terminals ? -12 : 0;
    add_uniform("receive_gain_db", name == "weak" ? -17 : 0, name == "weak" ? highest_weak_db : 8);
    add_uniform("transmit_gain_db", name == "weak" ? -12 : 0, name == "weak" ? 0 : 8);
  }

  /// They arrive first, so that the area is full of their contracts.
  void add_focus_populations() {
    if (focus_ == Focus::none) return;
    const bool is_large = focus_ == Focus::single_links || focus_ == Focus::feeders;
    const double rate_share = is_large                   ? random_.draw_uniform(0.3, 0.75)
                              : focus_ == Focus::uplinks ? draw_log_uniform(0.03, 0.3)
                                                         : draw_log_uniform(0.001, 0.02);
    // Small floors leave no beam empty for the large ones that follow.
    const bool follows_small_floors = focus_ == Focus::single_links && random_.draw_bernoulli(0.6);
    if (follows_small_floors) {
      const double load_factor = random_.draw_uniform(0.3, 0.7);
      add_population(capacity_kbps_ / max_population_count, load_factor, 0, Focus::none);
    }
    add_population(std::max(lowest_min_rate_kbps, rate_share * beam_rate_kbps_),
                   /*load_factor=*/1.5, follows_small_floors ? 2.5 : 0, focus_);
  }

  void add_unusual_population() {
    const double large_kbps = 0.1 * beam_rate_kbps_;
    const double min_rate_kbps = random_.draw_bernoulli(0.5)
                                     ? draw_log_uniform(large_kbps, 0.9 * beam_rate_kbps_)
                                     : draw_log_uniform(lowest_min_rate_kbps, large_kbps);
    const double load_factor = draw_log_uniform(0.15, 1.5);
    add_population(min_rate_kbps, load_factor,
                   random_.draw_uniform(focus_ == Focus::none ? 0 : 4, last_arrival_s - 3),
                   Focus::none);
  }

  /// Its users request `load_factor` times the area's capacity, within 2 s from `start_s`.
  void add_population(double min_rate_kbps, double load_factor, double start_s, Focus focus) {
    add_line("\n[[populations]]\nname = \"p{}\"\ncount = {}", min_rates_kbps_.size(),
             std::clamp(static_cast<int>(load_factor * capacity_kbps_ / min_rate_kbps), 2,
                        max_population_count));
    min_rates_kbps_.push_back(min_rate_kbps);
    add_area(centre_, radius_km_);
    add_line("arrival_s = [{:.3f}, {:.3f}]", start_s, start_s + 2);
    add_line("min_rate_kbps = {0:.0f}\ndemand_kbps = {0:.0f}", min_rate_kbps);
    if (focus == Focus::uplinks) {
      add_line("min_uplink_kbps = {:.0f}", min_rate_kbps * random_.draw_uniform(0.3, 0.5));
    } else if (random_.draw_bernoulli(focus == Focus::none ? 0.3 : 0.1)) {
      add_line("min_uplink_kbps = {:.0f}", min_rate_kbps * draw_choice({0.1, 0.25, 0.5, 1.0}));
    }
    const bool has_one_link = focus == Focus::single_links || focus == Focus::feeders;
    add_line("max_links = {}", has_one_link ? draw_choice({1, 1, 1, 2}) : draw_integer(1, 3));
    add_number_choice("priority", {0, 0, 0, 1, 3});
    if (focus == Focus::weak_terminals) {
      add_string("terminal_type", "weak");
    } else if (random_.draw_bernoulli(focus == Focus::none ? 0.5 : 0.2)) {
      add_string("terminal_type", draw_choice({"weak", "strong"}));
    }
    if (random_.draw_bernoulli(0.15)) add_string("protection", "dedicated");
    if (random_.draw_bernoulli(0.4)) add_line("require_protection = true");
  }

  void add_change_header(std::size_t index) {
    add_line("\n[[service_changes]]\npopulation = \"p{}\"", index);
    const double start_s = random_.draw_uniform(last_arrival_s + 1, last_arrival_s + 8);
    add_line("at_s = [{:.3f}, {:.3f}]", start_s, start_s + 1);
  }

  /// Such a change is not tested, although the uplink then needs more of the terminal's power.
  void add_lower_downlink() {
    add_change_header(0);
    add_line("min_rate_kbps = {:.0f}", min_rates_kbps_[0] * random_.draw_uniform(0.7, 0.98));
  }

  void add_change() {
    const std::size_t index = random_.draw_index(min_rates_kbps_.size());
    add_change_header(index);
    add_number_choice("share", {0.2, 1});
    const std::string_view key =
        draw_choice({"min_rate_kbps", "min_rate_kbps", "min_uplink_kbps", "max_links"});
    if (key == "max_links") return add_number_choice(key, {1, 2, 3});
    const double factor = key == "min_rate_kbps" ? draw_choice({0.5, 0.95, 0.95, 1.1, 2.0})
                                                 : draw_choice({0.0, 0.1, 0.4});
    add_line("{} = {:.0f}", key, factor * min_rates_kbps_[index]);
  }

  /// Consecutive seeds cover each action on each kind of node.
  void add_fault() {
    const std::string cell = fmt::format("cell:c{}", random_.draw_index(std::max(cell_count_, 1)));
    const std::string gateway = fmt::format("gateway:g{}", random_.draw_index(gateway_count));
    const std::string satellite = fmt::format("busiest:p{}", min_rates_kbps_.size() - 1);
    const std::array<std::string, 5> targets = {
        has_satellites_ ? "busiest:p0" : cell, has_satellites_ ? satellite : cell,
        cell_count_ > 0 ? cell : satellite, gateway, "leader:p0"};
    constexpr std::array actions = {"kill", "pause", "cut"};
    add_line("\n[[faults]]");
    add_uniform("at_s", last_arrival_s + 2, contract_run_duration_s / 2);
    add_string("action", actions[seed_ % actions.size()]);
    add_string("target", targets[seed_ % targets.size()]);
    if (random_.draw_bernoulli(0.6)) add_line("duration_s = {:.3f}", draw_log_uniform(0.3, 10));
  }

  std::uint64_t seed_;
  Focus focus_ = Focus::none;
  LatLon centre_;
  double radius_km_ = 0;
  /// Rough estimates, which only size the requests.
  double capacity_kbps_ = 0;
  double beam_rate_kbps_ = 0;
  bool has_satellites_ = false;
  int cell_count_ = 0;
  std::vector<double> min_rates_kbps_;  ///< By population.
};

}  // namespace

std::string generate_contract_scenario(std::uint64_t seed, bool has_fault) {
  return ContractGenerator(seed).generate_scenario(has_fault);
}

}  // namespace skylease::fault_search
