#include "fault_search/uplink_generator.hpp"

#include <toml++/toml.h>

#include "fault_search/scenario_writer.hpp"

namespace skylease::fault_search {
namespace {

constexpr std::uint64_t random_stream = 71;

class UplinkGenerator : ScenarioWriter {
 public:
  explicit UplinkGenerator(std::uint64_t seed) : ScenarioWriter(Random(seed, random_stream)) {}

  std::string extend_scenario(const std::string& toml) {
    const toml::table scenario = toml::parse(toml);
    const toml::array& populations = *scenario["populations"].as_array();
    text_ = toml;
    std::size_t index = 0;
    add_to_entries("[[populations]]\n", [&] { add_terms(*populations[index++].as_table()); });
    std::string sections = std::exchange(text_, {});
    add_line("[[terminal_types]]\nname = \"weak\"");
    add_uniform("transmit_gain_db", -12, 0);
    add_line("");
    for (const toml::node& population : populations) {
      if (random_.draw_bernoulli(0.3))
        add_change(*population.as_table(), scenario["run"]["duration_s"].value_or(0.0));
    }
    // Minimizing removes the lines after a fault, so these sections precede the populations.
    return sections.insert(sections.find("[[populations]]\n"), text_);
  }

 private:
  void add_terms(const toml::table& population) {
    const double min_rate_kbps = population["min_rate_kbps"].value_or(0.0);
    const double fraction = draw_choice({0.0, 0.05, 0.25, 0.25, 0.5, 1.0, 1.5});
    if (min_rate_kbps > 0) add_line("min_uplink_kbps = {}", fraction * min_rate_kbps);
    if (random_.draw_bernoulli(0.2))
      add_line("max_uplink_kbps = {}", 2 * std::max(min_rate_kbps, 100.0));
    if (random_.draw_bernoulli(0.5)) add_number_choice("uplink_demand_kbps", {100, 2000, 20'000});
    if (random_.draw_bernoulli(0.4)) add_string("terminal_type", "weak");
  }

  void add_change(const toml::table& population, double duration_s) {
    add_line("[[service_changes]]");
    add_string("population", population["name"].value_or(""));
    add_line("at_s = [0, {:.3f}]", duration_s / 2);
    add_number_choice("share", {0.1, 0.5});
    const double fraction = draw_choice({0.0, 0.25, 1.0});
    add_line("min_uplink_kbps = {}\n", fraction * population["min_rate_kbps"].value_or(64.0));
  }
};

}  // namespace

std::string add_uplink_terms(const std::string& toml, std::uint64_t seed) {
  return UplinkGenerator(seed).extend_scenario(toml);
}

}  // namespace skylease::fault_search
