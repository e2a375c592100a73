#pragma once

#include <map>
#include <mutex>
#include <set>
#include <span>
#include <vector>

#include "core/identifiers.hpp"
#include "customer/host_queries.pb.h"
#include "terminal/service_meter.hpp"

namespace skylease::api {

struct ServiceSecond {
  terminal::ServiceTotals increments;
  bool is_complete = false;  ///< Every host has measured the whole second.
};

struct ServiceTimeline {
  terminal::ServiceTotals totals;                 ///< They never decrease.
  std::map<std::int64_t, ServiceSecond> seconds;  ///< Consecutive, by their end.
};

struct HostSamples {
  NodeAddress host;
  wire::HostAnswer answer;  ///< Empty if the host is silent.
};

/// Sums the increments of each terminal host's service totals, so that neither a host's silence
/// nor its restart removes anything that has been read. Thread-safe.
class ServiceAccumulator {
 public:
  /// The timeline has no second that begins before `start`.
  explicit ServiceAccumulator(Time start);

  /// `hosts` has every terminal host, in each call. Samples that were added before are ignored.
  ServiceTimeline add_samples(std::span<const HostSamples> hosts, Time now);

 private:
  struct Second {
    terminal::ServiceTotals increments;
    /// Those of which an instance has measured the whole second. A standby has no samples.
    std::set<TerminalHostId> hosts;
  };

  void add_sample(NodeAddress host, const wire::ServiceSample& sample);

  const std::int64_t start_s_;
  std::mutex mutex_;
  std::map<NodeAddress, wire::ServiceSample> last_samples_;
  terminal::ServiceTotals totals_;
  std::map<std::int64_t, Second> seconds_;
};

}  // namespace skylease::api
