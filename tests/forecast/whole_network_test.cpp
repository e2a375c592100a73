#include <gmock/gmock.h>

#include <numeric>

#include "forecast/capacity_forecast.hpp"
#include "support/test_network.hpp"

namespace skylease {
namespace {

constexpr LatLon western_town{70, 10};
constexpr LatLon eastern_town{70, 12};

/// Repeats the undecided loads until each has a verdict.
std::vector<AdmissionVerdict> decide_requests(CapacityForecast& forecast,
                                              std::span<const AdmissionLoad> loads) {
  std::vector<AdmissionVerdict> verdicts(loads.size());
  std::vector<std::size_t> indexes(loads.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  while (!indexes.empty()) {
    std::vector<AdmissionLoad> batch(indexes.size());
    std::ranges::transform(indexes, batch.begin(), [&](std::size_t index) { return loads[index]; });
    std::vector<std::size_t> undecided_indexes;
    auto index = indexes.begin();
    for (const std::optional<AdmissionVerdict>& verdict : forecast.admit_requests(batch, 0)) {
      if (verdict) {
        verdicts[*index] = *verdict;
      } else {
        undecided_indexes.push_back(*index);
      }
      ++index;
    }
    indexes = std::move(undecided_indexes);
  }
  return verdicts;
}

std::ptrdiff_t count_admitted(std::span<const AdmissionVerdict> verdicts) {
  return std::ranges::count(verdicts, true, &AdmissionVerdict::admitted);
}

TEST(WholeNetworkForecast, SellsACellOnce) {
  const Network network = make_test_network({.shell = {.inclination_deg = 0},
                                             .towns = {western_town, eastern_town},
                                             .region_count = 2,
                                             .cell_count = 1});
  CapacityForecast forecast(network, {}, ForecastHorizon{});
  std::vector<AdmissionLoad> loads;
  loads.reserve(2000);
  for (int index = 0; index < 2000; ++index) {
    loads.push_back({.tile = get_tile(to_position(index % 2 == 0 ? western_town : eastern_town)),
                     .terms = {1'000'000},
                     .cell = network.get_cell_id(0)});
  }
  const Cqi cqi = get_cqi(cell_edge_snr_db - Tunables{}.fade_margin_db);
  EXPECT_EQ(count_admitted(decide_requests(forecast, loads)),
            units_per_beam / get_required_units(1'000'000, cqi));
}

}  // namespace
}  // namespace skylease
