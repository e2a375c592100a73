#pragma once

#include "controller/environment.hpp"
#include "core/random.hpp"

namespace skylease::controller {

/// Answers overdue requests on arrival, in every Raft role. It needs no quorum, disk or queue, and
/// changes no state. See docs/admission.md.
class OverdueResponder {
 public:
  explicit OverdueResponder(Environment& environment)
      : environment_(environment), random_(environment.context.draw_random()) {}

  /// Returns false if `uplink` is malformed.
  bool handle_uplink(AccessNodeId node, GatewayId gateway, const wire::Uplink& uplink);

 private:
  std::optional<Answer> find_answer(const OverdueRequest& request);

  Environment& environment_;
  Random random_;
};

}  // namespace skylease::controller
