#include "forecast/capacity_forecast.hpp"

#include <map>
#include <utility>

#include "forecast/backlog.hpp"
#include "forecast/cell_budgets.hpp"
#include "forecast/foreign_blocks.hpp"
#include "forecast/local_sampler.hpp"
#include "forecast/rebuild_cycle.hpp"
#include "forecast/shortfall_monitor.hpp"

namespace skylease {
namespace {

using forecast::Constraint;
using forecast::Quota;
using forecast::SatelliteLoad;
using forecast::TileAccount;

/// A tile that was found full refuses without another survey for this long.
constexpr Epoch refusal_lifetime_epochs = 20;
/// That time ends when this fraction of the region's users has left.
constexpr double mass_release_fraction = 0.05;
/// Unreserved load nearby may be this fraction of a tile's spare capacity. A neighbour shares only
/// some of the tile's beams, but takes failure headroom from them too.
constexpr double tolerated_backlog_fraction = 1.0 / 3;
/// Work is counted in links, because time would make the forecast non-deterministic.
constexpr std::size_t max_work_per_epoch = 8000;
/// Applies while minimums are refused: rebuilds also rebalance the ledgers, which frees capacity.
constexpr std::size_t max_work_per_overloaded_epoch = 32'000;
constexpr std::size_t max_request_work = 50'000;
/// Scans delay all requests of the region. They may do so for this long at once, and for half
/// of the time in the long run. Beyond that, minimums that need a scan get no decision.
constexpr Epoch max_scan_delay_epochs = 10;
/// Further requests in the tile of such a minimum cause no survey for this long.
constexpr Epoch scan_deferral_epochs = 5;

enum class Evaluation : std::uint8_t {
  query,
  admission,  ///< Keeps the load if it is admitted.
};

bool has_protection(const TileAccount& account, int cell_count) {
  return account.outlook.min_satellite_count + cell_count >= 2;
}

}  // namespace

class CapacityForecast::Implementation {
 public:
  Implementation(const Network& network, const Tunables& tunables, std::optional<RegionId> region,
                 const ForecastHorizon& horizon)
      : network_(network),
        region_(region),
        unit_costs_(tunables),
        beam_reach_(network),
        window_(network, horizon),
        has_dense_sky_(beam_reach_.get_mean_satellites_in_view() >
                       tunables.load_limits.dense_sky_satellite_count),
        surveyor_(window_, has_dense_sky_) {}

  std::optional<AdmissionVerdict> try_evaluate_request(const AdmissionLoad& load, Epoch epoch,
                                                       Evaluation evaluation) {
    if (!advance_window(epoch)) return std::nullopt;
    if (rebuilds_.is_urgent()) {
      rebuilds_.continue_cycle(epoch_, max_request_work);
      return std::nullopt;
    }
    request_work_ = 0;
    is_scan_blocking_ = false;
    const std::uint32_t index = find_account(load.tile);
    TileAccount& account = accounts_[index];
    const bool fits_cell = update_demand(account, load, 1);
    const AdmissionVerdict verdict = load.terms.min_rate_bps > 0
                                         ? evaluate_minimum(index, load)
                                         : evaluate_best_effort(index, load, fits_cell);
    const bool is_decided = request_work_ < max_request_work && !rebuilds_.is_urgent();
    if (is_decided && verdict.admitted && evaluation == Evaluation::admission) {
      handle_own_demand_change(index, 1);
    } else {
      update_demand(account, load, -1);
    }
    return is_decided ? std::optional(verdict) : std::nullopt;
  }

  void update_load(const AdmissionLoad& load, int sign) {
    const std::uint32_t index = find_account(load.tile);
    update_demand(accounts_[index], load, sign);
    handle_own_demand_change(index, sign);
  }

  void advance_epoch(Epoch epoch) {
    if (!advance_window(epoch)) return;
    std::size_t work = 0;
    while (work < max_work_per_epoch / 2 && !backlog_.is_empty()) {
      work += reserve_unconditionally(backlog_.get_next_account());
    }
    // One survey can exceed the budget in a large constellation, and must not starve the rebuild.
    work = std::min(work, max_work_per_epoch / 2);
    const std::size_t max_work =
        epoch_ < overload_end_epoch_ ? max_work_per_overloaded_epoch : max_work_per_epoch;
    rebuilds_.continue_cycle(epoch_, max_work - work);
  }

