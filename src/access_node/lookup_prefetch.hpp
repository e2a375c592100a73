// An access node's hash tables are cold when it wakes, and a user's entry in each is a cache miss.
#pragma once

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <functional>
#include <span>

#include "core/identifiers.hpp"

namespace skylease::access_node {

/// Loads the entries of `users`. The lookups are independent, so the processor overlaps them.
template <typename Table>
void prefetch_entries(const Table& table, std::span<const UserId> users) {
  for (const UserId user : users) asm volatile("" : : "r"(table.contains(user)));
}

/// Calls `visit(row)` for each of `rows`, after `owner.prefetch_users` for a group of their users.
template <typename Owner, typename Rows, typename UserGetter, typename Visitor>
void visit_prefetched(const Owner& owner, const Rows& rows, UserGetter get_user, Visitor visit) {
  constexpr std::size_t group_size = 32;
  for (std::span rest(rows); !rest.empty();) {
    const auto group = rest.first(std::min(rest.size(), group_size));
    rest = rest.subspan(group.size());
    boost::container::static_vector<UserId, group_size> users;
    for (const auto& row : group) users.push_back(std::invoke(get_user, row));
    owner.prefetch_users({users.data(), users.size()});
    for (const auto& row : group) visit(row);
  }
}

}  // namespace skylease::access_node
