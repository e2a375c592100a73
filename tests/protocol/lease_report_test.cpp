#include "protocol/lease_report.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "protocol/packed_rows.hpp"

namespace skylease {
namespace {

/// Every tenth lease has terms. The users are 50 apart, as on a satellite above a large city.
std::vector<UserLease> make_leases(std::uint32_t lease_count) {
  std::vector<UserLease> leases;
  for (std::uint32_t index = 0; index < lease_count; ++index) {
    leases.push_back({to_id<UserId>(1'000'000 + 50 * index),
                      index % 10 == 0 ? Lease{.beam = 3, .cqi = 9, .cap_units = 40} : Lease{}});
  }
  return leases;
}

std::vector<UserLease> decode_payloads(const std::vector<std::string>& payloads) {
  std::vector<UserLease> leases;
  for (const std::string& payload : payloads) {
    wire::LeaseReport report;
    EXPECT_TRUE(report.ParseFromString(payload));
    EXPECT_LE(payload.size(), row_budget_bytes + 32);
    EXPECT_EQ(report.leases_complete(), &payload == &payloads.back());
    std::ranges::copy(decode_reported_leases(report).value(), std::back_inserter(leases));
  }
  std::ranges::sort(leases, {}, &UserLease::user);
  return leases;
}

TEST(LeaseReportTest, BothEncodingsKeepAllLeases) {
  for (const std::uint32_t lease_count : {0, 1, 2, 50'000}) {
    const std::vector<UserLease> leases = make_leases(lease_count);
    for (const bool lists_standbys : {false, true})
      EXPECT_EQ(decode_payloads(encode_lease_reports(leases, row_budget_bytes, lists_standbys)),
                leases);
  }
}

TEST(LeaseReportTest, StandbyListsNeedAFourthOfTheSegments) {
  const std::vector<UserLease> leases = make_leases(50'000);
  EXPECT_LT(4 * encode_lease_reports(leases, row_budget_bytes, true).size(),
            encode_lease_reports(leases, row_budget_bytes, false).size());
}

TEST(LeaseReportTest, EarlierLeaderGetsOnlyRows) {
  wire::LeaseReport report;
  report.ParseFromString(encode_lease_reports(make_leases(5), row_budget_bytes, false).at(0));
  EXPECT_THAT(report.standby_user_deltas(), testing::IsEmpty());
}

TEST(LeaseReportTest, RepeatedStandbyIsMalformed) {
  wire::LeaseReport report;
  report.add_standby_user_deltas(7);
  report.add_standby_user_deltas(0);
  EXPECT_FALSE(decode_reported_leases(report));
}

}  // namespace
}  // namespace skylease
