#pragma once

#include <boost/container/flat_set.hpp>

#include "access_node/host_router.hpp"

namespace skylease::access_node {

/// The terminal hosts that have stopped acknowledging maps. Leaders move no best-effort traffic of
/// theirs to this node. A host stays listed after its last link has ended, so probes replace maps.
class UnreachableHosts {
 public:
  static constexpr Duration probe_interval = 500ms;
  /// Their list fits a segment without a payload.
  static constexpr std::size_t max_host_count = 256;

  void add_host(TerminalHostId host) {
    if (hosts_.size() < max_host_count) hosts_.insert(host);
  }
  /// Call when the assigned instance of `host` has replied to a message, or has changed.
  void remove_host(TerminalHostId host) { hosts_.erase(host); }
  const boost::container::flat_set<TerminalHostId>& get_hosts() const { return hosts_; }

  /// Asks each host for its time, at most once per `probe_interval`. The clock ignores the
  /// responses, because it has not sent their requests.
  void probe_hosts(const HostRouter& router, Time now) {
    if (hosts_.empty() || now < next_probe_time_) return;
    next_probe_time_ = now + probe_interval;
    wire::Message message;
    message.mutable_time_request();
    for (const TerminalHostId host : hosts_) router.send_message(host, message);
  }

 private:
  boost::container::flat_set<TerminalHostId> hosts_;
  Time next_probe_time_ = Time::min();
};

}  // namespace skylease::access_node
