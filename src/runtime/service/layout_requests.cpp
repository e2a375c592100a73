// How `Service` applies layout changes, and its requests about them.
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "core/errors.hpp"
#include "runtime/service/service.hpp"
#include "scenario/host_placement.hpp"

namespace skylease::runtime {

/// After an error, such as a full disk, the next tick tries again.
void Service::apply_layout_changes() try {
  if (layout_.get_change_count() == deployment_.scenario.changes.size()) return;
  Scenario updated = read_deployed_scenario();
  Network network = deployment_.network;
  for (const wire::NumberedChange& change :
       std::span(layout_.get_unapplied_changes())
           .subspan(updated.changes.size() - layout_.get_applied_count())) {
    progress_.print_timed_line("layout change: " + change.text());
    if (const auto reason = append_numbered_change(change, updated, network))
      progress_.print_timed_line("rejected the layout change: " + *reason);
  }
  deploy_scenario(updated);
} catch (const std::runtime_error& error) {
  progress_.print_timed_line(fmt::format("cannot change the layout: {}", error.what()));
  if (layout_.has_unapplied_retirement()) executor_.drain_replicas();
}

LayoutAnswers Service::query_layout(const wire::LayoutQuery& query) {
  std::vector<NodeAddress> nodes = deployment_.nodes;
  std::erase_if(nodes, [](NodeAddress node) { return node.role != Role::controller; });
  wire::NodeQuery node_query;
  *node_query.mutable_layout() = query;
  LayoutAnswers answers;
  for (auto node = nodes.begin(); const auto& answer : observer_.query_nodes(nodes, node_query)) {
    answers[to_id<ControllerId>(node++->index)] = answer.layout();
  }
  return answers;
}

nlohmann::json Service::prepare_layout_change(const Json& request) {
  apply_layout_changes();
  const Scenario& scenario = deployment_.scenario;
  LayoutChange change = deserialize_layout_change(request.at("change").get<std::string>());
  if (change.action != LayoutAction::split) {
    change.at = clock_.get_time();
  } else if (const std::optional<std::string> host = layout_.find_silent_host()) {
    throw InputError(
        fmt::format("host {} does not answer; start or retire it before a split", *host));
  } else {
    wire::LayoutQuery query;
    query.set_min_split_user_count(0);
    for (const auto& [id, answer] : query_layout(query)) {
      if (answer.has_bisection() &&
          to_index(deployment_.network.get_controller(id).region) == change.region) {
        change.part = decode_half_space(answer.bisection());
      }
    }
  }
  const Network next =
      check_layout_change(change, scenario, deployment_.network, clock_.get_time());
  Json replicas = Json::array();
  for (NodeAddress node{Role::controller, deployment_.network.get_node_count(Role::controller)};
       node.index < next.controllers.size(); ++node.index) {
    replicas.push_back({{"name", get_node_name(next, node)},
                        {"region", next.controllers[node.index].region},
                        {"host", scenario.hosts.empty()
                                     ? ""
                                     : scenario.hosts[find_node_host(scenario, next, node)].name}});
  }
  std::vector<std::string> risks;
  for (std::size_t index = 0; index < scenario.hosts.size(); ++index) {
    std::ranges::move(list_colocation_risks(scenario, next, index), std::back_inserter(risks));
  }
  return {{"warnings", risks},
          {"index", scenario.changes.size()},
          {"change", serialize_layout_change(change)},
          {"added_replicas", replicas}};
}

nlohmann::json Service::propose_layout_change(const Json& request) {
  LayoutChange change = deserialize_layout_change(request.at("change").get<std::string>());
  const std::size_t index = request.at("index");
  apply_layout_changes();
  const std::vector<LayoutChange>& changes = deployment_.scenario.changes;
  if (index < changes.size()) {
    change.term = changes[index].term;
    return changes[index] == change ? "applied" : "overtaken";
  }
  layout_.propose_change(index, change);
  return "pending";
}

nlohmann::json Service::describe_unfinished_change(const Json& /*request*/) {
  apply_layout_changes();
  if (!layout_.get_unapplied_changes().empty())
    return "the launcher has not applied a committed change, and retries; see logs/launcher.log";
  const Time query_time = clock_.get_time();
  const auto change = find_unfinished_change(deployment_.network, query_layout({}), query_time);
  const std::optional<std::string> host = layout_.find_outdated_host();
  if (!change) return "";
  if (!host) {
    const std::optional<std::string> unconfirmed = layout_.find_unconfirmed_host();
    return *change +
           (unconfirmed ? fmt::format("; host {} has not confirmed the layout", *unconfirmed) : "");
  }
  return fmt::format(
      "{}, because host {} has not applied the layout; if this lasts, see its logs/launcher.log, "
      "or stop it",
      *change, *host);
}

}  // namespace skylease::runtime
