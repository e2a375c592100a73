#include "api/access_node_aggregator.hpp"

namespace skylease::api {

const std::map<std::string, double>& AccessNodeAggregator::add_samples(
    const std::vector<NodeSample>& samples) {
  for (auto& [name, aggregate] : aggregates_) {
    if (!name.ends_with("_total")) aggregate = 0;
  }
  for (const NodeSample& sample : samples) {
    for (const auto& [name, value] : sample.answer.metrics())
      add_value(name, sample.node.index, value);
  }
  return aggregates_;
}

void AccessNodeAggregator::add_value(const std::string& name, std::size_t node_index,
                                     double value) {
  if (name == "active_gateway") return;  // An identifier has no aggregate.
  double& aggregate = aggregates_[name];
  if (name.ends_with("_total")) {
    // Summing increases keeps the counter monotonic when a node dies or restarts.
    std::vector<double>& last_counts = last_counts_[name];
    if (last_counts.size() <= node_index) last_counts.resize(node_index + 1);
    const double last_count = std::exchange(last_counts[node_index], value);
    aggregate += value < last_count ? value : value - last_count;
  } else if (name.ends_with("_seconds")) {
    aggregate = std::max(aggregate, std::abs(value));
  } else {
    aggregate += value;
  }
}

}  // namespace skylease::api
