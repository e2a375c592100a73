#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <utility>
#include <vector>

#include "terminal/terminal.hpp"

namespace skylease::terminal {

using BatchNumber = std::uint64_t;

/// Collects the users whose stored state has changed into numbered batches, for an application that
/// saves them. One batch is open. See journal/terminal-durability.md.
class ChangeTracker {
 public:
  explicit ChangeTracker(UserRange users) : users_(users) { extend_users(users.user_count); }

  void extend_users(std::uint32_t user_count) {
    users_.user_count = user_count;
    is_open_.resize(user_count);
    has_changed_.resize(user_count);
  }
  void mark_changed(UserId user) {
    const std::uint32_t index = users_.get_index(user);
    if (is_open_[index]) return;
    is_open_[index] = true;
    has_changed_[index] = true;
    open_users_.push_back(user);
  }
  /// Call if the application saves the batches.
  void enable_saving() { is_saving_ = true; }
  /// Makes `user` send its request only once its sequence number and region are saved.
  void require_save(UserId user) {
    if (is_saving_) awaited_batches_[user] = last_required_batch_ = open_batch_;
  }
  bool is_request_blocked(UserId user) const { return awaited_batches_.contains(user); }
  bool has_blocked_requests() const { return !is_saved(last_required_batch_); }

  /// Returns the users of the open batch, and opens the next.
  std::vector<UserId> close_batch() {
    ++open_batch_;
    for (const UserId user : open_users_) is_open_[users_.get_index(user)] = false;
    return std::exchange(open_users_, {});
  }
  /// Call once the users of all closed batches are durable.
  void confirm_closed_batches() {
    saved_batch_ = open_batch_ - 1;
    erase_if(awaited_batches_, [this](const auto& entry) { return is_saved(entry.second); });
  }
  /// Returns the users of all batches so far.
  std::vector<UserId> list_changed_users() const {
    std::vector<UserId> users;
    for (std::uint32_t index = 0; index < users_.user_count; ++index) {
      if (has_changed_[index]) users.push_back(users_.get_user(index));
    }
    return users;
  }
  bool is_saved(BatchNumber batch) const { return batch <= saved_batch_; }
  bool has_unsaved_changes() const { return !open_users_.empty() || !is_saved(open_batch_ - 1); }

 private:
  UserRange users_;
  /// These two are by user. With one bit each, they stay in the cache.
  std::vector<bool> is_open_;
  std::vector<bool> has_changed_;
  std::vector<UserId> open_users_;
  boost::unordered_flat_map<UserId, BatchNumber> awaited_batches_;  ///< Of `require_save`.
  bool is_saving_ = false;
  BatchNumber last_required_batch_ = 0;
  BatchNumber saved_batch_ = 0;
  BatchNumber open_batch_ = 1;
};

}  // namespace skylease::terminal
