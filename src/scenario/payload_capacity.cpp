#include "scenario/payload_capacity.hpp"

#include "core/random.hpp"
#include "radio/link_budget.hpp"
#include "topology/beams.hpp"
#include "world/world.hpp"

namespace skylease {
namespace {

/// The standard error is then about 0.2%.
constexpr int sample_count = 20'000;

double estimate_rate_bps(const Network& network, const Payload& payload,
                         const SatelliteFrame& frame) {
  const Vec3 up = normalize(frame.position);
  Random random(1);
  double unit_rate_sum_bps = 0;
  for (int index = 0; index < sample_count; ++index) {
    const double cosine = random.draw_uniform(frame.cos_footprint_angle, 1);
    const double azimuth = random.draw_uniform(0, 2 * std::numbers::pi);
    const Vec3 offset = normalize(frame.along_axis) * std::cos(azimuth) +
                        normalize(frame.across_axis) * std::sin(azimuth);
    const Vec3 point = (up * cosine + offset * std::sqrt(1 - cosine * cosine)) * earth_radius_km;
    const double loss_db =
        network.get_receive_loss_db(0) + random.draw_uniform(0, max_shadowing_db);
    const Cqi cqi = get_cqi(find_primary_beam(frame, point).clear_sky_snr_db - loss_db);
    unit_rate_sum_bps += get_unit_rate_bps(cqi, payload.bandwidth);
  }
  return std::min(unit_rate_sum_bps / sample_count * units_per_beam * payload.get_beam_count(),
                  static_cast<double>(payload.feeder_bps.value_or(UINT64_MAX)));
}

}  // namespace

std::vector<PayloadCapacity> estimate_payload_capacities(const Network& network) {
  std::vector<PayloadCapacity> capacities(network.payloads.size());
  for (std::size_t index = 0; index < network.satellites.size(); ++index) {
    const std::size_t number = network.satellites[index].payload_number;
    if (number == 0 || capacities[number - 1].satellite_count++ > 0) continue;
    if (const auto frame = compute_orbit_frame(network, network.get_satellite_id(index), Time{}))
      capacities[number - 1].rate_bps =
          estimate_rate_bps(network, network.payloads[number - 1], *frame);
  }
  return capacities;
}

}  // namespace skylease
