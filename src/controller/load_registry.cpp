#include "controller/load_registry.hpp"

namespace skylease::controller {

using Kind = ForecastCommand::Kind;

TerminalReport make_location_report(const scheduler::UserState& user) {
  return {.user = user.id,
          .tile = user.tile,
          .lat_deg = user.lat_deg,
          .lon_deg = user.lon_deg,
          .satellite_loss_db = user.satellite_loss_db,
          .cell_loss_db = user.cell_loss_db,
          .moving = user.moving,
          .uplink_loss = user.uplink_loss};
}

LoadRegistry::LoadRegistry(const Environment& environment, ForecastWorker& forecast)
    : forecast_(forecast), cells_(environment.network, {environment.options.run_end}) {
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

AdmissionLoad LoadRegistry::make_load(const TerminalReport& location, const ServiceTerms& terms,
                                      float loss_db) {
  return cells_.assign_cell({.tile = location.tile,
                             .terms = terms,
                             .loss_db = loss_db,
                             .rain_loss_db = location.satellite_loss_db - loss_db,
                             .is_moving = location.moving,
                             .uplink_loss = location.uplink_loss},
                            {location.lat_deg, location.lon_deg});
}

bool LoadRegistry::have_same_cells(const TerminalReport& first, const TerminalReport& second) {
  const AdmissionLoad first_load = make_load(first, {}, 0);
  const AdmissionLoad second_load = make_load(second, {}, 0);
  return first_load.cell == second_load.cell && first_load.backup_cell == second_load.backup_cell;
}

void LoadRegistry::request_admission(const LedgerEntry& entry, float satellite_loss_db,
                                     std::uint64_t serial) {
  AdmissionLoad load = make_load(entry.make_report(), entry.terms, entry.loss_db);
  load.rain_loss_db = satellite_loss_db - load.loss_db;
  forecast_.push_command({Kind::admit, entry.user, load, serial});
}

void LoadRegistry::keep_load(const ForecastCommand& admission) {
  remove_user(admission.user);
  loads_.insert_value(admission.user, admission.load);
  mark_populated(admission.load.tile);
}

void LoadRegistry::add_user(const LedgerEntry& entry) {
  if (loads_.contains(entry.user)) return;
  const AdmissionLoad load = make_load(entry.make_report(), entry.terms, entry.loss_db);
  loads_.insert_value(entry.user, load);
  push_command(Kind::add, entry.user, load);
  mark_populated(load.tile);
}

bool LoadRegistry::update_user(const TerminalReport& location) {
  if (!loads_.contains(location.user)) return false;
  AdmissionLoad& load = loads_.get_value(location.user);
  const AdmissionLoad located = make_load(location, load.terms, load.loss_db);
  if (located == load) return false;
  push_command(Kind::remove, location.user, load);
  load = located;
  push_command(Kind::add, location.user, load);
  mark_populated(load.tile);
  return true;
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

void LoadRegistry::release_user(UserId user) {
  if (loads_.contains(user)) push_command(Kind::release, user, loads_.take_value(user));
}

void LoadRegistry::reassign_cells(const Ledger& ledger, const scheduler::Planner& planner,
                                  Epoch epoch, const LoadLimits& limits) {
  if (cells_.set_epoch(epoch) && loads_.size() > 0) users_to_reassign_ = ledger.list_users();
  for (int count = 0; count < limits.reassigned_users_per_epoch && !users_to_reassign_.empty();
       ++count) {
    const scheduler::UserState* const user = planner.find_user(users_to_reassign_.back());
    users_to_reassign_.pop_back();
    if (user) update_user(make_location_report(*user));
  }
}

}  // namespace skylease::controller
