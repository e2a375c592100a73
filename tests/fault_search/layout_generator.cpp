#include "fault_search/layout_generator.hpp"

#include <algorithm>

#include "fault_search/scenario_writer.hpp"
#include "scenario/scenario.hpp"

namespace skylease::fault_search {
namespace {

constexpr std::uint64_t random_stream = 0x6c61'796f'7574;

class LayoutGenerator : ScenarioWriter {
 public:
  LayoutGenerator(const std::string& toml, Random random)
      : ScenarioWriter(random),
        scenario_(parse_scenario(toml)),
        network_(make_network(scenario_, make_world(scenario_))) {}

  std::string generate_changes() {
    std::vector<double> times_s(draw_integer(1, 4));
    std::ranges::generate(times_s, [this] { return draw_time_s(); });
    std::ranges::sort(times_s);
    for (const double time_s : times_s) add_change(time_s);
    return std::move(text_);
  }

 private:
  double draw_time_s() {
    const std::vector<FaultSpec>& faults = scenario_.faults;
    if (faults.empty() || random_.draw_bernoulli(0.3))
      return random_.draw_uniform(0, to_seconds(scenario_.run.duration) / 2);
    const double fault_time_s = to_seconds(faults[random_.draw_index(faults.size())].at);
    return std::max(0.0, fault_time_s - random_.draw_uniform(-0.3, 1.2));
  }

  void add_change(double time_s) {
    const auto region = to_id<RegionId>(random_.draw_index(network_.regions.size()));
    const auto tile_count = std::ranges::count_if(network_.subscribers, [&](const auto& entry) {
      return network_.get_tile_region(entry.tile) == region;
    });
    LayoutChange change{.at = from_seconds(time_s), .region = to_index(region)};
    add_line("\n[[changes]]\nat_s = {:.3f}", time_s);
    if (tile_count > 1 && random_.draw_bernoulli(0.4)) {
      change.action = LayoutAction::split;
      add_line("action = \"split\"\nregion = {}", change.region);
    } else {
      const std::vector<ControllerId> replicas =
          list_latest_replicas(network_, network_.get_region(region));
      change.replicas = {
          network_.get_controller(replicas[random_.draw_index(replicas.size())]).name};
      add_line("action = \"move\"\nreplica = \"{}\"", change.replicas.front());
    }
    append_layout_change(std::move(change), scenario_, network_);
  }

  Scenario scenario_;
  Network network_;
};

}  // namespace

std::string generate_layout_changes(const std::string& toml, std::uint64_t seed,
                                    double probability) {
  Random random(seed, random_stream);
  return random.draw_bernoulli(probability) ? LayoutGenerator(toml, random).generate_changes() : "";
}

}  // namespace skylease::fault_search