  std::vector<TileLoad> get_border_loads(RegionId neighbour) {
    auto& [border_accounts, examined_count] = borders_[neighbour];
    for (const TileAccount* account : std::span(own_accounts_).subspan(examined_count)) {
      if (beam_reach_.is_near_region(account->tile, neighbour)) border_accounts.push_back(account);
    }
    examined_count = own_accounts_.size();
    std::vector<TileLoad> loads;
    loads.reserve(border_accounts.size());
    for (const TileAccount* account : border_accounts) {
      loads.push_back(account->get_own_load(get_typical_links(*account)));
    }
    cell_budgets_.append_rows(beam_reach_, neighbour, loads);
    return loads;
  }

  void set_foreign_load(const TileLoad& load) {
    shortfall_monitor_.handle_change();
    if (to_index(load.tile) >= first_cell_row_key && to_index(load.tile) < end_row_key)
      return cell_budgets_.set_foreign_row(load);
    if (to_index(load.tile) >= tile_count) return;
    const auto set_total = [&](const TileLoad& total) {
      const std::uint32_t index = find_account(total.tile);
      accounts_[index].demand.set_foreign_load(total);
      handle_demand_change(index);
    };
    if (!has_dense_sky_) return set_total(load);
    std::ranges::for_each(foreign_blocks_.merge_load(load), set_total);
  }

  bool is_window_complete() const { return is_window_complete_; }

  std::size_t get_min_satellite_count(TileId tile) {
    return accounts_[find_account(tile)].outlook.min_satellite_count;
  }

  std::optional<TightestInstant> find_tightest_instant(TileId tile) {
    TileAccount& account = accounts_[find_account(tile)];
    surveyor_.survey_tightest_instant(account, epoch_);
    return account.is_covered ? std::optional(account.outlook.tightest) : std::nullopt;
  }

  LinkOutlook get_link_outlook(const AdmissionLoad& load, int cell_count) {
    const TileAccount& account = accounts_[find_account(load.tile)];
    const std::size_t satellite_count = account.outlook.min_satellite_count;
    const bool needs_satellites = account.is_covered && (!load.cell || satellite_count > 0);
    return {.is_covered = satellite_count + cell_count > 0,
            .is_protected = has_protection(account, cell_count) &&
                            (needs_satellites || cell_budgets_.fits_cell_failure(load)),
            .fits_link_limit = !needs_satellites || fits_link_limit(account, load),
            .epoch = account.outlook.sparsest_epoch};
  }

  std::vector<Shortfall> find_shortfalls(Epoch epoch) {
    while (!advance_window(epoch)) {
    }
    while (!backlog_.is_empty()) reserve_unconditionally(backlog_.get_next_account());
    forecast::ShortfallSearch search = make_shortfall_search(/*tolerates_error=*/false);
    while (search.run_step(epoch_)) {
    }
    return search.list_shortfalls();
  }

  const std::optional<std::vector<Shortfall>>& monitor_shortfalls() {
    if (is_window_complete_) shortfall_monitor_.advance_epoch(epoch_);
    return shortfall_monitor_.get_shortfalls();
  }

  double compute_spare_rate_kbps(TileId tile) {
    while (!backlog_.is_empty()) reserve_unconditionally(backlog_.get_next_account());
    TileAccount& account = accounts_[find_account(tile)];
    surveyor_.survey_tile(account, epoch_);
    return forecast::reference_unit_rate_kbps *
           (account.quotas[to_index(Constraint::minimums)].limit -
            account.get_required(Constraint::minimums));
  }

 private:
  struct Border {
    std::vector<const TileAccount*> accounts;
    std::size_t examined_count = 0;  ///< Of `own_accounts_`.
  };

  forecast::ShortfallSearch make_shortfall_search(bool tolerates_error) {
    return {
        network_,        window_,
        accounts_,       has_dense_sky_,
        tolerates_error, [this](std::uint32_t index) { return reserve_unconditionally(index); }};
  }

  std::uint32_t find_account(TileId tile) {
    const auto [entry, inserted] = account_indexes_.try_emplace(tile, account_indexes_.size());
    if (inserted) {
      accounts_.push_back({.tile = tile, .centre = get_tile_centre(tile)});
    }
    return entry->second;
  }

