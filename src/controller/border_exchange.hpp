// Tells other regions about the admitted load that can share a beam with theirs.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "controller/environment.hpp"
#include "forecast/capacity_forecast.hpp"

namespace skylease {

SKYLEASE_DECLARE_ROW_CODEC(TileLoad, 3);

namespace controller {

/// Kept by every replica, so that a new leader starts with it.
class ForeignTileLoads {
 public:
  /// Stores and returns the rows that are newer than the stored ones.
  std::vector<TileLoad> merge_loads(std::span<const TileLoad> loads, Term term,
                                    std::uint64_t revision);
  std::vector<TileLoad> get_loads() const;

 private:
  struct Entry {
    TileLoad load;
    std::pair<Term, std::uint64_t> version;
  };

  boost::unordered_flat_map<TileId, Entry> entries_;
};

using RegionMessage = std::pair<RegionId, wire::Message>;

class BorderPublisher {
 public:
  BorderPublisher(const Network& network, RegionId region, Term term,
                  const CapacityForecast& forecast)
      : region_(region), term_(term), forecast_(forecast), sent_loads_(network.regions.size()) {}

  /// Returns changed loads for some regions in turn, and now and then all loads, to repair losses.
  std::vector<RegionMessage> make_messages();

 private:
  void append_messages(RegionId region, bool complete, std::vector<RegionMessage>& messages);

  RegionId region_;
  Term term_;
  const CapacityForecast& forecast_;
  std::uint64_t revision_ = 0;
  std::vector<boost::unordered_flat_map<TileId, TileLoad>> sent_loads_;
};

}  // namespace controller
}  // namespace skylease
