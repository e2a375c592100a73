#pragma once

#include <deque>
#include <set>

#include "api/cached_value.hpp"
#include "deployment/deployment.hpp"
#include "runtime/launcher/cluster_control.hpp"
#include "terminal/service_meter.hpp"

namespace skylease::api {

struct NodeSample {
  NodeAddress node;
  wire::NodeAnswer answer;

  bool is_up() const { return !answer.metrics().empty() || !answer.occupied_units().empty(); }
  /// Returns 0 if the node did not report the metric.
  double get_metric(const std::string& name) const;
};

/// Keeps a query and its answer within one message of the control channel.
inline constexpr int max_terminals_per_query = 250;

/// The sums over the terminal hosts, by second.
using ServiceTimeline = std::map<std::int64_t, terminal::ServiceTotals>;

/// The API's only access to the nodes. It queries them on demand, and caches or paces the queries
/// so that their cost to a node has a bound whatever the clients do. Thread-safe.
class ClusterView {
 public:
  explicit ClusterView(std::shared_ptr<runtime::ClusterControl> control);

  const Deployment& get_deployment() const { return snapshot_->deployment; }
  const Network& get_network() const { return get_deployment().network; }
  bool is_outdated() const { return snapshot_ != control_->get_snapshot(); }
  runtime::ClusterControl& get_control() const { return *control_; }
  double get_time_s() const { return to_seconds(control_->get_time()); }

  /// Returns this machine's nodes with `role`, in ascending order.
  const std::vector<NodeAddress>& get_nodes(Role role) const { return nodes_.at(role); }
  /// Returns those of this machine's terminal hosts that have identifiers of the population.
  std::vector<NodeAddress> list_local_hosts(std::size_t population_index) const;
  /// Returns the first user of each of this machine's hosts that can have external terminals.
  std::set<std::uint32_t> list_external_host_users() const;

  /// Returns one sample for each of this machine's nodes with `role`, in ascending order.
  std::shared_ptr<const std::vector<NodeSample>> get_samples(Role role) {
    return samples_[to_index(role)].get_value();
  }
  /// As `get_samples(Role::access_node)`, with loads instead of the far more expensive metrics.
  std::shared_ptr<const std::vector<NodeSample>> get_loads() { return loads_.get_value(); }
  std::shared_ptr<const ServiceTimeline> get_timeline() { return timeline_.get_value(); }

  // These throw runtime::UnavailableError if the node does not answer, or cannot save its state.
  wire::HostAnswer query_host(const wire::HostQuery& query);
  wire::NodeAnswer query_beam(AccessNodeId node, BeamIndex beam);

 private:
  std::vector<NodeSample> sample_nodes(Role role, const wire::NodeQuery& query = {});
  ServiceTimeline read_timeline();
  /// Waits until the `interval`s of the earlier queries of `node` have passed.
  wire::NodeAnswer query_node(NodeAddress node, const wire::NodeQuery& query, Duration interval);

  std::shared_ptr<const runtime::DeploymentSnapshot> snapshot_;
  std::shared_ptr<runtime::ClusterControl> control_;
  std::map<Role, std::vector<NodeAddress>> nodes_;
  std::deque<CachedValue<std::vector<NodeSample>>> samples_;
  CachedValue<std::vector<NodeSample>> loads_;
  CachedValue<ServiceTimeline> timeline_;
  std::mutex pacing_mutex_;
  std::map<NodeAddress, Time> next_query_times_;
};

}  // namespace skylease::api
