#include "api/cluster_status.hpp"
#include "api/routes.hpp"
#include "deployment/nodes.hpp"
#include "history/enum_names.hpp"
#include "operations/status.hpp"
#include "terminal_host/tile_problems.hpp"

namespace skylease::api {
namespace {

constexpr std::size_t max_tile_count = 20;
/// A host visits all of its terminals to answer.
constexpr Duration max_tile_list_age = 1800ms;

std::uint64_t get_count(const NodeSample& sample, const std::string& metric) {
  return static_cast<std::uint64_t>(sample.get_metric(metric));
}

const char* get_replica_state(const NodeSample& sample) {
  if (!sample.is_up()) return "down";
  if (sample.get_metric("leader") > 0) return "leader";
  return sample.get_metric("voting") > 0 ? "follower" : "recovering";
}

Json describe_regions(const Network& network, const std::vector<NodeSample>& samples) {
  Json regions = Json::array();
  for (std::size_t index = 0; index < network.regions.size(); ++index) {
    regions.push_back({{"region", index},
                       {"leader", nullptr},
                       {"has_leader", false},
                       {"has_spare_voter", nullptr},
                       {"has_gateway_contact", nullptr},
                       {"term", nullptr},
                       {"user_count", nullptr},
                       {"replicas", Json::array()}});
  }
  for (const NodeSample& sample : samples) {
    const ControllerReplica& replica = network.controllers[sample.node.index];
    const std::uint64_t term = get_count(sample, "term");
    Json& region = regions[to_index(replica.region)];
    region["replicas"].push_back({{"name", replica.name},
                                  {"site", network.get_gateway(replica.site).name},
                                  {"state", get_replica_state(sample)},
                                  {"term", sample.is_up() ? Json(term) : Json()}});
    if (!sample.is_up()) continue;
    if (sample.get_metric("has_leader") > 0) region["has_leader"] = true;
    // A deposed leader that is cut off claims to lead in a lower term.
    if (region["term"].is_null() || term > region["term"])
      region.update({{"leader", nullptr},
                     {"has_spare_voter", nullptr},
                     {"has_gateway_contact", nullptr},
                     {"term", term},
                     {"user_count", nullptr}});
    if (term == region["term"] && sample.get_metric("leader") > 0) {
      region.update({{"leader", replica.name},
                     {"has_spare_voter", sample.get_metric("has_spare_voter") > 0},
                     {"has_gateway_contact", sample.get_metric("gateways_unreachable") == 0},
                     {"user_count", get_count(sample, "served_users")}});
    }
  }
  return regions;
}

Json describe_gateway_loads(const Network& network, const std::vector<NodeSample>& samples) {
  Json loads = Json::array();
  for (const NodeSample& sample : samples) {
    const GatewaySite& site = network.gateways[sample.node.index];
    if (!site.capacity_bps) continue;
    loads.push_back({{"name", site.name},
                     {"capacity_bps", *site.capacity_bps},
                     {"leased_bps", std::llround(sample.get_metric("leased_bps"))},
                     {"floor_bps", std::llround(sample.get_metric("leased_floor_bps"))},
                     {"is_full", sample.get_metric("full") > 0}});
  }
  return loads;
}

Json describe_status(ClusterView& view) {
  const auto samples = view.get_status_samples();
  operations::ClusterState cluster = make_cluster_state(view.get_network(), *samples);
  const Deployment& deployment = view.get_deployment();
  for (operations::NodeState& node : cluster.nodes) {
    if (deployment.scenario.hosts.size() > 1 && !deployment.is_optional(node.get_address()))
      node.host = deployment.scenario.hosts[deployment.get_host_index(node.get_address())].name;
  }
  const std::optional<std::string> blocker = operations::find_service_blocker(cluster);
  const operations::UserCounts users = operations::count_users(cluster);
  Json status = {
      {"time_s", view.get_time_s()},
      {"network_version", get_network_version(view.get_network(), view.get_control().get_time())},
      {"is_partial", view.get_deployment().scenario.hosts.size() > 1},
      {"serving", !blocker},
      {"reason", blocker ? Json(*blocker) : Json()},
      {"admitted_users", users.admitted},
      {"unknown_users", users.unknown},
      {"refused_users", users.refused},
      {"min_rate_users", users.minimums},
      {"min_rate_users_served", users.minimums_served},
      {"min_rate_users_unknown", users.minimums_unknown},
      {"has_complete_counts", users.are_complete}};
  Json down_nodes = Json::array();
  status["gateway_count"] = samples->at(Role::gateway).size();
  status["gateway_loads"] = describe_gateway_loads(view.get_network(), samples->at(Role::gateway));
  for (const auto& [role, role_samples] : *samples) {
    for (const NodeSample& sample : role_samples) {
      if (!sample.is_up() && !view.get_deployment().is_optional(sample.node))
        down_nodes.push_back(get_node_name(view.get_network(), sample.node));
    }
  }
  status["down_nodes"] = std::move(down_nodes);
  status["down_hosts"] = operations::list_silent_hosts(cluster);
  const operations::Nodes registry = operations::filter_nodes(cluster.nodes, Role::registry);
  status["has_registry_leader"] =
      registry.empty() ? Json() : Json(std::ranges::any_of(registry, [](const auto& replica) {
        return replica.has_flag("ready");
      }));
  status["regions"] = describe_regions(view.get_network(), samples->at(Role::controller));
  return status;
}

Json describe_second(std::int64_t end_s, const ServiceSecond& second) {
  return {{"end_s", end_s},
          {"complete", second.is_complete},
          {"min_rate_user_epochs", second.increments.min_rate_user_epochs},
          {"unserved_user_epochs", second.increments.unserved_user_epochs},
          {"restore_counts", second.increments.restore_counts}};
}

Json describe_timeline(const ServiceTimeline& timeline) {
  Json bounds_ms = Json::array();
  for (const Epoch epochs : terminal::restore_bucket_epochs)
    bounds_ms.push_back(epochs * epoch_duration / 1ms);
  Json seconds = Json::array();
  for (const auto& [end_s, second] : timeline.seconds)
    seconds.push_back(describe_second(end_s, second));
  return {{"restore_bounds_ms", std::move(bounds_ms)}, {"seconds", std::move(seconds)}};
}

Json describe_worst_tiles(ClusterView& view) {
  wire::NodeQuery query;
  query.mutable_host()->set_list_problems(true);
  wire::TileProblems problems;
  bool is_complete = true;
  for (const wire::NodeAnswer& answer :
       view.get_control().query_nodes(view.list_cluster_nodes(Role::terminal_host), query)) {
    problems.MergeFrom(answer.host().problems());
    is_complete &= answer.host().has_problems();
  }
  problems = terminal_host::merge_tile_problems(problems, max_tile_count);
  Json tiles = Json::array();
  for (const wire::TileProblem& problem : problems.entries()) {
    const auto tile = to_id<TileId>(problem.tile());
    tiles.push_back(
        {{"tile", problem.tile()},
         {"position", encode_position(get_tile_centre(tile))},
         {"region", view.get_network().get_tile_region(tile)},
         {"problem", problem.problem()},
         {"reason", encode_optional(history::get_name(to_id<AdmissionReason>(problem.reason())))},
         {"user_count", problem.user_count()},
         {"example_user", problem.example_user()}});
  }
  return {{"time_s", view.get_time_s()}, {"complete", is_complete}, {"tiles", std::move(tiles)}};
}

}  // namespace

void add_status_routes(Router& router, ClusterView& view) {
  router.add_route("GET", "/v1/status", [&view](const RouteRequest&) {
    return make_json_response(describe_status(view));
  });
  add_cached_route(router, "/v1/worst-tiles", max_tile_list_age,
                   [&view] { return make_json_response(describe_worst_tiles(view)); });
  router.add_route("GET", "/v1/timeline", [&view](const RouteRequest&) {
    return make_json_response(describe_timeline(*view.get_timeline()));
  });
}

}  // namespace skylease::api
