// Converts between `Network` and its stored form.
#include <fmt/format.h>
#include <google/protobuf/wire_format_lite.h>

#include "core/errors.hpp"
#include "topology/backhaul.hpp"
#include "topology/network.hpp"
#include "topology/network.pb.h"
#include "topology/satellite_mesh.hpp"

namespace skylease {
namespace {

namespace stored = wire::stored_network;

/// Version 2 added lifetimes, revisions, gateway moves and interference, version 3 backhaul
/// limits, and version 4 the radio members of payloads and terminal types.
constexpr std::uint32_t format_version = 4;

/// Returns the lowest version, from 2, whose programs read all of `network`.
std::uint32_t get_required_version(const Network& network) {
  if (!network.terminal_types.empty() ||
      !std::ranges::all_of(network.payloads, &Payload::has_default_radio))
    return 4;
  return has_backhaul_limits(network) ? 3 : 2;
}

void encode_position(const Vec3& position, stored::Position& message) {
  message.set_x_km(position.x);
  message.set_y_km(position.y);
  message.set_z_km(position.z);
}

void encode_orbit(const CircularOrbit& orbit, auto& satellite) {
  auto& message = *satellite.mutable_circular();
  message.set_altitude_km(orbit.altitude_km);
  message.set_inclination_deg(orbit.inclination_deg);
  message.set_node_longitude_deg(orbit.node_longitude_deg);
  message.set_argument_of_latitude_deg(orbit.argument_of_latitude_deg);
}

void encode_orbit(const ElementSet& elements, auto& satellite) {
  auto& message = *satellite.mutable_elements();
  message.set_catalog_id(elements.catalog_id);
  message.set_epoch_us(elements.epoch.time_since_epoch().count());
  message.set_mean_motion_rev_per_day(elements.mean_motion_rev_per_day);
  message.set_eccentricity(elements.eccentricity);
  message.set_inclination_deg(elements.inclination_deg);
  message.set_raan_deg(elements.raan_deg);
  message.set_argument_of_perigee_deg(elements.argument_of_perigee_deg);
  message.set_mean_anomaly_deg(elements.mean_anomaly_deg);
  message.set_bstar(elements.bstar);
}

template <typename Row>
void encode_tile_table(const std::vector<Row>& rows, stored::TileTable& message) {
  std::uint32_t previous_tile = 0;
  for (const auto& [tile, value] : rows) {
    message.add_tile_deltas(to_index(tile) - previous_tile);
    message.add_values(static_cast<std::uint32_t>(value));
    previous_tile = to_index(tile);
  }
}

void encode_lifetime(const auto& node, auto& message) {
  message.set_revision(node.revision);
  if (node.lifetime == Lifetime{}) return;
  message.mutable_lifetime()->set_first_epoch(node.lifetime.first_epoch);
  message.mutable_lifetime()->set_end_epoch(node.lifetime.end_epoch);
}

void encode_access_nodes(const Network& network, stored::Network& message) {
  for (const AccessNodeId id : network.added_satellite_ids)
    message.add_added_satellite_ids(to_index(id));
  for (const AccessNodeId id : network.added_cell_ids) message.add_added_cell_ids(to_index(id));
  for (const Payload& payload : network.payloads) {
    auto& entry = *message.add_payloads();
    entry.set_name(payload.name);
    if (payload.feeder_bps) entry.set_feeder_bps(*payload.feeder_bps);
    entry.set_is_bent_pipe(!payload.has_inter_satellite_links);
    if (payload.has_default_radio()) continue;
    entry.set_beam_columns(payload.beam_columns);
    entry.set_beam_rows(payload.beam_rows);
    entry.set_bandwidth_steps(payload.bandwidth.step_count);
    entry.set_zenith_snr_db(payload.zenith_snr_db);
    entry.set_uplink_bandwidth_steps(payload.uplink_bandwidth.step_count);
    entry.set_uplink_zenith_snr_db(payload.uplink_zenith_snr_db);
  }
  for (const TerminalType& type : network.terminal_types) {
    auto& entry = *message.add_terminal_types();
    entry.set_name(type.name);
    entry.set_receive_gain_db(type.receive_gain_db);
    entry.set_diameter_wavelengths(type.diameter_wavelengths);
    entry.set_transmit_gain_db(type.transmit_gain_db);
  }
  for (const Satellite& satellite : network.satellites) {
    auto& entry = *message.add_satellites();
    entry.set_name(satellite.name);
    entry.set_payload_number(satellite.payload_number);
    encode_lifetime(satellite, entry);
    std::visit([&](const auto& orbit) { encode_orbit(orbit, entry); }, satellite.orbit);
    for (const OrbitUpdate& update : satellite.updates) {
      auto& stored_update = *entry.add_updates();
      stored_update.set_first_epoch(update.first_epoch);
      std::visit([&](const auto& orbit) { encode_orbit(orbit, stored_update); }, update.orbit);
    }
  }
  for (const GroundCell& cell : network.cells) {
    auto& entry = *message.add_cells();
    entry.set_name(cell.name);
    encode_lifetime(cell, entry);
    encode_position(cell.position, *entry.mutable_position());
    entry.set_radius_km(cell.radius_km);
  }
}

void encode_control_plane(const Network& network, stored::Network& message) {
  for (const Zone& zone : network.zones) {
    message.add_zones(zone.name);
  }
  for (const GatewaySite& gateway : network.gateways) {
    auto& entry = *message.add_gateways();
    entry.set_name(gateway.name);
    entry.set_zone(to_index(gateway.zone));
    entry.set_first_epoch(gateway.first_epoch);
    entry.set_revision(gateway.revision);
    if (gateway.capacity_bps) entry.set_capacity_bps(*gateway.capacity_bps);
    encode_position(gateway.position, *entry.mutable_position());
    for (const GatewayMove& move : gateway.moves) {
      auto& stored_move = *entry.add_moves();
      stored_move.set_first_epoch(move.first_epoch);
      encode_position(move.position, *stored_move.mutable_position());
    }
  }
  for (const ControllerReplica& controller : network.controllers) {
    auto& entry = *message.add_controllers();
    entry.set_name(controller.name);
    entry.set_region(to_index(controller.region));
    entry.set_zone(to_index(controller.zone));
    entry.set_site(to_index(controller.site));
    entry.set_is_removed(controller.is_removed);
    if (!controller.addition) continue;
    entry.mutable_addition()->set_slot(controller.addition->slot);
    entry.mutable_addition()->set_first_epoch(controller.addition->first_epoch);
    entry.mutable_addition()->set_host_index(controller.addition->host_index);
  }
  for (const Region& region : network.regions) {
    auto& entry = *message.add_regions();
    for (const ControllerId replica : region.replicas) {
      entry.add_replicas(to_index(replica));
    }
    encode_position(region.centre, *entry.mutable_centre());
    entry.set_subscriber_count(region.subscriber_count);
    if (region.parent) entry.set_parent(to_index(*region.parent));
    entry.set_first_epoch(region.first_epoch);
  }
}

template <typename Id>
Id decode_id(std::uint64_t index, std::uint64_t count, std::string_view field) {
  if (index >= count) {
    throw InputError(
        fmt::format("stored network: {} is {}, expected less than {}", field, index, count));
  }
  return static_cast<Id>(index);
}

Vec3 decode_position(const stored::Position& message) {
  return {message.x_km(), message.y_km(), message.z_km()};
}

Orbit decode_orbit(const auto& satellite) {
  if (satellite.has_circular()) {
    const auto& orbit = satellite.circular();
    return CircularOrbit{orbit.altitude_km(), orbit.inclination_deg(), orbit.node_longitude_deg(),
                         orbit.argument_of_latitude_deg()};
  }
  const auto& elements = satellite.elements();
  return ElementSet{elements.catalog_id(),
                    UtcTime(Duration(elements.epoch_us())),
                    elements.mean_motion_rev_per_day(),
                    elements.eccentricity(),
                    elements.inclination_deg(),
                    elements.raan_deg(),
                    elements.argument_of_perigee_deg(),
                    elements.mean_anomaly_deg(),
                    elements.bstar()};
}

template <typename Row, typename Decoder>
std::vector<Row> decode_tile_table(const stored::TileTable& message, Decoder decode_value) {
  if (message.tile_deltas_size() != message.values_size()) {
    throw InputError(fmt::format("stored network: a tile table has {} tiles and {} values",
                                 message.tile_deltas_size(), message.values_size()));
  }
  std::vector<Row> rows(message.values_size());
  std::uint64_t tile = 0;
  for (int index = 0; index < message.values_size(); ++index) {
    tile += message.tile_deltas(index);
    rows[index] = {decode_id<TileId>(tile, tile_count, "tile"),
                   decode_value(message.values(index))};
  }
  return rows;
}

void decode_lifetime(const auto& message, auto& node) {
  node.revision = message.revision();
  if (message.has_lifetime())
    node.lifetime = {message.lifetime().first_epoch(), message.lifetime().end_epoch()};
}

Payload decode_payload(const stored::Payload& entry) {
  Payload payload{entry.name(), std::nullopt, !entry.is_bent_pipe()};
  if (entry.has_feeder_bps()) payload.feeder_bps = entry.feeder_bps();
  if (entry.has_beam_columns())
    payload.beam_columns =
        decode_id<std::uint8_t>(entry.beam_columns(), max_beams_per_node + 1, "beam_columns");
  if (entry.has_beam_rows())
    payload.beam_rows =
        decode_id<std::uint8_t>(entry.beam_rows(), max_beams_per_node + 1, "beam_rows");
  if (entry.has_bandwidth_steps())
    payload.bandwidth = {
        decode_id<std::uint16_t>(entry.bandwidth_steps(), UINT16_MAX, "bandwidth_steps")};
  if (entry.has_zenith_snr_db()) payload.zenith_snr_db = entry.zenith_snr_db();
  if (entry.has_uplink_bandwidth_steps())
    payload.uplink_bandwidth = {decode_id<std::uint16_t>(entry.uplink_bandwidth_steps(), UINT16_MAX,
                                                         "uplink_bandwidth_steps")};
  if (entry.has_uplink_zenith_snr_db()) payload.uplink_zenith_snr_db = entry.uplink_zenith_snr_db();
  if (!payload.is_valid())
    throw InputError(fmt::format("stored network: payload {} is out of range", payload.name));
  return payload;
}

void decode_access_nodes(const stored::Network& message, Network& network) {
  std::ranges::transform(message.added_satellite_ids(),
                         std::back_inserter(network.added_satellite_ids), to_id<AccessNodeId>);
  std::ranges::transform(message.added_cell_ids(), std::back_inserter(network.added_cell_ids),
                         to_id<AccessNodeId>);
  for (const auto& entry : message.payloads()) {
    network.payloads.push_back(decode_payload(entry));
  }
  for (const auto& entry : message.terminal_types()) {
    network.terminal_types.push_back({entry.name(), entry.receive_gain_db(),
                                      entry.diameter_wavelengths(), entry.transmit_gain_db()});
    if (!network.terminal_types.back().is_valid())
      throw InputError(
          fmt::format("stored network: terminal type {} is out of range", entry.name()));
  }
  network.satellites.reserve(message.satellites_size());
  for (const auto& entry : message.satellites()) {
    network.satellites.push_back({entry.name(), decode_orbit(entry)});
    decode_lifetime(entry, network.satellites.back());
    network.satellites.back().payload_number = decode_id<std::uint16_t>(
        entry.payload_number(), network.payloads.size() + 1, "payload_number");
    for (const auto& update : entry.updates()) {
      network.satellites.back().updates.push_back({update.first_epoch(), decode_orbit(update)});
    }
  }
  for (const auto& entry : message.cells()) {
    network.cells.push_back({entry.name(), decode_position(entry.position()), entry.radius_km()});
    decode_lifetime(entry, network.cells.back());
  }
}

void decode_control_plane(const stored::Network& message, Network& network) {
  const auto decode_zone = [&](std::uint32_t index) {
    return decode_id<ZoneId>(index, message.zones_size(), "zone");
  };
  const auto decode_region = [&](std::uint32_t index) {
    return decode_id<RegionId>(index, message.regions_size(), "region");
  };
  for (const std::string& name : message.zones()) {
    network.zones.push_back({name});
  }
  for (const auto& entry : message.gateways()) {
    network.gateways.push_back({entry.name(), decode_zone(entry.zone()),
                                decode_position(entry.position()), entry.first_epoch(),
                                entry.revision()});
    if (entry.has_capacity_bps()) network.gateways.back().capacity_bps = entry.capacity_bps();
    for (const auto& move : entry.moves()) {
      network.gateways.back().moves.push_back(
          {move.first_epoch(), decode_position(move.position())});
    }
  }
  for (const auto& entry : message.controllers()) {
    network.controllers.push_back(
        {entry.name(),
         decode_region(entry.region()),
         decode_zone(entry.zone()),
         decode_id<GatewayId>(entry.site(), message.gateways_size(), "site"),
         {},
         entry.is_removed()});
    if (const auto& addition = entry.addition(); entry.has_addition()) {
      network.controllers.back().addition = {addition.slot(), addition.first_epoch(),
                                             addition.host_index()};
    }
  }
  for (const auto& entry : message.regions()) {
    network.regions.push_back(
        {{}, decode_position(entry.centre()), entry.subscriber_count(), {}, entry.first_epoch()});
    if (entry.has_parent()) {
      network.regions.back().parent =
          decode_id<RegionId>(entry.parent(), network.regions.size() - 1, "parent");
    }
    for (const std::uint32_t replica : entry.replicas()) {
      network.regions.back().replicas.push_back(
          decode_id<ControllerId>(replica, message.controllers_size(), "replica"));
    }
  }
  network.region_runs = decode_tile_table<RegionRun>(message.region_runs(), decode_region);
}

/// Removes the top-level length-delimited fields for which `keep_field(number)` is false.
template <typename Predicate>
std::string filter_fields(std::string_view bytes, Predicate keep_field) {
  using google::protobuf::internal::WireFormatLite;
  google::protobuf::io::CodedInputStream input(reinterpret_cast<const std::uint8_t*>(bytes.data()),
                                               static_cast<int>(bytes.size()));
  std::string kept;
  for (std::size_t start = 0; start < bytes.size(); start = input.CurrentPosition()) {
    const std::uint32_t tag = input.ReadTag();
    // The parser reports a corrupt remainder.
    if (!WireFormatLite::SkipField(&input, tag)) return kept.append(bytes.substr(start));
    if (WireFormatLite::GetTagWireType(tag) != WireFormatLite::WIRETYPE_LENGTH_DELIMITED ||
        keep_field(WireFormatLite::GetTagFieldNumber(tag))) {
      kept.append(bytes.substr(start, input.CurrentPosition() - start));
    }
  }
  return kept;
}

Network decode_network(std::string_view bytes) {
  stored::Network message;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) ||
      message.format_version() == 0) {
    throw InputError(
        fmt::format("stored network: {} bytes are truncated or corrupt", bytes.size()));
  }
  if (message.format_version() > format_version) {
    throw InputError(fmt::format("stored network: format_version is {}, expected 1 to {}",
                                 message.format_version(), format_version));
  }
  Network network;
  network.start = UtcTime(Duration(message.start_us()));
  network.elevation_mask_deg = message.elevation_mask_deg();
  network.revision = message.revision();
  network.gso_avoidance_deg = message.gso_avoidance_deg();
  network.frequency_plan = decode_id<FrequencyPlan>(
      message.frequency_plan(), std::size(frequency_plan_names), "frequency_plan");
  network.user_count = message.user_count();
  network.customer_host_count = message.customer_host_count();
  network.standby_count = std::min(message.standby_count(), max_standby_count);
  network.api_agent_count = message.api_agent_count();
  network.users_per_host = message.users_per_host();
  decode_access_nodes(message, network);
  decode_control_plane(message, network);
  network.subscribers = decode_tile_table<TileSubscribers>(message.subscribers(), std::identity{});
  if (network.users_per_host == 0) {
    throw InputError("stored network: users_per_host is 0, expected at least 1");
  }
  if (network.region_runs.empty() || network.region_runs.front().first_tile != TileId{}) {
    throw InputError("stored network: region_runs does not start at tile 0");
  }
  return network;
}

