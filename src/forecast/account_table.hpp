#pragma once

#include <deque>

#include "forecast/account.hpp"

namespace skylease::forecast {

/// The accounts of all tiles that have had a load. Indexes and references stay valid.
class AccountTable {
 public:
  explicit AccountTable(Constraint constraint) : constraint_(constraint) {}

  /// Adds the account if it is missing.
  TileAccount& find_account(TileId tile) {
    TileAccount*& account = accounts_by_tile_[tile];
    if (account == nullptr) {
      account =
          &accounts_.emplace_back(TileAccount{.tile = tile,
                                              .index = static_cast<std::uint32_t>(centres_.size()),
                                              .constraint = constraint_,
                                              .centre = get_tile_centre(tile)});
      centres_.push_back(account->centre);
    }
    return *account;
  }
  TileAccount* try_find_account(TileId tile) {
    const auto entry = accounts_by_tile_.find(tile);
    return entry == accounts_by_tile_.end() ? nullptr : entry->second;
  }
  /// Returns the accounts whose centres are within a chord of `distance_km`, by ascending index.
  std::vector<TileAccount*> find_accounts_within(const Vec3& position, double distance_km) {
    std::vector<TileAccount*> accounts;
    for (std::size_t index = 0; index < centres_.size(); ++index) {
      if (is_within(position, centres_[index], distance_km)) accounts.push_back(&accounts_[index]);
    }
    return accounts;
  }

  TileAccount& operator[](std::size_t index) { return accounts_[index]; }
  std::size_t size() const { return centres_.size(); }
  auto begin() { return accounts_.begin(); }
  auto end() { return accounts_.end(); }

 private:
  Constraint constraint_;
  std::deque<TileAccount> accounts_;
  std::vector<Vec3> centres_;  ///< Parallel to `accounts_`, which are too large to search.
  boost::unordered_flat_map<TileId, TileAccount*> accounts_by_tile_;
};

}  // namespace skylease::forecast
