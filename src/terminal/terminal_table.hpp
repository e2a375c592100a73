#pragma once

#include <functional>
#include <span>
#include <vector>

#include "core/errors.hpp"
#include "core/prefetch.hpp"
#include "terminal/review_queue.hpp"
#include "terminal/terminal.hpp"

namespace skylease::terminal {

/// Stores the terminals of one host, at fixed addresses. Every `user` argument must belong to the
/// host, except that of `contains_user`.
class TerminalTable {
 public:
  /// `max_user_count` costs only address space.
  TerminalTable(UserRange users, std::uint32_t max_user_count, const Radio& radio,
                const ReviewQueue& reviews)
      : radio_(radio), reviews_(reviews), users_{users.first_user, 0} {
    terminals_.reserve(max_user_count);
    extend_users(users.user_count);
  }

  void extend_users(std::uint32_t user_count) {
    SKYLEASE_ASSERT(user_count <= terminals_.capacity());
    while (users_.user_count < user_count)
      terminals_.emplace_back().user = users_.get_user(users_.user_count++);
  }
  UserRange get_users() const { return users_; }
  std::uint32_t get_index(UserId user) const { return users_.get_index(user); }
  bool contains_user(UserId user) const { return get_index(user) < users_.user_count; }
  Terminal& get_terminal(UserId user) { return terminals_[get_index(user)]; }
  const Terminal& get_terminal(UserId user) const { return terminals_.at(get_index(user)); }
  std::span<Terminal> get_terminals() { return terminals_; }
  std::span<const Terminal> get_terminals() const { return terminals_; }

  void prefetch_terminal(UserId user) const {
    prefetch_object(terminals_[get_index(user)]);
    reviews_.prefetch_user(user);
  }
  /// Overlaps the cache misses of the terminals `get_user(row)`, which would otherwise be serial.
  template <typename Rows, typename UserGetter = std::identity>
  void prefetch_terminals(const Rows& rows, UserGetter get_user = {}) {
    for (const auto& row : rows) prefetch_terminal(std::invoke(get_user, row));
    for (const auto& row : rows) radio_.prefetch_user(std::invoke(get_user, row));
    for (const auto& row : rows) {
      for (const Link& link : get_terminal(std::invoke(get_user, row)).links) prefetch_object(link);
    }
  }

  /// Calls `visit(terminal)` for each of `users`, with the prefetching of `prefetch_terminals`.
  void visit_terminals(const auto& users, const auto& visit) {
    visit_groups(users, visit, [&](const auto& group) { prefetch_terminals(group); });
  }
  /// The same for a `visit` that reads only the demand, and can schedule a review.
  void visit_demands(const auto& users, const auto& visit) {
    visit_groups(users, visit, [&](const auto& group) {
      for (const UserId user : group) {
        prefetch_object(get_terminal(user).demand_bps);
        reviews_.prefetch_user(user);
      }
    });
  }

 private:
  void visit_groups(const auto& users, const auto& visit, const auto& prefetch_group) {
    constexpr std::size_t group_size = 16;
    for (auto next = users.begin(); next != users.end();) {
      boost::container::static_vector<UserId, group_size> group;
      for (; next != users.end() && group.size() < group_size; ++next) group.push_back(*next);
      prefetch_group(group);
      for (const UserId user : group) visit(get_terminal(user));
    }
  }

  const Radio& radio_;
  const ReviewQueue& reviews_;
  UserRange users_;
  std::vector<Terminal> terminals_;
};

}  // namespace skylease::terminal
