#include <fmt/format.h>

#include "api/routes.hpp"
#include "deployment/nodes.hpp"
#include "scenario/utc_time.hpp"

namespace skylease::api {
namespace {

Json encode_limit(std::optional<std::uint64_t> limit_bps) {
  return limit_bps ? Json(*limit_bps) : Json();
}

Json describe_gateways(const Network& network, Time now) {
  Json gateways = Json::array();
  for (const GatewaySite& gateway : network.gateways) {
    gateways.push_back({{"name", gateway.name},
                        {"zone", network.zones[to_index(gateway.zone)].name},
                        {"position", encode_position(gateway.get_position(now))},
                        {"capacity_bps", encode_limit(gateway.capacity_bps)}});
  }
  return gateways;
}

Json describe_payloads(const Network& network) {
  Json payloads = Json::array();
  for (const Payload& payload : network.payloads) {
    payloads.push_back({{"name", payload.name},
                        {"beam_columns", payload.beam_columns},
                        {"beam_rows", payload.beam_rows},
                        {"bandwidth_mhz", payload.bandwidth.get_mhz()},
                        {"zenith_snr_db", payload.zenith_snr_db},
                        {"feeder_bps", encode_limit(payload.feeder_bps)},
                        {"inter_satellite_links", payload.has_inter_satellite_links},
                        {"access_nodes", Json::array()}});
  }
  for (std::size_t index = 0; index < network.satellites.size(); ++index) {
    if (const std::size_t number = network.satellites[index].payload_number)
      payloads[number - 1]["access_nodes"].push_back(network.get_satellite_id(index));
  }
  return payloads;
}

Json describe_terminal_types(const Network& network) {
  Json types = Json::array();
  for (const TerminalType& type : network.terminal_types) {
    types.push_back({{"name", type.name},
                     {"receive_gain_db", type.receive_gain_db},
                     {"diameter_wavelengths", type.diameter_wavelengths}});
  }
  return types;
}

Json describe_regions(const Network& network) {
  Json regions = Json::array();
  for (const Region& region : network.regions) {
    regions.push_back({{"centre", encode_position(region.centre)},
                       {"subscriber_count", region.subscriber_count},
                       {"tiles", Json::array()}});
  }
  for (const auto& [tile, subscriber_count] : network.subscribers) {
    Json row = encode_position(get_tile_centre(tile));
    row.push_back(subscriber_count);
    regions[to_index(network.get_tile_region(tile))]["tiles"].push_back(std::move(row));
  }
  return regions;
}

Json describe_populations(const World& world) {
  Json populations = Json::array();
  for (const Population& population : world.get_populations()) {
    const PopulationSpec& spec = population.spec;
    const Json area = {{"centre", encode_position(to_position(spec.area.centre))},
                       {"radius_km", spec.area.radius_km}};
    populations.push_back(
        {{"name", spec.name},
         {"kind", user_kind_names[to_index(spec.kind)]},
         {"first_user", population.first_user},
         {"count", spec.count},
         {"min_rate_count", population.min_rate_user_count},
         {"customer_hosts", spec.customer_host_count},
         {"external_area", spec.external && spec.customer_host_count == 0 ? area : Json()}});
  }
  return populations;
}

Json describe_network(const Deployment& deployment, Time now) {
  const Network& network = deployment.network;
  Json access_nodes = Json::array();
  for (std::uint32_t index = 0; index < network.get_access_node_count(); ++index) {
    access_nodes.push_back(get_node_name(network, {Role::access_node, index}));
  }
  return {{"scenario", deployment.scenario.name},
          {"version", get_network_version(network, now)},
          {"start", format_utc_time(network.start)},
          {"duration_s", to_seconds(deployment.scenario.run.duration)},
          {"user_count", network.user_count},
          {"satellite_count", network.satellites.size()},
          {"access_nodes", std::move(access_nodes)},
          {"gateways", describe_gateways(network, now)},
          {"payloads", describe_payloads(network)},
          {"terminal_types", describe_terminal_types(network)},
          {"populations", describe_populations(deployment.world)},
          {"regions", describe_regions(network)}};
}

}  // namespace

std::string get_network_version(const Network& network, Time now) {
  std::size_t move_count = 0;
  for (const GatewaySite& gateway : network.gateways) {
    move_count += std::ranges::count_if(
        gateway.moves, [&](const GatewayMove& move) { return move.first_epoch <= get_epoch(now); });
  }
  return fmt::format("{}.{}.{}", network.revision, move_count, network.regions.size());
}

void add_network_routes(Router& router, ClusterView& view) {
  add_cached_route(router, "/v1/network", 1s, [&view] {
    return make_json_response(
        describe_network(view.get_deployment(), view.get_control().get_time()));
  });
}

}  // namespace skylease::api
