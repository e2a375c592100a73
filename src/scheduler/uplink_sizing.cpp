#include "scheduler/uplink_sizing.hpp"

#include "topology/uplink.hpp"

namespace skylease::scheduler {

void size_for_uplink(const Network& network, const UserState& user, double fade_margin_db,
                     Candidate& candidate) {
  const auto size_floor = [&](Cqi cqi, double further_rain_db) {
    const double rain_loss_db = user.satellite_loss_db - user.cell_loss_db + further_rain_db;
    return get_floor_cqi(
        make_uplink_channel(network, candidate.node, cqi, user.uplink_loss.to_db(), rain_loss_db),
        PairedMinimum::from_terms(user.terms));
  };
  const Cqi cqi = size_floor(candidate.cqi, 0);
  if (cqi == 0) {
    candidate.free_floor_units = candidate.free_copy_units = candidate.reserved_units = 0;
    candidate.lacks_uplink = true;
    return;
  }
  candidate.cqi = cqi;
  const Cqi margin_cqi = size_floor(candidate.margin_cqi, fade_margin_db);
  candidate.margin_cqi = margin_cqi > 0 ? margin_cqi : std::min(cqi, candidate.margin_cqi);
}

}  // namespace skylease::scheduler
