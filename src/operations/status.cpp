#include "operations/status.hpp"

#include <fmt/format.h>

#include "operations/customer_hosts.hpp"
#include "operations/replicas.hpp"
#include "operations/shortfalls.hpp"
#include "runtime/service/restart_intent.hpp"

namespace skylease::operations {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::size_t max_listed_count = 8;

std::uint64_t sum_metric(const Nodes& nodes, const std::string& name) {
  double sum = 0;
  for (const NodeState& node : nodes) sum += node.get_metric(name);
  return static_cast<std::uint64_t>(sum);
}

Json summarize_region(RegionId region, const Group& group) {
  const NodeState* const leader = group.find_leader();
  Term term = 0;
  Json replicas = Json::array();
  for (const NodeState& replica : group.replicas) {
    term = std::max(term, static_cast<Term>(replica.get_metric("term")));
    replicas.push_back({{"name", replica.name},
                        {"voting", replica.has_flag("voting")},
                        {"status", replica.has_answered ? replica.status : "down"}});
  }
  Json user_count;
  if (leader || !group.replicas.front().is_region_active)
    user_count = leader ? sum_metric({*leader}, "served_users") : 0;
  return {
      {"region", region},
      {"leader", leader ? Json(leader->name) : Json()},
      {"term", std::ranges::any_of(group.replicas, &NodeState::has_answered) ? Json(term) : Json()},
      {"voting_count", sum_metric(group.replicas, "voting")},
      {"user_count", user_count},
      {"waiting_for", leader ? Json() : Json(group.describe_wait())},
      {"replicas", std::move(replicas)}};
}

std::string render_list(std::string_view label, const std::vector<std::string>& items) {
  if (items.empty()) return "";
  const auto shown = std::span(items).first(std::min(items.size(), max_listed_count));
  return fmt::format("{} ({}): {}{}\n", label, items.size(), fmt::join(shown, ", "),
                     shown.size() < items.size() ? ", ..." : "");
}

std::string render_count(const Json& count) { return count.is_null() ? "unknown" : count.dump(); }

std::string render_users(const Json& users) {
  const auto render_unknown = [&](const char* key) {
    return users[key] == 0 ? "" : fmt::format(" ({} unknown)", users[key].dump());
  };
  const char* const bound = users["complete"] ? "" : "at least ";
  return fmt::format("Users: {}{} admitted{}, {} refused; {} of {}{} minimums served{}\n", bound,
                     users["admitted"].dump(), render_unknown("unknown"), users["refused"].dump(),
                     users["minimums_served"].dump(), bound, users["minimums"].dump(),
                     render_unknown("minimums_unknown"));
}

std::string render_regions(const Json& regions) {
  constexpr std::string_view row = "{:>6}  {:<18}  {:>14}  {:>6}  {:>9}\n";
  std::string text = fmt::format(row, "Region", "Leader", "Term", "Voting", "Users");
  for (const Json& region : regions) {
    const bool has_leader = !region["leader"].is_null();
    text += fmt::format(
        row, region["region"].dump(), has_leader ? region["leader"].get<std::string>() : "none",
        render_count(region["term"]),
        fmt::format("{}/{}", region["voting_count"].dump(), region["replicas"].size()),
        render_count(region["user_count"]));
    if (!has_leader) text += fmt::format("        {}\n", region["waiting_for"].get<std::string>());
  }
  return text;
}

/// Returns null for a launcher of a version without the registry.
Json summarize_registry(const Nodes& nodes) {
  const Group group{filter_nodes(nodes, Role::registry)};
  if (group.replicas.empty()) return {};
  Json summary = summarize_region(RegionId{}, group);
  summary.erase("region");
  summary.erase("user_count");
  const NodeState* const leader = group.find_leader();
  for (const char* name : {"customers", "importing_hosts", "users_without_row", "duplicate_names"})
    summary[name] = leader ? Json(sum_metric({*leader}, name)) : Json();
  return summary;
}

std::string render_registry(const Json& registry) {
  if (registry.is_null()) return "";
  const std::string voters =
      fmt::format("{}/{} voting", registry["voting_count"].dump(), registry["replicas"].size());
  if (registry["leader"].is_null()) {
    return fmt::format("\nRegistry: no leader, so customers cannot change; {}\n        {}\n",
                       voters, registry["waiting_for"].get<std::string>());
  }
  std::string text = fmt::format("\nRegistry: {} leads in term {}; {}; {} customers\n",
                                 registry["leader"].get<std::string>(), registry["term"].dump(),
                                 voters, registry["customers"].dump());
  if (registry["importing_hosts"] > 0) {
    text +=
        fmt::format("        importing {} terminal hosts, which needs a leader in every region\n",
                    registry["importing_hosts"].dump());
  }
  for (const Json& replica : registry["replicas"]) {
    if (replica["name"] != registry["leader"] ||
        (registry["users_without_row"] == 0 && registry["duplicate_names"] == 0))
      continue;
    text += fmt::format("        {} users without a row, {} duplicate names: {}\n",
                        registry["users_without_row"].dump(), registry["duplicate_names"].dump(),
                        replica["status"].get<std::string>());
  }
  return text;
}

}  // namespace

