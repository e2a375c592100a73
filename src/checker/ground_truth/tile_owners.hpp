// Which regions a user depends on, given that regions split.
#pragma once

#include <boost/container/small_vector.hpp>

#include "checker/run_context.hpp"

namespace skylease::checker {

struct RegionSpan {
  RegionId region{};
  EpochSpan epochs;
};

/// Returns the epoch by which the parent of `child` has begun all transfers of their split: when
/// both have had a quorum for a failover and a whole pass.
Epoch find_split_end(const RunContext& context, RegionId child);

/// Returns the regions that can hold a user who is in `tile` during `epochs`. A region counts
/// until `answer_timeout` after the start of a transfer, because it serves the user until the
/// commit.
boost::container::small_vector<RegionSpan, 2> list_tile_owners(const RunContext& context,
                                                               TileId tile, EpochSpan epochs);

}  // namespace skylease::checker
