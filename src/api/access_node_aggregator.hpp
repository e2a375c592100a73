#pragma once

#include <map>
#include <unordered_map>
#include <vector>

#include "api/node_sample.hpp"

namespace skylease::api {

/// One series per access node and metric would make 50,000 series at full size.
class AccessNodeAggregator {
 public:
  /// Returns the aggregate of each metric. No sample may be older than one of an earlier call.
  const std::map<std::string, double>& add_samples(const std::vector<NodeSample>& samples);

 private:
  void add_value(const std::string& name, std::size_t node_index, double value);

  std::map<std::string, double> aggregates_;
  std::unordered_map<std::string, std::vector<double>> last_counts_;  ///< By counter and node.
};

}  // namespace skylease::api
