#include <gmock/gmock.h>

#include "api/terminal_registry.hpp"
#include "support/temporary_directory.hpp"

namespace skylease::api {
namespace {

TEST(IssuedUsersTest, RangeOfAnAddedHostComesFirstAfterARestart) {
  const TemporaryDirectory directory;
  IssuedUsers(directory.get_path()).record_user(1000, 1749);
  IssuedUsers(directory.get_path()).record_user(2000, 2499);
  std::vector<std::uint32_t> ranges{1000, 2000, 3000, 4000};
  IssuedUsers(directory.get_path()).sort_ranges(ranges);
  EXPECT_THAT(ranges, testing::ElementsAre(3000, 4000, 2000, 1000));
}

}  // namespace
}  // namespace skylease::api
