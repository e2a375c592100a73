// When satellites rise and set over one point.
#pragma once

#include <array>
#include <optional>
#include <span>
#include <vector>

#include "topology/network.hpp"

namespace skylease::forecast {

/// The part of a satellite's pass that lies in one arc of samples.
struct Pass {
  AccessNodeId satellite{};
  Epoch rise_epoch = 0;
  Epoch set_epoch = 0;
};

/// Covers the error of a rise or set time that is interpolated between samples.
inline constexpr Epoch pass_margin_epochs = 8;

/// Three equidistant instants.
struct Arc {
  Epoch middle_epoch = 0;
  Epoch interval_epochs = 0;
};

/// The results of `get_mask_clearance`, or of a similar function, at the instants of an arc.
using ArcClearances = std::array<double, 3>;

/// Between three equidistant values, a parabola exceeds the largest by at most an eighth of its
/// curvature.
inline double get_max_clearance(const ArcClearances& clearances) {
  const auto [first, middle, last] = clearances;
  return std::max({first, middle, last}) + std::max(0.0, 2 * middle - first - last) / 8;
}

/// Returns the part of `arc` and of the satellite's lifetime in which the parabola through
/// `clearances` is positive.
std::optional<Pass> find_pass(const Network& network, std::size_t satellite_index, const Arc& arc,
                              const ArcClearances& clearances);

/// Passes, indexed by time.
class PassTable {
 public:
  PassTable() = default;
  explicit PassTable(std::vector<Pass> passes);

  const std::vector<Pass>& get_passes() const { return passes_; }
  /// Returns the satellites that are in view from `first_epoch` to `last_epoch` or can jam one that
  /// is, ascending.
  std::vector<AccessNodeId> find_nearby_satellites(Epoch first_epoch, Epoch last_epoch) const;
  bool is_in_view(AccessNodeId satellite, Epoch epoch) const;

 private:
  /// Returns a superset of the passes that overlap the epochs from `first_epoch` to `last_epoch`.
  std::span<const Pass> find_candidates(Epoch first_epoch, Epoch last_epoch) const;

  std::vector<Pass> passes_;  ///< By `rise_epoch`.
  Epoch max_pass_epochs_ = 0;
};

/// A range of epochs in which no satellite rises or sets.
struct Period {
  Epoch start_epoch = 0;
  Epoch end_epoch = 0;
  int satellite_count = 0;
  bool is_local_minimum = false;  ///< It starts with a set and ends with a rise.
};

struct PassSchedule {
  PassSchedule(std::vector<Pass> unsorted_passes, Epoch start_epoch, Epoch end_epoch);

  const PassTable& get_usable_passes() const { return usable_passes ? *usable_passes : passes; }

  PassTable passes;
  /// With bent pipes, the parts of `passes` that reach a gateway. Periods count only those.
  std::optional<PassTable> usable_passes;
  /// With bent pipes, periods whose `satellite_count` is that of `TileLinks::count_paths`,
  /// ascending.
  std::vector<Period> path_periods;
  /// With bent pipes, periods by the rate that their gateways carry after a failure, ascending.
  std::vector<std::pair<double, Period>> gateway_periods;
  std::vector<Period> periods;  ///< Those with coverage, the fewest satellites first.
  /// The start of a period without coverage, if there is any.
  std::optional<Epoch> gap_epoch;
  Epoch epoch_count = 0;
};

}  // namespace skylease::forecast
