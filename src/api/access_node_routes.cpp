#include "api/routes.hpp"
#include "api/schedule_poller.hpp"
#include "history/enum_names.hpp"

namespace skylease::api {
namespace {

/// Clients interpolate between a node's current position and its position this much later.
constexpr Duration prediction_interval = 10s;

Json locate_access_node(const Network& network, AccessNodeId node, Time time) {
  const Lifetime& lifetime = network.is_satellite(node) ? network.get_satellite(node).lifetime
                                                        : network.get_cell(node).lifetime;
  if (!lifetime.contains(get_epoch(time))) return {};
  if (!network.is_satellite(node)) return encode_position(network.get_cell(node).position);
  const auto state =
      propagate_orbit(network.get_satellite(node).get_orbit(time), network.start, time);
  return state ? encode_position(state->position_km) : Json();
}

/// `sample` is null if this machine did not start the node.
Json describe_access_node(const Network& network, AccessNodeId node, const NodeSample* sample,
                          Time now) {
  int max_unit_count = 0;
  if (sample && sample->is_up()) max_unit_count = std::ranges::max(sample->answer.occupied_units());
  Json::object_t description;
  description.reserve(6);  // Growth would copy the members, and this route builds thousands.
  description["state"] = !sample ? "not_started" : sample->is_up() ? "up" : "down";
  description["is_isolated"] = sample && sample->answer.is_isolated();
  description["link_count"] = sample ? sample->answer.link_count() : 0;
  description["max_beam_load"] = static_cast<double>(max_unit_count) / units_per_beam;
  description["position"] = locate_access_node(network, node, now);
  description["next_position"] = locate_access_node(network, node, now + prediction_interval);
  return description;
}

HttpResponse list_access_nodes(ClusterView& view) {
  const Network& network = view.get_network();
  const auto samples = view.get_loads();
  std::vector<const NodeSample*> samples_by_node(network.get_access_node_count());
  for (const NodeSample& sample : *samples) samples_by_node[sample.node.index] = &sample;
  const Time now = view.get_control().get_time();
  Json nodes = Json::array();
  for (const NodeSample* sample : samples_by_node) {
    nodes.push_back(describe_access_node(network, to_id<AccessNodeId>(nodes.size()), sample, now));
  }
  return make_json_response({{"time_s", to_seconds(now)},
                             {"next_time_s", to_seconds(now + prediction_interval)},
                             {"access_nodes", std::move(nodes)}});
}

HttpResponse get_beam(ClusterView& view, const RouteRequest& request) {
  const Network& network = view.get_network();
  const auto node =
      to_id<AccessNodeId>(request.get_index("access_node", network.get_access_node_count()));
  const int beam_count = network.get_beam_count(node);
  const wire::NodeAnswer answer = view.query_beam(node, request.get_index("beam", beam_count));
  const wire::BeamRanges& ranges = answer.beam_ranges();
  Json origins = Json::array();
  for (const std::uint32_t origin : ranges.origins())
    origins.push_back(history::get_name(to_id<GrantOrigin>(origin)));
  return make_json_response(
      {{"time_s", view.get_time_s()},
       {"occupied_units", std::span(answer.occupied_units().data(), beam_count)},
       {"users", ranges.users()},
       {"first_units", ranges.first_units()},
       {"unit_counts", ranges.unit_counts()},
       {"origins", std::move(origins)}});
}

HttpResponse stream_schedules(ClusterView& view, const RouteRequest& request) {
  const auto node = to_id<AccessNodeId>(
      request.get_index("access_node", view.get_network().get_access_node_count()));
  return open_event_stream(view, request.permission, SchedulePoller(view, node));
}

}  // namespace

void add_access_node_routes(Router& router, ClusterView& view) {
  add_cached_route(router, "/v1/access-nodes", 500ms, [&view] { return list_access_nodes(view); });
  router.add_route("GET", "/v1/access-nodes/{access_node}/beams/{beam}",
                   std::bind_front(get_beam, std::ref(view)));
  router.add_route("GET", "/v1/access-nodes/{access_node}/schedule",
                   std::bind_front(stream_schedules, std::ref(view)));
}

}  // namespace skylease::api