  const forecast::SnrHistogram& get_typical_links(const TileAccount& account) {
    if (account.limiting_links) return *account.limiting_links;
    const auto [entry, inserted] = links_by_tile_group_.try_emplace(get_tile_group(account.tile));
    if (inserted) entry->second = window_.count_surviving_links(account.tile, account.centre);
    return entry->second;
  }

  /// A user who awaits a transfer loads a tile that its new region reports. After a split, both
  /// regions report their users of a tile.
  bool publishes_tile(TileId tile) const {
    return region_ && network_.descends_from(network_.get_tile_region(tile), *region_);
  }

  /// Returns true if `load` is stationary, and its cell carries all such users of its tile.
  bool update_demand(TileAccount& account, const AdmissionLoad& load, int sign) {
    if (load.cell) cell_budgets_.update_demand(load, sign, publishes_tile(load.tile), unit_costs_);
    if (load.terms.min_rate_bps > 0) {
      account.minimum_counts.total += sign;
      if (load.cell) account.minimum_counts.with_cell += sign;
    }
    forecast::CellBudget* const cell =
        load.cell && !load.is_moving ? &cell_budgets_.get_budget(*load.cell) : nullptr;
    return account.demand.update_user(load.terms, unit_costs_.get_user_cost(load), cell, sign);
  }

  void update_user_count(int sign) {
    user_count_ += sign;
    peak_user_count_ = std::max(peak_user_count_, user_count_);
    // An update of a load removes and adds it.
    if (user_count_ + 1 >= (1 - mass_release_fraction) * peak_user_count_) return;
    peak_user_count_ = user_count_;
    for (TileAccount& account : accounts_) {
      for (Quota& quota : account.quotas) quota.may_have_room = true;
    }
  }

  void handle_own_demand_change(std::uint32_t index, int sign) {
    update_user_count(sign);
    shortfall_monitor_.handle_change();
    TileAccount& account = accounts_[index];
    if (!std::exchange(account.had_own_load, true) && publishes_tile(account.tile))
      own_accounts_.push_back(&account);
    handle_demand_change(index);
  }

  void handle_demand_change(std::uint32_t index) {
    rebuilds_.handle_demand_change();
    const TileAccount& account = accounts_[index];
    const double shortfall = account.get_shortfall();
    backlog_.update_entry({account.centre, static_cast<float>(shortfall), index});
    backlog_revision_ += shortfall > 0 && account.get_required(Constraint::minimums) >
                                              account.get_quota(Constraint::minimums).reserved;
  }

  AdmissionVerdict evaluate_minimum(std::uint32_t index, const AdmissionLoad& load) {
    const bool fits_satellites = try_reserve(index, Constraint::minimums);
    const TileAccount& account = accounts_[index];
    if (!account.is_covered && !load.cell) {
      return {false, AdmissionReason::no_coverage};
    }
    const std::size_t satellite_count = account.outlook.min_satellite_count;
    const bool is_protected =
        has_protection(account, load.cell ? 1 + load.backup_cell.has_value() : 0);
    if (!is_protected && load.terms.require_protection) {
      return {false, AdmissionReason::no_protection};
    }
    // Where satellites can be absent or down to one, a cell's user depends on the cell alone.
    const bool needs_cell = load.cell && satellite_count < 2;
    const bool needs_satellites = !load.cell || satellite_count > 0;
    if ((needs_cell && !cell_budgets_.fits_cell_alone(load)) ||
        !(needs_satellites ? fits_link_limit(account, load)
                           : cell_budgets_.fits_cell_failure(load))) {
      return {false, AdmissionReason::no_capacity};
    }
    if (needs_satellites && !fits_satellites) {
      const bool is_deferred = epoch_ < account.scan_deferral_end_epoch;
      return {false, is_deferred ? AdmissionReason::commit_timeout : AdmissionReason::no_capacity};
    }
    return {true, is_protected ? AdmissionReason::none : AdmissionReason::unprotected};
  }

  AdmissionVerdict evaluate_best_effort(std::uint32_t index, const AdmissionLoad& load,
                                        bool fits_cell) {
    const bool has_cell_room = cell_budgets_.fits_cell_alone(load);
    if (fits_cell && has_cell_room) return {true, AdmissionReason::none};
    const bool fits_satellites = try_reserve(index, Constraint::floors);
    if (accounts_[index].is_covered ? fits_cell || fits_satellites : has_cell_room)
      return {true, AdmissionReason::none};
    const bool is_covered = load.cell || accounts_[index].is_covered;
    return {false, is_covered ? AdmissionReason::best_effort_floor : AdmissionReason::no_coverage};
  }

