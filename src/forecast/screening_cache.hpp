// The results of the first round of contention scans. That round covers the later orbits, and its
// ranking of instants depends only on how an area's load is distributed.
#pragma once

#include <map>
#include <vector>

#include "topology/network.hpp"

namespace skylease::forecast {

class ScreeningCache {
 public:
  struct Key {
    TileId centre_tile{};
    std::uint32_t revision = 0;            ///< Of the later orbits.
    std::uint8_t highest_min_bin = 0;      ///< See `ContentionScan`.
    std::map<TileId, double> load_shares;  ///< They sum to 1.
  };

  /// Returns the epochs of an earlier screening of about the same loads, or null.
  const std::vector<Epoch>* find_epochs(const Key& key) const;
  void store_epochs(Key key, std::vector<Epoch> epochs);

 private:
  std::vector<std::pair<Key, std::vector<Epoch>>> entries_;
};

}  // namespace skylease::forecast