void check_added_ids(const Network& network) {
  std::vector<AccessNodeId> ids;
  std::ranges::merge(network.added_satellite_ids, network.added_cell_ids, std::back_inserter(ids));
  const std::size_t node_count = network.get_access_node_count();
  bool is_valid = network.added_satellite_ids.size() <= network.get_satellite_count() &&
                  network.added_cell_ids.size() <= node_count - network.get_satellite_count();
  for (std::size_t index = node_count - ids.size(); const AccessNodeId id : ids)
    is_valid &= to_index(id) == index++;
  if (!is_valid) {
    throw InputError(
        fmt::format("stored network: the {} added identifiers are not the last of {} access nodes",
                    ids.size(), node_count));
  }
}

}  // namespace

std::string serialize_network(const Network& network) {
  stored::Network message;
  message.set_format_version(get_required_version(network));
  message.set_start_us(network.start.time_since_epoch().count());
  message.set_elevation_mask_deg(network.elevation_mask_deg);
  message.set_revision(network.revision);
  message.set_gso_avoidance_deg(network.gso_avoidance_deg);
  message.set_frequency_plan(to_index(network.frequency_plan));
  message.set_user_count(network.user_count);
  message.set_customer_host_count(network.customer_host_count);
  message.set_standby_count(network.standby_count);
  message.set_api_agent_count(network.api_agent_count);
  message.set_users_per_host(network.users_per_host);
  encode_access_nodes(network, message);
  encode_control_plane(network, message);
  encode_tile_table(network.region_runs, *message.mutable_region_runs());
  encode_tile_table(network.subscribers, *message.mutable_subscribers());
  return message.SerializeAsString();
}

