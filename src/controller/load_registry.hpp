// Keeps the region's forecast of best effort equal to the sum of the region's users.
#pragma once

#include <bitset>

#include "controller/forecast_worker.hpp"
#include "controller/user_table.hpp"
#include "forecast/cells.hpp"
#include "scheduler/planner.hpp"

namespace skylease::controller {

/// Returns the position and the losses of the user's latest report.
TerminalReport make_location_report(const scheduler::UserState& user);

class LoadRegistry {
 public:
  LoadRegistry(const Environment& environment, ForecastWorker& forecast);

  /// Asks for a verdict on the best-effort `entry`.
  void request_admission(const LedgerEntry& entry, float satellite_loss_db, std::uint64_t serial);
  /// Returns the next verdict that the forecast has reached, in the order of the requests.
  std::optional<ForecastCommand> take_verdict() { return forecast_.take_verdict(); }
  /// One of these two must follow a verdict that admits its user, which has no load until then.
  void keep_load(const ForecastCommand& admission);
  void discard_load(const ForecastCommand& admission) {
    push_command(ForecastCommand::Kind::release, admission.user, admission.load);
  }
  void add_user(const LedgerEntry& entry);
  /// These four have no effect on a user without a load.
  /// The first returns true if the load has changed.
  bool update_user(const TerminalReport& location);
  void change_terms(UserId user, const ServiceTerms& terms);
  void remove_user(UserId user);
  /// Also returns the user's part of the region's share.
  void release_user(UserId user);

  /// After a cell was added or retired, charges a bounded number of users to their new cell.
  void reassign_cells(const Ledger& ledger, const scheduler::Planner& planner, Epoch epoch,
                      const LoadLimits& limits);
  bool have_same_cells(const TerminalReport& first, const TerminalReport& second);

  /// Returns the tile groups that have had a subscriber or a load. The list only grows.
  std::span<const std::uint32_t> get_populated_groups() const { return populated_groups_; }
  void prefetch_index(UserId user) const { loads_.prefetch_index(user); }
  bool contains(UserId user) const { return loads_.contains(user); }
  ForecastWorker& get_forecast() const { return forecast_; }

 private:
  AdmissionLoad make_load(const TerminalReport& location, const ServiceTerms& terms, float loss_db);
  void mark_populated(TileId tile);
  void push_command(ForecastCommand::Kind kind, UserId user, const AdmissionLoad& load) {
    forecast_.push_command({kind, user, load});
  }

  ForecastWorker& forecast_;
  forecast::CellLocator cells_;
  UserTable<AdmissionLoad> loads_;
  std::vector<UserId> users_to_reassign_;
  std::vector<std::uint32_t> populated_groups_;
  std::bitset<tile_count / tiles_per_group> is_group_populated_;
};

}  // namespace skylease::controller
