// What a beam's other users lose, in the sum of log rates, when one user takes rate from it.
#pragma once

#include <boost/container/static_vector.hpp>
#include <span>

#include "scheduler/candidates.hpp"

namespace skylease::scheduler {

/// The level of a user whose demand fits idle units. It is finite, so that ratios are defined.
inline constexpr double uncontended_level_bps = 1e30;

/// The rate that one user can get from one beam, as a piecewise linear, decreasing function of
/// the level that the other leases keep. Levels are rates at the user's modulation, so the
/// marginal cost of rate is the inverse of the level, and beams can be compared.
class BeamSupply {
 public:
  /// The curve ends where the beam alone satisfies `user`. `beam` is that of `candidate`.
  BeamSupply(const BeamLoad& beam, const Candidate& candidate, const UserState& user);

  /// Returns the rate that costs the other leases nothing.
  double get_idle_rate_bps() const { return points_.front().rate_bps; }
  double get_rate_bps(double level_bps) const;
  /// Returns the fall in the others' sum of log rates when they keep only `level_bps`.
  double get_cost(double level_bps) const;
  /// Returns the greatest value less cost of up to the user's fair rate, if rate is worth the
  /// inverse of `level_bps`.
  double get_surplus(double level_bps) const;
  /// Returns the level at which the beam alone gives the user its fair rate.
  double get_entry_level_bps() const { return entry_level_bps_; }
  /// Returns the highest breakpoint below `level_bps`, or 0 if there is none.
  double get_next_level_bps(double level_bps) const;

 private:
  struct Point {
    double level_bps;
    double rate_bps;
  };

  /// By descending level.
  boost::container::static_vector<Point, WaterLevel::cursor_step_count> points_;
  double entry_level_bps_ = 0;
};

/// The division of one user's traffic that maximises the sum of log rates.
struct RateSplit {
  std::array<double, max_links_per_user> rates_bps{};  ///< In the order of the beams.
  double total_rate_bps = 0;
  /// A further beam raises `utility` only if it has rate to give at this level.
  double level_bps = 0;
  /// The user's log rate less the costs per its weight. 0 if it gets no rate.
  double utility = 0;

  bool is_contended() const { return level_bps < uncontended_level_bps; }
};

/// Idle units are taken in the order of `beams`, which are at most `max_links_per_user`.
RateSplit split_rate(std::span<const BeamSupply* const> beams, const UserState& user);

}  // namespace skylease::scheduler
