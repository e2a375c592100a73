// Divides the room for best effort among the regions that share it. See docs/capacity.md.
#pragma once

#include <deque>
#include <map>

#include "controller/gateway_claim.hpp"
#include "forecast/borders.hpp"
#include "topology/backhaul.hpp"

namespace skylease::controller {

/// Where N regions share beams, cells or backhaul, each takes at most one Nth of the room until the
/// others have confirmed its loads. No timeout renews a share.
class BorderShares {
 public:
  BorderShares(const Network& network, RegionId region)
      : network_(network), region_(region), reach_(network) {}

  /// Returns how many users must still fit in `tile` for the other regions' shares.
  double count_reserved_users(TileId tile, Epoch epoch);
  /// The same for the gateways, which all regions share. It includes all claims.
  double count_reserved_gateway_users(Epoch epoch);
  /// The publications after `revision` will have the load of this admission. With `is_claimed`, it
  /// uses the gateway claim instead of the share.
  void add_admission(TileId tile, std::uint64_t revision, bool is_claimed);
  /// Cancels an unconfirmed admission: one in `tile` for its beams, and any for the gateways.
  void add_release(TileId tile);
  /// Call before publication `revision`, with the number of users that still fit the gateways.
  void update_gateway_claim(Epoch epoch, std::uint64_t revision, double spare_count);
  GatewayClaim& get_gateway_claim() { return gateway_claim_; }
  void handle_receipt(RegionId neighbour, std::uint64_t revision);
  bool awaits_receipt(RegionId neighbour) const;

 private:
  /// Admissions that one region has not confirmed.
  struct Neighbour {
    /// The admissions of one tile since `first_revision`, less its releases.
    struct TileGrowth {
      std::uint64_t first_revision = 0;
      std::size_t count = 0;
    };

    void add_admission(TileId tile, std::uint64_t revision);
    void add_release(TileId tile);
    void handle_receipt(std::uint64_t revision);

    std::map<std::uint64_t, std::size_t> counts_by_revision;
    boost::unordered_flat_map<TileId, TileGrowth> growth_by_tile;
    std::size_t total_count = 0;
    std::uint64_t confirmed_revision = 0;
  };

  const std::vector<RegionId>& get_nearby_regions(TileId tile);

  const Network& network_;
  RegionId region_;
  forecast::BeamReach reach_;
  std::uint32_t network_revision_ = network_.revision;
  bool has_gateway_limits_ = has_gateway_limits(network_);
  boost::unordered_flat_map<std::uint32_t, std::vector<RegionId>> regions_by_tile_group_;
  std::map<RegionId, Neighbour> neighbours_;  ///< Of the admissions near each region.
  std::vector<Neighbour> gateway_sharers_;  ///< Of all admissions under gateway limits, by region.
  GatewayClaim gateway_claim_;
};

}  // namespace skylease::controller
