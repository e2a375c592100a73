#include "api/cluster_view.hpp"

#include <thread>

#include "deployment/nodes.hpp"
#include "terminal_host/service_history.hpp"

namespace skylease::api {
namespace {

// Slightly below the dashboard's polling intervals.
constexpr Duration max_sample_age = 800ms;
constexpr Duration max_access_node_sample_age = 1800ms;
constexpr Duration refresh_timeout = 200ms;

constexpr Duration local_read_timeout = 50ms;
constexpr Duration host_query_interval = 1ms;
/// An access node visits all of its links to answer.
constexpr Duration beam_query_interval = 50ms;
/// A node builds each schedule once, however many streams read it.
constexpr Duration schedule_query_interval = 2ms;
constexpr Duration query_timeout = 3s;

wire::NodeQuery make_load_query() {
  wire::NodeQuery query;
  query.set_load(true);
  return query;
}

double count_served_links(const NodeSample& sample) {
  return sample.get_metric("serving") > 0 ? sample.get_metric("links") : -1;
}

}  // namespace

ClusterView::ClusterView(std::shared_ptr<runtime::ClusterControl> control,
                         LauncherStatistics& statistics)
    : snapshot_(control->get_snapshot()),
      control_(std::move(control)),
      statistics_(statistics),
      status_samples_(max_sample_age, [this] { return read_status_samples(); }),
      access_node_metrics_(max_access_node_sample_age,
                           [this] { return read_access_node_metrics(); }),
      loads_(max_access_node_sample_age,
             [this] {
               return sample_nodes(list_cluster_nodes(Role::access_node), make_load_query());
             }),
      timeline_(max_sample_age,
                [this] {
                  return read_timeline(list_cluster_nodes(Role::terminal_host),
                                       statistics_.cluster_service);
                }),
      local_timeline_(max_sample_age, [this] {
        return read_timeline(get_nodes(Role::terminal_host), statistics_.local_service);
      }) {
  for (const Role role : all_roles) {
    std::ranges::copy_if(snapshot_->local_nodes, std::back_inserter(nodes_[role]),
                         [&](NodeAddress node) { return node.role == role; });
  }
}

std::vector<NodeAddress> ClusterView::list_cluster_nodes(Role role) const {
  std::vector<NodeAddress> nodes;
  std::ranges::copy_if(get_deployment().nodes, std::back_inserter(nodes),
                       [&](NodeAddress node) { return node.role == role; });
  return nodes;
}

std::set<std::uint32_t> ClusterView::list_external_host_users() const {
  std::set<std::uint32_t> first_users;
  const std::vector<PopulationSpec>& populations = get_deployment().scenario.populations;
  for (std::size_t index = 0; index < populations.size(); ++index) {
    if (!populations[index].external) continue;
    for (const NodeAddress host : get_deployment().list_terminal_hosts(index))
      first_users.insert(get_network().get_first_user(host.index));
  }
  return first_users;
}

std::vector<NodeSample> ClusterView::sample_nodes(const std::vector<NodeAddress>& nodes,
                                                  const wire::NodeQuery& query, Duration timeout) {
  std::vector<NodeSample> samples;
  samples.reserve(nodes.size());
  for (wire::NodeAnswer& answer : control_->query_nodes(nodes, query, timeout)) {
    samples.push_back({nodes[samples.size()], std::move(answer)});
  }
  return samples;
}

StatusSamples ClusterView::read_status_samples() {
  StatusSamples samples;
  std::vector<NodeAddress> nodes = serving_nodes_;
  for (const Role role :
       {Role::controller, Role::gateway, Role::terminal_host, Role::registry, Role::api_agent}) {
    samples.try_emplace(role);
    std::ranges::copy(list_cluster_nodes(role), std::back_inserter(nodes));
  }
  const Time start = control_->get_time();
  std::vector<NodeSample> first_samples = sample_nodes(nodes);
  // One access node that serves a link saves the query of all others.
  std::optional<std::vector<NodeSample>> serving_samples;
  if (serving_nodes_.empty() || count_served_links(first_samples.front()) <= 0)
    serving_samples = sample_serving_node();
  // The wait for a slow or silent node has outdated the answers of the others.
  std::vector<NodeSample> second_samples(nodes.size());
  if (control_->get_time() - start > max_sample_age - refresh_timeout)
    second_samples = sample_nodes(nodes, {}, refresh_timeout);
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    NodeSample& sample = (second_samples[index].is_up() ? second_samples : first_samples)[index];
    samples[nodes[index].role].push_back(std::move(sample));
  }
  if (serving_samples) samples[Role::access_node] = std::move(*serving_samples);
  return samples;
}

std::vector<NodeSample> ClusterView::sample_serving_node() {
  const std::vector<NodeSample> samples = sample_nodes(list_cluster_nodes(Role::access_node));
  const auto best = std::ranges::max_element(samples, {}, count_served_links);
  serving_nodes_.clear();
  if (best == samples.end() || count_served_links(*best) < 0) return {};
  serving_nodes_ = {best->node};
  return {*best};
}

