#include "controller/leader_balancer.hpp"

#include <algorithm>

#include "core/random.hpp"
#include "core/timing.hpp"

namespace skylease::controller {
namespace {

/// After a transfer, the successor's machine must still have this much more capacity available.
constexpr double min_share_difference = 0.15;
/// A rising load cannot look like that difference for this long to two replicas on one machine.
constexpr int min_sample_count = 7;
constexpr int max_sample_count = 14;
/// A transfer discards the undecided requests, so a busy leader waits for its burst to end.
constexpr int busy_sample_count = 20;

}  // namespace

LeaderBalancer::LeaderBalancer(std::uint64_t seed)
    : required_sample_count_(
          min_sample_count +
          static_cast<int>(mix_bits(seed) % (max_sample_count - min_sample_count + 1))) {}

void LeaderBalancer::add_follower_sample(std::size_t member_index, double unavailable_share,
                                         Time now) {
  Follower& follower = followers_[member_index];
  follower.unavailable_share = unavailable_share;
  follower.sample_time = now;
}

std::optional<std::size_t> LeaderBalancer::add_leader_sample(const MachineLoad& load, bool is_busy,
                                                             Time now) {
  // The leader's own load leaves one machine and is added to the other.
  const double max_share = load.unavailable_share - 2 * load.own_share - min_share_difference;
  const int sample_count = required_sample_count_ + (is_busy ? busy_sample_count : 0);
  std::optional<std::size_t> successor;
  double best_share = max_share;
  for (auto& [index, follower] : followers_) {
    const bool is_better =
        now < follower.sample_time + sample_lifetime && follower.unavailable_share < max_share;
    follower.better_sample_count = is_better ? follower.better_sample_count + 1 : 0;
    if (follower.better_sample_count >= sample_count && follower.unavailable_share < best_share) {
      successor = index;
      best_share = follower.unavailable_share;
    }
  }
  return now >= backoff_end_ ? successor : std::nullopt;
}

void LeaderBalancer::record_transfer(Time now) {
  backoff_ = now < backoff_end_ + backoff_ ? std::min(2 * backoff_, max_backoff) : min_backoff;
  backoff_end_ = now + backoff_;
}

}  // namespace skylease::controller
