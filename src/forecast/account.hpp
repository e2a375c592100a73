// A tile's demand and the capacity that is reserved for it at every sample.
#pragma once

#include <limits>

#include "forecast/demand.hpp"
#include "forecast/restrictions.hpp"
#include "forecast/window.hpp"

namespace skylease::forecast {

/// A tile whose minimums take this fraction of its capacity is *heavy*.
inline constexpr double heavy_load_fraction = 0.02;
/// A tile is *contended* once this fraction of its capacity is reserved or requested.
inline constexpr double contended_fraction = 0.5;

/// A tile keeps quota that it does not use for this long after a survey.
inline constexpr Epoch chunk_lifetime_epochs = 150;

/// Returns `required` and a chunk for later requests. Chunks shrink with the free capacity, so
/// little quota is unused when the beams become full. Requests for `waiting_load` are known.
double get_target_quota(double required, double limit, double waiting_load = 0);

/// Loads are in reference units.
struct Quota {
  /// Sets `limit` from the tile's `capacity` on empty beams and the ledgers' `free_capacity`, which
  /// is negative if the beams are overdrawn.
  void update_limit(double capacity, double free_capacity);
  /// Returns the most that any ledger holds for the tile.
  double get_held_load() const { return reserved + trimmed; }

  double reserved = 0;
  /// Given up since the last complete rebuild, so some ledgers still hold it.
  double trimmed = 0;
  std::uint32_t trim_count = 0;  ///< How often the tile has given up quota.
  /// The part of `reserved` that did not fit. It is not available to later requests.
  double overdraft = 0;
  /// The greatest load that fitted at `survey_epoch`.
  double limit = 0;
  Epoch survey_epoch = std::numeric_limits<Epoch>::min();
  Efficiency efficiency{};
  float reserved_derating = 0;  ///< That of `efficiency` at the last growth of `reserved`.
  /// `limit` accounts for all competing load and the local samples. Only then can a request use the
  /// quota without a survey.
  bool is_verified = false;
  /// A tile in reach has overdrawn its quota. Without that, overdrawn beams only show that a
  /// rebuild has packed the same quotas less well.
  bool shares_overdraft = false;
  /// The last survey refused nothing, or much load has been released since.
  bool may_have_room = false;
  /// A tile in reach was refused, so the next rebuild takes all unused quota.
  bool is_chunk_revoked = false;
  RestrictedQuota restricted;
};

/// The worst geometry of a tile over the horizon.
struct Outlook {
  std::size_t min_path_count = 0;  ///< See `TileLinks::count_paths`.
  Epoch sparsest_epoch = 0;  ///< It has that count, if the tile's tight instants were searched.
  TightestInstant tightest;  ///< The instant of `surviving_capacity`.
  /// The tightest capacity after the loss of one satellite or gateway, in reference units.
  double surviving_capacity = 0;
  /// The tightest capacity after that loss, over the tightest without a loss.
  double surviving_fraction = 0;
  /// Much of that capacity is reserved or requested, by this tile and others.
  bool is_contended = false;
  /// The lowest clear-sky SNR of the best, second and third link that remain after that loss.
  std::array<float, max_links_per_user> link_snrs_db{};
  double min_feeder_kbps = unlimited_kbps;  ///< Of any link.
};

/// The minimums in one tile.
struct MinimumCounts {
  std::uint32_t total = 0;
  std::uint32_t with_cell = 0;
};

struct TileAccount {
  /// Returns the reference units that `load` needs under the constraint.
  double get_required(const SatelliteLoad& load) const;
  double get_required() const { return get_required(demand.get_satellite_load()); }
  /// Returns the part of that for the restricted minimums from `placement` on.
  double get_restricted_load(const PlacementLimit& placement = {}) const;
  /// Returns a restriction of minimums with `placement` whose load exceeds its limit, or null.
  const Restriction* find_exceeded_restriction(const PlacementLimit& placement) const;
  bool is_surveyed() const { return quota.survey_epoch != Quota{}.survey_epoch; }
  bool is_heavy() const {
    return get_required() >= heavy_load_fraction * outlook.surviving_capacity;
  }
  /// Returns the load to report to other regions, without the foreign load. Its clear-sky rates
  /// take the same share of the beams in `links` as the tile's own users.
  TileLoad get_own_load(const SnrHistogram& links) const;
  /// Returns the most by which `demand` may exceed the quota, or 0.
  double get_shortfall() const;
  /// Returns the held load beyond the demand and its largest chunk.
  double get_released_load() const;
  /// Gives up unused quota, and returns true if there was any. The ledgers regain it when they are
  /// rebuilt.
  bool trim_quota(Epoch epoch);

  TileId tile{};
  std::uint32_t index = 0;  ///< In the `AccountTable`.
  Constraint constraint = Constraint::minimums;
  bool awaits_scan = false;  ///< The last survey found room, but lacked local samples.
  bool is_covered = false;   ///< By a satellite, at some instant of the window.
  bool had_own_load = false;
  /// Bookings have taken much of its capacity, so it is searched like a heavy tile.
  bool has_heavy_bookings = false;
  Vec3 centre;
  Outlook outlook;  ///< Under `floors` it has only `min_path_count`, of the samples.
  Quota quota;
  TileDemand demand;
  MinimumCounts minimum_counts;
  /// The forecast's count of unreserved loads when the tile's quota was last compared with them.
  std::uint64_t backlog_revision = 0;
  /// Under `floors`, the result of `Backlog::get_added_load` at the last survey.
  double surveyed_added_load = 0;
  Bottleneck bottleneck;  ///< Of the last survey that refused a minimum.
  TightInstants tight_instants;
  Epoch tight_instants_epoch = std::numeric_limits<Epoch>::min();
  TightInstants later_instants;
  std::uint32_t later_revision = 0;  ///< Of the later orbits in which those were searched.
};

}  // namespace skylease::forecast
