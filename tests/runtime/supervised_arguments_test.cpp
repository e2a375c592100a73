#include "runtime/node/supervised_arguments.hpp"

#include <gtest/gtest.h>

namespace skylease::runtime {
namespace {

TEST(SupervisedArguments, RoundTrip) {
  const auto options = parse_supervised_arguments(format_supervised_arguments(
      {.output_directory = "/out", .address = {Role::gateway, 17}, .receives_files = true}));
  ASSERT_TRUE(options);
  EXPECT_EQ(options->output_directory, "/out");
  EXPECT_EQ(options->address, (NodeAddress{Role::gateway, 17}));
  EXPECT_TRUE(options->supervised && options->receives_files && !options->first_start);
}

TEST(SupervisedArguments, RejectsOtherCommandLines) {
  EXPECT_FALSE(parse_supervised_arguments({}));
  EXPECT_FALSE(parse_supervised_arguments({"gateway", "/out", "--index", "1"}));
  EXPECT_FALSE(parse_supervised_arguments({"gateway", "/out", "--index", "1x", "--supervised"}));
  EXPECT_FALSE(parse_supervised_arguments({"router", "/out", "--index", "1", "--supervised"}));
}

}  // namespace
}  // namespace skylease::runtime
