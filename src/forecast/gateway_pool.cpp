#include "forecast/gateway_pool.hpp"

#include <cmath>
#include <utility>

#include "topology/backhaul.hpp"

namespace skylease::forecast {
namespace {

/// The sum of all regions' rows must fit in 32 bits.
constexpr double kbps_per_row_step = 16;

}  // namespace

bool has_spare_gateway(const Network& network, Epoch epoch) {
  const auto is_in_use = [&](const GatewaySite& gateway) { return gateway.is_in_use(epoch); };
  return std::ranges::count_if(network.gateways, is_in_use) > 1;
}

void GatewayPool::set_epoch(Epoch epoch) {
  const std::pair state(epoch, network_.revision);
  if (std::exchange(state_, state) == state) return;
  has_spare_gateway_ = forecast::has_spare_gateway(network_, epoch);
  capacity_kbps_ = has_gateway_limits(network_) ? 0 : unlimited_kbps;
  double largest_kbps = 0;
  for (const GatewaySite& gateway : network_.gateways) {
    if (!gateway.is_in_use(epoch)) continue;
    capacity_kbps_ += to_limit_kbps(gateway.capacity_bps);
    largest_kbps = std::max(largest_kbps, to_limit_kbps(gateway.capacity_bps));
  }
  surviving_kbps_ = capacity_kbps_ - (has_spare_gateway_ ? largest_kbps : 0);
}

void GatewayPool::update_user(const ServiceTerms& terms, const UserCost& cost, int sign) {
  (terms.min_rate_bps > 0 ? minimum_kbps_ : best_effort_kbps_) += sign * cost.backhaul_kbps;
  if (has_dedicated_copy(terms)) copy_kbps_ += sign * cost.backhaul_kbps;
}

std::optional<TileLoad> GatewayPool::make_row() const {
  if (capacity_kbps_ >= unlimited_kbps) return std::nullopt;
  const auto to_steps = [](double rate_kbps) {
    // The tolerance drops the rounding residue of additions and removals.
    return static_cast<std::uint32_t>(
        std::clamp<double>(std::ceil(rate_kbps / kbps_per_row_step - 1e-3), 0, UINT32_MAX));
  };
  return TileLoad{to_id<TileId>(gateway_row_key), to_steps(minimum_kbps_ + copy_kbps_),
                  to_steps(best_effort_kbps_)};
}

void GatewayPool::set_foreign_row(const TileLoad& row) {
  foreign_kbps_ = kbps_per_row_step * (1.0 * row.min_rate_kbps + row.best_effort_kbps);
}

double GatewayPool::get_excess_share(double booked_kbps) const {
  const double rate_kbps = minimum_kbps_ + booked_kbps;
  if (rate_kbps <= surviving_kbps_ && rate_kbps + copy_kbps_ <= capacity_kbps_) return 0;
  return 1 - std::min(surviving_kbps_ / rate_kbps, capacity_kbps_ / (rate_kbps + copy_kbps_));
}

}  // namespace skylease::forecast