std::optional<std::string> find_network_blocker(const ClusterState& cluster) {
  const Nodes gateways = filter_nodes(cluster.nodes, [](const NodeState& node) {
    return node.get_address().role == Role::gateway && node.has_answered;
  });
  const bool lacks_clock =
      !gateways.empty() && sum_metric(gateways, "clock_unconfirmed") == gateways.size();
  const std::string clock_cause =
      "no gateway has a confirmed clock; that needs a node that kept running, or a terminal host "
      "and an access node";
  for (const auto& [region, group] : group_by_region(cluster.nodes)) {
    if (group.find_leader() || !group.replicas.front().is_region_active) continue;
    return fmt::format("region {} has no leader; {}{}", to_index(region), group.describe_wait(),
                       lacks_clock ? "; " + clock_cause : "");
  }
  if (lacks_clock) return clock_cause;
  if (gateways.empty()) return "no gateway is running";
  if (sum_metric(gateways, "clock_synchronized") == 0) return "no gateway has a synchronized clock";
  for (const auto& [region, group] : group_by_region(cluster.nodes)) {
    if (group.replicas.front().is_region_active &&
        group.find_leader()->has_flag("gateways_unreachable"))
      return fmt::format("the leader of region {} reaches no gateway", to_index(region));
  }
  // An access node without links sleeps, and so does not notice that it has lost its gateways.
  const Nodes serving =
      filter_nodes(cluster.nodes, [](const NodeState& node) { return node.has_flag("serving"); });
  if (serving.empty()) return "no access node reaches a gateway";
  if (cluster.is_resuming) return "users are reconnecting";
  if (sum_metric(cluster.nodes, "admitted_users") > 0 && sum_metric(serving, "links") == 0) {
    return "no admitted user has a link to an access node that reaches a gateway";
  }
  return std::nullopt;
}

std::optional<std::string> find_service_blocker(const ClusterState& cluster) {
  if (std::optional<std::string> blocker = find_network_blocker(cluster)) return blocker;
  if (std::ranges::all_of(filter_nodes(cluster.nodes, Role::terminal_host),
                          &NodeState::has_answered))
    return std::nullopt;
  const UserCounts users = count_users(cluster);
  if (users.admitted > 0 && users.unknown == users.admitted)
    return "no terminal host with admitted users answers";
  if (users.minimums > 0 && users.minimums_unknown == users.minimums)
    return "no terminal host with minimums answers";
  return std::nullopt;
}

UserCounts count_users(const ClusterState& cluster) {
  const Nodes hosts = list_current_instances(cluster.nodes);
  UserCounts counts{.refused = sum_metric(hosts, "refused_users"),
                    .minimums_served = sum_metric(hosts, "min_rate_users_served")};
  bool has_all_leaders = true;
  for (const auto& [region, group] : group_by_region(cluster.nodes)) {
    if (!group.replicas.front().is_region_active) continue;
    const NodeState* source = group.find_leader();
    has_all_leaders &= source != nullptr;
    if (!source) {
      source = &*std::ranges::max_element(group.replicas, {}, [](const NodeState& replica) {
        return replica.get_metric("committed_users");
      });
    }
    counts.admitted += sum_metric({*source}, "committed_users");
    counts.minimums += sum_metric({*source}, "committed_minimums");
  }
  // No ledger counts a user while it is transferred.
  const auto merge_reported = [&](const char* metric, std::uint64_t& count) {
    const std::uint64_t reported_count = sum_metric(hosts, metric);
    count = std::max(count, reported_count);
    return count - reported_count;
  };
  counts.unknown = merge_reported("admitted_users", counts.admitted);
  counts.minimums_unknown = merge_reported("min_rate_users", counts.minimums);
  counts.are_complete =
      has_all_leaders ||
      (!cluster.is_resuming && std::ranges::all_of(filter_nodes(cluster.nodes, Role::terminal_host),
                                                   &NodeState::has_answered));
  return counts;
}

