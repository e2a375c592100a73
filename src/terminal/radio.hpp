// What terminals measure. A simulated world or a modem driver implements it.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "core/identifiers.hpp"
#include "core/resources.hpp"
#include "core/time.hpp"
#include "orbit/geometry.hpp"
#include "topology/avoidance.hpp"
#include "topology/beams.hpp"

namespace skylease::terminal {

inline constexpr BeamMask all_beams = ~BeamMask{0};
/// The best beam's signal dips between two beams. From this CQI it cannot dip to 0.
inline constexpr Cqi dip_tolerant_cqi = 4;

/// A terminal predicts its links for this long, and then reviews them at the latest.
inline constexpr Epoch max_horizon_epochs = 128;

/// Returns the first multiple of `horizon`, a power of two, after `epoch + horizon`. Predictions
/// use such epochs so that all terminals share a few satellite positions.
constexpr Epoch get_test_epoch(Epoch epoch, Epoch horizon) {
  return (epoch + 2 * horizon) & ~(horizon - 1);
}

/// A terminal's position and excess loss in the current epoch.
struct Observation {
  Vec3 position;
  TileId tile{};
  std::optional<TileId> next_tile;  ///< The tile that it enters within 2 s.
  /// When it last entered a tile or a cell, or left a cell on command; or when it enters
  /// `next_tile`.
  Epoch crossing_epoch = 0;
  float satellite_loss_db = 0;
  float cell_loss_db = 0;
  bool moving = false;
  bool faded = false;
  bool near_cell = false;
  /// The terminal observes again in this epoch at the latest.
  Epoch expiry_epoch = 0;
  /// Its application reports its positions, which can jitter.
  bool moves_on_command = false;
  std::uint32_t cell_set_hash = 0;  ///< Of the cells that cover a terminal that can move.
  float uplink_loss_db = 0;         ///< See `UplinkLoss`.
  /// If positive, the terminal is within a booking, and no entry ranks it later than this epoch.
  std::uint32_t booked_epoch = 0;
};

class Radio {
 public:
  virtual ~Radio() = default;

  /// Sets the current epoch, which never decreases. It is called before any other function.
  virtual void set_epoch(Epoch epoch) = 0;
  /// These three are hints that calls for `user` follow. Each reads what the previous one loads.
  virtual void prefetch_antenna(UserId /*user*/) const {}
  virtual void prefetch_user(UserId /*user*/) const {}
  /// The calls are for the signal of `node`, or also for its CQIs.
  virtual void prefetch_link(UserId /*user*/, AccessNodeId /*node*/, bool /*needs_cqi*/) const {}
  virtual Observation get_observation(UserId user) = 0;
  /// An override only saves building the observation.
  virtual bool has_next_tile(UserId user) { return get_observation(user).next_tile.has_value(); }
  /// Returns the beams of `node` that cover the terminal in `epoch`, whatever their signal.
  virtual BeamMask get_beams(UserId user, AccessNodeId node, Epoch epoch) = 0;
  /// Returns the highest CQI that any of `beams` supports in `epoch`, or 0. For the current epoch
  /// this is a measurement. For a later one it follows from geometry and the current loss, with the
  /// worst interference until then, so that a signal has no dip between two predictions.
  virtual Cqi get_cqi(UserId user, AccessNodeId node, BeamMask beams, Epoch epoch) = 0;
  /// Returns a superset of the access nodes that the terminal hears in the current epoch.
  virtual std::vector<AccessNodeId> find_candidate_nodes(UserId user) = 0;

  /// True if the signal of `node` was lost in an epoch from `first_epoch` on, and has returned. A
  /// host can be late to observe, so a radio latches the losses of at least the last 2 s. A false
  /// positive costs only a recovery.
  virtual bool has_past_signal_loss(UserId /*user*/, AccessNodeId /*node*/, Epoch /*first_epoch*/) {
    return false;
  }

  /// Returns the lowest CQI of `beam` in the epochs [first_epoch, last_epoch]. Within one tile the
  /// signal of a pass has one maximum, so the ends of the interval suffice.
  Cqi get_lowest_cqi(UserId user, AccessNodeId node, BeamIndex beam, Epoch first_epoch,
                     Epoch last_epoch) {
    const Epoch step = has_next_tile(user) ? 1 : last_epoch - first_epoch;
    Cqi cqi = get_cqi(user, node, to_beam_mask(beam), last_epoch);
    for (Epoch epoch = first_epoch; epoch < last_epoch; epoch += step) {
      cqi = std::min(cqi, get_cqi(user, node, to_beam_mask(beam), epoch));
    }
    // Penalties change only at the start of an interval.
    if (const Epoch epoch = get_interval_start(last_epoch); epoch > first_epoch)
      cqi = std::min(cqi, get_cqi(user, node, to_beam_mask(beam), epoch));
    return cqi;
  }

  /// An override of these three only saves evaluating the channel.
  virtual bool supports_cqi(UserId user, AccessNodeId node, BeamMask beams, Epoch epoch, Cqi cqi) {
    return get_cqi(user, node, beams, epoch) >= cqi;
  }
  virtual bool has_signal(UserId user, AccessNodeId node, Epoch epoch) {
    return get_cqi(user, node, all_beams, epoch) > 0;
  }
  /// True only if `has_signal` holds from the current `epoch` to `last_epoch`, at the current loss.
  /// A weak signal can last although the result is false.
  virtual bool has_lasting_signal(UserId user, AccessNodeId node, Epoch epoch, Epoch last_epoch) {
    return get_cqi(user, node, all_beams, epoch) >= dip_tolerant_cqi &&
           get_cqi(user, node, all_beams, last_epoch) >= dip_tolerant_cqi;
  }
};

}  // namespace skylease::terminal
