#include "forecast/screening_cache.hpp"

namespace skylease::forecast {
namespace {

/// A screening holds until this share of the load is in other tiles.
constexpr double max_moved_share = 0.2;

}  // namespace

const std::vector<Epoch>* ScreeningCache::find_epochs(const Key& key) const {
  for (const auto& [stored, epochs] : entries_) {
    if (stored.centre_tile != key.centre_tile || stored.revision != key.revision ||
        stored.highest_min_bin < key.highest_min_bin)
      continue;
    double moved_share = 0;
    for (const auto& [tile, share] : key.load_shares) {
      const auto previous = stored.load_shares.find(tile);
      moved_share +=
          std::max(0.0, share - (previous == stored.load_shares.end() ? 0 : previous->second));
    }
    if (moved_share <= max_moved_share) return &epochs;
  }
  return nullptr;
}

void ScreeningCache::store_epochs(Key key, std::vector<Epoch> epochs) {
  std::erase_if(entries_, [&](const auto& entry) {
    return entry.first.revision != key.revision || entry.first.centre_tile == key.centre_tile;
  });
  entries_.emplace_back(std::move(key), std::move(epochs));
}

}  // namespace skylease::forecast
