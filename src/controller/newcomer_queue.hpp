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
  bool is_empty() const { return due_users_.empty(); }

  void push_user(UserId user, TileId tile, Epoch epoch) {
    if (is_empty()) {
      due_epoch_ = epoch;
      return due_users_.push_back(user);
    }
    const auto [entry, inserted] = users_by_tile_.try_emplace(tile);
    if (inserted) tiles_.push_back({tile, epoch});
    entry->second.push_back(user);
  }

  UserId get_next_user() const { return due_users_.front(); }
  /// Returns for how long the first user of the next user's tile has waited in `epoch`, or 0.
  Epoch get_wait_epochs(Epoch epoch) const { return is_empty() ? 0 : epoch - due_epoch_; }
  /// Returns the user that leaves `distance` positions after the next, if that is known already.
  std::optional<UserId> find_later_user(std::size_t distance) const {
    return distance < due_users_.size() ? std::optional(due_users_[distance]) : std::nullopt;
  }

  void pop_user() {
    due_users_.pop_front();
    if (!due_users_.empty() || tiles_.empty()) return;
    const auto entry = users_by_tile_.find(tiles_.front().tile);
    due_epoch_ = tiles_.front().first_epoch;
    due_users_.assign(entry->second.begin(), entry->second.end());
    users_by_tile_.erase(entry);
    tiles_.pop_front();
  }

 private:
  struct WaitingTile {
    TileId tile{};
    Epoch first_epoch = 0;
  };

  std::deque<UserId> due_users_;
  Epoch due_epoch_ = 0;  ///< When the first of the `due_users_` arrived.
  std::deque<WaitingTile> tiles_;
  boost::unordered_flat_map<TileId, std::vector<UserId>> users_by_tile_;
};

}  // namespace skylease::controller
