#pragma once

#include <cmath>
#include <limits>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "core/timing.hpp"
#include "topology/network.hpp"
#include "world/world.hpp"

namespace skylease::terminal_host {

/// The state of a vehicle that has a route, a booking or an external position.
struct Motion {
  static constexpr Epoch expired = std::numeric_limits<Epoch>::min();

  std::optional<TileId> next_tile;  ///< The tile from `tile_expiry_epoch` on.
  Epoch tile_expiry_epoch = expired;
  Epoch fade_expiry_epoch = expired;
  Epoch crossing_epoch = 0;       ///< See `terminal::Observation`.
  Epoch next_crossing_epoch = 0;  ///< Becomes `crossing_epoch` of an external terminal then.
  Epoch cell_expiry_epoch = expired;
  Epoch position_epoch = expired;
  Epoch move_epoch = expired;       ///< An external terminal's position is constant from then on.
  float speed_km_per_epoch = 0;     ///< An upper bound.
  std::uint32_t cell_set_hash = 0;  ///< See `terminal::Observation`.
  bool near_cell = false;           ///< Set for moving vehicles only.
  bool is_external = false;
  bool is_booked = false;  ///< Its population books its route, or it is within a booking.
  bool has_moved = false;  ///< An external terminal has moved since it requested its admission.

  bool is_moving() const { return speed_km_per_epoch > 0 || has_moved; }
  void expire_at(Epoch epoch) { tile_expiry_epoch = fade_expiry_epoch = cell_expiry_epoch = epoch; }
};

inline constexpr Epoch fade_memory_epochs = restore_deadline / epoch_duration;

/// The deepest of the recent fades that have ended.
struct PastFade {
  float rain_loss_db = 0;  ///< Infinite for a blockage.
  ShortEpoch last_epoch = -1;

  Fade get_fade() const { return {rain_loss_db, std::isinf(rain_loss_db)}; }
};

/// The true position and fade of the users of one vehicle. A fixed user has its own.
struct Vehicle {
  Vec3 tile_centre;
  Fade fade;
  PastFade past_fade;
  ShortEpoch fade_start_epoch = -1;      ///< `fade` began no earlier.
  Epoch expiry_epoch = Motion::expired;  ///< When the tile, the fade or the cells can change.
  Vec3 position;
  UserId user{};  ///< Any of its users.
  TileId tile{};
  std::unique_ptr<Motion> motion;  ///< Null for a fixed user, which halves its memory.

  const Motion& get_motion() const {
    static constexpr Motion no_motion;
    return motion ? *motion : no_motion;
  }
};

/// Evaluates a vehicle only in the epochs in which it can reach the edge of a tile, fade or cell.
class VehicleTracker {
 public:
  VehicleTracker(const Network& network, const World& world) : network_(network), world_(world) {}

  Vehicle make_vehicle(UserId user) const;
  /// Makes all members except the position valid for `epoch`, which never decreases.
  void update_vehicle(Vehicle& vehicle, Epoch epoch);
  const Vec3& get_position(Vehicle& vehicle, Epoch epoch) const;

 private:
  /// A fade that has not ended, where it is now or where it will start.
  struct RemainingFade {
    ActiveFade shape;
    Epoch start_epoch = 0;
    Epoch end_epoch = 0;
    double speed_km_per_epoch = 0;
  };

  void update_tile(Vehicle& vehicle, Epoch epoch) const;
  /// Returns the epoch in which the fade can next change. `skipped_epoch` is the previous result.
  Epoch update_fade(Vehicle& vehicle, Epoch skipped_epoch, Epoch epoch);
  /// Latches `previous_fade`, which held until `skipped_epoch`, and the fades from then to `epoch`.
  void latch_past_fades(Vehicle& vehicle, Fade previous_fade, Epoch skipped_epoch, Epoch epoch);
  const std::vector<ActiveFade>& get_active_fades(Epoch epoch);
  void update_cell_proximity(Vehicle& vehicle, Epoch epoch) const;
  void note_cell_entry(Vehicle& vehicle, const GroundCell& cell, Epoch epoch) const;
  void locate_fades(Epoch epoch);

  const Network& network_;
  const World& world_;
  std::optional<Epoch> fades_epoch_;
  std::map<Epoch, std::vector<ActiveFade>> active_fades_;  ///< Of recent epochs.
  std::vector<RemainingFade> remaining_fades_;
};

}  // namespace skylease::terminal_host
