#include "controller/newcomer_queue.hpp"

#include <gtest/gtest.h>

namespace skylease::controller {
namespace {

std::uint32_t take_user(NewcomerQueue& queue) {
  const UserId user = queue.get_next_user();
  queue.pop_user();
  return to_index(user);
}

TEST(NewcomerQueueTest, GroupsUsersByTileInOrderOfArrival) {
  NewcomerQueue queue;
  std::uint32_t user = 0;
  for (const int tile : {7, 9, 7, 8, 9, 7}) queue.push_user(UserId{user++}, to_id<TileId>(tile), 0);
  std::vector<std::uint32_t> users;
  while (!queue.is_empty()) users.push_back(take_user(queue));
  EXPECT_EQ(users, (std::vector<std::uint32_t>{0, 1, 4, 2, 5, 3}));
}

TEST(NewcomerQueueTest, ABusyTileDoesNotStarveAnother) {
  NewcomerQueue queue;
  queue.push_user(UserId{0}, TileId{1}, 0);
  queue.push_user(UserId{1}, TileId{1}, 0);
  queue.push_user(UserId{2}, TileId{2}, 0);
  EXPECT_EQ(take_user(queue), 0);
  queue.push_user(UserId{3}, TileId{1}, 0);
  EXPECT_EQ(take_user(queue), 1);
  EXPECT_EQ(take_user(queue), 2);
}

TEST(NewcomerQueueTest, WaitIsThatOfTheFirstUserOfTheNextTile) {
  NewcomerQueue queue;
  EXPECT_EQ(queue.get_wait_epochs(10), 0);
  queue.push_user(UserId{0}, TileId{1}, 1);
  queue.push_user(UserId{1}, TileId{2}, 3);
  queue.push_user(UserId{2}, TileId{2}, 9);
  for (const Epoch wait_epochs : {9, 7, 7}) {
    EXPECT_EQ(queue.get_wait_epochs(10), wait_epochs);
    queue.pop_user();
  }
}

}  // namespace
}  // namespace skylease::controller
