#pragma once

#include "core/node.hpp"
#include "rpc/clock_offset.hpp"

namespace skylease::registry {

/// Cluster time, as the regions' leaders state it in their calls. They lead only with a confirmed
/// clock, whereas this node's clock can be wrong by any constant.
class ClusterClock {
 public:
  explicit ClusterClock(NodeContext& context) : context_(context) {}

  void observe_epoch(Epoch epoch) {
    offset_.add_sample(get_epoch_start(epoch), context_.get_time());
  }
  /// Until then, `get_time` reads this node's clock, by which nothing may expire.
  bool is_confirmed() const { return offset_.get_lower_bound().has_value(); }
  /// Can step in either direction, and so is not for timeouts.
  Time get_time() const {
    const Duration offset = offset_.get_lower_bound().value_or(0us);
    return context_.get_time() + (std::chrono::abs(offset) > max_sample_error ? offset : 0us);
  }

 private:
  /// Covers an epoch, a delay and the error of a confirmed clock.
  static constexpr Duration max_sample_error = 1s;

  NodeContext& context_;
  rpc::ClockOffset offset_;
};

}  // namespace skylease::registry
