// Tells other regions about the admitted load that can share a beam with theirs.
#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "controller/environment.hpp"
#include "forecast/capacity_forecast.hpp"

namespace skylease {

SKYLEASE_DECLARE_ROW_CODEC(TileLoad, 3);

namespace controller {

/// Kept by every replica, so that a new leader starts with it.
class ForeignTileLoads {
 public:
  /// Stores the rows that are newer than the stored ones, and returns the totals of their tiles.
  std::vector<TileLoad> merge_loads(RegionId source, std::span<const TileLoad> loads, Term term,
                                    std::uint64_t revision);
  std::vector<TileLoad> get_loads() const;

 private:
  struct Entry {
    RegionId source{};
    TileLoad load;
    std::pair<Term, std::uint64_t> version;
  };

  /// A tile has several sources after a split.
  using Entries = boost::container::small_vector<Entry, 1>;

  static TileLoad sum_loads(const Entries& entries);

  boost::unordered_flat_map<TileId, Entries> entries_;
};

using RegionMessage = std::pair<RegionId, wire::Message>;

class BorderPublisher {
 public:
  BorderPublisher(const Network& network, RegionId region, Term term,
                  const CapacityForecast& forecast)
      : network_(network), region_(region), term_(term), forecast_(forecast) {}

  /// Returns changed loads for some regions in turn, and now and then all loads, to repair losses.
  std::vector<RegionMessage> make_messages(Epoch epoch);

 private:
  void append_messages(RegionId region, bool complete, std::vector<RegionMessage>& messages);

  const Network& network_;
  RegionId region_;
  Term term_;
  const CapacityForecast& forecast_;
  std::uint64_t revision_ = 0;
  std::vector<boost::unordered_flat_map<TileId, TileLoad>> sent_loads_;
};

}  // namespace controller
}  // namespace skylease
