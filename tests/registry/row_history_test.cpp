#include "registry/row_history.hpp"

#include <gmock/gmock.h>

namespace skylease::registry {
namespace {

using testing::ElementsAre;
using testing::Optional;

TEST(RowHistoryTest, ListsOnlyTheVersionsOfOneRowBetweenTwoRevisions) {
  RowHistory history;
  history.add_change(3, 1, "first");
  history.add_change(4, 2, "other row");
  history.add_change(5, 3, "second");
  history.add_change(6, 5, "third");
  EXPECT_THAT(history.list_versions(1, 6), Optional(ElementsAre("second", "third")));
  EXPECT_THAT(history.list_versions(3, 5), Optional(ElementsAre()));
  EXPECT_EQ(history.list_versions(1, 7), std::nullopt);
}

TEST(RowHistoryTest, DroppedVersionIsNoEmptyInterval) {
  RowHistory history;
  const std::string row(RowHistory::max_byte_count / 3, 'x');
  for (std::uint64_t revision = 2; revision <= 4; ++revision)
    history.add_change(revision, revision - 1, row);
  EXPECT_EQ(history.list_versions(2, 4).value().size(), 1);
  EXPECT_EQ(history.list_versions(1, 4), std::nullopt);
}

}  // namespace
}  // namespace skylease::registry
