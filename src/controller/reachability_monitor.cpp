#include "controller/reachability_monitor.hpp"

#include "core/timing.hpp"

namespace skylease::controller {

bool ReachabilityMonitor::add_unserved_node(const UnservedNodeEvidence& evidence, Time now) {
  std::erase_if(observations_, [&](const auto& entry) {
    return now - entry.second.last > backoff_factor_ * reachability_lifetime;
  });
  // A new leader's unanswered fences are the same evidence as an earlier Hello.
  const Time first = now - start_time_ < reachability_lifetime ? start_time_ : now;
  Observation& observation =
      observations_.try_emplace(evidence.node, Observation{first, now}).first->second;
  // A terminal without service cannot wait for the margins against a merely slow node.
  const Duration margin = evidence.is_urgent ? 0ms : node_reply_timeout;
  if (evidence.last_reply_time > observation.first - margin) observation.first = now;
  observation.last = now;
  const auto responsive_count = static_cast<int>(evidence.responsive_count);
  const bool is_congested = evidence.has_late_replies && responsive_count > 0;
  const Duration min_duration =
      std::max(is_congested ? node_reply_timeout + margin : min_unserved_duration,
               responsive_count * backoff_factor_ * duration_per_responsive_node);
  // The previous leader may be cut off from other nodes, so it returns only for a majority, or for
  // a terminal without service. Their leases outlast its term.
  const bool is_overdue = evidence.is_urgent && now >= start_time_ + first_plans_duration;
  return evidence.follower_reaches_node && now - observation.first >= min_duration &&
         (!evidence.follower_just_led || is_overdue ||
          observations_.size() > evidence.responsive_count);
}

}  // namespace skylease::controller
