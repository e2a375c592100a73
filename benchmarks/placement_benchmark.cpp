// The cost and the quality of unit placement on one satellite.
#include <benchmark/benchmark.h>

#include <chrono>
#include <cmath>

#include "access_node/placement.hpp"
#include "core/random.hpp"

namespace skylease::access_node {
namespace {

struct LinkUpdate {
  UserId user{};
  LinkShare share;
};

/// Users with Pareto demand, on for 5 s and off for 20 s on average. One in 20 has a minimum.
class Workload {
 public:
  Workload(int user_count, int mean_cap_units)
      : mean_cap_units_(mean_cap_units), shares_(user_count) {}

  /// Turns users on with `on_probability` and off with `off_probability`.
  std::vector<LinkUpdate> draw_updates(double on_probability, double off_probability) {
    std::vector<LinkUpdate> updates;
    for (std::size_t user = 0; user < shares_.size(); ++user) {
      LinkShare& share = shares_[user];
      const bool was_on = share.cap_units > share.floor.unit_count;
      const bool toggles = random_.draw_bernoulli(was_on ? off_probability : on_probability);
      if (!toggles && share.cqi != 0) continue;
      share.cqi = 10;
      share.beam = user % default_beam_count;
      share.floor.unit_count = user / default_beam_count % 20 == 0 ? 6 : 0;
      const double demand_units = mean_cap_units_ / 2.0 / std::sqrt(1 - random_.draw_uniform());
      share.cap_units = std::min<double>(
          share.floor.unit_count + (was_on != toggles ? demand_units : 0), units_per_beam);
      updates.push_back({to_id<UserId>(user), share});
    }
    return updates;
  }

  /// Returns the granted units over those that demand and the beams allow.
  double measure_utilisation(const Placement& placement) const {
    std::array<int, default_beam_count> demand_units{};
    double granted_units = 0;
    for (std::size_t user = 0; user < shares_.size(); ++user) {
      demand_units[shares_[user].beam] += shares_[user].cap_units;
      const Grant grant = placement.get_grant(to_id<UserId>(user));
      for (const UnitRange range : grant.ranges) granted_units += range.unit_count;
    }
    int usable_units = 0;
    for (const int unit_count : demand_units) usable_units += std::min(unit_count, units_per_beam);
    return granted_units / usable_units;
  }

 private:
  int mean_cap_units_;
  std::vector<LinkShare> shares_;
  Random random_{1};
};

int get_unlimited_level(RegionId /*region*/, BeamIndex /*beam*/) { return units_per_beam; }

/// The workload's floors all start in the first epoch and fit, so it needs no `FloorTable`.
std::vector<GrantChange> place_epoch(Placement& placement, std::span<const LinkUpdate> updates) {
  placement.begin_epoch(UINT8_MAX);
  for (const auto& [user, share] : updates) placement.set_link(user, share);
  return placement.place_links(get_unlimited_level);
}

/// Arguments: links, mean cap in units, and the rate of changes as a multiple of the normal one.
void place_epochs(benchmark::State& state) {
  Placement placement({});
  Workload workload(state.range(0), state.range(1));
  const auto draw_updates = [&] {
    return workload.draw_updates(0.005 * state.range(2), 0.02 * state.range(2));
  };
  place_epoch(placement, workload.draw_updates(0.2, 0));
  for (int epoch = 0; epoch < 300; ++epoch) place_epoch(placement, draw_updates());

  double update_count = 0;
  double change_count = 0;
  double row_count = 0;
  double utilisation_sum = 0;
  double total_seconds = 0;
  while (state.KeepRunning()) {
    const std::vector<LinkUpdate> updates = draw_updates();
    const auto start = std::chrono::steady_clock::now();
    const std::vector<GrantChange> changes = place_epoch(placement, updates);
    const std::chrono::duration<double> elapsed = std::chrono::steady_clock::now() - start;
    state.SetIterationTime(elapsed.count());

    total_seconds += elapsed.count();
    update_count += updates.size();
    change_count += changes.size();
    for (const GrantChange& change : changes) {
      row_count += std::max<std::size_t>(placement.get_grant(change.user).ranges.size(), 1);
    }
    utilisation_sum += workload.measure_utilisation(placement);
  }
  state.counters = {{"leases/epoch", update_count / state.iterations()},
                    {"ns/lease", total_seconds * 1e9 / update_count},
                    {"grants/lease", change_count / update_count},
                    {"rows/lease", row_count / update_count},
                    {"utilisation%", 100 * utilisation_sum / state.iterations()}};
}

BENCHMARK(place_epochs)
    ->ArgNames({"links", "cap", "churn"})
    ->Args({8000, 34, 1})
    ->Args({8000, 1000, 1})
    ->Args({40'000, 34, 1})
    ->Args({200'000, 34, 1})
    ->Args({40'000, 34, 32})
    ->Iterations(500)
    ->UseManualTime()
    ->Unit(benchmark::kMicrosecond);

}  // namespace
}  // namespace skylease::access_node

BENCHMARK_MAIN();
