// The true channel. Terminals measure it and the checker judges by it; no scheduler reads it.
#pragma once

#include "core/resources.hpp"
#include "topology/beams.hpp"
#include "topology/network.hpp"
#include "world/fades.hpp"

namespace skylease {

/// Returns the highest CQI that a covering beam with `clear_sky_snr_db` supports; 0 if blocked.
Cqi get_true_satellite_cqi(double clear_sky_snr_db, double shadowing_db, const Fade& fade);

/// Returns the highest CQI that `cell` supports at `position`; 0 if out of range or blocked.
/// `shadowing_db` is relative to the default terminal, so a higher gain can make it negative.
Cqi get_true_cell_cqi(const GroundCell& cell, const Vec3& position, double shadowing_db,
                      const Fade& fade);

}  // namespace skylease
