#include "forecast/local_sky.hpp"

namespace skylease::forecast {

LocalSky::LocalSky(const Network& network, Epoch epoch, std::span<const AccessNodeId> satellites)
    : network_(&network),
      bin_offset_db_(get_bin_offset_db(network)),
      routes_{&network},
      interval_(network, epoch, satellites) {
  frames_.reserve(satellites.size());
  set_epoch(epoch);
}

void LocalSky::set_epoch(Epoch epoch) {
  frames_.clear();
  routes_.by_slot.clear();
  const bool needs_routes = has_routes(*network_);
  for (const SatelliteMotion& motion : interval_.get_motions()) {
    const auto& [satellite, start, end] = motion;
    if (!network_->get_satellite(satellite).lifetime.contains(epoch)) continue;
    const auto frame = epoch == get_interval_start(epoch)
                           ? *start
                           : compute_orbit_frame(*network_, satellite, get_epoch_start(epoch));
    if (!frame) continue;
    if (needs_routes) {
      std::optional<Route> route = find_route(*network_, motion);
      if (!route) continue;
      routes_.by_slot.push_back(std::move(*route));
    }
    frames_.emplace_back(satellite, *frame);
  }
}

Penalties LocalSky::compute_penalties(const Vec3& centre, bool counts_in_line_events) const {
  return counts_in_line_events || network_->gso_avoidance_deg > 0
             ? interval_.compute_penalties(centre)
             : Penalties{};
}

void LocalSky::append_links(const Vec3& centre, const Penalties& penalties,
                            std::vector<TileLink>& links, const FootprintTable* table) const {
  const double lowest_snr_db = get_lowest_shifted_snr_db(bin_offset_db_);
  for (std::uint32_t index = 0; index < frames_.size(); ++index) {
    const auto& [satellite, frame] = frames_[index];
    if (!is_above_mask(frame, centre)) continue;
    const float penalty_db = penalties.get_penalty_db(satellite);
    if (penalty_db == avoidance_penalty_db) continue;
    const auto [beam, snr_db] = table != nullptr
                                    ? table->estimate_primary_beam(frame, centre, bin_offset_db_)
                                    : find_primary_beam(frame, centre);
    const double bin_snr_db = snr_db - bin_offset_db_;
    if (bin_snr_db < lowest_snr_db) continue;
    links.push_back({index * routes_.beams_per_slot + beam,
                     get_snr_bin(std::max(bin_snr_db - penalty_db, lowest_snr_db))});
  }
}

}  // namespace skylease::forecast
