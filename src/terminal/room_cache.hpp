#pragma once

#include <boost/container/flat_set.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <optional>
#include <vector>

#include "protocol/backhaul_room.hpp"
#include "protocol/claim_rows.hpp"
#include "protocol/messages.pb.h"
#include "terminal/host_clock.hpp"
#include "terminal/round_trip_table.hpp"

namespace skylease::terminal {

/// What an access node last said about the floors of one beam.
struct BeamRoom {
  int free_units = 0;
  std::vector<RankedUnits> lowest_ranks;
  std::vector<RegionId> fenced_regions;
  bool is_draining = false;
  bool is_reassignable = false;
};

struct RoomQuery {
  BeamMask beam_mask = 0;
  BeamMask waiting_beam_mask = 0;  ///< The beams that a suspended minimum could use.
  boost::container::flat_set<RegionId> regions;
};

/// The rooms of the beams that a host's terminals search, less the claims that are in flight.
class RoomCache {
 public:
  explicit RoomCache(const HostClock& clock) : clock_(clock) {}

  /// Keeps rooms until a review that waits for `delay` after its query has read them.
  void set_review_delay(Duration delay) {
    lifetime_ = std::max(room_lifetime, 2 * (delay + room_query_interval));
    max_lifetime_ = std::max(max_lifetime_, lifetime_);
  }
  /// Returns null unless the node has answered recently. The result is valid until the next call
  /// that is not const.
  const BeamRoom* find_room(AccessNodeId node, BeamIndex beam) const;
  /// Returns null for a node without a limit. The result is valid like that of `find_room`.
  const BackhaulRoom* find_backhaul_room(AccessNodeId node) const {
    const auto entry = backhaul_rooms_.find(node);
    return entry == backhaul_rooms_.end() ? nullptr : &entry->second;
  }
  /// Returns the units of the claims that the room does not count yet.
  int get_claimed_units(AccessNodeId node, BeamIndex beam) const;
  /// Queues a query if one is due. Returns true while the first answer can still be in flight.
  bool refresh_room(AccessNodeId node, BeamIndex beam, RegionId region);
  void request_room(AccessNodeId node, BeamIndex beam, RegionId region);
  /// Makes the next queries say that a suspended minimum could use the beam.
  void note_waiter(AccessNodeId node, BeamIndex beam) {
    entries_[{node, beam}].waiter_time = clock_.get_time();
  }
  /// `unit_count` is negative for a release.
  void add_claim(AccessNodeId node, BeamIndex beam, int unit_count, Time request_time);
  /// Returns false if `reply` is malformed.
  bool apply_reply(AccessNodeId node, const wire::ClaimReply& reply);

  RoundTripTable& get_round_trips() { return round_trips_; }
  bool has_queries() const { return !queries_.empty(); }
  std::map<AccessNodeId, RoomQuery> take_queries();
  /// Rises whenever a room appears or its free units change.
  std::uint64_t get_revision() const { return revision_; }

 private:
  struct Entry {
    BeamRoom room;
    Time reply_time = initial_time;
    Time first_query_time = initial_time;  ///< Of the current series of queries.
    Time last_query_time = initial_time;
    Time waiter_time = initial_time;
    std::map<Time, int> claimed_units;  ///< By request time.
  };

  const HostClock& clock_;
  boost::unordered_flat_map<std::pair<AccessNodeId, BeamIndex>, Entry> entries_;
  std::map<AccessNodeId, BackhaulRoom> backhaul_rooms_;  ///< As recent as the rooms of the node.
  std::map<AccessNodeId, RoomQuery> queries_;
  RoundTripTable round_trips_;
  std::uint64_t revision_ = 0;
  Duration lifetime_ = room_lifetime;
  Duration max_lifetime_ = room_lifetime;  ///< Since the last cleanup.
  Time next_cleanup_ = initial_time;
};

}  // namespace skylease::terminal
