#pragma once

#include <array>
#include <span>
#include <vector>

#include "access_node/identity.hpp"
#include "access_node/link_table.hpp"
#include "core/timing.hpp"
#include "protocol/user_group.hpp"

namespace skylease::access_node {

struct GroupGrant {
  TerminalHostId host{};
  wire::GroupGrant row;
};

/// Gives each user of a group request two *turns*: one unit for one epoch, and again
/// `grant_confirmation_epochs` later, because a cut that is not detected yet can void the first.
///
/// A turn is a unit that placement has left free in that map. It changes no link and needs no
/// quarantine. Each epoch is `reserve_units`, `LinkTable::place_epoch` and `take_grants`.
class GroupScheduler {
 public:
  GroupScheduler(const Identity& self, LinkTable& links)
      : self_(self), links_(links), reserved_counts_(links.get_floors().get_beam_count()) {}

  /// Returns false, and changes nothing, if `request` is malformed.
  bool handle_request(TerminalHostId host, const wire::GroupRequest& request);
  /// Makes shares leave units for the due turns: at most half of those outside floors.
  void reserve_units();
  /// Returns the grants of the map that has `changes`, in ascending order of hosts.
  std::vector<GroupGrant> take_grants(std::span<const GrantChange> changes);
  std::uint64_t get_turn_count() const { return turn_count_; }

 private:
  struct Turn {
    UserId user{};
    BeamIndex beam = 0;
    bool is_repeat = false;
    std::uint8_t missed_map_count = 0;
  };

  /// Queues the repeat of a granted `turn`, or retries one that the map omits.
  void reschedule_turn(Turn turn, bool is_granted);

  Identity self_;
  LinkTable& links_;
  std::vector<Turn> due_turns_;
  /// A ring by map. The element at `repeat_index_` is due next.
  std::array<std::vector<Turn>, grant_confirmation_epochs> repeats_;
  std::size_t repeat_index_ = 0;
  /// By beam. Each change moves many shares, so the count falls only after the last repeat.
  std::vector<int> reserved_counts_;
  std::uint64_t turn_count_ = 0;
};

}  // namespace skylease::access_node
