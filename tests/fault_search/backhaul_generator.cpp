#include "fault_search/backhaul_generator.hpp"

#include <toml++/toml.h>

#include "fault_search/scenario_writer.hpp"

namespace skylease::fault_search {
namespace {

constexpr std::uint64_t random_stream = 23;
/// About 50 units of the default bandwidth.
constexpr double default_min_limit_gbps = 0.002;

class BackhaulGenerator : ScenarioWriter {
 public:
  BackhaulGenerator(std::uint64_t seed, Bandwidth max_bandwidth)
      : ScenarioWriter(Random(seed, random_stream)),
        min_limit_gbps_(default_min_limit_gbps * max_bandwidth.get_scale()) {}

  std::string extend_scenario(const std::string& toml) {
    const toml::table scenario = toml::parse(toml);
    sum_rates(*scenario["populations"].as_array());
    const auto gateway_count = static_cast<double>(scenario["gateways"].as_array()->size());
    const double limited_share = draw_choice({0.0, 0.7, 1.0, 1.0, 1.0});
    const double gateway_gbps = draw_limit_gbps() / gateway_count;
    text_ = toml;
    add_to_entries("[[gateways]]\n", [&] {
      if (!random_.draw_bernoulli(limited_share)) return;
      add_line("capacity_gbps = {:.4f}",
               std::max(gateway_gbps * draw_log_uniform(0.5, 2), min_limit_gbps_));
    });
    add_to_entries("[[shells]]\n", [&] { add_string("payload", draw_choice({"a", "a", "b"})); });
    std::string sections = std::exchange(text_, {});
    for (const std::string_view name : {"a", "b"}) add_payload(name, limited_share == 0);
    // Minimizing removes the lines after a fault, so the payloads precede the shells.
    return sections.insert(sections.find("[[shells]]\n"), text_);
  }

 private:
  void sum_rates(const toml::array& populations) {
    for (const toml::node& node : populations) {
      const toml::table& population = *node.as_table();
      const double count = population["count"].value_or(0.0);
      minimum_gbps_ += count * population["min_rate_share"].value_or(1.0) *
                       population["min_rate_kbps"].value_or(0.0) / 1e6;
      demand_gbps_ += count * population["demand_kbps"].value_or(2000.0) / 1e6;
    }
  }

  double draw_limit_gbps() {
    const double low_gbps = std::max(minimum_gbps_ / 2, min_limit_gbps_);
    return draw_log_uniform(low_gbps, std::max(demand_gbps_, 10 * low_gbps));
  }

  void add_payload(std::string_view name, bool needs_feeder) {
    add_line("[[payloads]]\nname = \"{}\"", name);
    add_line("inter_satellite_links = {}", random_.draw_bernoulli(0.6));
    if (random_.draw_bernoulli(0.4) || needs_feeder)
      add_line("feeder_gbps = {:.4f}", std::max(draw_limit_gbps() / 2, min_limit_gbps_));
    add_line("");
  }

  double min_limit_gbps_;
  double minimum_gbps_ = 0;
  double demand_gbps_ = 0;
};

}  // namespace

std::string add_backhaul_limits(const std::string& toml, std::uint64_t seed,
                                Bandwidth max_bandwidth) {
  return BackhaulGenerator(seed, max_bandwidth).extend_scenario(toml);
}

}  // namespace skylease::fault_search
