#include "controller/load_registry.hpp"

namespace skylease::controller {

LoadRegistry::LoadRegistry(const Environment& environment)
    : forecast_(environment.network, environment.options.tunables, environment.region),
      cells_(environment.network) {
  for (const TileSubscribers& entry : environment.network.subscribers) {
    if (environment.network.get_tile_region(entry.tile) == environment.region)
      mark_populated(entry.tile);
  }
}

void LoadRegistry::mark_populated(TileId tile) {
  const std::uint32_t group = get_tile_group(tile);
  if (!is_group_populated_[group]) populated_groups_.push_back(group);
  is_group_populated_.set(group);
}

AdmissionLoad LoadRegistry::make_load(const LedgerEntry& entry) {
  const AdmissionLoad load{entry.tile, entry.terms, entry.loss_db};
  return entry.moving ? load : cells_.assign_cell(load, {entry.lat_deg, entry.lon_deg});
}

std::optional<AdmissionVerdict> LoadRegistry::try_add_user(const LedgerEntry& entry,
                                                           float satellite_loss_db, Epoch epoch) {
  AdmissionLoad load = make_load(entry);
  load.rain_loss_db = satellite_loss_db - load.loss_db;
  if (loads_.contains(entry.user)) return forecast_.try_evaluate_request(load, epoch);
  const std::optional<AdmissionVerdict> verdict = forecast_.try_admit_request(load, epoch);
  if (verdict && verdict->admitted) {
    loads_.insert_value(entry.user, load);
    mark_populated(load.tile);
  }
  return verdict;
}

void LoadRegistry::add_user(const LedgerEntry& entry) { add_load(entry.user, make_load(entry)); }

void LoadRegistry::add_load(UserId user, const AdmissionLoad& load) {
  if (loads_.contains(user)) return;
  loads_.insert_value(user, load);
  forecast_.add_load(load);
  mark_populated(load.tile);
}

void LoadRegistry::update_user(UserId user, TileId tile, float satellite_loss_db) {
  if (!loads_.contains(user)) return;
  AdmissionLoad& load = loads_.get_value(user);
  const float rain_loss_db = satellite_loss_db - load.loss_db;
  if (load.tile == tile && load.rain_loss_db == rain_loss_db) return;
  forecast_.remove_load(load);
  if (load.tile != tile) load.cell.reset();
  load.tile = tile;
  load.rain_loss_db = rain_loss_db;
  forecast_.add_load(load);
  mark_populated(load.tile);
}

void LoadRegistry::remove_user(UserId user) {
  if (loads_.contains(user)) forecast_.remove_load(loads_.take_value(user));
}

void LoadRegistry::reassign_cells(const Ledger& ledger, Epoch epoch) {
  constexpr int users_per_epoch = 4096;
  if (cells_.set_epoch(epoch) && loads_.size() > 0) users_to_reassign_ = ledger.list_users();
  for (int count = 0; count < users_per_epoch && !users_to_reassign_.empty(); ++count) {
    const LedgerEntry* const entry = ledger.find_entry(users_to_reassign_.back());
    users_to_reassign_.pop_back();
    if (!entry || !loads_.contains(entry->user)) continue;
    AdmissionLoad& load = loads_.get_value(entry->user);
    const AdmissionLoad located = make_load(*entry);
    if (located.tile != load.tile || located.cell == load.cell) continue;
    forecast_.remove_load(load);
    load.cell = located.cell;
    load.cell_snr_db = located.cell_snr_db;
    forecast_.add_load(load);
  }
}

bool LoadRegistry::is_admissible(UserId user, Epoch epoch) {
  return !loads_.contains(user) || forecast_.is_admissible(loads_.get_value(user), epoch);
}

}  // namespace skylease::controller
