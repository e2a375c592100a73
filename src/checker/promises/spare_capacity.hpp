#pragma once

#include <map>
#include <span>
#include <vector>

#include "checker/promises/needed_units.hpp"

namespace skylease::checker {

/// The needed units of one beam in one window of epochs.
class BeamUsage {
 public:
  BeamUsage(std::vector<NeededUnits> rows, EpochSpan window);
  BeamUsage(const BeamUsage&) = delete;
  BeamUsage& operator=(const BeamUsage&) = delete;

  /// Ascending by user, then by epoch. Freed units that a waiting minimum is about to get have rows
  /// of their own, with an `added_count` of 0.
  std::span<const NeededUnits> get_rows() const { return rows_; }
  std::span<const NeededUnits> get_rows(UserId user) const;
  /// Returns the rows with an `acquisition_epoch` in `epochs`, ascending by it.
  std::span<const NeededUnits* const> get_acquisitions(EpochSpan epochs) const;
  /// Returns the number of units that no minimum needs, other than that of `user`. `epochs` are
  /// within the window.
  EpochVector<int> count_spare_units(EpochSpan epochs, UserId user) const;
  /// Returns how many of those the map of `epoch` gave to users whose releases were on their way.
  int get_announced_count(Epoch epoch) const { return announced_counts_[epoch]; }

 private:
  std::vector<NeededUnits> rows_;
  std::vector<const NeededUnits*> acquisitions_;
  EpochVector<int> needed_counts_;
  EpochVector<int> announced_counts_;
};

/// Loads the usage of an access node's beams on first use. Not thread-safe.
class SpareCapacity {
 public:
  explicit SpareCapacity(const NeededUnitStore& store) : store_(store) {}

  /// Returns the usage in the window of `epoch`. The result is valid until the next call.
  const BeamUsage& load_usage(BeamId beam, Epoch epoch);

 private:
  const NeededUnitStore& store_;
  std::map<PartitionKey, std::map<BeamIndex, BeamUsage>> windows_;
};

}  // namespace skylease::checker
