#pragma once

#include <boost/container/static_vector.hpp>
#include <functional>
#include <memory>
#include <ranges>
#include <span>
#include <utility>
#include <vector>

#include "core/errors.hpp"
#include "core/prefetch.hpp"
#include "terminal/review_queue.hpp"
#include "terminal/terminal.hpp"

namespace skylease::terminal {

/// Stores the terminals of one host, at fixed addresses. Every `user` argument must belong to the
/// host, except those of `contains_user` and `may_contain_user`.
///
/// The initial users are contiguous. Any other has a terminal only from its first mutable access
/// until `free_terminal`, and otherwise reads as inactive.
class TerminalTable {
  auto get_allocated_indexes() const {
    return std::views::iota(0U, users_.user_count) |
           std::views::filter(
               [this](std::uint32_t index) { return find_terminal(index) != nullptr; });
  }

 public:
  TerminalTable(UserRange users, std::uint32_t max_user_count, const Radio& radio,
                const ReviewQueue& reviews)
      : radio_(radio),
        reviews_(reviews),
        users_(users),
        max_user_count_(max_user_count),
        initial_terminals_(users.user_count) {
    for (std::uint32_t index = 0; index < users.user_count; ++index)
      initial_terminals_[index].user = users.get_user(index);
  }

  void extend_users(std::uint32_t user_count) {
    SKYLEASE_ASSERT(user_count >= users_.user_count && user_count <= max_user_count_);
    users_.user_count = user_count;
    added_terminals_.resize(user_count - initial_terminals_.size());
  }
  UserRange get_users() const { return users_; }
  std::uint32_t get_index(UserId user) const { return users_.get_index(user); }
  bool contains_user(UserId user) const { return get_index(user) < users_.user_count; }
  /// True also if `extend_users` has not reached `user`.
  bool may_contain_user(UserId user) const { return get_index(user) < max_user_count_; }
  Terminal& get_terminal(UserId user) {
    const std::uint32_t index = get_index(user);
    if (index < initial_terminals_.size()) return initial_terminals_[index];
    std::unique_ptr<Terminal>& terminal = added_terminals_[index - initial_terminals_.size()];
    if (!terminal) {
      terminal = std::make_unique<Terminal>();
      terminal->user = allocated_users_.emplace_back(user);
    }
    return *terminal;
  }
  /// The `user` member of the result is invalid if the terminal is not allocated.
  const Terminal& get_terminal(UserId user) const {
    const Terminal* const terminal = find_terminal(get_index(user));
    return terminal == nullptr ? inactive_terminal : *terminal;
  }
  /// Returns the allocated terminals, in the order of their users.
  auto get_terminals() const {
    return get_allocated_indexes() |
           std::views::transform(
               [this](std::uint32_t index) -> const Terminal& { return *find_terminal(index); });
  }
  auto get_terminals() {
    return get_allocated_indexes() |
           std::views::transform([this](std::uint32_t index) -> Terminal& {
             return get_terminal(users_.get_user(index));
           });
  }
  /// `user` must not be an initial user.
  void free_terminal(UserId user) {
    added_terminals_.at(get_index(user) - initial_terminals_.size()).reset();
  }
  /// Returns the users whose terminals were allocated since the last call.
  std::vector<UserId> take_allocated_users() { return std::exchange(allocated_users_, {}); }

  void prefetch_terminal(UserId user) const {
    prefetch_object(get_terminal(user));
    reviews_.prefetch_user(user);
    radio_.prefetch_antenna(user);
  }
  /// Overlaps the cache misses of the terminals `get_user(row)`, which would otherwise be serial.
  template <typename Rows, typename UserGetter = std::identity>
  void prefetch_terminals(const Rows& rows, UserGetter get_user = {}) {
    for (const auto& row : rows) prefetch_terminal(std::invoke(get_user, row));
    for (const auto& row : rows) radio_.prefetch_user(std::invoke(get_user, row));
  }

  /// The same for `users` whose signal from `node` is needed, but not their links.
  void prefetch_receivers(std::span<const UserId> users, AccessNodeId node) const {
    for (const UserId user : users) {
      radio_.prefetch_antenna(user);
      prefetch_object(get_terminal(user).admission);
      prefetch_object(get_terminal(user).report);
    }
    for (const UserId user : users) radio_.prefetch_user(user);
    for (const UserId user : users) radio_.prefetch_link(user, node, /*needs_cqi=*/false);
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
  static inline const Terminal inactive_terminal{};

  const Terminal* find_terminal(std::uint32_t index) const {
    return index < initial_terminals_.size()
               ? &initial_terminals_[index]
               : added_terminals_.at(index - initial_terminals_.size()).get();
  }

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
  std::uint32_t max_user_count_;
  std::vector<Terminal> initial_terminals_;
  std::vector<std::unique_ptr<Terminal>> added_terminals_;
  std::vector<UserId> allocated_users_;
};

}  // namespace skylease::terminal
