#include "forecast/evaluator.hpp"

#include <utility>

namespace skylease::forecast {
namespace {

/// Full tiles are surveyed again at once when this fraction of the users has left.
constexpr double mass_release_fraction = 0.05;

/// Where satellites can be absent, a cell's user depends on cells alone.
bool needs_satellites(const TileAccount& account, const AdmissionLoad& load) {
  return !load.cell || account.outlook.min_path_count > 0;
}

Evaluation make_refusal(AdmissionReason reason, const Bottleneck& bottleneck = {}) {
  return {AdmissionVerdict{false, reason, bottleneck}};
}

/// `load` cannot use its cell.
Bottleneck make_cell_bottleneck(const AdmissionLoad& load, Epoch epoch) {
  AdmissionLoad downlink_load = load;
  downlink_load.terms.uplink = {};
  return can_use_cell(downlink_load, load.cell_snr_db)
             ? Bottleneck{BottleneckKind::uplink, epoch}
             : Bottleneck{BottleneckKind::cell, epoch, to_index(*load.cell)};
}

}  // namespace

Evaluator::Evaluator(const Network& network, const Tunables& tunables,
                     std::optional<RegionId> region, const ForecastHorizon& horizon)
    : network_(network),
      region_(region),
      unit_costs_(network, tunables),
      reservations_(network, tunables, horizon,
                    region ? Constraint::floors : Constraint::minimums) {}

void Evaluator::update_load(const AdmissionLoad& load, int sign) {
  TileAccount& account = find_account(load.tile);
  update_demand(account, load, sign);
  handle_load_change(account, sign);
}

void Evaluator::update_cell_division() {
  if (!cell_budgets_.update_division()) return;
  for (TileAccount& account : reservations_.get_accounts()) {
    account.demand.refill_cells();
    reservations_.handle_demand_change(account);
  }
}

/// A user who awaits a transfer loads a tile that its new region reports. After a split, both
/// regions report their users of a tile.
bool Evaluator::publishes_tile(TileId tile) const {
  return region_ && network_.descends_from(network_.get_tile_region(tile), *region_);
}

bool Evaluator::update_demand(TileAccount& account, const AdmissionLoad& located_load, int sign) {
  const AdmissionLoad load = remove_unusable_cells(located_load);
  if (load.cell) cell_budgets_.update_demand(load, sign, publishes_tile(load.tile), unit_costs_);
  if (load.terms.min_rate_bps > 0) {
    account.minimum_counts.total += sign;
    if (load.cell) account.minimum_counts.with_cell += sign;
  }
  CellBudget* const cell =
      load.cell && !load.is_moving ? &cell_budgets_.get_budget(*load.cell) : nullptr;
  UserCost cost = unit_costs_.get_user_cost(load);
  if (region_) cost.limit = {};  // Only the forecast of the whole network tests restrictions.
  gateway_pool_.update_user(load.terms, cost, sign);
  return account.demand.update_user(load.terms, cost, cell, sign);
}

void Evaluator::handle_load_change(TileAccount& account, int sign) {
  ++load_revision_;
  if (!std::exchange(account.had_own_load, true) && publishes_tile(account.tile))
    own_accounts_.push_back(&account);
  reservations_.handle_demand_change(account);
  user_count_ += sign;
  peak_user_count_ = std::max(peak_user_count_, user_count_);
  // An update of a load removes and adds it.
  if (user_count_ + 1 >= (1 - mass_release_fraction) * peak_user_count_) return;
  peak_user_count_ = user_count_;
  reservations_.handle_mass_release();
}

Evaluation Evaluator::evaluate_request(const AdmissionLoad& load, const Survey* survey,
                                       bool keeps_load) {
  TileAccount& account = find_account(load.tile);
  const bool fits_cell = update_demand(account, load, 1);
  const Evaluation evaluation =
      !region_ ? evaluate_minimum(account, load, reservations_.try_reserve(account, survey))
               : evaluate_best_effort(account, load, fits_cell, survey, !keeps_load);
  if (keeps_load && evaluation.verdict && evaluation.verdict->admitted) {
    handle_load_change(account, 1);
  } else {
    update_demand(account, load, -1);
  }
  return evaluation;
}

std::vector<Survey> Evaluator::survey_requests(std::span<const AdmissionLoad> loads) {
  std::vector<TileAccount*> accounts;
  for (const AdmissionLoad& load : loads)
    update_demand(*accounts.emplace_back(&find_account(load.tile)), load, 1);
  std::vector<Survey> surveys = reservations_.survey_tiles(accounts);
  for (std::size_t index = loads.size(); index-- > 0;)
    update_demand(*accounts[index], loads[index], -1);
  return surveys;
}

void Evaluator::continue_scan(const AdmissionLoad& load) {
  TileAccount& account = find_account(load.tile);
  update_demand(account, load, 1);
  reservations_.continue_scan(account);
  update_demand(account, load, -1);
}

Evaluation Evaluator::evaluate_minimum(TileAccount& account, const AdmissionLoad& located_load,
                                       Fit fit, const BookingScope& scope) {
  if (fit == Fit::needs_survey) return {.fit = fit};
  if (!account.is_covered && !located_load.cell) return make_refusal(AdmissionReason::no_coverage);
  const AdmissionLoad load = remove_unusable_cells(located_load);
  if (!account.is_covered && !load.cell)
    return make_refusal(AdmissionReason::no_capacity,
                        make_cell_bottleneck(located_load, reservations_.get_epoch()));
  const bool is_protected =
      has_protection(account.outlook, load.cell ? 1 + load.backup_cell.has_value() : 0);
  if (!is_protected && load.terms.require_protection)
    return make_refusal(AdmissionReason::no_protection);
  const auto refuse_for = [&](Bottleneck bottleneck) {
    bottleneck.epoch = std::max(bottleneck.epoch, reservations_.get_epoch());
    if (bottleneck.kind == BottleneckKind::downlink && unit_costs_.is_sized_for_uplink(load))
      bottleneck.kind = BottleneckKind::uplink;
    return make_refusal(AdmissionReason::no_capacity, bottleneck);
  };
  if (const std::optional<Bottleneck> bottleneck = test_other_limits(account, load))
    return refuse_for(*bottleneck);
  // The ledgers name a single gateway, so their refusal takes precedence.
  if (exceeds_gateways(scope) && (fit != Fit::exceeds_limit || !needs_satellites(account, load)))
    return refuse_for({BottleneckKind::gateway});
  if (!needs_satellites(account, load) || fit == Fit::fits)
    return {AdmissionVerdict{true,
                             is_protected ? AdmissionReason::none : AdmissionReason::unprotected}};
  if (fit == Fit::needs_scan || reservations_.is_rebuild_urgent()) return {.fit = fit};
  return refuse_for(account.bottleneck);
}

bool Evaluator::exceeds_gateways(const BookingScope& scope) {
  if (!gateway_pool_.is_limited()) return false;
  const EpochRange range = scope.ranges.empty()
                               ? EpochRange{reservations_.get_epoch(), Lifetime::unbounded}
                               : EpochRange{scope.ranges.front().start, scope.ranges.back().end};
  return gateway_pool_.get_excess_share(reservations_.get_booked_loads().find_peak_kbps(range)) > 0;
}

bool Evaluator::has_protection(const Outlook& outlook, int cell_count) const {
  return outlook.min_path_count + cell_count >= 2 && gateway_pool_.has_spare_gateway();
}

std::optional<Bottleneck> Evaluator::test_other_limits(const TileAccount& account,
                                                       const AdmissionLoad& load) {
  const Outlook& outlook = account.outlook;
  // Where one failure can leave no satellite, a cell's user depends on the cell alone.
  if (load.cell && outlook.min_path_count < 2 && !cell_budgets_.fits_cell_alone(load))
    return Bottleneck{BottleneckKind::cell, outlook.sparsest_epoch, to_index(*load.cell)};
  if (!needs_satellites(account, load)) {
    if (const std::optional<AccessNodeId> cell = cell_budgets_.find_full_backup(load))
      return Bottleneck{BottleneckKind::cell, outlook.sparsest_epoch, to_index(*cell)};
  } else if (const BottleneckKind kind = test_link_limit(account.outlook, load);
             kind != BottleneckKind::none) {
    return Bottleneck{kind, outlook.tightest.epoch};
  } else if (const Restriction* restriction =
                 account.find_exceeded_restriction(unit_costs_.get_user_cost(load).limit)) {
    return restriction->bottleneck;
  }
  return std::nullopt;
}

Evaluation Evaluator::evaluate_best_effort(TileAccount& account, const AdmissionLoad& load,
                                           bool fits_cell, const Survey* survey, bool is_query) {
  const bool has_cell_room = cell_budgets_.fits_cell_alone(load);
  const Evaluation admission = gateway_pool_.get_spare_floor_kbps() >= 0
                                   ? Evaluation{AdmissionVerdict{true}}
                                   : make_refusal(AdmissionReason::best_effort_floor);
  if (fits_cell && has_cell_room) return admission;
  const Fit fit = reservations_.try_reserve(account, survey, is_query);
  if (fit == Fit::needs_survey) return {.fit = fit};
  if (account.is_covered ? fits_cell || fit == Fit::fits : has_cell_room) return admission;
  if (reservations_.is_rebuild_urgent()) return {.fit = fit};
  return make_refusal(load.cell || account.is_covered ? AdmissionReason::best_effort_floor
                                                      : AdmissionReason::no_coverage);
}

BottleneckKind Evaluator::test_link_limit(const Outlook& outlook, const AdmissionLoad& load) const {
  double beam_bps = 0;
  double rate_bps = 0;
  for (int rank = 0; rank < std::min<int>(load.terms.max_links, max_links_per_user); ++rank) {
    const double link_bps = unit_costs_.get_beam_rate_bps(load, outlook.link_snrs_db[rank]);
    beam_bps += link_bps;
    rate_bps += std::min(link_bps, 1000 * outlook.min_feeder_kbps);
  }
  if (load.terms.min_rate_bps <= rate_bps) return BottleneckKind::none;
  return load.terms.min_rate_bps <= beam_bps ? BottleneckKind::feeder : BottleneckKind::downlink;
}

LinkOutlook Evaluator::get_link_outlook(const AdmissionLoad& located_load, int cell_count) {
  const AdmissionLoad load = remove_unusable_cells(located_load);
  const TileAccount& account = find_account(load.tile);
  const bool uses_satellites = account.is_covered && needs_satellites(account, load);
  return {.is_covered = account.outlook.min_path_count + cell_count > 0,
          .is_protected = has_protection(account.outlook, cell_count) &&
                          (uses_satellites || !cell_budgets_.find_full_backup(load)),
          .fits_link_limit =
              !uses_satellites || test_link_limit(account.outlook, load) == BottleneckKind::none,
          .epoch = account.outlook.sparsest_epoch};
}

double Evaluator::count_spare_gateway_users() {
  const double floor_kbps = unit_costs_.get_user_cost({}).backhaul_kbps;
  return floor_kbps > 0 ? gateway_pool_.get_spare_floor_kbps() / floor_kbps
                        : std::numeric_limits<double>::infinity();
}

double Evaluator::count_spare_users(const AdmissionLoad& load) {
  const TileAccount& account = find_account(load.tile);
  const UserCost cost = unit_costs_.get_user_cost(load);
  if (cost.cell_units <= 0) return std::numeric_limits<double>::infinity();
  const double satellite_units =
      account.is_surveyed() ? reservations_.estimate_spare_load(account) : 0;
  const double cell_units = load.cell && (!load.is_moving || !account.is_covered)
                                ? cell_budgets_.get_budget(*load.cell).get_spare_units()
                                : 0;
  if (!account.is_surveyed() && cell_units < cost.cell_units)
    return std::numeric_limits<double>::infinity();
  return std::max(0.0, satellite_units) / cost.satellite_units[reference_bin] +
         std::max(0.0, cell_units) / cost.cell_units;
}

}  // namespace skylease::forecast
