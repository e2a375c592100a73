// Sampled instants over the coming orbit.
#pragma once

#include <deque>

#include "forecast/footprint_table.hpp"
#include "forecast/ledger.hpp"
#include "forecast/local_sky.hpp"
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

/// The part of a satellite's pass that lies in one arc of samples.
struct Pass {
  AccessNodeId satellite{};
  Epoch rise_epoch = 0;
  Epoch set_epoch = 0;
};

/// Returns the satellites that cover a tile from `first_epoch` to `last_epoch` or can jam one that
/// does, ascending. `passes` are sorted by satellite.
std::vector<AccessNodeId> find_nearby_satellites(std::span<const Pass> passes, Epoch first_epoch,
                                                 Epoch last_epoch);

/// A range of epochs in which no satellite rises or sets.
struct Period {
  Epoch start_epoch = 0;
  Epoch end_epoch = 0;
  int satellite_count = 0;
  bool is_local_minimum = false;  ///< It starts with a set and ends with a rise.
};

struct PassSchedule {
  std::vector<Pass> passes;     ///< By satellite.
  std::vector<Period> periods;  ///< Those with coverage, the fewest satellites first.
  bool has_gap = false;
};

/// The instants at which a tile sees the fewest satellites.
struct TightInstants {
  bool has_gap = false;                      ///< At some instant it sees none.
  std::vector<std::vector<TileLink>> links;  ///< Of covered instants only.
  std::vector<Epoch> epochs;                 ///< Parallel to `links`.
  std::size_t frame_count = 0;               ///< Computed in the search for avoided satellites.
};

/// Counts the `links` of one instant that remain after the loss of the best one.
void add_surviving_links(TileLinks links, SnrHistogram& histogram);

class ForecastWindow {
 public:
  enum class Change { none, rolled, restarting, restarted };

  explicit ForecastWindow(const Network& network);

  /// Makes the samples span one orbit from `epoch`. Rolling replaces the oldest sample by one
  /// without quotas. The first call, a jump in `epoch` and a satellite's start or new orbit restart
  /// with all ledgers empty. In a large constellation a restart takes several calls, all but the
  /// last of which return `restarting`.
  Change advance_to(Epoch epoch);
  /// True after an update of the network. The next call must be `advance_to`, which restarts.
  bool is_outdated() const { return revision_ != network_.revision; }

  /// The regular samples in order of time, then the local ones, which last until the window rolls
  /// or restarts.
  std::deque<Sample>& get_samples() { return samples_; }
  const std::deque<Sample>& get_samples() const { return samples_; }
  Epoch get_end_epoch() const { return samples_[regular_sample_count - 1].epoch; }
  std::size_t get_satellite_count() const { return network_.satellites.size(); }

  /// Finds every rise and set from `epoch` on, including those between the samples.
  PassSchedule find_passes(const Vec3& centre, Epoch epoch) const;
  TightInstants find_tight_instants(const Vec3& centre, Epoch epoch) const;
  /// Applies `add_surviving_links` to every regular sample.
  SnrHistogram count_surviving_links(TileId tile, const Vec3& centre);

 private:
  void add_regular_sample(Epoch epoch);
  /// Adds the parts of periods in which avoidance can leave the fewest satellites. Returns the
  /// number of frames computed.
  std::size_t add_avoidance_periods(const Vec3& centre, PassSchedule& schedule) const;

  const Network& network_;
  std::uint32_t revision_ = network_.revision;
  Epoch interval_epochs_;
  Epoch next_change_epoch_ = Lifetime::unbounded;  ///< It outdates the earlier samples.
  FootprintTable footprint_table_;
  std::deque<Sample> samples_;
};

}  // namespace skylease::forecast
