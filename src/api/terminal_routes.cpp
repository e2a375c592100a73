#include <fmt/format.h>

#include "api/request_body.hpp"
#include "api/routes.hpp"
#include "api/terminal_changes.hpp"
#include "api/terminal_stream.hpp"
#include "core/errors.hpp"

namespace skylease::api {
namespace {

using input::KeyList;
using input::TableReader;

constexpr Interval rate_range_bps{0, 4e9};
/// The lowest positive minimum of a scenario's population.
constexpr std::int64_t lowest_min_rate_bps = 1000;
constexpr std::size_t max_batch_size = 1000;
constexpr std::size_t max_label_bytes = 128;

const NullableKeys creation_nulls{.absent = {"population", "name", "fleet"}};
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

/// `limit` is null if any position is allowed.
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

void build_request_query(const TableReader& body, wire::HostQuery& query) {
  body.check_keys({"min_rate_bps", "max_links", "protection", "require_protection", "priority",
                   "weight", "max_rate_bps"});
  wire::TerminalTerms& terms = *query.mutable_request_admission();
  terms.set_min_rate_bps(body.read_integer("min_rate_bps", rate_range_bps).value_or(0));
  terms.set_max_links(
      body.read_integer("max_links", {1, max_links_per_user}).value_or(max_links_per_user));
  terms.set_dedicated_protection(body.read_enum<Protection>("protection", protection_names) ==
                                 Protection::dedicated);
  terms.set_require_protection(body.read_bool("require_protection").value_or(false));
  terms.set_priority(body.read_integer("priority", {0, max_priority}).value_or(0));
  terms.set_weight(body.read_integer("weight", {1, max_weight}).value_or(1));
  terms.set_max_rate_bps(body.read_integer("max_rate_bps", rate_range_bps).value_or(0));
  const auto lowest_limit_bps = std::max<std::int64_t>(terms.min_rate_bps(), lowest_min_rate_bps);
  if (terms.max_rate_bps() > 0 && terms.max_rate_bps() < lowest_limit_bps) {
    body.reject_key("max_rate_bps",
                    fmt::format("expected at least {} with min_rate_bps = {}, or 0 for no limit",
                                lowest_limit_bps, terms.min_rate_bps()));
  }
  const bool is_best_effort =
      terms.min_rate_bps() == 0 && !terms.dedicated_protection() && !terms.require_protection();
  if (!is_best_effort && terms.min_rate_bps() < lowest_min_rate_bps) {
    body.reject_key("min_rate_bps",
                    fmt::format("expected at least {}, or 0 for best effort without protection",
                                lowest_min_rate_bps));
  }
}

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

/// Adds one command for each setting that `body` has.
void read_settings(const Deployment& deployment, const PopulationSpec& population,
                   const TableReader& body, wire::TerminalChange& change) {
  if (body.has_key("lat_deg") || body.has_key("lon_deg")) {
    // Without customer hosts, a run starts only the satellites that can reach the population's
    // area.
    wire::TerminalPosition& position =
        change.commands().empty()
            ? *change.add_commands()->mutable_set_position()
            : *change.mutable_commands(0)->mutable_create_terminal()->mutable_position();
    position =
        read_position(body, deployment.network.customer_host_count > 0 ? nullptr : &population);
  }
  if (body.has_key("name")) change.add_commands()->set_set_name(read_label(body, "name"));
  if (body.has_key("fleet")) change.add_commands()->set_set_fleet(read_label(body, "fleet"));
  if (const auto demand_bps = body.read_integer("demand_bps", rate_range_bps)) {
    change.add_commands()->set_set_demand_bps(*demand_bps);
  }
  if (body.read_bool("release").value_or(false)) {
    body.forbid_keys({"admission"}, "cannot be combined with release = true");
    change.add_commands()->set_release_admission(true);
  }
  if (const auto terms = body.read_table("admission"))
    build_request_query(*terms, *change.add_commands());
}

KeyList list_setting_keys(KeyList other_keys) {
  other_keys.insert(other_keys.end(),
                    {"lat_deg", "lon_deg", "name", "fleet", "demand_bps", "admission"});
  return other_keys;
}

wire::TerminalChange read_creation(const Deployment& deployment, const TableReader& body) {
  body.check_keys(list_setting_keys({"population"}));
  body.require_keys({"lat_deg", "lon_deg"});
  const Population& population = find_external_population(deployment.world, body);
  wire::TerminalChange change;
  change.add_commands()->mutable_create_terminal()->set_population_index(
      body.has_key("population")
          ? deployment.world.get_population_index(to_id<UserId>(population.first_user))
          : default_population_index);
  read_settings(deployment, population.spec, body, change);
  return change;
}

/// Adds commands to the change of an existing terminal.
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
    change.add_commands()->set_delete_terminal(true);
  };
}

