#include <fmt/format.h>

#include "api/itinerary_reader.hpp"
#include "api/request_body.hpp"
#include "api/routes.hpp"
#include "api/terminal_changes.hpp"
#include "api/terminal_stream.hpp"
#include "core/errors.hpp"
#include "customer/bookings.hpp"
#include "customer/wire_terms.hpp"
#include "scenario/payload_section.hpp"
#include "topology/uplink.hpp"

namespace skylease::api {
namespace {

using input::KeyList;
using input::TableReader;

constexpr Interval rate_range_bps{0, 4e9};
/// The lowest positive minimum of a scenario's population.
constexpr std::int64_t lowest_min_rate_bps = 1000;
constexpr std::size_t max_batch_size = 1000;

const NullableKeys creation_nulls{.absent = {"population", "terminal_type", "name", "fleet"}};
/// As in a response, null is no name or fleet.
const NullableKeys change_nulls{.empty = {"name", "fleet"}};

const Population& find_external_population(const World& world, const TableReader& body) {
  const std::optional<std::string> name = body.read_string("population");
  for (const Population& population : world.get_populations()) {
    if (population.spec.external && (!name || population.spec.name == name)) return population;
  }
  if (name) body.reject_key("population", "no population with external = true has this name");
  throw HttpError(HttpStatus::conflict,
                  "the run has neither --customer-hosts nor a population with external = true");
}

}  // namespace

wire::TerminalPosition read_position(const TableReader& body, const PopulationSpec* limit) {
  // Unlike a scenario, the API's schema has no longitudes above 180.
  body.read_number("lon_deg", {-180, 180});
  const LatLon position = body.read_position();
  if (limit != nullptr &&
      get_surface_distance_km(to_position(position), to_position(limit->area.centre)) >
          limit->area.radius_km) {
    const Area& area = limit->area;
    throw InputError(fmt::format(
        "lat_deg = {}, lon_deg = {}: outside the area of population \"{}\", {} km around {}, {}",
        position.lat_deg, position.lon_deg, limit->name, area.radius_km, area.centre.lat_deg,
        area.centre.lon_deg));
  }
  wire::TerminalPosition message;
  message.set_lat_deg(position.lat_deg);
  message.set_lon_deg(position.lon_deg);
  return message;
}

/// Returns the minimum and the maximum of one direction.
std::pair<std::uint32_t, std::uint32_t> read_rates(const TableReader& body,
                                                   std::string_view min_key,
                                                   std::string_view max_key) {
  const std::int64_t min_bps = body.read_integer(min_key, rate_range_bps).value_or(0);
  const std::int64_t max_bps = body.read_integer(max_key, rate_range_bps).value_or(0);
  const std::int64_t lowest_limit_bps = std::max(min_bps, lowest_min_rate_bps);
  if (max_bps > 0 && max_bps < lowest_limit_bps) {
    body.reject_key(max_key, fmt::format("expected at least {} with {} = {}, or 0 for no limit",
                                         lowest_limit_bps, min_key, min_bps));
  }
  return {min_bps, max_bps};
}

wire::TerminalTerms read_terms(const Network& network, const TableReader& body) {
  body.check_keys({"min_rate_bps", "max_links", "protection", "require_protection", "priority",
                   "weight", "max_rate_bps", "min_uplink_bps", "max_uplink_bps"});
  ServiceTerms terms;
  terms.max_links =
      body.read_integer("max_links", {1, max_links_per_user}).value_or(max_links_per_user);
  terms.protection =
      body.read_enum<Protection>("protection", protection_names).value_or(Protection::shared);
  terms.require_protection = body.read_bool("require_protection").value_or(false);
  terms.priority = body.read_integer("priority", {0, max_priority}).value_or(0);
  terms.weight = body.read_integer("weight", {1, max_weight}).value_or(1);
  const auto [min_bps, max_bps] = read_rates(body, "min_rate_bps", "max_rate_bps");
  const auto [min_uplink_bps, max_uplink_bps] =
      read_rates(body, "min_uplink_bps", "max_uplink_bps");
  if (min_uplink_bps > 0 && min_uplink_bps < lowest_min_rate_bps)
    body.reject_key("min_uplink_bps",
                    fmt::format("expected 0, or at least {}", lowest_min_rate_bps));
  const bool is_protected = terms.protection == Protection::dedicated || terms.require_protection;
  if (min_bps < lowest_min_rate_bps && (min_bps > 0 || (is_protected && min_uplink_bps == 0))) {
    body.reject_key("min_rate_bps",
                    fmt::format("expected at least {}, or 0 for best effort without protection",
                                lowest_min_rate_bps));
  }
  terms.set_rates({min_bps, max_bps, min_uplink_bps, max_uplink_bps},
                  get_uplink_ratio(network.payloads));
  return customer::to_wire_terms(terms);
}

namespace {

/// Reads a name or a fleet. An empty one removes it.
std::string read_label(const TableReader& body, std::string_view key) {
  const toml::node& node = *body.get_node(key);
  std::string label = node.value_or(std::string());
  if (!node.is_string() || label.size() > max_label_bytes ||
      std::ranges::any_of(label, [](unsigned char byte) { return std::iscntrl(byte) != 0; })) {
    body.reject_key(key,
                    fmt::format("expected a string of at most {} bytes without control characters",
                                max_label_bytes));
  }
  return label;
}

void read_settings(const Deployment& deployment, const PopulationSpec& population,
                   const TableReader& body, wire::TerminalChange& change) {
  if (body.has_key("lat_deg") || body.has_key("lon_deg")) {
    *change.mutable_position() = read_position(body, find_area_limit(deployment, population));
  }
  if (body.has_key("name")) change.set_name(read_label(body, "name"));
  if (body.has_key("fleet")) change.set_fleet(read_label(body, "fleet"));
  if (const auto demand_bps = body.read_integer("demand_bps", rate_range_bps)) {
    change.set_demand_bps(*demand_bps);
  }
  if (const auto demand_bps = body.read_integer("uplink_demand_bps", rate_range_bps))
    change.set_uplink_demand_bps(*demand_bps);
  if (body.read_bool("release").value_or(false)) {
    body.forbid_keys({"admission"}, "cannot be combined with release = true");
    change.set_releases_admission(true);
  }
  if (const auto terms = body.read_table("admission"))
    *change.mutable_requested_terms() = read_terms(deployment.network, *terms);
}

KeyList list_setting_keys(KeyList other_keys) {
  other_keys.insert(other_keys.end(), {"lat_deg", "lon_deg", "name", "fleet", "demand_bps",
                                       "uplink_demand_bps", "admission"});
  return other_keys;
}

wire::TerminalChange read_creation(const Deployment& deployment, const TableReader& body) {
  body.check_keys(list_setting_keys({"outside_host", "population", "terminal_type"}));
  body.require_keys({"lat_deg", "lon_deg"});
  const Population& population = find_external_population(deployment.world, body);
  wire::TerminalChange change;
  const auto add_population = [&](const Population& candidate) {
    wire::UserInterval& interval = *change.mutable_creation()->add_populations();
    interval.set_first_user(candidate.first_user);
    interval.set_end_user(candidate.get_end_user());
  };
  if (body.has_key("outside_host")) {
    body.forbid_keys({"population", "terminal_type"}, "cannot be combined with outside_host");
    const Network& network = deployment.network;
    const auto host =
        *body.read_integer("outside_host", {0, network.get_terminal_host_count() - 1.0});
    if (host < network.get_first_customer_host())
      body.reject_key("outside_host", "is not enrolled");
    change.mutable_creation()->set_is_outside(true);
    wire::UserInterval& interval = *change.mutable_creation()->add_populations();
    interval.set_first_user(network.get_first_user(host));
    interval.set_end_user(network.get_first_user(host + 1));
    read_settings(deployment, population.spec, body, change);
    return change;
  }
  add_population(population);
  change.mutable_creation()->set_terminal_type_number(
      input::read_terminal_type_number(body, deployment.scenario).value_or(0));
  // By default, the customers follow the first pool.
  const Population& last = deployment.world.get_populations().back();
  if (!body.has_key("population") && &last != &population && last.spec.customer_host_count > 0)
    add_population(last);
  read_settings(deployment, population.spec, body, change);
  return change;
}

/// Fills in the change of an existing terminal.
using CommandReader =
    std::function<void(const Deployment&, const TableReader&, wire::TerminalChange&)>;

CommandReader make_settings_reader(const KeyList& allowed_keys, const KeyList& required_keys = {}) {
  return [=](const Deployment& deployment, const TableReader& body, wire::TerminalChange& change) {
    body.check_keys(allowed_keys);
    body.require_keys(required_keys);
    const std::size_t index = deployment.world.get_population_index(to_id<UserId>(change.user()));
    read_settings(deployment, deployment.scenario.populations[index], body, change);
  };
}

CommandReader make_deletion_reader(const KeyList& allowed_keys) {
  return [=](const Deployment&, const TableReader& body, wire::TerminalChange& change) {
    body.check_keys(allowed_keys);
    change.set_deletes_terminal(true);
  };
}

void read_request(const Deployment& deployment, const TableReader& body,
                  wire::TerminalChange& change) {
  *change.mutable_requested_terms() = read_terms(deployment.network, body);
}

void read_followed_itinerary(const ClusterView& view, const Deployment& deployment,
                             const TableReader& body, wire::TerminalChange& change) {
  body.check_keys({"waypoints"});
  body.require_keys({"waypoints"});
  *change.mutable_itinerary() =
      read_itinerary(view, body, find_area_limit(deployment, change.user()));
  *change.mutable_position() =
      customer::get_nominal_position(change.itinerary(), get_epoch(view.get_control().get_time()));
}

void read_release(const Deployment& /*deployment*/, const TableReader& /*body*/,
                  wire::TerminalChange& change) {
  change.set_releases_admission(true);
}

wire::TerminalChange read_batch_element(const CommandReader& read_commands,
                                        const Deployment& deployment, const TableReader& body) {
  body.require_keys({"user"});
  wire::TerminalChange change;
  change.set_user(*body.read_integer("user", {0, deployment.network.get_end_user() - 1.0}));
  read_commands(deployment, body, change);
  return change;
}

using Changes = std::vector<wire::TerminalChange>;
using RequestReader = std::function<Changes(const Deployment&, const RouteRequest&)>;
using ElementReader = std::function<wire::TerminalChange(const Deployment&, const TableReader&)>;

Changes read_single_creation(const Deployment& deployment, const RouteRequest& request) {
  const toml::table keys = parse_request_body(request.body, creation_nulls);
  return {read_creation(deployment, TableReader(keys, "", {}))};
}

Changes read_single_change(const CommandReader& read_commands, const Deployment& deployment,
                           const RouteRequest& request) {
  wire::TerminalChange change;
  change.set_user(request.get_index("user", deployment.network.get_end_user()));
  const toml::table keys = parse_request_body(request.body, change_nulls);
  read_commands(deployment, TableReader(keys, "", {}), change);
  return {std::move(change)};
}

Changes read_batch(const ElementReader& read_element, const NullableKeys& nulls,
                   const Deployment& deployment, const RouteRequest& request) {
  const toml::table keys = parse_request_body(request.body, nulls);
  const TableReader body(keys, "", {});
  body.check_keys({"terminals"});
  const toml::array* const elements = keys.get_as<toml::array>("terminals");
  if (elements == nullptr || elements->size() > max_batch_size ||
      (!elements->empty() && !elements->is_array_of_tables())) {
    body.reject_key("terminals",
                    fmt::format("expected an array of at most {} objects", max_batch_size));
  }
  Changes changes;
  for (const toml::node& element : *elements) {
    const TableReader reader(*element.as_table(), fmt::format("terminals[{}].", changes.size()),
                             {});
    changes.push_back(read_element(deployment, reader));
  }
  reject_repetitions(changes);
  return changes;
}

/// Parses and formats on `workers`, and holds no thread while the registry commits.
struct ChangeRoute {
  void handle_request(RouteRequest request, HttpResponder respond) const {
    workers.post_task([this, request = std::move(request), respond = std::move(respond)] {
      try {
        Changes changes = read_changes(view.get_deployment(), request);
        set_idempotency_keys(request, changes);
        send_changes(view, request, std::move(changes), [this, respond](auto results) {
          workers.post_task(
              [this, respond, results = std::move(results)] { respond(make_response(results)); });
        });
      } catch (const std::exception&) {
        respond(make_exception_response());
      }
    });
  }