AccessNodeMetrics ClusterView::read_access_node_metrics() {
  const std::lock_guard lock(statistics_.access_node_mutex);
  AccessNodeMetrics metrics{sample_nodes(get_nodes(Role::access_node))};
  metrics.aggregates = statistics_.access_nodes.add_samples(metrics.samples);
  return metrics;
}

ServiceTimeline ClusterView::read_timeline(const std::vector<NodeAddress>& nodes,
                                           ServiceAccumulator& service) {
  wire::NodeQuery query;
  query.mutable_host()->set_get_service_samples(terminal_host::max_service_sample_count);
  std::vector<HostSamples> hosts;
  for (NodeSample& sample : sample_nodes(nodes, query))
    hosts.push_back({sample.node, std::move(*sample.answer.mutable_host())});
  return service.add_samples(hosts, control_->get_time());
}

std::optional<wire::HostAnswer> ClusterView::try_find_local_name(const wire::NodeQuery& query) {
  std::vector<NodeAddress> hosts;
  for (const std::uint32_t index : query.host().find_name().hosts()) {
    if (!is_local(hosts.emplace_back(to_address(to_id<TerminalHostId>(index)))))
      return std::nullopt;
  }
  wire::HostAnswer merged;
  for (const wire::NodeAnswer& answer : control_->query_nodes(hosts, query, local_read_timeout)) {
    if (!answer.has_host()) return std::nullopt;
    merged.MergeFrom(answer.host());
  }
  // Only the registry can tell a name that has just moved from the duplicates of an import.
  if (merged.is_stale() || merged.error() != wire::HostAnswer::NONE || merged.snapshots_size() > 1)
    return std::nullopt;
  return merged;
}

std::optional<wire::HostAnswer> ClusterView::try_read_local_host(NodeAddress host,
                                                                 const wire::NodeQuery& query) {
  if (query.host().has_find_name()) return try_find_local_name(query);
  if (!is_local(host) || !(query.host().has_get_user() || query.host().has_list_terminals()))
    return std::nullopt;
  wire::HostAnswer answer = std::move(
      *control_->query_nodes({&host, 1}, query, local_read_timeout).front().mutable_host());
  if (answer.is_stale() || (answer.snapshots().empty() && !answer.has_page())) return std::nullopt;
  return answer;
}

wire::HostAnswer ClusterView::query_host(const wire::HostQuery& query) {
  wire::NodeQuery node_query;
  *node_query.mutable_host() = query;
  const TerminalHostId host = get_network().get_terminal_host(to_id<UserId>(query.user()));
  const bool needs_agent = query.has_list_terminals() || query.has_find_name() ||
                           get_deployment().world.is_external(to_id<UserId>(query.user()));
  pace_query(to_address(host), host_query_interval);
  if (needs_agent) {
    if (auto answer = try_read_local_host(to_address(host), node_query)) return std::move(*answer);
  }
  wire::HostAnswer answer = needs_agent
                                ? query_node(get_agent(), node_query, agent_query_timeout).host()
                                : query_node(to_address(host), node_query, query_timeout).host();
  if (answer.error() != wire::HostAnswer::NONE)
    throw runtime::UnavailableError(answer.error_message());
  return answer;
}

wire::UserSnapshot ClusterView::read_user(UserId user) {
  wire::HostQuery query;
  query.set_user(to_index(user));
  query.set_get_user(true);
  return query_host(query).snapshots(0);
}

wire::HostAnswer ClusterView::query_agent(const wire::HostQuery& query) {
  wire::NodeQuery node_query;
  *node_query.mutable_host() = query;
  return query_node(get_agent(), node_query, agent_query_timeout).host();
}

wire::NodeAnswer ClusterView::query_beam(AccessNodeId node, BeamIndex beam) {
  wire::NodeQuery query;
  query.set_beam(beam);
  pace_query(to_address(node), beam_query_interval);
  return query_node(to_address(node), query, query_timeout);
}

std::string ClusterView::query_schedule(AccessNodeId node, std::string serialized_query) {
  wire::NodeQuery query;
  query.set_schedule(std::move(serialized_query));
  pace_query(to_address(node), schedule_query_interval);
  const wire::NodeAnswer answer = query_node(to_address(node), query, query_timeout);
  if (answer.has_schedule()) return answer.schedule();
  throw runtime::UnavailableError("the access node runs an earlier release, without schedules");
}

void ClusterView::pace_query(NodeAddress node, Duration interval) {
  const Time now = control_->get_time();
  std::unique_lock lock(pacing_mutex_);
  const Time start = std::max(now, next_query_times_[node]);
  next_query_times_[node] = start + interval;
  lock.unlock();
  std::this_thread::sleep_for(start - now);
}

wire::NodeAnswer ClusterView::query_node(NodeAddress node, const wire::NodeQuery& query,
                                         Duration timeout) {
  wire::NodeAnswer answer = std::move(control_->query_nodes({&node, 1}, query, timeout).front());
  if (answer.ByteSizeLong() == 0) {
    throw runtime::UnavailableError(get_node_name(get_network(), node) + " did not answer");
  }
  return answer;
}

}  // namespace skylease::api