std::vector<std::string> list_silent_hosts(const ClusterState& cluster) {
  std::map<std::string, bool> has_answered;
  for (const NodeState& node : cluster.nodes) has_answered[node.host] |= node.has_answered;
  std::vector<std::string> names;
  for (const auto& [name, answered] : has_answered) {
    if (!answered && !name.empty()) names.push_back(name);
  }
  return names;
}

Json summarize_status(const ClusterState& cluster) {
  const Nodes& nodes = cluster.nodes;
  Json regions = Json::array();
  for (const auto& [region, group] : group_by_region(nodes)) {
    regions.push_back(summarize_region(region, group));
  }
  Json down = Json::array();
  Json draining = Json::array();
  Json unconfirmed = Json::array();
  Json faults = Json::array();
  for (const NodeState& node : nodes) {
    if (!node.has_answered) down.push_back(node.name);
    if (node.has_flag("clock_unconfirmed")) unconfirmed.push_back(node.name);
    if (node.has_flag("draining") || std::ranges::count(node.faults, "drain") > 0)
      draining.push_back(node.name);
    for (const std::string& action : node.faults) {
      if (action != "drain" && action != runtime::restart_intent_action)
        faults.push_back({{"action", action}, {"node", node.name}});
    }
  }
  const std::optional<std::string> blocker = find_service_blocker(cluster);
  const UserCounts users = count_users(cluster);
  return {{"scenario", cluster.scenario},
          {"serving", !blocker},
          {"reason", blocker ? Json(*blocker) : Json()},
          {"time", cluster.time},
          {"time_s", cluster.time_s},
          {"epoch", get_epoch(from_seconds(cluster.time_s))},
          {"launcher_pid", cluster.launcher_pid},
          {"users",
           {{"admitted", users.admitted},
            {"unknown", users.unknown},
            {"refused", users.refused},
            {"minimums", users.minimums},
            {"minimums_served", users.minimums_served},
            {"minimums_unknown", users.minimums_unknown},
            {"complete", users.are_complete}}},
          {"node_count", nodes.size()},
          {"hosts_down", list_silent_hosts(cluster)},
          {"nodes_down", std::move(down)},
          {"nodes_draining", std::move(draining)},
          {"nodes_with_unconfirmed_clock", std::move(unconfirmed)},
          {"faults", std::move(faults)},
          {"rotating_keys", cluster.is_rotating_keys},
          {"hosts_without_new_key", cluster.hosts_without_new_key},
          {"host_differences", cluster.host_differences},
          {"shortfalls", summarize_shortfalls(cluster)},
          {"customer_hosts", summarize_customer_hosts(nodes)},
          {"regions", std::move(regions)},
          {"registry", summarize_registry(nodes)}};
}

std::string render_status(const Json& status) {
  const std::size_t node_count = status["node_count"];
  std::vector<std::string> faults;
  for (const Json& fault : status["faults"]) {
    faults.push_back(fault["action"].get<std::string>() + " " + fault["node"].get<std::string>());
  }
  return fmt::format(
             "{} is {} at {:.1f} s (epoch {}, {}){}\n"
             "{}"
             "Nodes: {} of {} running\n",
             status["scenario"].get<std::string>(), status["serving"] ? "serving" : "NOT serving",
             status["time_s"].get<double>(), status["epoch"].dump(),
             status["time"].get<std::string>(),
             status["serving"] ? "" : ": " + status["reason"].get<std::string>(),
             render_users(status["users"]), node_count - status["nodes_down"].size(), node_count) +
         render_list("Hosts down", status["hosts_down"]) +
         render_list("Down", status["nodes_down"]) +
         render_list("Clock not confirmed", status["nodes_with_unconfirmed_clock"]) +
         render_list("Draining", status["nodes_draining"]) + render_list("Faults", faults) +
         render_list("Hosts without the new key", status["hosts_without_new_key"]) +
         render_list("Taken over", list_takeovers(status["customer_hosts"])) +
         render_list("Differences", status["host_differences"]) +
         render_shortfalls(status["shortfalls"]) + "\n" + render_regions(status["regions"]) +
         render_registry(status["registry"]);
}

}  // namespace skylease::operations
