#include "world/channel.hpp"

#include "radio/link_budget.hpp"

namespace skylease {

Cqi get_true_satellite_cqi(double clear_sky_snr_db, double shadowing_db, const Fade& fade) {
  return fade.blocked ? 0 : get_cqi(clear_sky_snr_db - shadowing_db - fade.rain_loss_db);
}

Cqi get_true_cell_cqi(const GroundCell& cell, const Vec3& position, double shadowing_db,
                      const Fade& fade) {
  const double distance_km = get_surface_distance_km(cell.position, position);
  if (fade.blocked || distance_km > cell.radius_km) return 0;
  return get_cqi(get_cell_snr_db(distance_km, cell.radius_km) - shadowing_db);
}

}  // namespace skylease
