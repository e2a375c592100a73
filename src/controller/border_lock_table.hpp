// Mutual exclusion between the leaders of regions whose tiles can share a beam. Each pair of
// regions has one lock, which stays with its last holder (Roucairol and Carvalho's algorithm).
// See docs/admission-control.md.
#pragma once

#include <deque>
#include <map>

#include "controller/forecast_worker.hpp"
#include "controller/tile_coverage.hpp"
#include "forecast/borders.hpp"

namespace skylease::controller {

/// A grant follows the earlier requests through the forecast and carries the resulting loads, so
/// the holder of a lock knows every admission of the other region.
class BorderLockTable {
 public:
  BorderLockTable(const Environment& environment, ForecastWorker& forecast, BorderRouter& router)
      : environment_(environment),
        forecast_(forecast),
        router_(router),
        reach_(environment.network) {}

  /// Returns true if the forecast may evaluate a request in `tile` now. Otherwise queues `user`.
  bool try_acquire_locks(UserId user, TileId tile, Epoch epoch);
  /// Returns how long the oldest queued user has waited by the start of `epoch`.
  Duration get_longest_wait(Epoch epoch) const;
  bool has_ready_user() const { return !ready_users_.empty(); }
  /// Returns a queued user whose locks are held. Pass it to the forecast before `update_locks`.
  UserId take_ready_user();
  /// True if a lock for `tile` has timed out, and its region can be admitting users to an access
  /// node that covers `tile` and does not respond to this leader.
  bool may_be_partitioned(TileId tile, Epoch epoch);

  /// Call after the forecast has got the loads of `message`.
  void handle_border_loads(RegionId source, const wire::BorderLoads& message);
  /// Sends requests, receipts and grants. Requires that the forecast has the region's own loads.
  void update_locks(Epoch current_epoch);
  void handle_network_change();

 private:
  /// The state of this leader's request for one lock.
  struct Acquisition {
    /// The tiles of the grant's parts that have arrived.
    TileCoverage granted_tiles;
    std::uint64_t min_revision = std::numeric_limits<std::uint64_t>::max();  ///< Of those parts.
    std::optional<Time> unanswered_since;  ///< The first request since the last reply.
    Time next_request_time = Time::min();
    bool is_timed_out = false;
  };

  struct Peer {
    bool is_held() const { return acquisition.granted_tiles.is_complete(); }
    bool allows_admissions() const { return is_held() || acquisition.is_timed_out; }
    /// Gives up the lock, and invalidates grants in transit.
    void reset_acquisition();
    Duration get_silence(Time now) const {
      return now - acquisition.unanswered_since.value_or(now);
    }

    Term term = 0;  ///< Of its leader.
    bool has_sent_message = false;
    std::uint64_t known_revision = 0;  ///< All loads up to this revision of `term` have arrived.
    std::uint64_t request_id = 1;
    Acquisition acquisition;
    std::optional<wire::BorderLockRequest> pending_request;
    bool needs_receipt = false;
    std::uint64_t granted_request_id = 0;
  };

  /// Users that need the same locks.
  struct WaitQueue {
    Epoch start_epoch = 0;
    std::vector<UserId> users;
    std::set<TileId> unprobed_tiles;  ///< Of `users`.
  };

  const std::vector<RegionId>& get_nearby_regions(TileId tile);
  bool can_admit_beside(RegionId region, Epoch epoch);
  /// Opens the sessions that `may_be_partitioned` will need if a lock of the queue times out.
  void probe_tiles(const std::vector<RegionId>& regions, WaitQueue& queue, Epoch epoch);
  static void handle_reply(Peer& peer, const wire::BorderLoads& message);
  /// `wait_epoch` is the earliest `start_epoch` of the queues that need the lock.
  void answer_request(RegionId region, std::optional<Epoch> wait_epoch);
  void request_lock(RegionId region, Epoch wait_epoch);

  const Environment& environment_;
  ForecastWorker& forecast_;
  BorderRouter& router_;
  forecast::BeamReach reach_;
  boost::unordered_flat_map<std::uint32_t, std::vector<RegionId>> regions_by_tile_group_;
  std::map<RegionId, Peer> peers_;
  std::map<std::vector<RegionId>, WaitQueue> wait_queues_;
  std::deque<UserId> ready_users_;
  std::set<RegionId> ready_regions_;  ///< Whose locks `ready_users_` need.
};

}  // namespace skylease::controller
