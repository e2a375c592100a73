#pragma once

#include <map>
#include <vector>

#include "access_node/host_router.hpp"
#include "protocol/rows.hpp"

namespace skylease::access_node {

/// Answers overdue requests with `commit_timeout` if no replica of their region replies. Like a
/// follower's, that answer decides nothing.
class TimeoutResponder {
 public:
  /// Any replica answers an overdue request within a round trip.
  static constexpr Duration replica_silence_timeout = 1s;

  TimeoutResponder(const Identity& self, const HostRouter& router) : self_(self), router_(router) {}

  /// Stores the overdue requests of `uplink`, whose region and terminal host are valid.
  void add_requests(const wire::Uplink& uplink);
  /// Call for each `Downlink` from a replica of `region`.
  void cancel_requests(RegionId region) { batches_.erase(region); }
  void send_due_answers();
  bool is_idle() const { return batches_.empty(); }

 private:
  struct Batch {
    Time due_time{};
    TerminalHostId host{};
    std::vector<OverdueRequest> requests;
  };

  void send_answers(RegionId region, const Batch& batch) const;

  Identity self_;
  const HostRouter& router_;
  std::map<RegionId, std::vector<Batch>> batches_;  ///< Each is non-empty.
};

}  // namespace skylease::access_node
