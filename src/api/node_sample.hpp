#pragma once

#include <string>

#include "core/identifiers.hpp"
#include "runtime/launcher.pb.h"

namespace skylease::api {

struct NodeSample {
  NodeAddress node;
  wire::NodeAnswer answer;

  bool is_up() const { return !answer.metrics().empty() || !answer.occupied_units().empty(); }
  /// Returns 0 if the node did not report the metric.
  double get_metric(const std::string& name) const {
    const auto entry = answer.metrics().find(name);
    return entry == answer.metrics().end() ? 0 : entry->second;
  }
};

}  // namespace skylease::api
