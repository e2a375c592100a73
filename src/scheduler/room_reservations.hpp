// Small floors spread over all beams, and then leave none with room for a large one. The planner
// therefore reserves the room that large minimums need next, and after the failure of any one
// access node. See journal/room-for-large-floors.md.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "scheduler/candidates.hpp"

namespace skylease::scheduler {

using BeamKey = std::pair<AccessNodeId, BeamIndex>;

/// True if the minimum of `user` needs a large floor on all `candidates`, even with all its links.
bool is_large_minimum(const UserState& user, std::span<const Candidate> candidates);

/// Computes the reservations of one instant. Call `add_user` for all large minimums, in descending
/// order of `get_part_rate_bps`.
class RoomReserver {
 public:
  /// `candidates` ignore reservations. `user` must outlive this object.
  void add_user(const UserState& user, std::span<const Candidate> candidates);
  std::map<BeamKey, RoomReservation> compute_reservations();

 private:
  /// A beam that a minimum can use for longer than a handover takes.
  struct Option {
    BeamKey beam;
    std::int64_t unit_rate_bps = 0;
    int own_units = 0;      ///< Held, or reserved for the case without a failure.
    int free_units = 0;     ///< Without a floor.
    int movable_units = 0;  ///< Of the region's floors, which include the large ones.
  };
  struct Minimum {
    const UserState* user = nullptr;
    std::vector<Option> options;
  };
  struct Beam {
    /// The floors of large minimums, each with its `get_part_rate_bps`.
    std::vector<std::pair<std::uint32_t, int>> large_floors;
    int unit_count = 0;                         ///< Reserved for the case without a failure.
    std::map<AccessNodeId, int> failure_units;  ///< Further ones, by the node that fails.
    std::uint32_t part_rate_bps = 0;
  };
  /// What a minimum can have of an option, at once and after smaller floors have moved.
  struct Offer {
    Option* option = nullptr;
    std::int64_t free_bps = 0;
    std::int64_t obtainable_bps = 0;
  };

  std::vector<Offer> list_offers(Minimum& minimum, std::optional<AccessNodeId> failed_node);
  /// Selects the offers that need the fewest moves. Returns none if the minimum cannot fit.
  static std::vector<Offer> select_offers(std::vector<Offer> offers, const ServiceTerms& terms);
  /// Returns the access nodes on which the minimum then has units.
  std::vector<AccessNodeId> reserve_room(Minimum& minimum, std::optional<AccessNodeId> failed_node);

  std::vector<Minimum> minimums_;
  std::map<BeamKey, Beam> beams_;
};

}  // namespace skylease::scheduler
