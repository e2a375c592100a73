// Tells other regions about the admitted load that can share a beam with theirs.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <set>

#include "controller/environment.hpp"
#include "forecast/capacity_forecast.hpp"

namespace skylease {

SKYLEASE_DECLARE_ROW_CODEC(TileLoad, 3);

namespace controller {

using RegionMessage = std::pair<RegionId, wire::Message>;

/// Returns the rows of tiles and cells, or nothing if one is malformed.
std::optional<std::vector<TileLoad>> decode_border_loads(const wire::BorderLoads& message);

/// The regions that get loads out of turn.
struct PublicationRequests {
  std::set<RegionId> for_all_loads;
  std::set<RegionId> for_changes;
};

struct BorderLockGrant {
  RegionId region{};
  wire::BorderLockReply reply;
  std::uint64_t known_revision = 0;  ///< 0 if `region` needs all loads.
};

class BorderPublisher {
 public:
  BorderPublisher(const Network& network, RegionId region, Term term,
                  const CapacityForecast& forecast)
      : network_(network), region_(region), term_(term), forecast_(forecast) {}

  /// Returns changed loads for some regions in turn, and now and then all loads, to repair losses.
  /// Every region gets all loads in the first call.
  std::vector<RegionMessage> make_messages(Epoch epoch, const PublicationRequests& requests);
  std::vector<RegionMessage> make_grant_messages(const BorderLockGrant& grant);

 private:
  struct SentLoad {
    TileLoad load;
    std::uint64_t revision = 0;  ///< Of its last change.
  };

  /// Appends the loads that have changed after `known_revision`, or all loads if that is 0.
  /// `lock_reply` can be null.
  void append_messages(RegionId region, std::uint64_t known_revision,
                       const wire::BorderLockReply* lock_reply,
                       std::vector<RegionMessage>& messages);

  const Network& network_;
  RegionId region_;
  Term term_;
  const CapacityForecast& forecast_;
  std::uint64_t revision_ = 0;
  std::uint64_t publication_count_ = 0;  ///< The calls of `make_messages`.
  std::map<RegionId, boost::unordered_flat_map<TileId, SentLoad>> sent_loads_;
};

}  // namespace controller
}  // namespace skylease