void read_request(const Deployment& /*deployment*/, const TableReader& body,
                  wire::TerminalChange& change) {
  build_request_query(body, *change.add_commands());
}

void read_release(const Deployment& /*deployment*/, const TableReader& /*body*/,
                  wire::TerminalChange& change) {
  change.add_commands()->set_release_admission(true);
}

wire::TerminalChange read_batch_element(const CommandReader& read_commands,
                                        const Deployment& deployment, const TableReader& body) {
  body.require_keys({"user"});
  wire::TerminalChange change;
  change.set_user(*body.read_integer("user", {0, deployment.network.get_end_user() - 1.0}));
  read_commands(deployment, body, change);
  return change;
}

struct TerminalHandlers {
  using ElementReader = std::function<wire::TerminalChange(const Deployment&, const TableReader&)>;

  HttpResponse send_change(const wire::TerminalChange& change, HttpStatus status) const {
    const ChangeResult result = apply_changes(view, registry, {change}).front();
    if (const auto* const error = std::get_if<HttpError>(&result)) throw *error;
    return make_json_response(describe_terminal(view, std::get<wire::UserSnapshot>(result)),
                              status);
  }

  HttpResponse create_terminal(const RouteRequest& request) const {
    const toml::table keys = parse_request_body(request.body, creation_nulls);
    return send_change(read_creation(view.get_deployment(), TableReader(keys, "", {})),
                       HttpStatus::created);
  }

  HttpResponse change_terminal(const CommandReader& read_commands, HttpStatus status,
                               const RouteRequest& request) const {
    wire::TerminalChange change;
    change.set_user(request.get_index("user", view.get_network().get_end_user()));
    const toml::table keys = parse_request_body(request.body, change_nulls);
    read_commands(view.get_deployment(), TableReader(keys, "", {}), change);
    return send_change(change, status);
  }

  HttpResponse apply_batch(const ElementReader& read_element, const NullableKeys& nulls,
                           const RouteRequest& request) const {
    const toml::table keys = parse_request_body(request.body, nulls);
    const TableReader body(keys, "", {});
    body.check_keys({"terminals"});
    const toml::array* const elements = keys.get_as<toml::array>("terminals");
    if (elements == nullptr || elements->size() > max_batch_size ||
        (!elements->empty() && !elements->is_array_of_tables())) {
      body.reject_key("terminals",
                      fmt::format("expected an array of at most {} objects", max_batch_size));
    }
    std::vector<wire::TerminalChange> changes;
    for (const toml::node& element : *elements) {
      const TableReader reader(*element.as_table(), fmt::format("terminals[{}].", changes.size()),
                               {});
      changes.push_back(read_element(view.get_deployment(), reader));
    }
    Json results = Json::array();
    for (const ChangeResult& result : apply_changes(view, registry, changes)) {
      const auto* const error = std::get_if<HttpError>(&result);
      results.push_back(error ? describe_error(error->get_status(), error->what())
                              : describe_terminal(view, std::get<wire::UserSnapshot>(result)));
    }
    return make_json_response({{"results", std::move(results)}});
  }

  ClusterView& view;
  TerminalRegistry& registry;
};

}  // namespace

void add_terminal_routes(Router& router, ClusterView& view, TerminalRegistry& registry) {
  const TerminalHandlers handlers{view, registry};
  router.add_route("POST", "/v1/terminals",
                   std::bind_front(&TerminalHandlers::create_terminal, handlers));

  const auto add_user_route = [&](const char* method, const std::string& suffix,
                                  const CommandReader& read_commands,
                                  HttpStatus status = HttpStatus::ok) {
    router.add_route(
        method, "/v1/terminals/{user}" + suffix,
        std::bind_front(&TerminalHandlers::change_terminal, handlers, read_commands, status));
  };
  add_user_route("GET", "", make_settings_reader({}));
  add_user_route("PATCH", "", make_settings_reader(list_setting_keys({"release"})));
  add_user_route("DELETE", "", make_deletion_reader({}));
  add_user_route("PUT", "/position", make_settings_reader({"lat_deg", "lon_deg"}, {"lat_deg"}));
  add_user_route("PUT", "/demand", make_settings_reader({"demand_bps"}, {"demand_bps"}));
  add_user_route("PUT", "/admission", read_request, HttpStatus::accepted);
  add_user_route("DELETE", "/admission", read_release, HttpStatus::accepted);

  const auto add_batch_route = [&](const std::string& action,
                                   const TerminalHandlers::ElementReader& read_element,
                                   const NullableKeys& nulls) {
    router.add_route(
        "POST", "/v1/batch/" + action,
        std::bind_front(&TerminalHandlers::apply_batch, handlers, read_element, nulls));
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
