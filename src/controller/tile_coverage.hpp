// Reassembles the tile ranges of border loads that span several datagrams.
#pragma once

#include <algorithm>
#include <set>

#include "forecast/capacity_forecast.hpp"

namespace skylease::controller {

/// In a message, the end `tile_count` stands for the end of all rows, those of cells included.
inline std::uint32_t decode_end_key(std::uint32_t end_tile) {
  return end_tile == tile_count ? end_row_key : end_tile;
}

/// Accepts ranges in any order, also overlapping ones.
class TileCoverage {
 public:
  /// Adds the tiles [first_tile, end_tile).
  void add_range(std::uint32_t first_tile, std::uint32_t end_tile) {
    pending_ranges_.emplace(first_tile, decode_end_key(end_tile));
    while (!pending_ranges_.empty() && pending_ranges_.begin()->first <= end_tile_) {
      end_tile_ = std::max(end_tile_, pending_ranges_.begin()->second);
      pending_ranges_.erase(pending_ranges_.begin());
    }
  }

  bool is_complete() const { return end_tile_ >= end_row_key; }

 private:
  std::uint32_t end_tile_ = 0;  ///< The first missing tile.
  std::set<std::pair<std::uint32_t, std::uint32_t>> pending_ranges_;
};

}  // namespace skylease::controller