Network parse_network(std::string_view bytes) {
  Network network = decode_network(bytes);
  check_added_ids(network);
  return network;
}

Network parse_network_excerpt(std::string_view bytes, AccessNodeId access_node) {
  constexpr int satellites_field = stored::Network::kSatellitesFieldNumber;
  constexpr int cells_field = stored::Network::kCellsFieldNumber;
  NetworkExcerpt counts;
  Network network = decode_network(filter_fields(bytes, [&](int number) {
    counts.satellite_count += number == satellites_field;
    counts.cell_count += number == cells_field;
    return number != satellites_field && number != cells_field &&
           number != stored::Network::kSubscribersFieldNumber;
  }));
  NetworkExcerpt& excerpt = network.excerpt.emplace(counts);
  check_added_ids(network);

  const bool is_satellite = network.is_satellite(access_node);
  const auto keep_satellite = [&](std::uint32_t index) {
    const AccessNodeId id = network.get_satellite_id(index);
    const bool is_needed =
        is_satellite &&
        (id == access_node || topology::is_transit_satellite(index, excerpt.satellite_count));
    if (is_needed) excerpt.satellite_ids.push_back(id);
    return is_needed;
  };
  std::uint32_t satellite_index = 0;
  std::uint32_t cell_index = 0;
  Network selected = decode_network(filter_fields(bytes, [&](int number) {
    if (number == satellites_field) return keep_satellite(satellite_index++);
    if (number == cells_field) return network.get_cell_id(cell_index++) == access_node;
    return number != stored::Network::kSubscribersFieldNumber;
  }));
  excerpt.satellites = std::move(selected.satellites);
  for (const GroundCell& cell : selected.cells) excerpt.cells[access_node] = cell;
  return network;
}

}  // namespace skylease
