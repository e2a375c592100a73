#include "checker/planted_history.hpp"
#include "checker/promises/takeover_checks.hpp"

namespace skylease::checker {
namespace {

class TakeoverCheckTest : public PlantedHistoryTest {
 protected:
  /// Plants one grant under assignment 0, and one under assignment 11.
  Counts compare_grants(EpochSpan previous_epochs, EpochSpan successor_epochs) {
    const GrantRecord& previous = add_grant(0, cell_a, previous_epochs);
    const GrantRecord& successor = add_grant(0, cell_a, successor_epochs);
    const std::array tenures{TenureRecords{0, {.grants = {&previous, 1}}},
                             TenureRecords{11, {.grants = {&successor, 1}}}};
    const RecordedRun run = record_run();
    ViolationLog log;
    check_takeovers(run.make_context(), tenures, log);
    Counts counts;
    for (std::size_t index = 0; index < violation_names.size(); ++index) {
      if (const auto count = static_cast<int>(log.get_count(to_id<ViolationKind>(index))))
        counts[std::string(violation_names[index])] = count;
    }
    return counts;
  }
};

TEST_F(TakeoverCheckTest, SuccessorMayStartOnlyWhenThePreviousGrantExpires) {
  EXPECT_EQ(compare_grants({10, 50}, {50, 90}), Counts());
  EXPECT_EQ(compare_grants({10, 50}, {49, 90}), (Counts{{"double_grant", 1}}));
}

TEST_F(TakeoverCheckTest, TwoInstancesMayNotGetOneVersion) {
  EXPECT_EQ(compare_grants({10, 10}, {10, 90}), (Counts{{"version_regression", 1}}));
}

TEST_F(TakeoverCheckTest, LowerAssignmentMayFollowOnlyAfterARestartOfTheNode) {
  EXPECT_EQ(compare_grants({60, 90}, {10, 50}), (Counts{{"stale_term", 1}}));
  add_fault("kill", Role::access_node, cell_a, 5s, 5500ms);
  EXPECT_EQ(compare_grants({60, 90}, {10, 50}), Counts());
}

}  // namespace
}  // namespace skylease::checker
