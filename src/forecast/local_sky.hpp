#pragma once

#include "forecast/ledger.hpp"
#include "topology/avoidance.hpp"

namespace skylease::forecast {

/// Computing a frame costs about as much as this many links.
inline constexpr std::size_t frame_work = 2;

/// The satellites over an area in one epoch.
class LocalSky {
 public:
  /// `satellites` are ascending. `network` must outlive the object.
  LocalSky(const Network& network, Epoch epoch, std::span<const AccessNodeId> satellites);

  std::size_t get_satellite_count() const { return frames_.size(); }
  /// Appends one link per satellite that covers `centre` and is not avoided there, numbering the
  /// satellites from 0. Beam overlaps last seconds, so they do not count.
  void append_links(const Vec3& centre, std::vector<TileLink>& links) const;

 private:
  std::vector<std::pair<AccessNodeId, SatelliteFrame>> frames_;
  IntervalFrames interval_;
};

}  // namespace skylease::forecast
