#include "controller/load_registry.hpp"

namespace skylease::controller {

using Kind = ForecastCommand::Kind;

LoadRegistry::LoadRegistry(const Environment& environment, ForecastWorker& forecast)
    : forecast_(forecast), cells_(environment.network) {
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

void LoadRegistry::request_admission(const LedgerEntry& entry, float satellite_loss_db) {
  AdmissionLoad load = make_load(entry);
  load.rain_loss_db = satellite_loss_db - load.loss_db;
  ForecastCommand command{Kind::admit, entry.user, load};
  if (loads_.contains(entry.user)) {
    command.fallback_terms = loads_.get_value(entry.user).terms;
    remove_user(entry.user);
  }
  forecast_.push_command(command);
}

bool LoadRegistry::request_review(UserId user) {
  if (!loads_.contains(user)) return false;
  push_command(Kind::review, user, loads_.get_value(user));
  return true;
}

std::optional<ForecastCommand> LoadRegistry::take_verdict() {
  const std::optional<ForecastCommand> command = forecast_.take_verdict();
  if (!command || command->kind != Kind::admit ||
      (!command->verdict.admitted && !command->fallback_terms))
    return command;
  remove_user(command->user);
  loads_.insert_value(command->user, command->load);
  mark_populated(command->load.tile);
  return command;
}

void LoadRegistry::add_user(const LedgerEntry& entry) {
  if (loads_.contains(entry.user)) return;
  const AdmissionLoad load = make_load(entry);
  loads_.insert_value(entry.user, load);
  push_command(Kind::add, entry.user, load);
  mark_populated(load.tile);
}

void LoadRegistry::update_user(UserId user, TileId tile, float satellite_loss_db) {
  if (!loads_.contains(user)) return;
  AdmissionLoad& load = loads_.get_value(user);
  const float rain_loss_db = satellite_loss_db - load.loss_db;
  if (load.tile == tile && load.rain_loss_db == rain_loss_db) return;
  push_command(Kind::remove, user, load);
  if (load.tile != tile) load.cell.reset();
  load.tile = tile;
  load.rain_loss_db = rain_loss_db;
  push_command(Kind::add, user, load);
  mark_populated(load.tile);
}

void LoadRegistry::change_terms(UserId user, const ServiceTerms& terms) {
  if (!loads_.contains(user) || loads_.get_value(user).terms == terms) return;
  AdmissionLoad& load = loads_.get_value(user);
  push_command(Kind::remove, user, load);
  load.terms = terms;
  push_command(Kind::add, user, load);
}

void LoadRegistry::remove_user(UserId user) {
  if (loads_.contains(user)) push_command(Kind::remove, user, loads_.take_value(user));
}

void LoadRegistry::reassign_cells(const Ledger& ledger, Epoch epoch, const LoadLimits& limits) {
  if (cells_.set_epoch(epoch) && loads_.size() > 0) users_to_reassign_ = ledger.list_users();
  for (int count = 0; count < limits.reassigned_users_per_epoch && !users_to_reassign_.empty();
       ++count) {
    const LedgerEntry* const entry = ledger.find_entry(users_to_reassign_.back());
    users_to_reassign_.pop_back();
    if (entry) update_cell(*entry);
  }
}

void LoadRegistry::update_cell(const LedgerEntry& entry) {
  if (!loads_.contains(entry.user)) return;
  AdmissionLoad& load = loads_.get_value(entry.user);
  const AdmissionLoad located = make_load(entry);
  if (located.tile != load.tile ||
      (located.cell == load.cell && located.backup_cell == load.backup_cell))
    return;
  push_command(Kind::remove, entry.user, load);
  load.cell = located.cell;
  load.cell_snr_db = located.cell_snr_db;
  load.backup_cell = located.backup_cell;
  load.backup_cell_snr_db = located.backup_cell_snr_db;
  push_command(Kind::add, entry.user, load);
}

}  // namespace skylease::controller
