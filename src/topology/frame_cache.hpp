#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>

#include "topology/beams.hpp"

namespace skylease {

struct CachedFrame {
  /// Counts satellites in order of first use, so a table by slot has no entry for unused ones.
  std::uint32_t slot = 0;
  std::optional<SatelliteFrame> frame;
};

/// Results of `compute_orbit_frame` at one instant, computed on demand. `network` must outlive it.
class FrameCache {
 public:
  FrameCache(const Network& network, Time time) : network_(&network), time_(time) {}

  /// The reference is valid for the lifetime of the cache.
  const CachedFrame& get_entry(AccessNodeId satellite) {
    std::unique_ptr<CachedFrame>& entry = entries_[satellite];
    if (!entry) {
      entry = std::make_unique<CachedFrame>(
          CachedFrame{static_cast<std::uint32_t>(entries_.size() - 1),
                      compute_orbit_frame(*network_, satellite, time_)});
    }
    return *entry;
  }
  Time get_time() const { return time_; }
  std::size_t get_entry_count() const { return entries_.size(); }

 private:
  const Network* network_;
  Time time_;
  boost::unordered_flat_map<AccessNodeId, std::unique_ptr<CachedFrame>> entries_;
};

}  // namespace skylease