  bool fits_link_limit(const TileAccount& account, const AdmissionLoad& load) const {
    std::uint64_t rate_bps = 0;
    for (int rank = 0; rank < std::min<int>(load.terms.max_links, max_links_per_user); ++rank) {
      const Cqi cqi = get_cqi(account.outlook.link_snrs_db[rank] -
                              unit_costs_.get_charged_satellite_loss_db(load));
      rate_bps += std::uint64_t{units_per_beam} * get_unit_rate_bps(cqi);
    }
    return load.terms.min_rate_bps <= rate_bps;
  }

  /// Returns true if the tile's demand fits under `constraint`; its quota then covers the demand.
  bool try_reserve(std::uint32_t index, Constraint constraint) {
    TileAccount& account = accounts_[index];
    Quota& quota = account.quotas[to_index(constraint)];
    const SatelliteLoad load = account.demand.get_satellite_load();
    if (quota.survey_epoch >= window_.get_samples().front().epoch) {
      const double required = account.get_required(constraint, load);
      if (quota.is_verified && required <= std::min(quota.reserved, quota.limit) &&
          (constraint == Constraint::floors || !reserve_for_new_competitors(index, load))) {
        return true;
      }
      if (required > quota.limit && !quota.may_have_room &&
          epoch_ < quota.survey_epoch + refusal_lifetime_epochs) {
        return false;
      }
    }
    const bool uses_scans = constraint == Constraint::minimums;
    if (uses_scans && epoch_ < account.scan_deferral_end_epoch) return false;
    for (Quota& each : account.quotas) each.is_verified = false;
    while (true) {
      if (request_work_ >= max_request_work) return false;
      surveyor_.survey_tile(account, epoch_);
      quota.may_have_room = false;
      const bool lacks_samples = uses_scans && needs_scan(account);
      if (lacks_samples) local_sampler_.apply_scanned_limit(account);
      if (account.get_required(constraint, load) > quota.limit) {
        if (uses_scans && !lacks_samples) local_sampler_.record_refusal(account);
        if (constraint == Constraint::minimums &&
            quota.limit < account.outlook.surviving_capacity) {
          overload_end_epoch_ = epoch_ + refusal_lifetime_epochs;
        }
        rebuilds_.handle_refusal(beam_reach_, account, constraint, epoch_);
        return false;
      }
      if (reserve_for_competitors(index, load)) continue;
      if (!lacks_samples) break;
      if (!try_continue_scan(account)) return false;
    }
    // Only a refusal after a survey reclaims released quota.
    quota.may_have_room = true;
    account.quotas[to_index(Constraint::floors)].is_verified = true;
    account.quotas[to_index(Constraint::minimums)].is_verified = uses_scans || !needs_scan(account);
    grow_quotas(index);
    return true;
  }

  bool needs_scan(const TileAccount& account) const {
    return !has_dense_sky_ && local_sampler_.needs_samples(account);
  }

  /// Works on the local samples that a surveyed tile lacks. Returns false if no scan may run now.
  bool try_continue_scan(TileAccount& account) {
    if (scan_delay_epochs_ >= max_scan_delay_epochs) {
      account.scan_deferral_end_epoch = epoch_ + scan_deferral_epochs;
      return false;
    }
    request_work_ +=
        local_sampler_.continue_sampling(account, epoch_, max_request_work - request_work_);
    is_scan_blocking_ = true;
    handle_sample_change();
    return true;
  }

  /// Reserves for as much of the nearby backlog as could change the surveyed tile's answer.
  /// Returns true if there was any.
  bool reserve_for_competitors(std::uint32_t index, const SatelliteLoad& load) {
    const TileAccount& account = accounts_[index];
    double spare_units = std::numeric_limits<double>::max();
    for (const Constraint constraint : forecast::all_constraints) {
      if (const double required = account.get_required(constraint, load); required > 0) {
        spare_units = std::min(spare_units, account.quotas[to_index(constraint)].limit - required);
      }
    }
    const auto competitors = backlog_.find_competitors(beam_reach_, index, account.centre,
                                                       spare_units * tolerated_backlog_fraction);
    for (const std::uint32_t competitor : competitors) {
      if (request_work_ >= max_request_work) break;
      request_work_ += reserve_unconditionally(competitor);
    }
    return !competitors.empty();
  }

