// Sampled instants over the coming orbit, and the passes of the whole horizon.
#pragma once

#include <deque>

#include "forecast/footprint_table.hpp"
#include "forecast/later_orbits.hpp"
#include "forecast/ledger.hpp"
#include "forecast/local_sky.hpp"
#include "forecast/screening_cache.hpp"
#include "forecast/tight_instants.hpp"
#include "topology/constellation_snapshot.hpp"

namespace skylease::forecast {

/// Odd, so that the regular samples form whole arcs of three.
inline constexpr std::size_t regular_sample_count = 33;

/// A regular sample has `constellation` and `footprint_table`. A local one has `anchor` and
/// `local_sky`, and applies only to the minimums of the tiles near the anchor. Only local samples
/// know in-line events: one spans a few tiles, so it limits only concentrated loads.
struct Sample {
  void append_links(TileId tile, const Vec3& centre, std::vector<TileLink>& links);
  bool checks_constraint(Constraint constraint) const {
    return !anchor || constraint == Constraint::minimums;
  }

  Epoch epoch = 0;
  std::size_t satellite_count = 0;
  std::optional<ConstellationSnapshot> constellation;
  FootprintTable* footprint_table = nullptr;
  double gso_avoidance_deg = 0;
  std::optional<Vec3> anchor;
  std::optional<LocalSky> local_sky;
  PerConstraint<BeamLedger> ledgers = make_empty_ledgers();
};

Sample make_local_sample(const Network& network, Epoch epoch, const Vec3& anchor);

/// Counts the `links` of one instant that remain after the loss of the best one.
void add_surviving_links(TileLinks links, SnrHistogram& histogram);

class ForecastWindow {
 public:
  enum class Change { none, rolled, restarting, restarted };

  explicit ForecastWindow(const Network& network, const ForecastHorizon& horizon = {});

  /// Makes the samples span one orbit from `epoch`. Rolling replaces the oldest sample by one
  /// without quotas. The first call, a jump in `epoch` and a satellite's start or new orbit restart
  /// with all ledgers empty. A restart can take several calls, all but the last of which return
  /// `restarting`.
  Change advance_to(Epoch epoch);
  /// True after an update of the network. The next call must be `advance_to`, which restarts.
  bool is_outdated() const { return revision_ != network_.revision; }

  /// The regular samples in order of time, then the local ones, which last until the window rolls
  /// or restarts.
  std::deque<Sample>& get_samples() { return samples_; }
  const std::deque<Sample>& get_samples() const { return samples_; }
  Epoch get_end_epoch() const { return samples_[regular_sample_count - 1].epoch; }
  std::size_t get_satellite_count() const { return network_.satellites.size(); }

  const ForecastHorizon& get_horizon() const { return horizon_; }
  /// They start no later than the samples end, and move on twice per orbit.
  const LaterOrbits& get_later_orbits() const { return later_orbits_; }
  ScreeningCache& get_screening_cache() { return screening_cache_; }

  /// Finds every rise and set from `epoch` to the last regular sample.
  PassSchedule find_passes(const Vec3& centre, Epoch epoch) const;
  TightInstants find_tight_instants(const Vec3& centre, Epoch epoch) const;
  /// The same in the later orbits, with less effort for avoided satellites: a scan finds those.
  TightInstants find_later_tight_instants(const Vec3& centre) const;
  /// Applies `add_surviving_links` to every regular sample.
  SnrHistogram count_surviving_links(TileId tile, const Vec3& centre);

 private:
  void add_regular_sample(Epoch epoch);
  void move_later_orbits();

  const Network& network_;
  ForecastHorizon horizon_;
  std::uint32_t revision_ = network_.revision;
  Epoch interval_epochs_;
  Epoch next_change_epoch_ = Lifetime::unbounded;  ///< It outdates the earlier samples.
  FootprintTable footprint_table_;
  std::deque<Sample> samples_;
  LaterOrbits later_orbits_{network_};
  ScreeningCache screening_cache_;
};

}  // namespace skylease::forecast
