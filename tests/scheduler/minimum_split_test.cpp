#include "scheduler/minimum_split.hpp"

#include <gmock/gmock.h>

#include "radio/link_budget.hpp"

namespace skylease::scheduler {
namespace {

using testing::ElementsAre;

TEST(MinimumSplitTest, UsesAnAvoidedNodeOnlyIfTheOthersDoNotSuffice) {
  std::vector<Candidate> candidates;
  for (const int free_units : {100, 200, 900}) {
    candidates.push_back({.node = to_id<AccessNodeId>(candidates.size()),
                          .cqi = 5,
                          .avoided = free_units == 900,
                          .free_floor_units = free_units,
                          .score = 1});
  }
  const auto find_floors = [&](std::uint32_t unit_count) {
    const UserState user{
        .terms = {.min_rate_bps = unit_count * get_unit_rate_bps(5), .max_links = 2}};
    std::vector<int> floors;
    for (const FloorPart& part : find_split(user, candidates).value_or(MinimumSplit{})) {
      floors.push_back(part.floor_units);
    }
    return floors;
  };
  EXPECT_THAT(find_floors(300), ElementsAre(200, 100));
  EXPECT_THAT(find_floors(1000), ElementsAre(900, 100));
  EXPECT_THAT(find_floors(1101), testing::IsEmpty());
}

TEST(MinimumSplitTest, LeavesTheFailureHeadroomOfOtherMinimums) {
  const BeamLoad load{.headroom_by_protected_node = {{AccessNodeId{7}, 300}}};
  const Candidate first{.cqi = 5, .free_floor_units = 1000, .load = &load, .score = 1};
  Candidate second = first;
  second.node = AccessNodeId{1};
  const std::vector candidates{first, second};
  const UserState user{.terms = {.min_rate_bps = 1200 * get_unit_rate_bps(5)}};
  EXPECT_THAT(find_split(user, candidates).value_or(MinimumSplit{}),
              ElementsAre(testing::Field(&FloorPart::floor_units, 700),
                          testing::Field(&FloorPart::floor_units, 500)));
}

}  // namespace
}  // namespace skylease::scheduler