  /// The same, if the backlog has grown. Other regions do not know a tile's unused quota, so their
  /// admissions can have taken its capacity, as can moves.
  bool reserve_for_new_competitors(std::uint32_t index, const SatelliteLoad& load) {
    return std::exchange(accounts_[index].backlog_revision, backlog_revision_) !=
               backlog_revision_ &&
           reserve_for_competitors(index, load);
  }

  std::size_t reserve_unconditionally(std::uint32_t index) {
    TileAccount& account = accounts_[index];
    const std::size_t work = surveyor_.survey_tile(account, epoch_);
    // Other tiles can be in the backlog too, so the survey can have overstated the free capacity.
    for (Quota& quota : account.quotas) quota.is_verified = false;
    grow_quotas(index);
    if (account.get_quota(Constraint::minimums).overdraft == 0) return work;
    for (TileAccount& other : accounts_) {
      if (!beam_reach_.can_share_beam(other.centre, account.centre)) continue;
      Quota& quota = other.quotas[to_index(Constraint::minimums)];
      quota.is_verified = false;
      quota.shares_overdraft = true;
    }
    return work;
  }

  void grow_quotas(std::uint32_t index) {
    const Quota& quota = accounts_[index].quotas[to_index(Constraint::minimums)];
    const double previous_reserved = quota.reserved;
    surveyor_.grow_quotas(accounts_[index]);
    local_sampler_.record_growth(accounts_[index], quota.reserved - previous_reserved);
    handle_demand_change(index);
    rebuilds_.handle_quota_growth(index);
  }

  /// Returns false while the window is incomplete.
  bool advance_window(Epoch epoch) {
    if (cell_budgets_.update_division()) {
      for (std::uint32_t index = 0; index < accounts_.size(); ++index) {
        accounts_[index].demand.refill_cells();
        handle_demand_change(index);
      }
    }
    if (window_.is_outdated()) {
      is_window_complete_ = false;
      beam_reach_.handle_network_change();
      borders_.clear();
    }
    if (epoch <= epoch_ && is_window_complete_) return true;
    if (is_window_complete_) {
      const Epoch change =
          std::exchange(is_scan_blocking_, false) ? epoch - epoch_ : epoch_ - epoch;
      scan_delay_epochs_ = std::clamp<Epoch>(scan_delay_epochs_ + change, 0, max_scan_delay_epochs);
    }
    epoch_ = std::max(epoch_, epoch);
    const auto change = window_.advance_to(epoch_);
    is_window_complete_ = change != forecast::ForecastWindow::Change::restarting;
    if (change != forecast::ForecastWindow::Change::none) handle_window_change(change);
    return is_window_complete_;
  }

  void handle_window_change(forecast::ForecastWindow::Change change) {
    local_sampler_.clear();
    handle_sample_change();
    shortfall_monitor_.handle_change();
    if (change == forecast::ForecastWindow::Change::restarted) {
      shortfall_monitor_.handle_restart();
      rebuilds_.cancel_cycle();
      links_by_tile_group_.clear();
      for (std::uint32_t index = 0; index < accounts_.size(); ++index) {
        accounts_[index].quotas = {};
        accounts_[index].tight_instants_epoch = std::numeric_limits<Epoch>::min();
        handle_demand_change(index);
      }
    }
  }

  void handle_sample_change() {
    surveyor_.clear_link_cache();
    rebuilds_.handle_sample_change();
  }

  const Network& network_;
  std::optional<RegionId> region_;  ///< Absent for the whole network.
  forecast::UnitCosts unit_costs_;
  forecast::BeamReach beam_reach_;
  forecast::ForecastWindow window_;
  bool has_dense_sky_;
  forecast::TileSurveyor surveyor_;
  forecast::ForeignBlocks foreign_blocks_;
  Epoch epoch_ = std::numeric_limits<Epoch>::min();

  std::deque<TileAccount> accounts_;
  boost::unordered_flat_map<TileId, std::uint32_t> account_indexes_;
  std::vector<const TileAccount*> own_accounts_;
  std::map<RegionId, Border> borders_;
  boost::unordered_flat_map<std::uint32_t, forecast::SnrHistogram> links_by_tile_group_;
  forecast::CellBudgets cell_budgets_{network_, region_};
  forecast::Backlog backlog_;
  std::uint64_t backlog_revision_ = 0;  ///< Counts the minimums that have exceeded their quota.
  forecast::LocalSampler local_sampler_{network_, window_, accounts_};

