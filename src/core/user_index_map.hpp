#pragma once

#include <array>
#include <memory>
#include <optional>
#include <vector>

#include "core/identifiers.hpp"

namespace skylease {

/// Maps users to the indexes of a dense table. Neighbouring users have neighbouring identifiers, so
/// a region fills few pages, and a lookup costs one cache miss where a hash table costs two.
class UserIndexMap {
 public:
  std::optional<std::uint32_t> find_index(UserId user) const {
    const std::uint32_t* slot = find_slot(user);
    return slot && *slot != 0 ? std::optional(*slot - 1) : std::nullopt;
  }
  void prefetch_index(UserId user) const { __builtin_prefetch(find_slot(user)); }

  /// Returns the users that have an index, in ascending order.
  std::vector<UserId> list_users() const {
    std::vector<UserId> users;
    for (std::size_t page = 0; page < pages_.size(); ++page) {
      for (std::size_t offset = 0; pages_[page] && offset < page_size; ++offset) {
        if ((*pages_[page])[offset] != 0) users.push_back(to_id<UserId>(page * page_size + offset));
      }
    }
    return users;
  }

  void set_index(UserId user, std::uint32_t index) { get_slot(user) = index + 1; }
  void erase_index(UserId user) { get_slot(user) = 0; }

 private:
  static constexpr std::size_t page_size = 256;
  using Page = std::array<std::uint32_t, page_size>;

  const std::uint32_t* find_slot(UserId user) const {
    const std::size_t page = to_index(user) / page_size;
    if (page >= pages_.size() || !pages_[page]) return nullptr;
    return &(*pages_[page])[to_index(user) % page_size];
  }

  std::uint32_t& get_slot(UserId user) {
    const std::size_t page = to_index(user) / page_size;
    if (page >= pages_.size()) pages_.resize(page + 1);
    if (!pages_[page]) pages_[page] = std::make_unique<Page>();
    return (*pages_[page])[to_index(user) % page_size];
  }

  std::vector<std::unique_ptr<Page>> pages_;
};

}  // namespace skylease
