// Moves a leadership from a loaded or slow machine to a replica on a better one.
// See docs/scaling.md.
#pragma once

#include <map>
#include <optional>

#include "core/node.hpp"
#include "core/timing.hpp"

namespace skylease::controller {

/// Decides from one sample per `load_sample_interval`. It sends nothing itself.
class LeaderBalancer {
 public:
  /// `seed` differs between the replicas of a machine, so that their leaderships leave one by one.
  explicit LeaderBalancer(std::uint64_t seed);

  void add_follower_sample(std::size_t member_index, double unavailable_share, Time now);
  /// Returns the member that should take over now, if any. `is_busy` postpones that for a while.
  std::optional<std::size_t> add_leader_sample(const MachineLoad& load, bool is_busy, Time now);
  /// Call it while this replica does not lead.
  void clear_samples() { followers_.clear(); }
  /// Starts a backoff, which doubles if the leadership has returned since a recent transfer.
  void record_transfer(Time now);

 private:
  struct Follower {
    double unavailable_share = 0;
    Time sample_time{};
    int better_sample_count = 0;  ///< In a row.
  };

  int required_sample_count_;
  std::map<std::size_t, Follower> followers_;
  Duration backoff_{};
  Time backoff_end_ = Time::min();
};

}  // namespace skylease::controller
