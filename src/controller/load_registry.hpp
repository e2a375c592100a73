// Keeps the capacity forecast equal to the sum of the region's users.
#pragma once

#include <bitset>

#include "controller/environment.hpp"
#include "controller/user_table.hpp"
#include "forecast/cells.hpp"

namespace skylease::controller {

class LoadRegistry {
 public:
  explicit LoadRegistry(const Environment& environment);

  /// Adds the user's load if the verdict admits it. Returns nothing if it needs another call.
  std::optional<AdmissionVerdict> try_add_user(const LedgerEntry& entry, float satellite_loss_db,
                                               Epoch epoch);
  void add_user(const LedgerEntry& entry);
  /// These two have no effect on a user without a load.
  void update_user(UserId user, TileId tile, float satellite_loss_db);
  void remove_user(UserId user);
  /// Returns false if the user has a load that would now be refused in its tile.
  bool is_admissible(UserId user, Epoch epoch);

  /// After a cell was added or retired, charges a bounded number of users to their new cell.
  void reassign_cells(const Ledger& ledger, Epoch epoch);

  std::optional<TileId> find_tile(UserId user) {
    return loads_.contains(user) ? std::optional(loads_.get_value(user).tile) : std::nullopt;
  }
  /// Returns the tile groups that have had a subscriber or a load. The list only grows.
  std::span<const std::uint32_t> get_populated_groups() const { return populated_groups_; }
  bool contains(UserId user) const { return loads_.contains(user); }
  CapacityForecast& get_forecast() { return forecast_; }

 private:
  AdmissionLoad make_load(const LedgerEntry& entry);
  void add_load(UserId user, const AdmissionLoad& load);
  void mark_populated(TileId tile);

  CapacityForecast forecast_;
  forecast::CellLocator cells_;
  UserTable<AdmissionLoad> loads_;
  std::vector<UserId> users_to_reassign_;
  std::vector<std::uint32_t> populated_groups_;
  std::bitset<tile_count / tiles_per_group> is_group_populated_;
};

}  // namespace skylease::controller
