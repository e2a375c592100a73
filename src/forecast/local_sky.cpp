#include "forecast/local_sky.hpp"

namespace skylease::forecast {

LocalSky::LocalSky(const Network& network, Epoch epoch, std::span<const AccessNodeId> satellites)
    : interval_(network, epoch, satellites) {
  frames_.reserve(satellites.size());
  if (epoch == get_interval_start(epoch)) {
    for (const auto& [satellite, start, end] : interval_.get_motions()) {
      if (network.get_satellite(satellite).lifetime.contains(epoch))
        frames_.emplace_back(satellite, *start);
    }
    return;
  }
  for (const AccessNodeId satellite : satellites) {
    if (const auto frame = compute_satellite_frame(network, satellite, get_epoch_start(epoch)))
      frames_.emplace_back(satellite, *frame);
  }
}

void LocalSky::append_links(const Vec3& centre, std::vector<TileLink>& links) const {
  const Penalties penalties = interval_.compute_penalties(centre);
  for (std::uint32_t index = 0; index < frames_.size(); ++index) {
    const auto& [satellite, frame] = frames_[index];
    if (!is_above_mask(frame, centre) || penalties.is_avoided(satellite)) continue;
    const auto [beam, snr_db] = find_primary_beam(frame, centre);
    links.push_back({index * beams_per_satellite + beam,
                     get_snr_bin(snr_db - penalties.get_penalty_db(satellite))});
  }
}

}  // namespace skylease::forecast
