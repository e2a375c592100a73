// The parts of request bodies that terminals, quotes and bookings share.
#pragma once

#include "api/cluster_view.hpp"
#include "scenario/table_reader.hpp"

namespace skylease::api {

/// Returns the population whose area limits the positions of its terminals, or null. Without
/// customer hosts, a run starts only the satellites that can reach that area.
inline const PopulationSpec* find_area_limit(const Deployment& deployment,
                                             const PopulationSpec& population) {
  return deployment.network.customer_host_count > 0 ? nullptr : &population;
}

inline const PopulationSpec* find_area_limit(const Deployment& deployment, std::uint32_t user) {
  return find_area_limit(
      deployment,
      deployment.scenario.populations[deployment.world.get_population_index(to_id<UserId>(user))]);
}

// `limit` is null if any position is allowed.
wire::TerminalPosition read_position(const input::TableReader& body, const PopulationSpec* limit);
wire::TerminalTerms read_terms(const Network& network, const input::TableReader& body);
/// Reads the `Itinerary` of openapi.yaml. It must end within `max_booking_lead`.
wire::Itinerary read_itinerary(const ClusterView& view, const input::TableReader& body,
                               const PopulationSpec* limit);

}  // namespace skylease::api
