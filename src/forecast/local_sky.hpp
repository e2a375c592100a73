#pragma once

#include "forecast/footprint_table.hpp"
#include "forecast/ledger.hpp"
#include "topology/avoidance.hpp"

namespace skylease::forecast {

/// Computing a frame costs about as much as this many links.
inline constexpr std::size_t frame_work = 2;
/// A link with penalties costs about as much as this many without.
inline constexpr std::size_t penalty_work_factor = 20;

/// The satellites over an area in one epoch.
class LocalSky {
 public:
  /// `satellites` are ascending. `network` must outlive the object.
  LocalSky(const Network& network, Epoch epoch, std::span<const AccessNodeId> satellites);

  /// `epoch` is in the same avoidance interval, so penalties stay valid.
  void set_epoch(Epoch epoch);

  std::size_t get_satellite_count() const { return frames_.size(); }
  const Routes& get_routes() const { return routes_; }
  /// Without `counts_in_line_events`, it omits the interference between satellites if that saves
  /// time.
  Penalties compute_penalties(const Vec3& centre, bool counts_in_line_events = true) const;
  /// Appends one link per satellite that covers `centre` and is not avoided there, numbering the
  /// satellites from 0. Beam overlaps last seconds, so they do not count. With `table`, the
  /// SNRs are its estimates.
  void append_links(const Vec3& centre, const Penalties& penalties, std::vector<TileLink>& links,
                    const FootprintTable* table = nullptr) const;

 private:
  const Network* network_;
  int bin_offset_db_;
  std::vector<std::pair<AccessNodeId, SatelliteFrame>> frames_;
  Routes routes_;  ///< Parallel to `frames_`, or empty.
  IntervalFrames interval_;
};

}  // namespace skylease::forecast
