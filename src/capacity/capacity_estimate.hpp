// Answers capacity questions by running admission control without a cluster. See docs/capacity.md.
#pragma once

#include <map>

#include "bounds/minimum_bound.hpp"
#include "forecast/capacity_forecast.hpp"
#include "scenario/scenario.hpp"

namespace skylease::capacity {

struct TightestTile {
  TileId tile{};
  /// Absent if no satellite covers the tile.
  std::optional<TightestInstant> instant;
  Bottleneck bottleneck;  ///< Of the refusal.
};

struct CapacityEstimate {
  std::uint64_t get_capacity() const { return admitted_count + headroom_count; }

  std::uint64_t requested_count = 0;
  std::uint64_t requested_rate_bps = 0;  ///< The sum of the requested minimums.
  std::uint64_t requested_uplink_bps = 0;
  bool has_equal_minimums = true;
  std::uint64_t admitted_count = 0;
  std::uint64_t unprotected_count = 0;
  std::map<AdmissionReason, std::uint64_t> refused_counts;
  /// Further minimums, distributed like the population, that fit before one is refused.
  std::uint64_t headroom_count = 0;
  /// Absent if nothing is refused for capacity, because all users are refused for coverage.
  std::optional<TightestTile> tightest;
};

/// When the studied population submits its requests.
enum class ArrivalOrder : std::uint8_t {
  as_scheduled,
  /// After the arrivals and service changes of the populations that precede it in the scenario.
  after_existing
};

class CapacityStudy {
 public:
  /// Throws InputError if no population has `population_name`, or if it has no minimums.
  /// Minimums must fit for `horizon` from `run.start`, and for at least one orbit.
  CapacityStudy(Scenario scenario, std::string_view population_name, Duration horizon);

  const Network& get_network() const { return network_; }
  const PopulationSpec& get_population() const { return scenario_.populations[population_index_]; }
  std::size_t get_population_index() const { return population_index_; }
  /// Returns the share of the time in which a user of the population has no access node in view.
  double compute_uncovered_share() const;
  /// Counts the minimums of all populations nearby. See `ForecastHorizon::ignored_time_share`.
  CapacityEstimate estimate_capacity(ArrivalOrder order, double ignored_time_share = 0) const;
  /// Counts this population alone.
  bounds::MinimumBound compute_optimum() const;

 private:
  Scenario scenario_;
  World world_;
  std::size_t population_index_;
  Network network_;
  Duration horizon_;
};

}  // namespace skylease::capacity
