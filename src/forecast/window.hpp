// Sampled instants over the coming orbit, and the passes of the whole horizon.
#pragma once

#include <deque>
#include <list>
#include <set>

#include "forecast/samples.hpp"
#include "forecast/screening_cache.hpp"
#include "forecast/tight_instants.hpp"

namespace skylease::forecast {

/// Odd, so that the regular samples form whole arcs of three.
inline constexpr std::size_t regular_sample_count = 33;

/// Its const methods are thread-safe.
class ForecastWindow {
 public:
  enum class Change { none, rolled, restarting, restarted };

  explicit ForecastWindow(const Network& network, const ForecastHorizon& horizon = {},
                          Constraint constraint = Constraint::floors);

  /// Makes the samples span one orbit from `epoch`. Rolling replaces the oldest sample by one
  /// without quotas. The first call, a jump in `epoch` and a satellite's start or new orbit restart
  /// with all ledgers empty. Without parallel workers a restart can take several calls, all but the
  /// last of which return `restarting`.
  Change advance_to(Epoch epoch);
  /// True after an update of the network. The next call must be `advance_to`, which restarts.
  bool is_outdated() const { return revision_ != network_.revision; }
  /// Makes the regular samples, also later ones, ready for the links of `tiles`.
  void add_tiles(std::span<const TileId> tiles);

  /// In order of time.
  std::deque<RegularSample>& get_samples() { return samples_; }
  const std::deque<RegularSample>& get_samples() const { return samples_; }
  /// They last until the window rolls or restarts.
  std::list<LocalArea>& get_areas() { return areas_; }
  Epoch get_start_epoch() const { return first_orbit_.get_start_epoch(); }
  Epoch get_end_epoch() const { return first_orbit_.get_end_epoch(); }
  std::size_t get_satellite_count() const { return network_.satellites.size(); }

  bool avoids_only_in_line_events() const;
  const FootprintTable& get_footprint_table() const { return footprint_table_; }
  Constraint get_constraint() const { return constraint_; }
  /// Only a window for minimums has parallel workers.
  const Workers& get_workers() const { return workers_; }
  const ForecastHorizon& get_horizon() const { return horizon_; }
  /// They have no ledgers. They start no later than the samples end, and move on twice per orbit.
  const OrbitTable& get_later_orbits() const { return later_orbits_; }
  ScreeningCache& get_screening_cache() { return screening_cache_; }

  /// Finds every rise and set from `epoch` to the last regular sample.
  PassSchedule find_passes(const Vec3& centre, Epoch epoch) const {
    return first_orbit_.find_passes(centre, epoch);
  }
  TightInstants find_tight_instants(const Vec3& centre, Epoch epoch) const;
  /// The same in the later orbits, with less effort for avoided satellites: a scan finds those.
  TightInstants find_later_tight_instants(const Vec3& centre) const;
  /// Counts the links of all regular samples.
  SnrHistogram count_links(TileId tile, const Vec3& centre);

 private:
  void move_first_orbit(Epoch start_epoch);
  void move_later_orbits();
  /// Returns true if both tables are complete.
  bool add_positions(std::size_t max_sample_count);
  void add_missing_samples();
  void add_groups(std::span<const std::uint32_t> groups, std::size_t first_sample_index);

  const Network& network_;
  ForecastHorizon horizon_;
  Constraint constraint_;
  Workers workers_;
  std::uint32_t revision_ = network_.revision;
  Epoch interval_epochs_;
  Epoch next_change_epoch_ = Lifetime::unbounded;  ///< It outdates the earlier samples.
  FootprintTable footprint_table_;
  OrbitTable first_orbit_{network_};
  OrbitTable later_orbits_{network_};
  std::set<std::uint32_t> groups_;     ///< Of all tiles of `add_tiles`.
  std::deque<RegularSample> samples_;  ///< Empty during a restart.
  std::list<LocalArea> areas_;
  ScreeningCache screening_cache_;
};

}  // namespace skylease::forecast
