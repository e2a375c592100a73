// The stored form of a scenario: a JSON object for each struct, keyed by member name. A member
// that a file lacks keeps its default.
#include <fmt/format.h>

#include <boost/describe.hpp>
#include <boost/mp11/algorithm.hpp>
#include <nlohmann/json.hpp>

#include "core/errors.hpp"
#include "core/json_integer.hpp"
#include "scenario/scenario.hpp"

namespace skylease {
namespace topology {
inline namespace {
BOOST_DESCRIBE_STRUCT(HalfSpace, (), (axis, offset_km))
}
}  // namespace topology

// Argument-dependent lookup finds the descriptions only in an inline namespace.
inline namespace {

BOOST_DESCRIBE_ENUM(Activity, exponential, always, periodic)
BOOST_DESCRIBE_ENUM(CutDirection, both, in, out)
BOOST_DESCRIBE_ENUM(DemandDistribution, fixed, pareto)
BOOST_DESCRIBE_ENUM(FaultAction, kill, pause, cut, hold, replay, clock_step, slow_disk, full_disk,
                    rerequest, drain, slow_cpu)
BOOST_DESCRIBE_ENUM(FrequencyPlan, orthogonal, eight_colours, one_colour)
BOOST_DESCRIBE_ENUM(LayoutAction, move, split, add_host, retire_host, activate_region,
                    remove_replicas)
BOOST_DESCRIBE_ENUM(Protection, shared, dedicated)
BOOST_DESCRIBE_ENUM(RestartDisk, kept, empty, old)
BOOST_DESCRIBE_ENUM(Role, controller, access_node, gateway, terminal_host)
BOOST_DESCRIBE_ENUM(UserKind, fixed, ship, train)

BOOST_DESCRIBE_STRUCT(Vec3, (), (x, y, z))
BOOST_DESCRIBE_STRUCT(LatLon, (), (lat_deg, lon_deg))
BOOST_DESCRIBE_STRUCT(Interval, (), (low, high))
BOOST_DESCRIBE_STRUCT(Area, (), (centre, radius_km))
BOOST_DESCRIBE_STRUCT(Place, (), (position, weight))
BOOST_DESCRIBE_STRUCT(ListedUser, (),
                      (name, min_rate_kbps, max_rate_kbps, priority, weight, terminal_type_number,
                       min_uplink_kbps, max_uplink_kbps))
BOOST_DESCRIBE_STRUCT(ServiceChange, (),
                      (at_s, share, min_rate_kbps, max_rate_kbps, priority, weight, max_links,
                       protection, require_protection, min_uplink_kbps, max_uplink_kbps))
BOOST_DESCRIBE_STRUCT(CircularOrbit, (),
                      (altitude_km, inclination_deg, node_longitude_deg, argument_of_latitude_deg))
BOOST_DESCRIBE_STRUCT(ElementSet, (),
                      (catalog_id, epoch, mean_motion_rev_per_day, eccentricity, inclination_deg,
                       raan_deg, argument_of_perigee_deg, mean_anomaly_deg, bstar))
BOOST_DESCRIBE_STRUCT(OrbitUpdate, (), (first_epoch, orbit))
BOOST_DESCRIBE_STRUCT(Lifetime, (), (first_epoch, end_epoch))
BOOST_DESCRIBE_STRUCT(Satellite, (), (name, orbit, updates, lifetime, revision, payload_number))
BOOST_DESCRIBE_STRUCT(Bandwidth, (), (step_count))
BOOST_DESCRIBE_STRUCT(Payload, (),
                      (name, feeder_bps, has_inter_satellite_links, beam_columns, beam_rows,
                       bandwidth, zenith_snr_db, uplink_bandwidth, uplink_zenith_snr_db))
BOOST_DESCRIBE_STRUCT(TerminalType, (),
                      (name, receive_gain_db, diameter_wavelengths, transmit_gain_db))
BOOST_DESCRIBE_STRUCT(GatewayMove, (), (first_epoch, position))
BOOST_DESCRIBE_STRUCT(GatewayInput, (),
                      (name, zone, position, first_epoch, revision, moves, capacity_bps))
BOOST_DESCRIBE_STRUCT(GroundCell, (), (name, position, radius_km, lifetime, revision))
BOOST_DESCRIBE_STRUCT(PopulationSpec, (),
                      (name, kind, count, external, area, places, routes, spread_km, speed_kmh,
                       heading_deg, vehicle_count, min_rate_share, min_rate_kbps, protection,
                       require_protection, max_links, priority, weight, max_rate_kbps, changes,
                       demand_kbps, demand_distribution, pareto_shape, activity, activity_start_s,
                       on_s, off_s, arrival_s, departure_s, listed_users, customer_host_count,
                       terminal_type_number, min_uplink_kbps, min_uplink_fraction, max_uplink_kbps,
                       uplink_ratio, uplink_demand_kbps, book_route))
BOOST_DESCRIBE_STRUCT(FadeSpec, (), (start, end, area, loss_db, blocked, speed_kmh, heading_deg))
BOOST_DESCRIBE_STRUCT(RunSpec, (),
                      (start, duration, warmup, seed, max_generator_lag_ms, users_per_host,
                       starts_now))
BOOST_DESCRIBE_STRUCT(RadioSpec, (), (elevation_mask_deg, gso_avoidance_deg, frequency_plan))
BOOST_DESCRIBE_STRUCT(RelaySpec, (),
                      (start, end, target, delay_ms, loss, duplicate, radio_loss, reorder,
                       reorder_ms))
BOOST_DESCRIBE_STRUCT(FaultSpec, (),
                      (name, at, action, target, except, duration, spread, end_spread, disk,
                       disk_at, peer, direction, deliver_at, window_start, window_end, clock_offset,
                       sync_duration, cpu_share))
BOOST_DESCRIBE_STRUCT(LayoutChange, (),
                      (action, at, replicas, region, part, host, address, zone, term, roles,
                       network_revision, terminal_host_count))
BOOST_DESCRIBE_STRUCT(HostSpec, (), (name, address, roles, zone))
BOOST_DESCRIBE_STRUCT(Scenario, (),
                      (name, run, radio, tunables, satellites, gateways, ground_cells, populations,
                       fades, relay, faults, hosts, revision, changes, payloads, update_epoch,
                       network_version, layout_version, terminal_types))

using nlohmann::json;

/// Version 2 added `listed_users`, and version 3 lifetimes, revisions, gateway moves, customers,
/// service classes, service changes and interference. Version 4 added backhaul limits; the
/// `capacity_gbps` of older versions limited nothing. Version 5 added the radio members of
/// payloads, terminal types, the uplink and `book_route`.
constexpr int format_version = 5;

bool has_uplink(const PopulationSpec& spec) {
  const auto has_terms = [](const auto& values) {
    return values.min_uplink_kbps > 0 || values.max_uplink_kbps > 0;
  };
  return has_terms(spec) || spec.min_uplink_fraction > 0 || spec.uplink_demand_kbps > 0 ||
         std::ranges::any_of(spec.listed_users, has_terms) ||
         std::ranges::any_of(spec.changes, has_terms);
}

/// Returns the lowest version, from 3, whose programs read all of `scenario`.
int get_required_version(const Scenario& scenario) {
  if (!scenario.terminal_types.empty() || std::ranges::any_of(scenario.populations, has_uplink) ||
      std::ranges::any_of(scenario.populations, &PopulationSpec::book_route) ||
      !std::ranges::all_of(scenario.payloads, &Payload::has_default_radio))
    return 5;
  const bool has_limits = !scenario.payloads.empty() ||
                          std::ranges::any_of(scenario.gateways, [](const GatewayInput& gateway) {
                            return gateway.capacity_bps.has_value();
                          });
  return has_limits ? 4 : 3;
}

void check_radio_ranges(const Scenario& scenario) {
  for (const Payload& payload : scenario.payloads) {
    if (!payload.is_valid())
      throw InputError(fmt::format("payload {} is out of range", payload.name));
  }
  for (const TerminalType& type : scenario.terminal_types) {
    if (!type.is_valid())
      throw InputError(fmt::format("terminal type {} is out of range", type.name));
  }
  const auto check_number = [&](std::size_t number) {
    if (number <= scenario.terminal_types.size()) return;
    throw InputError(fmt::format("terminal_type_number {}; expected at most {}", number,
                                 scenario.terminal_types.size()));
  };
  for (const PopulationSpec& population : scenario.populations) {
    check_number(population.terminal_type_number);
    for (const ListedUser& user : population.listed_users)
      check_number(user.terminal_type_number.value_or(0));
  }
}

template <typename Value, template <typename...> typename Template>
constexpr bool is_instance = false;
template <template <typename...> typename Template, typename... Arguments>
constexpr bool is_instance<Template<Arguments...>, Template> = true;

/// Calls `visit(name, member)` for each stored member of `object`.
template <typename Object, typename Visitor>
void visit_members(Object& object, Visitor visit) {
  using Type = std::remove_const_t<Object>;
  if constexpr (std::is_same_v<Type, Tunables>) {
    visit_tunables(object, [&](const char* name, auto& member, double /*minimum*/,
                               double /*maximum*/) { visit(name, member); });
  } else {
    boost::mp11::mp_for_each<boost::describe::describe_members<Type, boost::describe::mod_public>>(
        [&](auto member) { visit(member.name, object.*member.pointer); });
  }
}

template <typename Value>
json encode_value(const Value& value) {
  if constexpr (std::is_arithmetic_v<Value> || std::is_same_v<Value, std::string>) {
    return value;
  } else if constexpr (std::is_enum_v<Value>) {
    return boost::describe::enum_to_string(value, "");
  } else if constexpr (std::is_same_v<Value, Duration>) {
    return value.count();
  } else if constexpr (std::is_same_v<Value, UtcTime>) {
    return value.time_since_epoch().count();
  } else if constexpr (std::is_same_v<Value, Orbit>) {
    return std::visit([](const auto& orbit) { return encode_value(orbit); }, value);
  } else if constexpr (is_instance<Value, std::optional>) {
    return value ? encode_value(*value) : json();
  } else if constexpr (is_instance<Value, std::vector>) {
    json array = json::array();
    for (const auto& element : value) array.push_back(encode_value(element));
    return array;
  } else {
    json object;
    visit_members(
        value, [&](const char* name, const auto& member) { object[name] = encode_value(member); });
    return object;
  }
}

template <typename Value>
Value decode_value(const json& source) {
  Value value{};
  if constexpr (std::is_integral_v<Value> && !std::is_same_v<Value, bool>) {
    value = decode_integer<Value>(source);
  } else if constexpr (std::is_arithmetic_v<Value> || std::is_same_v<Value, std::string>) {
    source.get_to(value);
  } else if constexpr (std::is_enum_v<Value>) {
    if (!boost::describe::enum_from_string(source.get<std::string>().c_str(), value)) {
      throw InputError("unknown enumerator " + source.dump());
    }
  } else if constexpr (std::is_same_v<Value, Duration> || std::is_same_v<Value, UtcTime>) {
    value = Value(Duration(decode_value<Duration::rep>(source)));
  } else if constexpr (std::is_same_v<Value, Orbit>) {
    value = source.contains("catalog_id") ? Orbit(decode_value<ElementSet>(source))
                                          : Orbit(decode_value<CircularOrbit>(source));
  } else if constexpr (is_instance<Value, std::optional>) {
    if (!source.is_null()) value = decode_value<typename Value::value_type>(source);
  } else if constexpr (is_instance<Value, std::vector>) {
    for (const json& element : source.get_ref<const json::array_t&>())
      value.push_back(decode_value<typename Value::value_type>(element));
  } else {
    const auto& object = source.get_ref<const json::object_t&>();
    visit_members(value, [&]<typename Member>(const char* name, Member& member) {
      if (const auto entry = object.find(name); entry != object.end())
        member = decode_value<Member>(entry->second);
    });
  }
  return value;
}

}  // namespace

std::string serialize_scenario(const Scenario& scenario) {
  json document = encode_value(scenario);
  document["format_version"] = get_required_version(scenario);
  // The name comes from a path, which need not be UTF-8.
  return document.dump(-1, ' ', false, json::error_handler_t::replace);
}

std::string serialize_layout_change(const LayoutChange& change) {
  return encode_value(change).dump(-1, ' ', false, json::error_handler_t::replace);
}

LayoutChange deserialize_layout_change(std::string_view text) {
  try {
    return decode_value<LayoutChange>(json::parse(text));
  } catch (const json::exception& error) {
    throw InputError(fmt::format("a layout change is corrupt: {}", error.what()));
  }
}

Scenario deserialize_scenario(std::string_view text) {
  try {
    const json document = json::parse(text);
    const int version = decode_value<int>(document.at("format_version"));
    if (version < 1 || version > format_version) {
      throw InputError(fmt::format("format_version {}; expected 1 to {}", version, format_version));
    }
    auto scenario = decode_value<Scenario>(document);
    for (GatewayInput& gateway : scenario.gateways) {
      if (version < 3 && gateway.first_epoch > 0) scenario.revision = gateway.revision = 1;
    }
    for (const Satellite& satellite : scenario.satellites) {
      if (satellite.payload_number <= scenario.payloads.size()) continue;
      throw InputError(fmt::format("payload_number {}; expected at most {}",
                                   satellite.payload_number, scenario.payloads.size()));
    }
    check_radio_ranges(scenario);
    // A run is judged by the radio model with which it was recorded.
    if (!document.contains("/radio/frequency_plan"_json_pointer))
      scenario.radio.frequency_plan = FrequencyPlan::orthogonal;
    return scenario;
  } catch (const json::exception& error) {
    throw InputError(fmt::format("the stored scenario is corrupt: {}", error.what()));
  } catch (const InputError& error) {
    throw InputError(fmt::format("the stored scenario: {}", error.what()));
  }
}

}  // namespace skylease
