// The part of the horizon that follows the first orbit. It has no ledgers, only the positions from
// which rises and sets follow. See journal/forecast-horizon.md.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

#include "forecast/pass_schedule.hpp"

namespace skylease::forecast {

class LaterOrbits {
 public:
  explicit LaterOrbits(const Network& network) : network_(network) {}

  /// Selects the epochs from `start_epoch` to `end_epoch`. Positions that are on the grid of
  /// `interval_epochs` from `start_epoch` are kept, so call `clear` if the network has changed.
  void set_range(Epoch start_epoch, Epoch end_epoch, Epoch interval_epochs);
  void clear() { samples_.clear(); }
  bool is_complete() const { return samples_.size() == sample_count_; }
  /// Computes the positions of all satellites at one instant. Requires `!is_complete()`.
  void add_sample();

  bool is_empty() const { return sample_count_ == 0; }
  Epoch get_start_epoch() const { return start_epoch_; }
  Epoch get_end_epoch() const { return end_epoch_; }
  /// Changes with every call of `set_range`, and is never 0 afterwards.
  std::uint32_t get_revision() const { return revision_; }
  /// `point` is on the surface. Requires `is_complete()`.
  PassSchedule find_passes(const Vec3& point) const;

 private:
  /// `get_mask_clearance` in 16 bytes. The default is for a satellite whose propagation fails.
  struct Footprint {
    float get_clearance(const std::array<float, 3>& point) const {
      return x_km * point[0] + y_km * point[1] + z_km * point[2] - min_dot_product;
    }
    bool is_valid() const { return min_dot_product != Footprint{}.min_dot_product; }

    float x_km = 0;
    float y_km = 0;
    float z_km = 0;
    float min_dot_product = 1e30F;
  };

  struct Sample {
    Epoch epoch = 0;
    std::vector<Footprint> footprints;  ///< By satellite.
    /// Within the tile group of a point at the edge of a footprint, no clearance is below minus
    /// this.
    double group_margin = 0;
  };

  /// For each arc, the indexes of the satellites that can cover a point of one tile group.
  using Candidates = std::vector<std::vector<std::uint32_t>>;

  const Candidates& find_candidates(std::uint32_t group) const;

  const Network& network_;
  Epoch start_epoch_ = 0;
  Epoch end_epoch_ = 0;
  Epoch interval_epochs_ = 0;
  std::size_t sample_count_ = 0;  ///< 0 or odd, so that the samples form whole arcs.
  std::uint32_t revision_ = 0;
  std::deque<Sample> samples_;
  mutable boost::unordered_flat_map<std::uint32_t, Candidates> candidates_by_group_;
  mutable std::size_t candidate_count_ = 0;
};

}  // namespace skylease::forecast
