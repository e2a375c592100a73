#pragma once

#include <functional>
#include <span>
#include <vector>

#include "core/prefetch.hpp"
#include "terminal/review_queue.hpp"
#include "terminal/terminal.hpp"

namespace skylease::terminal {

/// Stores the terminals of one host, at fixed addresses. Every `user` argument must belong to the
/// host, except that of `contains_user`.
class TerminalTable {
 public:
  TerminalTable(UserRange users, const Radio& radio, const ReviewQueue& reviews)
      : radio_(radio), reviews_(reviews), users_(users), terminals_(users.user_count) {
    for (std::uint32_t index = 0; index < users.user_count; ++index) {
      terminals_[index].user = users.get_user(index);
    }
  }

  UserRange get_users() const { return users_; }
  std::uint32_t get_index(UserId user) const { return users_.get_index(user); }
  bool contains_user(UserId user) const { return get_index(user) < users_.user_count; }
  Terminal& get_terminal(UserId user) { return terminals_[get_index(user)]; }
  const Terminal& get_terminal(UserId user) const { return terminals_.at(get_index(user)); }
  std::span<Terminal> get_terminals() { return terminals_; }
  std::span<const Terminal> get_terminals() const { return terminals_; }

  /// Overlaps the cache misses of the terminals `get_user(row)`, which would otherwise be serial.
  template <typename Rows, typename UserGetter = std::identity>
  void prefetch_terminals(const Rows& rows, UserGetter get_user = {}) {
    for (const auto& row : rows) {
      prefetch_object(get_terminal(std::invoke(get_user, row)));
      reviews_.prefetch_user(std::invoke(get_user, row));
    }
    for (const auto& row : rows) radio_.prefetch_user(std::invoke(get_user, row));
    for (const auto& row : rows) {
      for (const Link& link : get_terminal(std::invoke(get_user, row)).links) prefetch_object(link);
    }
  }

 private:
  const Radio& radio_;
  const ReviewQueue& reviews_;
  UserRange users_;
  std::vector<Terminal> terminals_;
};

}  // namespace skylease::terminal
