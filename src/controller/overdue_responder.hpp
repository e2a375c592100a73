#pragma once

#include "controller/environment.hpp"
#include "controller/timeout_backoff.hpp"
#include "core/random.hpp"
#include "protocol/epoch_clock.hpp"

namespace skylease::controller {

class Leadership;

/// Answers overdue requests on arrival, in every Raft role. It needs no quorum, disk or queue, and
/// changes no admission. See journal/overdue-requests.md.
class OverdueResponder {
 public:
  OverdueResponder(Environment& environment, const EpochClock& clock)
      : environment_(environment), clock_(clock), random_(environment.context.draw_random()) {}

  /// Returns false if `uplink` is malformed. `leadership` is null on a follower.
  bool handle_uplink(AccessNodeId node, GatewayId gateway, const wire::Uplink& uplink,
                     const Leadership* leadership);

 private:
  std::optional<Answer> find_answer(const OverdueRequest& request, const Leadership* leadership);

  Environment& environment_;
  const EpochClock& clock_;
  Random random_;
  TimeoutBackoff backoff_;
};

}  // namespace skylease::controller
