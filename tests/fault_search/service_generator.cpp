#include "fault_search/service_generator.hpp"

#include <toml++/toml.h>

#include "fault_search/scenario_writer.hpp"

namespace skylease::fault_search {
namespace {

constexpr std::uint64_t random_stream = 16;
constexpr double seed_share = 0.2;

class ServiceGenerator : ScenarioWriter {
 public:
  explicit ServiceGenerator(std::uint64_t seed) : ScenarioWriter(Random(seed, random_stream)) {}

  std::string extend_scenario(std::string_view toml, double last_change_s) {
    if (!random_.draw_bernoulli(seed_share)) return std::string(toml);
    const toml::table scenario = toml::parse(toml);
    constexpr std::string_view header = "[[populations]]\n";
    for (std::size_t start = 0; (start = toml.find(header)) != std::string_view::npos;) {
      text_ += toml.substr(0, start + header.size());
      toml.remove_prefix(start + header.size());
      add_class();
    }
    text_ += toml;
    for (const toml::node& population : *scenario["populations"].as_array()) {
      for (int count = draw_integer(0, 3); count > 0; --count)
        add_change(*population.as_table(), last_change_s);
    }
    return std::move(text_);
  }

 private:
  void add_class() {
    add_number_choice("priority", {0, 0, 1, 2, 3});
    add_number_choice("weight", {1, 1, 2, 4, 16});
  }

  void add_change(const toml::table& population, double last_change_s) {
    add_line("\n[[service_changes]]");
    add_string("population", population["name"].value_or(""));
    const double start_s = random_.draw_uniform(0, last_change_s);
    add_line("at_s = [{:.3f}, {:.3f}]", start_s,
             std::min(start_s + draw_choice({0.0, 0.5, 5.0}), last_change_s));
    add_number_choice("share", {0.1, 0.5, 1});
    const bool changes_class = random_.draw_bernoulli(0.4);
    if (changes_class) add_class();
    const double min_rate_kbps = population["min_rate_kbps"].value_or(0.0);
    if (!changes_class || random_.draw_bernoulli(0.3))
      add_line("min_rate_kbps = {}", min_rate_kbps * draw_choice({0.0, 0.5, 1.0, 1.5, 3.0}));
    if (random_.draw_bernoulli(0.2)) add_line("max_rate_kbps = {}", 3 * min_rate_kbps);
    if (random_.draw_bernoulli(0.2)) add_number_choice("max_links", {1, 2, 3});
    if (random_.draw_bernoulli(0.2)) add_string("protection", draw_choice({"shared", "dedicated"}));
  }
};

}  // namespace

std::string add_service_classes(const std::string& toml, std::uint64_t seed, double last_change_s) {
  return ServiceGenerator(seed).extend_scenario(toml, last_change_s);
}

}  // namespace skylease::fault_search
