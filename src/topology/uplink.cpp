#include "topology/uplink.hpp"

#include <algorithm>

namespace skylease {

ReturnCarrier get_return_carrier(const Payload& payload) {
  return {payload.bandwidth,
          1.0 * payload.bandwidth.step_count / payload.uplink_bandwidth.step_count,
          payload.uplink_zenith_snr_db - payload.zenith_snr_db};
}

std::vector<ReturnCarrier> list_return_carriers(std::span<const Payload> payloads,
                                                std::span<const Satellite> satellites) {
  std::vector<ReturnCarrier> carriers;
  if (payloads.empty() || std::ranges::count(satellites, 0, &Satellite::payload_number) > 0)
    carriers.push_back(get_return_carrier({}));
  for (const Payload& payload : payloads) {
    const ReturnCarrier carrier = get_return_carrier(payload);
    if (std::ranges::count(carriers, carrier) == 0) carriers.push_back(carrier);
  }
  return carriers;
}

double get_uplink_ratio(std::span<const Payload> payloads) {
  double ratio = payloads.empty() ? default_uplink_ratio : 1;
  for (const Payload& payload : payloads)
    ratio = std::max(ratio, get_return_carrier(payload).bandwidth_ratio);
  return ratio;
}

UplinkChannel make_uplink_channel(const Network& network, AccessNodeId node, Cqi downlink_cqi,
                                  double antenna_loss_db, double rain_loss_db) {
  return {get_return_carrier(network.get_payload(node)), downlink_cqi,
          get_uplink_loss_db(antenna_loss_db, network.is_satellite(node) ? rain_loss_db : 0)};
}

}  // namespace skylease
