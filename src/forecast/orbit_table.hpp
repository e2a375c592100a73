// The positions of all satellites at equidistant instants, from which rises and sets follow. See
// journal/forecast-horizon.md.
#pragma once

#include <memory>

#include "forecast/float_geometry.hpp"
#include "forecast/gateway_contacts.hpp"
#include "forecast/workers.hpp"

namespace skylease::forecast {

/// Its const methods are thread-safe. Those that search require `is_complete()`.
class OrbitTable {
 public:
  explicit OrbitTable(const Network& network) : network_(network) {}

  /// Selects the epochs from `start_epoch` to `end_epoch`. Positions that are on the grid of
  /// `interval_epochs` from `start_epoch` are kept, so call `clear` if the network has changed.
  void set_range(Epoch start_epoch, Epoch end_epoch, Epoch interval_epochs);
  void clear() { samples_.clear(); }
  bool is_complete() const { return samples_.size() == sample_count_; }
  /// Computes the positions at up to `max_count` further instants, and returns their number.
  std::size_t add_samples(std::size_t max_count, const Workers& workers);

  bool is_empty() const { return sample_count_ == 0; }
  Epoch get_start_epoch() const { return start_epoch_; }
  Epoch get_end_epoch() const { return end_epoch_; }
  /// Changes with every call of `set_range`, and is never 0 afterwards.
  std::uint32_t get_revision() const { return revision_; }
  /// Returns the passes over `point`, which is on the surface, in no order.
  std::vector<Pass> list_passes(const Vec3& point) const;
  /// Returns a lower bound of the satellites above the mask at `point`, at any instant.
  int count_fewest_passes(const Vec3& point) const;
  /// The periods of the result start no earlier than `first_epoch`.
  PassSchedule find_passes(const Vec3& point,
                           Epoch first_epoch = std::numeric_limits<Epoch>::min()) const;
  /// Returns a superset of the satellites that cover a tile of `group` at `epoch`, ascending.
  /// `epoch` is one of the table's instants.
  std::vector<AccessNodeId> find_satellites(std::uint32_t group, Epoch epoch) const;

 private:
  struct Sample {
    Epoch epoch = 0;
    std::vector<FloatFootprint> footprints;  ///< By satellite.
    /// If a satellite covers a tile, its clearance at the centre of the tile's group is at least
    /// minus this.
    double group_margin = 0;
    double sector_margin = 0;  ///< The same for the tile's sector.
  };

  /// For each arc, the satellites that can cover a point of one sector, as a bit set.
  using Candidates = std::vector<std::vector<std::uint64_t>>;

  Sample compute_sample(Epoch epoch) const;
  const Candidates& find_candidates(std::uint32_t group) const;
  std::vector<std::vector<Contact>> find_all_contacts() const;
  ArcClearances get_clearances(std::size_t arc_index, std::size_t satellite,
                               const FloatPoint& point) const;

  const Network& network_;
  Epoch start_epoch_ = 0;
  Epoch end_epoch_ = 0;
  Epoch interval_epochs_ = 0;
  std::size_t sample_count_ = 0;  ///< 0 or odd, so that the samples form whole arcs.
  std::uint32_t revision_ = 0;
  std::vector<Sample> samples_;
  std::vector<Memo<Candidates>> candidates_by_sector_;
  std::unique_ptr<Memo<std::vector<std::vector<Contact>>>> contacts_;  ///< By satellite.
};

}  // namespace skylease::forecast