  forecast::RebuildCycle rebuilds_{window_, accounts_};
  forecast::ShortfallMonitor shortfall_monitor_{
      [this] { return make_shortfall_search(/*tolerates_error=*/true); }};
  int user_count_ = 0;
  int peak_user_count_ = 0;  ///< Since the last mass release.
  Epoch overload_end_epoch_ = std::numeric_limits<Epoch>::min();
  Epoch scan_delay_epochs_ = 0;
  bool is_scan_blocking_ = false;  ///< The latest request of this epoch worked on a scan.
  bool is_window_complete_ = false;
  std::size_t request_work_ = 0;  ///< In the current call of `try_evaluate_request`.
};

CapacityForecast::CapacityForecast(const Network& network, const Tunables& tunables,
                                   RegionId region, const ForecastHorizon& horizon)
    : implementation_(std::make_unique<Implementation>(network, tunables, region, horizon)) {}
CapacityForecast::CapacityForecast(const Network& network, const Tunables& tunables,
                                   const ForecastHorizon& horizon)
    : implementation_(std::make_unique<Implementation>(network, tunables, std::nullopt, horizon)) {}
CapacityForecast::CapacityForecast(CapacityForecast&&) noexcept = default;
CapacityForecast& CapacityForecast::operator=(CapacityForecast&&) noexcept = default;
CapacityForecast::~CapacityForecast() = default;

AdmissionVerdict CapacityForecast::evaluate_request(const AdmissionLoad& load, Epoch epoch) {
  std::optional<AdmissionVerdict> verdict;
  while (!verdict) verdict = try_evaluate_request(load, epoch);
  return *verdict;
}

std::optional<AdmissionVerdict> CapacityForecast::try_evaluate_request(const AdmissionLoad& load,
                                                                       Epoch epoch) {
  return implementation_->try_evaluate_request(load, epoch, Evaluation::query);
}

std::optional<AdmissionVerdict> CapacityForecast::try_admit_request(const AdmissionLoad& load,
                                                                    Epoch epoch) {
  return implementation_->try_evaluate_request(load, epoch, Evaluation::admission);
}

std::vector<std::optional<AdmissionVerdict>> CapacityForecast::admit_requests(
    std::span<const AdmissionLoad> loads, Epoch epoch) {
  std::vector<std::optional<AdmissionVerdict>> verdicts(loads.size());
  for (std::size_t index = 0; index < loads.size(); ++index) {
    verdicts[index] = try_admit_request(loads[index], epoch);
    if (!verdicts[index]) break;
  }
  return verdicts;
}

void CapacityForecast::add_load(const AdmissionLoad& load) {
  implementation_->update_load(load, 1);
}

void CapacityForecast::remove_load(const AdmissionLoad& load) {
  implementation_->update_load(load, -1);
}

std::size_t CapacityForecast::get_min_satellite_count(TileId tile) {
  return implementation_->get_min_satellite_count(tile);
}

LinkOutlook CapacityForecast::get_link_outlook(const AdmissionLoad& load, int cell_count) {
  return implementation_->get_link_outlook(load, cell_count);
}

std::vector<Shortfall> CapacityForecast::find_shortfalls(Epoch epoch) {
  return implementation_->find_shortfalls(epoch);
}

const std::optional<std::vector<Shortfall>>& CapacityForecast::monitor_shortfalls() {
  return implementation_->monitor_shortfalls();
}

bool CapacityForecast::is_window_complete() const { return implementation_->is_window_complete(); }

void CapacityForecast::advance_epoch(Epoch epoch) { implementation_->advance_epoch(epoch); }

std::optional<TightestInstant> CapacityForecast::find_tightest_instant(TileId tile) {
  return implementation_->find_tightest_instant(tile);
}

double CapacityForecast::compute_spare_rate_kbps(TileId tile) {
  return implementation_->compute_spare_rate_kbps(tile);
}

std::vector<TileLoad> CapacityForecast::get_border_loads(RegionId neighbour) const {
  return implementation_->get_border_loads(neighbour);
}

void CapacityForecast::set_foreign_loads(std::span<const TileLoad> loads) {
  for (const TileLoad& load : loads) {
    implementation_->set_foreign_load(load);
  }
}

}  // namespace skylease
