#include "controller/layout_service.hpp"

#include "topology/partition.hpp"

namespace skylease::controller {
namespace {

void describe_bisection(const SplitSweeper& sweeper, std::uint32_t min_user_count,
                        wire::LayoutAnswer& answer) {
  std::vector<TileSubscribers> tiles;
  std::uint64_t total_count = 0;
  for (const auto& [tile, user_count] : sweeper.estimate_tile_users()) {
    tiles.push_back({tile, user_count});
    total_count += user_count;
  }
  if (total_count < min_user_count) return;
  const std::optional<topology::Bisection> bisection = topology::bisect_tiles(tiles);
  if (!bisection) return;
  const auto& [axis, offset_km] = bisection->smaller_part;
  wire::RegionBisection& message = *answer.mutable_bisection();
  message.set_axis_x(axis.x);
  message.set_axis_y(axis.y);
  message.set_axis_z(axis.z);
  message.set_offset_km(offset_km);
  message.set_share(bisection->share);
}

}  // namespace

void LayoutService::request_replacements(Epoch epoch) const {
  const Region& region = environment_.network.get_region(environment_.region);
  replacer_.request_replacements(epoch, region.first_epoch == Region::inactive,
                                 environment_.get_time());
}

wire::LayoutAnswer LayoutService::answer_query(const wire::LayoutQuery& query,
                                               const SplitSweeper* sweeper) {
  wire::LayoutAnswer answer = replacer_.answer_query(query);
  if (!sweeper || !environment_.replica.is_ready()) return answer;

  answer.set_is_ready_leader(true);
  answer.set_is_splitting(sweeper->is_splitting());
  if (query.has_min_split_user_count() &&
      environment_.ledger.get_entries().size() >= query.min_split_user_count()) {
    describe_bisection(*sweeper, query.min_split_user_count(), answer);
  }
  return answer;
}

}  // namespace skylease::controller
