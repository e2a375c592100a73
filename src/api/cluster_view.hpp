#pragma once

#include <set>

#include "api/access_node_aggregator.hpp"
#include "api/cached_value.hpp"
#include "api/http.hpp"
#include "api/service_accumulator.hpp"
#include "api/stream_semaphore.hpp"
#include "api_agent/api_agent.hpp"
#include "deployment/deployment.hpp"
#include "forecast/protection.hpp"
#include "runtime/launcher/cluster_control.hpp"

namespace skylease::api {

inline constexpr std::size_t max_fleet_stream_count = max_stream_count / 2;
/// Keeps a query and its answer within one message of the control channel.
inline constexpr int max_terminals_per_query = 250;
inline constexpr Duration agent_query_timeout = max_agent_answer_delay + 1s;

/// What outlives each version of the deployment, so that no counter decreases at a change.
struct LauncherStatistics {
  explicit LauncherStatistics(Time start) : local_service(start), cluster_service(start) {}

  ServiceAccumulator local_service;
  ServiceAccumulator cluster_service;
  std::mutex access_node_mutex;  ///< Held from the query until its samples are added.
  AccessNodeAggregator access_nodes;
};

struct AccessNodeMetrics {
  std::vector<NodeSample> samples;
  std::map<std::string, double> aggregates;
};

/// The samples of the cluster's nodes other than access nodes, each role in ascending order,
/// and of at most one access node: one that serves, with links if any does.
using StatusSamples = std::map<Role, std::vector<NodeSample>>;

/// The API's only access to the nodes. It queries them on demand, and caches or paces the queries
/// so that their cost to a node has a bound whatever the clients do. Thread-safe.
class ClusterView {
 public:
  /// `statistics` must outlive the view.
  ClusterView(std::shared_ptr<runtime::ClusterControl> control, LauncherStatistics& statistics);

  const Deployment& get_deployment() const { return snapshot_->deployment; }
  const Network& get_network() const { return get_deployment().network; }
  forecast::ProtectionCache& get_protection() { return protection_; }
  StreamSemaphore& get_streams() { return streams_; }
  StreamSemaphore& get_fleet_streams() { return fleet_streams_; }
  bool is_outdated() const { return snapshot_ != control_->get_snapshot(); }
  runtime::ClusterControl& get_control() const { return *control_; }
  double get_time_s() const { return to_seconds(control_->get_time()); }

  /// Returns this machine's nodes with `role`, in ascending order.
  const std::vector<NodeAddress>& get_nodes(Role role) const { return nodes_.at(role); }
  /// Returns the nodes of all machines with `role`, in ascending order.
  std::vector<NodeAddress> list_cluster_nodes(Role role) const;
  bool is_local(NodeAddress node) const {
    return std::ranges::binary_search(snapshot_->local_nodes, node);
  }
  /// Returns this machine's API agent. Requires an external population.
  NodeAddress get_agent() const { return get_nodes(Role::api_agent).at(0); }
  /// Returns the first user of each of the cluster's hosts that can have external terminals.
  std::set<std::uint32_t> list_external_host_users() const;

  std::shared_ptr<const StatusSamples> get_status_samples() { return status_samples_.get_value(); }
  std::shared_ptr<const AccessNodeMetrics> get_access_node_metrics() {
    return access_node_metrics_.get_value();
  }
  /// Returns the loads of the cluster's access nodes, which cost far less than their metrics.
  std::shared_ptr<const std::vector<NodeSample>> get_loads() { return loads_.get_value(); }
  std::shared_ptr<const ServiceTimeline> get_timeline() { return timeline_.get_value(); }
  std::shared_ptr<const ServiceTimeline> get_local_timeline() {
    return local_timeline_.get_value();
  }

  // These throw runtime::UnavailableError if the node does not answer.
  wire::HostAnswer query_host(const wire::HostQuery& query);
  wire::UserSnapshot read_user(UserId user);
  std::string query_schedule(AccessNodeId node, std::string serialized_query);
  /// Returns the answer of this machine's agent, which can be an error.
  wire::HostAnswer query_agent(const wire::HostQuery& query);
  wire::NodeAnswer query_beam(AccessNodeId node, BeamIndex beam);

 private:
  std::vector<NodeSample> sample_nodes(const std::vector<NodeAddress>& nodes,
                                       const wire::NodeQuery& query = {}, Duration timeout = 1s);
  StatusSamples read_status_samples();
  AccessNodeMetrics read_access_node_metrics();
  /// Returns the sample of the serving access node with the most links, if any serves.
  std::vector<NodeSample> sample_serving_node();
  ServiceTimeline read_timeline(const std::vector<NodeAddress>& nodes, ServiceAccumulator& service);
  /// Waits until the `interval`s of the earlier queries of `node` have passed.
  void pace_query(NodeAddress node, Duration interval);
  /// Returns the answer of a terminal host on this machine, if it has a read lease and is not busy.
  std::optional<wire::HostAnswer> try_read_local_host(NodeAddress host,
                                                      const wire::NodeQuery& query);
  /// Returns nothing unless all hosts of the lookup are local, and have read leases.
  std::optional<wire::HostAnswer> try_find_local_name(const wire::NodeQuery& query);
  wire::NodeAnswer query_node(NodeAddress node, const wire::NodeQuery& query, Duration timeout);

  std::shared_ptr<const runtime::DeploymentSnapshot> snapshot_;
  std::shared_ptr<runtime::ClusterControl> control_;
  LauncherStatistics& statistics_;
  std::map<Role, std::vector<NodeAddress>> nodes_;
  CachedValue<StatusSamples> status_samples_;
  CachedValue<AccessNodeMetrics> access_node_metrics_;
  CachedValue<std::vector<NodeSample>> loads_;
  CachedValue<ServiceTimeline> timeline_;
  CachedValue<ServiceTimeline> local_timeline_;
  /// The result of the last `sample_serving_node`. Only `read_status_samples` uses it.
  std::vector<NodeAddress> serving_nodes_;
  forecast::ProtectionCache protection_{get_network(), {get_deployment().scenario.run.duration}};
  StreamSemaphore streams_{max_stream_count};
  StreamSemaphore fleet_streams_{max_fleet_stream_count};
  std::mutex pacing_mutex_;
  std::map<NodeAddress, Time> next_query_times_;
};

}  // namespace skylease::api
