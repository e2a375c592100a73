#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <vector>

#include "core/prefetch.hpp"
#include "terminal/radio.hpp"
#include "terminal/terminal_group.hpp"
#include "terminal_host/lasting_signals.hpp"
#include "terminal_host/tile_signals.hpp"
#include "terminal_host/vehicle_tracker.hpp"
#include "topology/coverage.hpp"

namespace skylease::terminal_host {

/// The true channel of a `World`, for the users of one host.
class WorldRadio : public terminal::Radio {
 public:
  WorldRadio(const Network& network, const World& world, terminal::UserRange users);

  /// Adds the antennas of the users below `end_user` that have none.
  void extend_users(std::uint32_t end_user);
  /// Call when the world's position of an external `user` has changed from `epoch` on, which is
  /// the current or the next epoch. See `Vehicle::has_moved`.
  void schedule_move(UserId user, Epoch epoch, bool has_moved);
  /// Frees the vehicle of the customer `user`, which has no signal until `schedule_move`.
  void remove_vehicle(UserId user);
  /// Call after `schedule_move`, with the last two epochs in which `user` entered a tile or cell.
  /// `entry_epoch` can be the next.
  void set_entry_epochs(UserId user, Epoch previous_epoch, Epoch entry_epoch);
  /// Call after `schedule_move`. See `Observation::booked_epoch`.
  void set_booked_epoch(UserId user, std::uint32_t epoch);
  /// Announces that the external `user` will be moved to `tile` in `epoch`, at most 2 s ahead. The
  /// next `schedule_move` ends the announcement.
  void announce_tile(UserId user, TileId tile, Epoch epoch);
  const Network& get_network() const { return network_; }
  /// Discards all predictions, and makes vehicles measure their distance to the cells again.
  void handle_network_change();

  void set_epoch(Epoch epoch) override;
  void prefetch_antenna(UserId user) const override { prefetch_object(get_antenna(user)); }
  void prefetch_user(UserId user) const override;
  void prefetch_link(UserId user, AccessNodeId node, bool needs_cqi) const override;
  terminal::Observation get_observation(UserId user) override;
  bool has_next_tile(UserId user) override {
    return get_vehicle(user).get_motion().next_tile.has_value();
  }
  BeamMask get_beams(UserId user, AccessNodeId node, Epoch epoch) override;
  Cqi get_cqi(UserId user, AccessNodeId node, BeamMask beams, Epoch epoch) override;
  std::vector<AccessNodeId> find_candidate_nodes(UserId user) override;
  bool supports_cqi(UserId user, AccessNodeId node, BeamMask beams, Epoch epoch, Cqi cqi) override {
    return get_limited_cqi(user, node, beams, epoch, cqi) == cqi;
  }
  bool has_signal(UserId user, AccessNodeId node, Epoch epoch) override;
  bool has_lasting_signal(UserId user, AccessNodeId node, Epoch epoch, Epoch last_epoch) override;
  bool has_past_signal_loss(UserId user, AccessNodeId node, Epoch first_epoch) override;

 private:
  struct alignas(32) Antenna {
    std::uint32_t vehicle_index = 0;
    float loss_db = 0;  ///< See `UserProfile::get_lasting_loss_db`.
    LastingSignals lasting_signals;
  };

  /// Returns the lower of `get_cqi` and `limit`, which bounds of the signal decide more often.
  Cqi get_limited_cqi(UserId user, AccessNodeId node, BeamMask beams, Epoch epoch, Cqi limit);
  Antenna& get_antenna(UserId user) { return antennas_[to_index(user) - first_user_]; }
  const Antenna& get_antenna(UserId user) const { return antennas_[to_index(user) - first_user_]; }
  float get_uplink_loss_db(UserId user) const;
  /// An external `user` gets its terminal type after its antenna exists.
  void update_loss(UserId user);
  Vehicle& get_vehicle(UserId user);
  void add_booking(const Vehicle& vehicle, terminal::Observation& observation) const;

  const Network& network_;
  const World& world_;
  std::uint32_t first_user_;
  Epoch epoch_ = 0;
  VehicleTracker tracker_;
  CoverageCache coverage_;
  TileSignals signals_;
  /// Of the current avoidance interval.
  boost::unordered_flat_map<TileId, std::vector<AccessNodeId>> nearby_nodes_;
  boost::unordered_flat_map<UserId, std::uint32_t> booked_epochs_;  ///< Of external users.
  std::vector<Antenna> antennas_;
  std::vector<std::uint8_t> terminal_type_numbers_;  ///< One for each of `antennas_`.
  std::vector<Vehicle> vehicles_;  ///< The first is shared by the users without a vehicle.
};

}  // namespace skylease::terminal_host
