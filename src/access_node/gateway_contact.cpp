#include "access_node/gateway_contact.hpp"

#include <algorithm>

namespace skylease::access_node {

std::int64_t GatewayContact::get_rate_bps(Epoch epoch) const {
  const auto entry = rates_bps.find(epoch);
  return entry == rates_bps.end() ? 0 : entry->second;
}

std::int64_t GatewayContact::get_leased_floor_bps() const {
  return rates_bps.empty() ? 0 : std::min(rates_bps.rbegin()->second, demand.get_floor_bps());
}

std::int64_t GatewayContact::predict_rate_bps(Epoch epoch, std::int64_t share_credit_bps) const {
  if (rates_bps.empty()) return 0;
  const Epoch last_epoch = rates_bps.rbegin()->first;
  const Epoch share_epoch = last_epoch - floor_only_epochs;
  if (epoch <= share_epoch || (epoch <= last_epoch && !rates_bps.contains(epoch)))
    return get_rate_bps(epoch);
  const std::int64_t floor_bps = get_rate_bps(std::min(epoch, last_epoch));
  const std::int64_t rate_bps =
      std::clamp(get_rate_bps(share_epoch), floor_bps, floor_bps + share_credit_bps);
  return std::max(get_rate_bps(epoch), std::min(rate_bps, floor_capacity_bps));
}

}  // namespace skylease::access_node
