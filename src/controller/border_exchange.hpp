// Tells other regions about the admitted load that can share a beam with theirs.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <set>

#include "controller/environment.hpp"
#include "forecast/capacity_forecast.hpp"

namespace skylease {

SKYLEASE_DECLARE_ROW_CODEC(TileLoad, 3);

namespace controller {

using RegionMessage = std::pair<RegionId, wire::Message>;

class BorderPublisher {
 public:
  BorderPublisher(const Network& network, RegionId region, Term term,
                  const CapacityForecast& forecast)
      : network_(network), region_(region), term_(term), forecast_(forecast) {}

  /// Returns changed loads for some regions in turn, and now and then all loads, to repair losses.
  /// `requesting_regions` get all loads, as does every region in the first call.
  std::vector<RegionMessage> make_messages(Epoch epoch,
                                           const std::set<RegionId>& requesting_regions);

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
