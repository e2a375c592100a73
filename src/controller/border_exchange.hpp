// Tells other regions about the admitted load that can share a beam with theirs.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <set>

#include "controller/border_shares.hpp"
#include "controller/environment.hpp"
#include "forecast/capacity_forecast.hpp"

namespace skylease {

SKYLEASE_DECLARE_ROW_CODEC(TileLoad, 3);

namespace controller {

using RegionMessage = std::pair<RegionId, wire::Message>;

/// Returns the rows of tiles and cells, or nothing if one is malformed.
std::optional<std::vector<TileLoad>> decode_border_loads(const wire::BorderLoads& message);

/// The term and the revision of a `wire::BorderLoads`.
using PublicationVersion = std::pair<Term, std::uint64_t>;

/// What one region has sent since the last publication.
struct NeighbourNews {
  void merge_message(const wire::BorderLoads& message);

  PublicationVersion version;  ///< Of its loads.
  PublicationVersion receipt;  ///< Of this region's loads.
  bool requests_loads = false;
  bool requests_receipt = false;
};

class BorderPublisher {
 public:
  BorderPublisher(const Network& network, RegionId region, Term term,
                  const CapacityForecast& forecast, BorderShares& shares)
      : network_(network), region_(region), term_(term), forecast_(forecast), shares_(shares) {}

  /// Returns changed loads for some regions in turn, and now and then all loads, to repair losses.
  /// Every region gets all loads in the first call.
  /// With `is_share_used`, requests wait for receipts, so those are requested at once.
  std::vector<RegionMessage> make_messages(Epoch epoch, std::map<RegionId, NeighbourNews> news,
                                           bool is_share_used);
  std::uint64_t get_revision() const { return revision_; }

 private:
  /// Appends the changed loads or, if `is_complete`, all loads. `header` has the receipt fields.
  void append_messages(RegionId region, bool is_complete, const wire::BorderLoads& header,
                       std::vector<RegionMessage>& messages);

  const Network& network_;
  RegionId region_;
  Term term_;
  const CapacityForecast& forecast_;
  BorderShares& shares_;
  std::uint64_t revision_ = 0;  ///< Counts the calls of `make_messages`.
  std::map<RegionId, boost::unordered_flat_map<TileId, TileLoad>> sent_loads_;
};

}  // namespace controller
}  // namespace skylease
