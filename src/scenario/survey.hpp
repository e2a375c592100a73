// What geometry and placement say about a scenario before it runs.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "topology/network.hpp"
#include "world/world.hpp"

namespace skylease {

/// Averages over the users, at their start positions, and over the sampled times.
struct PopulationCoverage {
  double mean_access_node_count = 0;  ///< Of a sample of 64 users.
  double uncovered_share = 0;         ///< With no access node.
  double single_node_share = 0;       ///< With exactly one.
  /// With bent pipes, the shares in which all nodes in view reach only this gateway, or only
  /// several gateways of this zone.
  std::map<GatewayId, double> single_gateway_shares;
  std::map<ZoneId, double> single_zone_shares;
};

struct CoverageSurvey {
  /// Of the complete passes over users sampled evenly from all populations.
  std::optional<double> median_pass_s;
  std::vector<PopulationCoverage> populations;
};

/// Samples the two hours from time 0, about one orbit. `populations` are of `world`. Every listed
/// user counts, and up to 100,000 users of a generated population.
std::vector<PopulationCoverage> survey_populations(const Network& network, const World& world,
                                                   std::span<const Population> populations);
/// Surveys all populations and the passes.
CoverageSurvey survey_coverage(const Network& network, const World& world);

/// Returns the line with which a command starts if `uncovered_share` is positive.
std::string describe_missing_coverage(std::string_view population_name, double uncovered_share);

/// Describes each single failure after which the network cannot serve some of its users.
std::vector<std::string> find_unsurvivable_failures(const Network& network, const World& world,
                                                    const CoverageSurvey& survey);

}  // namespace skylease
