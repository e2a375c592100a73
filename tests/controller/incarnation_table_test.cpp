#include "controller/incarnation_table.hpp"

#include <gtest/gtest.h>

namespace skylease::controller {
namespace {

TEST(IncarnationTableTest, OnlyAVoteThatStartsLaterConfirmsAnIncarnation) {
  constexpr AccessNodeId node{3};
  IncarnationTable table;
  table.add_incarnation(node, 77, 4);
  EXPECT_EQ(table.find_confirmed_incarnation(node, 4), 0);
  table.add_incarnation(node, 77, 8);
  EXPECT_EQ(table.find_confirmed_incarnation(node, 8), 77);
  table.add_incarnation(node, 78, 8);
  EXPECT_EQ(table.find_confirmed_incarnation(node, 8), 0);
}

}  // namespace
}  // namespace skylease::controller
