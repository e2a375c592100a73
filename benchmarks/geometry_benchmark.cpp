// Coverage, relay paths and admission control for one region of 15,000 populated tiles.
// The argument of each benchmark is the number of satellites.
#include <benchmark/benchmark.h>

#include "core/random.hpp"
#include "forecast/protection.hpp"
#include "topology/coverage.hpp"
#include "topology/network_builder.hpp"
#include "topology/relay_paths.hpp"

namespace skylease {
namespace {

constexpr int user_count = 200'000;

Network make_network(const benchmark::State& state) {
  const auto satellite_count = static_cast<int>(state.range(0));
  NetworkInputs inputs;
  inputs.satellites =
      make_walker_satellites("main", {satellite_count, satellite_count > 1200 ? 120 : 40, 1});
  for (int index = 0; index < 40; ++index) {
    inputs.gateways.push_back({std::to_string(index), "", to_position({30, 9.0 * index})});
  }
  for (const TileId tile : find_tiles_within(to_position({30, 80}), 3560)) {
    inputs.subscribers.push_back({tile, 13});
  }
  return build_network(std::move(inputs), {});
}

/// Every 20th user has a minimum.
std::vector<AdmissionLoad> draw_loads(std::span<const TileSubscribers> tiles) {
  Random random(1);
  std::vector<AdmissionLoad> loads(user_count);
  for (AdmissionLoad& load : loads) {
    load = {tiles[random.draw_index(tiles.size())].tile,
            {random.draw_bernoulli(0.05) ? 256'000U : 0},
            static_cast<float>(random.draw_uniform(0, 2))};
  }
  return loads;
}

void set_item_count(benchmark::State& state, std::size_t item_count) {
  state.counters["per_item"] = {
      static_cast<double>(item_count),
      benchmark::Counter::kIsIterationInvariantRate | benchmark::Counter::kInvert};
}

void get_views(benchmark::State& state, Epoch epoch_step) {
  const Network network = make_network(state);
  CoverageCache cache(network);
  for (const TileSubscribers& entry : network.subscribers) {
    cache.get_view(entry.tile, -epoch_step);
  }
  for (Epoch epoch = 0; state.KeepRunning(); epoch += epoch_step) {
    for (const TileSubscribers& entry : network.subscribers) {
      benchmark::DoNotOptimize(&cache.get_view(entry.tile, epoch));
    }
  }
  set_item_count(state, network.subscribers.size());
}

void load_network(benchmark::State& state) {
  const std::string bytes = serialize_network(make_network(state));
  while (state.KeepRunning()) {
    benchmark::DoNotOptimize(parse_network(bytes));
  }
  state.counters["bytes"] = static_cast<double>(bytes.size());
}

void search_relay_paths(benchmark::State& state) {
  const Network network = make_network(state);
  for (Time time = 0s; state.KeepRunning(); time += relay_path_lifetime) {
    benchmark::DoNotOptimize(
        topology::SatelliteMesh(network, time).search_from_site(network.gateways.front().position));
  }
}

/// All users ask a new forecast within 100 epochs. Includes `advance_epoch`.
void admit_users(benchmark::State& state, std::size_t max_tile_count) {
  const Network network = make_network(state);
  const auto loads = draw_loads(
      std::span(network.subscribers).first(std::min(max_tile_count, network.subscribers.size())));
  while (state.KeepRunning()) {
    CapacityForecast forecast(network, {}, RegionId{});
    for (Epoch epoch = 0; epoch < 100; ++epoch) {
      forecast.advance_epoch(epoch);
      for (const AdmissionLoad& load :
           std::span(loads).subspan(epoch * user_count / 100, user_count / 100)) {
        std::optional<AdmissionVerdict> verdict;
        while (!verdict) verdict = forecast.try_admit_request(load, epoch);
      }
    }
  }
  set_item_count(state, loads.size());
}

/// A new leader adds every load and, with `answers_request`, evaluates its first request.
void recover_loads(benchmark::State& state, bool answers_request) {
  const Network network = make_network(state);
  const auto loads = draw_loads(network.subscribers);
  while (state.KeepRunning()) {
    CapacityForecast forecast(network, {}, RegionId{});
    std::ranges::for_each(loads, [&](const AdmissionLoad& load) { forecast.add_load(load); });
    if (answers_request) {
      benchmark::DoNotOptimize(
          forecast.evaluate_request({get_tile(network.regions.front().centre)}, 0));
    }
  }
  set_item_count(state, loads.size());
}

/// The first read of a minimum in each of 5,000 tiles.
void find_protection(benchmark::State& state) {
  const Network network = make_network(state);
  Random random(1);
  std::vector<LatLon> positions(5000);
  std::ranges::generate(positions, [&] {
    return LatLon{random.draw_uniform(-60, 60), random.draw_uniform(-180, 180)};
  });
  while (state.KeepRunning()) {
    forecast::ProtectionCache cache(network, {default_horizon_length});
    for (const LatLon& position : positions)
      benchmark::DoNotOptimize(cache.is_protected(position, 0));
  }
  set_item_count(state, positions.size());
}

void advance_busy_forecast(benchmark::State& state) {
  const Network network = make_network(state);
  const auto loads = draw_loads(network.subscribers);
  CapacityForecast forecast(network, {}, RegionId{});
  forecast.advance_epoch(0);
  std::ranges::for_each(loads, [&](const AdmissionLoad& load) { forecast.add_load(load); });
  for (Epoch epoch = 1; state.KeepRunning(); ++epoch) {
    forecast.add_load(loads[epoch % user_count]);
    forecast.advance_epoch(epoch);
  }
}

void set_arguments(benchmark::internal::Benchmark* benchmark) {
  benchmark->Arg(1200)->Arg(12'000)->Unit(benchmark::kMillisecond);
}

BENCHMARK_CAPTURE(get_views, cached, 0)->Apply(set_arguments);
BENCHMARK_CAPTURE(get_views, refreshed, 30)->Apply(set_arguments);
BENCHMARK(load_network)->Apply(set_arguments);
BENCHMARK(search_relay_paths)->Apply(set_arguments);
BENCHMARK_CAPTURE(admit_users, 1_tile, 1)->Apply(set_arguments);
BENCHMARK_CAPTURE(admit_users, 2000_tiles, 2000)->Apply(set_arguments);
BENCHMARK_CAPTURE(admit_users, 15000_tiles, 15'000)->Apply(set_arguments);
BENCHMARK_CAPTURE(recover_loads, only, false)->Apply(set_arguments);
BENCHMARK_CAPTURE(recover_loads, and_answer, true)->Apply(set_arguments);
BENCHMARK(find_protection)->Apply(set_arguments);
BENCHMARK(advance_busy_forecast)->Apply(set_arguments);

}  // namespace
}  // namespace skylease

BENCHMARK_MAIN();
