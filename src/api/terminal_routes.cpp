#include <fmt/format.h>

#include "api/request_body.hpp"
#include "api/routes.hpp"
#include "api/terminal_stream.hpp"
#include "core/errors.hpp"

namespace skylease::api {
namespace {

using input::TableReader;

constexpr Interval rate_range_bps{0, 4e9};
/// The lowest positive minimum of a scenario's population.
constexpr std::int64_t lowest_min_rate_bps = 1000;

const Population& find_external_population(const World& world, const TableReader& body) {
  const std::optional<std::string> name = body.read_string("population");
  for (const Population& population : world.get_populations()) {
    if (population.spec.external && (!name || population.spec.name == name)) return population;
  }
  if (name) body.reject_key("population", "no population with external = true has this name");
  throw HttpError(HttpStatus::conflict,
                  "the scenario has no [[populations]] entry with external = true");
}

/// Satellites that cannot reach the population's area may not have been started.
wire::TerminalPosition read_position(const TableReader& body, const PopulationSpec& population) {
  const LatLon position = body.read_position();
  const Area& area = population.area;
  if (get_surface_distance_km(to_position(position), to_position(area.centre)) > area.radius_km) {
    throw InputError(fmt::format(
        "lat_deg = {}, lon_deg = {}: outside the area of population \"{}\", {} km around {}, {}",
        position.lat_deg, position.lon_deg, population.name, area.radius_km, area.centre.lat_deg,
        area.centre.lon_deg));
  }
  wire::TerminalPosition message;
  message.set_lat_deg(position.lat_deg);
  message.set_lon_deg(position.lon_deg);
  return message;
}

HttpResponse create_terminal(ClusterView& view, const RouteRequest& request) {
  const toml::table keys = parse_request_body(request.body);
  const TableReader body(keys, "", {});
  body.check_keys({"population", "lat_deg", "lon_deg"});
  const World& world = view.get_deployment().world;
  const Population& population = find_external_population(world, body);
  wire::HostQuery query;
  wire::TerminalCreation& creation = *query.mutable_create_terminal();
  creation.set_population_index(world.get_population_index(to_id<UserId>(population.first_user)));
  *creation.mutable_position() = read_position(body, population.spec);
  if (!view.get_control().knows_all_terminals()) {
    throw runtime::UnavailableError(
        "after a restart, no identifier is issued until every region has a leader");
  }

  const std::uint32_t users_per_host = view.get_network().users_per_host;
  for (std::uint32_t user = population.first_user; user < population.get_end_user();
       user += users_per_host - user % users_per_host) {
    query.set_user(user);
    const wire::HostAnswer answer = view.query_host(query);
    if (answer.snapshots().empty()) continue;
    return make_json_response(describe_terminal(view.get_deployment(), answer.snapshots(0)),
                              HttpStatus::created);
  }
  throw HttpError(HttpStatus::conflict,
                  fmt::format("all {} identifiers of population \"{}\" are used",
                              population.spec.count, population.spec.name));
}

// Each of these fills the body of a query from the body of a request.
using QueryBuilder = void (*)(const TableReader&, const PopulationSpec&, wire::HostQuery&);

void build_position_query(const TableReader& body, const PopulationSpec& population,
                          wire::HostQuery& query) {
  body.check_keys({"lat_deg", "lon_deg"});
  *query.mutable_set_position() = read_position(body, population);
}

void build_demand_query(const TableReader& body, const PopulationSpec& /*population*/,
                        wire::HostQuery& query) {
  body.check_keys({"demand_bps"});
  body.require_keys({"demand_bps"});
  query.set_set_demand_bps(*body.read_integer("demand_bps", rate_range_bps));
}

void build_request_query(const TableReader& body, const PopulationSpec& /*population*/,
                         wire::HostQuery& query) {
  body.check_keys({"min_rate_bps", "max_links", "protection", "require_protection"});
  wire::TerminalTerms& terms = *query.mutable_request_admission();
  terms.set_min_rate_bps(body.read_integer("min_rate_bps", rate_range_bps).value_or(0));
  terms.set_max_links(
      body.read_integer("max_links", {1, max_links_per_user}).value_or(max_links_per_user));
  terms.set_dedicated_protection(body.read_enum<Protection>("protection", protection_names) ==
                                 Protection::dedicated);
  terms.set_require_protection(body.read_bool("require_protection").value_or(false));
  const bool is_best_effort =
      terms.min_rate_bps() == 0 && !terms.dedicated_protection() && !terms.require_protection();
  if (!is_best_effort && terms.min_rate_bps() < lowest_min_rate_bps) {
    body.reject_key("min_rate_bps",
                    fmt::format("expected at least {}, or 0 for best effort without protection",
                                lowest_min_rate_bps));
  }
}

void build_release_query(const TableReader& /*body*/, const PopulationSpec& /*population*/,
                         wire::HostQuery& query) {
  query.set_release_admission(true);
}

wire::HostQuery make_user_query(const ClusterView& view, const RouteRequest& request) {
  wire::HostQuery query;
  query.set_user(request.get_index("user", view.get_network().user_count));
  query.set_get_user(true);
  return query;
}

HttpResponse send_query(ClusterView& view, const wire::HostQuery& query, HttpStatus status) {
  const wire::HostAnswer answer = view.query_host(query);
  if (!answer.conflict().empty()) throw HttpError(HttpStatus::conflict, answer.conflict());
  return make_json_response(describe_terminal(view.get_deployment(), answer.snapshots(0)), status);
}

HttpResponse change_terminal(ClusterView& view, QueryBuilder build_query, HttpStatus status,
                             const RouteRequest& request) {
  wire::HostQuery query = make_user_query(view, request);
  const World& world = view.get_deployment().world;
  const PopulationSpec& population =
      world.get_populations()[world.get_population_index(to_id<UserId>(query.user()))].spec;
  if (!population.external) {
    throw HttpError(HttpStatus::conflict,
                    fmt::format("user {} belongs to population \"{}\", which is not external",
                                query.user(), population.name));
  }
  const toml::table keys = parse_request_body(request.body);
  build_query(TableReader(keys, "", {}), population, query);
  return send_query(view, query, status);
}

}  // namespace

void add_terminal_routes(Router& router, ClusterView& view) {
  const std::string path = "/v1/terminals/{user}";
  const auto make_handler = [&view](QueryBuilder build_query, HttpStatus status) {
    return std::bind_front(change_terminal, std::ref(view), build_query, status);
  };
  router.add_route("POST", "/v1/terminals", std::bind_front(create_terminal, std::ref(view)));
  router.add_route("GET", path, [&view](const RouteRequest& request) {
    return send_query(view, make_user_query(view, request), HttpStatus::ok);
  });
  router.add_route("PUT", path + "/position", make_handler(build_position_query, HttpStatus::ok));
  router.add_route("PUT", path + "/demand", make_handler(build_demand_query, HttpStatus::ok));
  router.add_route("PUT", path + "/admission",
                   make_handler(build_request_query, HttpStatus::accepted));
  router.add_route("DELETE", path + "/admission",
                   make_handler(build_release_query, HttpStatus::accepted));

  const auto semaphore = std::make_shared<StreamSemaphore>(max_stream_count);
  router.add_route("GET", path + "/grants", [&view, semaphore](const RouteRequest& request) {
    const auto stream =
        std::make_shared<TerminalStream>(view, *semaphore, make_user_query(view, request).user());
    return HttpResponse{.content_type = "application/x-ndjson",
                        .read_chunk = std::bind_front(&TerminalStream::read_chunk, stream)};
  });
}

}  // namespace skylease::api