  Json describe_result(const wire::HostAnswer& result) const {
    return result.error() == wire::HostAnswer::NONE ? describe_terminal(view, result.snapshots(0))
                                                    : describe_change_error(result);
  }

  HttpResponse make_response(const std::vector<wire::HostAnswer>& results) const try {
    if (success_status) {
      const wire::HostAnswer& result = results.front();
      return make_json_response(describe_result(result), result.error() == wire::HostAnswer::NONE
                                                             ? *success_status
                                                             : get_error_status(result));
    }
    Json elements = Json::array();
    for (const wire::HostAnswer& result : results) elements.push_back(describe_result(result));
    return make_json_response({{"results", std::move(elements)}});
  } catch (const std::exception&) {
    return make_exception_response();
  }

  ClusterView& view;
  WorkerPool& workers;
  RequestReader read_changes;
  std::optional<HttpStatus> success_status;  ///< Absent for a batch.
};

HttpResponse get_terminal(ClusterView& view, const RouteRequest& request) {
  const wire::UserSnapshot snapshot =
      view.read_user(to_id<UserId>(request.get_index("user", view.get_network().get_end_user())));
  reject_missing_terminal(snapshot, request.permission);
  return make_json_response(describe_terminal(view, snapshot));
}

}  // namespace

void add_terminal_routes(Router& router, ClusterView& view, WorkerPool& workers) {
  const auto add_change_route = [&](const char* method, const std::string& path,
                                    const RequestReader& read_changes,
                                    std::optional<HttpStatus> success_status) {
    router.add_async_route(
        method, path,
        std::bind_front(&ChangeRoute::handle_request,
                        ChangeRoute{view, workers, read_changes, success_status}),
        {.headers = {"idempotency-key"}});
  };
  add_change_route("POST", "/v1/terminals", read_single_creation, HttpStatus::created);
  router.add_route("GET", "/v1/terminals/{user}", std::bind_front(get_terminal, std::ref(view)),
                   {.permits_fleet_tokens = true});

  const auto add_user_route = [&](const char* method, const std::string& suffix,
                                  const CommandReader& read_commands,
                                  HttpStatus status = HttpStatus::ok) {
    add_change_route(method, "/v1/terminals/{user}" + suffix,
                     std::bind_front(read_single_change, read_commands), status);
  };
  add_user_route("PATCH", "", make_settings_reader(list_setting_keys({"release"})));
  add_user_route("DELETE", "", make_deletion_reader({}));
  add_user_route("PUT", "/position", make_settings_reader({"lat_deg", "lon_deg"}, {"lat_deg"}));
  add_user_route("PUT", "/itinerary", std::bind_front(read_followed_itinerary, std::cref(view)));
  add_user_route("PUT", "/demand",
                 make_settings_reader({"demand_bps", "uplink_demand_bps"}, {"demand_bps"}));
  add_user_route("PUT", "/admission", read_request, HttpStatus::accepted);
  add_user_route("DELETE", "/admission", read_release, HttpStatus::accepted);

  const auto add_batch_route = [&](const std::string& action, const ElementReader& read_element,
                                   const NullableKeys& nulls) {
    add_change_route("POST", "/v1/batch/" + action,
                     std::bind_front(read_batch, read_element, nulls), std::nullopt);
  };
  add_batch_route("create", read_creation, creation_nulls);
  add_batch_route("update",
                  std::bind_front(read_batch_element,
                                  make_settings_reader(list_setting_keys({"user", "release"}))),
                  change_nulls);
  add_batch_route("delete", std::bind_front(read_batch_element, make_deletion_reader({"user"})),
                  {});
}

}  // namespace skylease::api
