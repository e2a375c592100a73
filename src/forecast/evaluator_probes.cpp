// The methods of `Evaluator` that reserve nothing.
#include "forecast/evaluator.hpp"

namespace skylease::forecast {

Probe Evaluator::probe_minimum(TileAccount& account, const AdmissionLoad& load,
                               const BookingScope& scope, bool needs_own_search) {
  update_demand(account, load, 1);
  BookedShare share;
  Fit fit = Fit::needs_survey;
  while (fit == Fit::needs_survey) {
    fit = reservations_.test_survey(
        reservations_.survey_tiles(std::array{&account}, needs_own_search).front(), scope, share);
  }
  const Evaluation evaluation = evaluate_minimum(account, load, fit, scope);
  const Probe probe{evaluation.verdict, account.quota.limit - account.get_required(),
                    share.load > 0};
  if (evaluation.fit == Fit::needs_scan) reservations_.continue_scan(account);
  update_demand(account, load, -1);
  if (evaluation.fit == Fit::exceeds_limit) reservations_.continue_urgent_rebuild();
  return probe;
}

void Evaluator::update_limit(TileAccount& account, const AdmissionLoad& load, int count,
                             const BookingScope& scope) {
  update_demand(account, load, count);
  reservations_.refresh_limit(account, scope, /*needs_own_search=*/true);
  update_demand(account, load, -count);
}

std::optional<AdmissionVerdict> Evaluator::test_limit(TileAccount& account,
                                                      const AdmissionLoad& load, int count,
                                                      const BookingScope& scope) {
  update_demand(account, load, count);
  const Fit fit = account.get_required() <= account.quota.limit ? Fit::fits : Fit::exceeds_limit;
  const std::optional<AdmissionVerdict> verdict =
      evaluate_minimum(account, load, fit, scope).verdict;
  update_demand(account, load, -count);
  return verdict;
}

bool Evaluator::fits_gateways(const AdmissionLoad& load, const BookingScope& scope) {
  const UserCost cost = unit_costs_.get_user_cost(load);
  gateway_pool_.update_user(load.terms, cost, 1);
  const bool fits = !exceeds_gateways(scope);
  gateway_pool_.update_user(load.terms, cost, -1);
  return fits;
}

double Evaluator::compute_reference_units(const AdmissionLoad& load) {
  return (has_dedicated_copy(load.terms) ? 2 : 1) *
         unit_costs_.get_user_cost(load).satellite_units[reference_bin];
}

std::optional<AccessNodeId> Evaluator::find_cell_near(TileId tile) {
  for (const AccessNodeId cell : cell_index_.find_cells(tile)) {
    if (network_.get_cell(cell).lifetime.end_epoch > reservations_.get_epoch()) return cell;
  }
  return std::nullopt;
}

}  // namespace skylease::forecast
