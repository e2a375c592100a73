// The admitted load of one tile, and the part of it that ground cells carry.
#pragma once

#include <boost/container/flat_map.hpp>
#include <vector>

#include "forecast/cell_budget.hpp"
#include "forecast/links.hpp"

namespace skylease::forecast {

/// What a tile needs from satellites, in reference units.
struct SatelliteLoad {
  bool has_minimums() const { return minimum + cell_backup > 0; }

  double minimum = 0;
  double best_effort = 0;
  double dedicated_copies = 0;
  double cell_backup = 0;  ///< The most minimums that the loss of one cell moves to satellites.
};

/// The minimums of a tile that have the same `PlacementLimit`.
struct SignalClass {
  void add_class(const SignalClass& other);

  int count = 0;
  double reference_units = 0;
  double cell_reference_units = 0;  ///< The part of those that a cell can carry.
  BackhaulRates rates;
  UnitProfile units{};  ///< Below the lowest usable bin, they equal those in it.
};

class TileDemand {
 public:
  /// Adds the user for `sign` 1 and removes it for -1. `cell` is null without a cell, and otherwise
  /// outlives this object. Returns true if the cell carries all its users of this tile and class.
  bool update_user(const ServiceTerms& terms, const UserCost& cost, CellBudget* cell, int sign);
  /// Call after the capacity of cells has changed.
  void refill_cells();
  /// Replaces the load that another region reported.
  void set_foreign_load(const TileLoad& load);

  /// Includes the foreign load.
  SatelliteLoad get_satellite_load() const;
  SatelliteLoad get_own_satellite_load() const;
  /// Returns the greatest share of the minimums of one of the tile's cells that it cannot carry.
  double get_cell_excess_share() const;
  const PerClass<UnitProfile>& get_profiles() const { return profiles_; }
  /// Returns the backhaul that the loads of `get_profiles` take.
  PerClass<double> get_backhaul_kbps() const {
    return {own_kbps_.minimum + foreign_kbps_.minimum,
            own_kbps_.best_effort + foreign_kbps_.best_effort};
  }
  /// Returns the remainders of feeder links that the minimums leave among themselves.
  double get_feeder_remainder_kbps() const { return feeder_remainder_kbps_; }
  /// By `PlacementLimit`, without the minimums that have none.
  const auto& get_signal_classes() const { return signal_classes_; }
  /// Returns the reference units of clear-sky load that `links` carry, over those of the region's
  /// own users.
  PerClass<double> compute_capacity_ratios(const SnrHistogram& links) const;

 private:
  struct CellShare {
    CellBudget* cell = nullptr;
    PerClass<double> reference_units;
    PerClass<double> requested_units;
    PerClass<double> carried_units;
  };

  void update_signal_class(const UserCost& cost, bool has_cell, int sign);
  CellShare& find_cell_share(CellBudget* cell);
  static void fill_cell(CellShare& share);

  PerClass<UnitProfile> profiles_;
  double dedicated_units_ = 0;
  PerClass<double> own_kbps_;
  PerClass<double> foreign_kbps_;
  double feeder_remainder_kbps_ = 0;
  boost::container::flat_map<PlacementLimit, SignalClass> signal_classes_;
  std::vector<CellShare> cell_shares_;
};

}  // namespace skylease::forecast
