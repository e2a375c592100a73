#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <optional>
#include <vector>

#include "core/identifiers.hpp"
#include "core/time.hpp"

namespace skylease::controller {

/// Users that await a decision. A tile's users leave together, in order of arrival, when the first
/// of them is due. In a burst, every later stage then finds the tile's data and the neighbouring
/// users in the cache.
class NewcomerQueue {
 public:
  bool is_empty() const { return groups_.empty(); }

  void push_user(UserId user, TileId tile, Epoch epoch) {
    if (is_empty()) return groups_.push_back({tile, epoch, {user}});
    Group*& group = open_groups_[tile];
    if (!group) group = &groups_.emplace_back(Group{tile, epoch});
    group->users.push_back(user);
  }

  UserId get_next_user() const { return groups_.front().users[next_index_]; }
  /// Returns for how long the first user of the next user's tile has waited in `epoch`, or 0.
  Epoch get_wait_epochs(Epoch epoch) const {
    return is_empty() ? 0 : epoch - groups_.front().first_epoch;
  }
  /// Returns the user that leaves `distance` positions after the next, unless others arrive.
  std::optional<UserId> find_later_user(std::size_t distance) const {
    distance += next_index_;
    for (const Group& group : groups_) {
      if (distance < group.users.size()) return group.users[distance];
      distance -= group.users.size();
    }
    return std::nullopt;
  }

  void pop_user() {
    if (++next_index_ < groups_.front().users.size()) return;
    next_index_ = 0;
    groups_.pop_front();
    if (!is_empty()) open_groups_.erase(groups_.front().tile);
  }

 private:
  struct Group {
    TileId tile{};
    Epoch first_epoch = 0;
    std::vector<UserId> users;
  };

  std::deque<Group> groups_;
  std::size_t next_index_ = 0;                             ///< In the first group.
  boost::unordered_flat_map<TileId, Group*> open_groups_;  ///< All but the first.
};

}  // namespace skylease::controller
