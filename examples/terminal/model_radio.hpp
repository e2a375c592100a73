#pragma once

#include "customer/positions.hpp"
#include "radio/link_budget.hpp"
#include "terminal_transport/outside_host.hpp"
#include "topology/coverage.hpp"

/// Predicts each terminal's channel from the orbits. A modem driver would measure its loss, and
/// use that in place of `assumed_loss_db`.
class ModelRadio : public skylease::terminal::Radio {
 public:
  explicit ModelRadio(const skylease::terminal::OutsideHost& host)
      : host_(host), network_(host.get_network()), coverage_(network_) {}

  void set_epoch(skylease::Epoch epoch) override { epoch_ = epoch; }

  skylease::terminal::Observation get_observation(skylease::UserId user) override {
    return {.position = get_position(user),
            .tile = skylease::get_tile(get_position(user)),
            .satellite_loss_db = get_loss_db(),
            .cell_loss_db = get_loss_db(),
            .expiry_epoch = epoch_ + 100};
  }

  skylease::BeamMask get_beams(skylease::UserId user, skylease::AccessNodeId node,
                               skylease::Epoch epoch) override {
    using namespace skylease;
    if (!network_.is_satellite(node)) {
      const GroundCell& cell = network_.get_cell(node);
      return cell.lifetime.contains(epoch) && cell.covers_point(get_position(user)) ? 1 : 0;
    }
    const auto frame = compute_satellite_frame(network_, node, get_epoch_start(epoch));
    return frame ? get_covering_beams(*frame, get_tile_centre(get_tile(get_position(user)))) : 0;
  }

  skylease::Cqi get_cqi(skylease::UserId user, skylease::AccessNodeId node,
                        skylease::BeamMask beams, skylease::Epoch epoch) override {
    using namespace skylease;
    beams &= get_beams(user, node, epoch);
    if (beams == 0) return 0;
    if (!network_.is_satellite(node)) {
      const GroundCell& cell = network_.get_cell(node);
      const double distance_km = get_surface_distance_km(cell.position, get_position(user));
      return skylease::get_cqi(get_cell_snr_db(distance_km, cell.radius_km) - get_loss_db());
    }
    const TileId tile = get_tile(get_position(user));
    const SatelliteFrame frame = *compute_satellite_frame(network_, node, get_epoch_start(epoch));
    const double loss_db = get_loss_db() + coverage_.get_penalty_db(tile, node, epoch);
    Cqi cqi = 0;
    for (; beams != 0; beams &= beams - 1) {
      const double snr_db =
          get_clear_sky_snr_db(frame, get_tile_centre(tile), std::countr_zero(beams));
      cqi = std::max(cqi, skylease::get_cqi(snr_db - loss_db));
    }
    return cqi;
  }

  std::vector<skylease::AccessNodeId> find_candidate_nodes(skylease::UserId user) override {
    return coverage_.find_nearby_nodes(skylease::get_tile(get_position(user)), epoch_);
  }

 private:
  static constexpr float assumed_loss_db = 3;

  float get_loss_db() const {
    return assumed_loss_db + static_cast<float>(network_.get_receive_loss_db(0));
  }

  skylease::Vec3 get_position(skylease::UserId user) const {
    const auto row = host_.get_customers().find(user);
    return skylease::to_position(row == host_.get_customers().end()
                                     ? skylease::LatLon{}
                                     : skylease::customer::to_lat_lon(row->second.position()));
  }

  const skylease::terminal::OutsideHost& host_;
  const skylease::Network& network_;
  skylease::CoverageCache coverage_;
  skylease::Epoch epoch_ = 0;
};
