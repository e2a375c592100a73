// Maps the nodes' metrics to Prometheus metric families. See docs/monitoring.md.
#include <fmt/core.h>

#include <limits>

#include "api/cluster_status.hpp"
#include "api/http_module.hpp"
#include "api/routes.hpp"
#include "deployment/nodes.hpp"
#include "operations/status.hpp"

namespace skylease::api {
namespace {

using prometheus::ClientMetric;
using prometheus::MetricFamily;
using prometheus::MetricType;
using Labels = std::vector<ClientMetric::Label>;

/// Indexed by `Role`.
constexpr const char* role_names[] = {"controller",    "access_node", "gateway",
                                      "terminal_host", "registry",    "api_agent"};

class FamilySet {
 public:
  ClientMetric& add_metric(const std::string& name, const std::string& help, MetricType type) {
    const auto [entry, is_new] = families_.try_emplace(name);
    if (is_new) entry->second = {"skylease_" + name, help, type};
    return entry->second.metric.emplace_back();
  }

  /// Adds a counter if `name` ends in `_total`, and otherwise a gauge.
  void add_value(const std::string& name, const std::string& help, double value,
                 Labels labels = {}) {
    ClientMetric& metric =
        add_metric(name, help, name.ends_with("_total") ? MetricType::Counter : MetricType::Gauge);
    metric.label = std::move(labels);
    metric.counter.value = metric.gauge.value = value;
  }

  std::vector<MetricFamily> take_families() {
    std::vector<MetricFamily> families;
    families.reserve(families_.size());
    for (auto& [name, family] : families_) families.push_back(std::move(family));
    return families;
  }

 private:
  std::map<std::string, MetricFamily> families_;
};

Labels make_node_labels(const Network& network, NodeAddress node) {
  Labels labels = {{"node", get_node_name(network, node)}};
  if (node.role == Role::controller) {
    labels.push_back({"region", std::to_string(to_index(network.controllers[node.index].region))});
  }
  if (const std::optional<ZoneId> zone = find_zone(network, node)) {
    labels.push_back({"zone", network.zones[to_index(*zone)].name});
  }
  return labels;
}

/// A leader without shortfalls has one series of each family, with the value 0.
void add_shortfall_metrics(const Network& network, const NodeSample& leader, FamilySet& families) {
  const auto add_series = [&](double count, double timestamp_s, const Labels& labels) {
    families.add_value("shortfall_minimums", "Admitted minimums of one area that will not fit",
                       count, labels);
    families.add_value("shortfall_timestamp_seconds", "When they fit worst, from 1970", timestamp_s,
                       labels);
  };
  const Labels node_labels = make_node_labels(network, leader.node);
  if (leader.answer.shortfalls().empty()) add_series(0, 0, node_labels);
  for (const wire::Shortfall& shortfall : leader.answer.shortfalls()) {
    const LatLon centre = to_lat_lon(get_tile_centre(to_id<TileId>(shortfall.tile())));
    Labels labels = node_labels;
    labels.push_back({"lat_deg", fmt::format("{:.2f}", centre.lat_deg)});
    labels.push_back({"lon_deg", fmt::format("{:.2f}", centre.lon_deg)});
    add_series(shortfall.excess_count(),
               to_seconds(network.start.time_since_epoch() + get_epoch_start(shortfall.epoch())),
               labels);
  }
}

void add_node_metrics(const Network& network, const NodeSample& sample, FamilySet& families) {
  const std::string role = role_names[to_index(sample.node.role)];
  const std::string prefix = role + "_";
  Labels labels = make_node_labels(network, sample.node);
  if (sample.node.role != Role::access_node) {
    for (const auto& [name, value] : sample.answer.metrics()) {
      families.add_value(prefix + name, "The node metric " + name, value, labels);
    }
  }
  if (sample.node.role == Role::registry && sample.get_metric("leader") > 0)
    add_shortfall_metrics(network, sample, families);
  labels.push_back({"role", role});
  families.add_value("node_up", "1 if the node answered its launcher within 1 s", sample.is_up(),
                     std::move(labels));
}

void add_service_metrics(const terminal::ServiceTotals& totals, FamilySet& families) {
  const auto to_duration_s = [](Epoch epochs) { return to_seconds(epochs * epoch_duration); };
  constexpr double epoch_s = to_seconds(epoch_duration);
  families.add_value("min_rate_user_seconds_total",
                     "Time for which minimums were admitted, summed over users",
                     totals.min_rate_user_epochs * epoch_s);
  families.add_value("unserved_user_seconds_total",
                     "Time for which grants did not carry an admitted minimum, summed over users",
                     totals.unserved_user_epochs * epoch_s);
  ClientMetric::Histogram& histogram =
      families
          .add_metric("restore_duration_seconds",
                      "Time from the loss of a minimum until grants carry it again",
                      MetricType::Histogram)
          .histogram;
  histogram.sample_sum = totals.restore_epochs * epoch_s;
  const auto& bounds = terminal::restore_bucket_epochs;
  for (std::size_t index = 0; index < totals.restore_counts.size(); ++index) {
    histogram.sample_count += totals.restore_counts[index];
    histogram.bucket.push_back(
        {histogram.sample_count, index < bounds.size() ? to_duration_s(bounds[index])
                                                       : std::numeric_limits<double>::infinity()});
  }
}

/// Unlike all other metrics, these cover every machine.
void add_cluster_metrics(const operations::ClusterState& cluster, FamilySet& families) {
  families.add_value("cluster_serving", "1 if skylease status reports that the cluster serves",
                     !operations::find_service_blocker(cluster));
  const operations::UserCounts users = operations::count_users(cluster);
  families.add_value("cluster_min_rate_users_served",
                     "Minimums that their terminals report as served", users.minimums_served);
  if (!users.are_complete) return;
  families.add_value("cluster_admitted_users", "Committed admissions", users.admitted);
  families.add_value("cluster_min_rate_users", "Committed admissions with a minimum",
                     users.minimums);
  families.add_value("cluster_min_rate_users_unknown", "Minimums that no terminal host reports",
                     users.minimums_unknown);
}

HttpResponse collect_metrics(ClusterView& view) {
  FamilySet families;
  families.add_value("run_time_seconds", "Time since run.start", view.get_time_s());
  const auto status = view.get_status_samples();
  add_cluster_metrics(make_cluster_state(view.get_network(), *status), families);
  for (const auto& [role, samples] : *status) {
    for (const NodeSample& sample : samples) {
      if (role != Role::access_node && view.is_local(sample.node))
        add_node_metrics(view.get_network(), sample, families);
    }
  }
  const auto access_nodes = view.get_access_node_metrics();
  for (const NodeSample& sample : access_nodes->samples)
    add_node_metrics(view.get_network(), sample, families);
  for (const auto& [name, value] : access_nodes->aggregates)
    families.add_value("access_node_" + name, "The aggregate of the node metric " + name, value);
  if (!view.get_nodes(Role::terminal_host).empty())
    add_service_metrics(view.get_local_timeline()->totals, families);
  return {.content_type = "text/plain; version=0.0.4; charset=utf-8",
          .body = get_http_module().serialize_metrics(families.take_families())};
}

}  // namespace

void add_metrics_routes(Router& router, ClusterView& view) {
  add_cached_route(router, "/metrics", 500ms, [&view] { return collect_metrics(view); });
}

}  // namespace skylease::api
