#include "access_node/backhaul_limit.hpp"

#include "topology/backhaul.hpp"

namespace skylease::access_node {

bool BackhaulLimit::is_needed(const Identity& self) {
  return get_feeder_bps(self.network, self.id) || has_gateway_limits(self.network);
}

BackhaulLimit::BackhaulLimit(const Identity& self, const Tunables& tunables, LinkTable& links)
    : leases_(self, std::max(tunables.min_rate_grant_epochs, tunables.best_effort_grant_epochs)),
      links_(links) {
  links_.enable_rate_limit(tunables);
  budget_.expected_bps = unlimited_bps;
  links_.set_budget(budget_, leases_.get_floor_capacity());
}

void BackhaulLimit::begin_epoch(Epoch epoch) {
  const std::int64_t held_bps = links_.get_floors().get_rates()->get_held_bps();
  const RateBudget budget = leases_.compute_budget(epoch);
  is_cut_off_ = held_bps > budget.get_min_bps() && leases_.lacks_leases(epoch);
  needs_suspected_gateways_ = leases_.needs_suspected_gateways(epoch, held_bps);
  if (is_cut_off_) {
    budget_.expected_bps = unlimited_bps;
  } else {
    budget_ = budget;
    budget_.shorten_renewals(held_bps);
  }
  links_.set_budget(budget_, leases_.get_floor_capacity());
}

void BackhaulLimit::end_epoch(Epoch epoch, bool is_awake) {
  if (!is_awake) {
    leases_.suspend_renewals();
    links_.set_budget(budget_, leases_.get_floor_capacity());
    return;
  }
  leases_.renew_leases(epoch, get_demand(), links_.get_placement().has_waiters());
}

CapacityDemand BackhaulLimit::get_demand() const {
  const CapacityDemand& floors = links_.get_floors().get_rates()->get_demand();
  CapacityDemand demand = links_.get_limiter()->get_share_demand();
  demand.first_unit_bps = floors.first_unit_bps;
  demand.minimum_bps = floors.minimum_bps;
  demand.priority_bps = floors.priority_bps;
  demand.requested_bps = std::min(floors.requested_bps, floors.minimum_bps);
  return demand;
}

void BackhaulLimit::request_floors(Epoch epoch) {
  const FloorRates& floors = *links_.get_floors().get_rates();
  if (floors.get_total_bps() > floors.get_held_bps()) leases_.request_floors(epoch, get_demand());
}

bool BackhaulLimit::handle_lease(GatewayId gateway, const wire::CapacityLease& lease) {
  if (!leases_.handle_lease(gateway, lease)) return false;
  links_.set_budget(budget_, leases_.get_floor_capacity());
  return true;
}

void BackhaulLimit::add_metrics(Metrics& metrics) const {
  const RateLimiter& limiter = *links_.get_limiter();
  if (budget_.get_min_bps() < unlimited_bps)
    metrics["backhaul_limit_bps"] = static_cast<double>(budget_.get_min_bps());
  metrics["backhaul_used_bps"] = static_cast<double>(limiter.sum_allowances_bps());
  metrics["backhaul_full"] = budget_.is_scarce && limiter.get_level() < units_per_beam;
}

}  // namespace skylease::access_node
