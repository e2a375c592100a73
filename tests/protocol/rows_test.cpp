#include "protocol/rows.hpp"

#include <gmock/gmock.h>

namespace skylease {
namespace {

template <typename Row>
bool can_decode(std::initializer_list<std::uint32_t> values) {
  return decode_rows<Row>(PackedValues(values.begin(), values.end())).has_value();
}

TEST(Rows, RequestSurvivesEncodingWithItsLossRoundedUp) {
  const AdmissionRequest request{
      .report = {.user = UserId{70'000},
                 .demand_bps = 5,
                 .tile = TileId{9},
                 .next_tile = TileId{0},
                 .lat_deg = -33.5F,
                 .lon_deg = 179.9F,
                 .satellite_loss_db = 1.1F,
                 .cell_loss_db = 1.1F,
                 .underserved = true,
                 .lost_nodes = {AccessNodeId{0}, AccessNodeId{1499}}},
      .sequence = 3,
      .terms = {256'000, 2, Protection::dedicated, true, 3, 16, 300'000}};
  PackedValues packed;
  append_row(packed, request);
  const AdmissionRequest decoded = decode_rows<AdmissionRequest>(packed).value().at(0);
  EXPECT_EQ(decoded.terms, request.terms);
  EXPECT_EQ(decoded.sequence, 3);
  EXPECT_EQ(decoded.report.next_tile, TileId{0});
  EXPECT_EQ(decoded.report.lost_nodes, request.report.lost_nodes);
  EXPECT_NEAR(decoded.report.lon_deg, 179.9, 1e-4);
  EXPECT_EQ(decoded.report.satellite_loss_db, 1.25F);
  EXPECT_EQ(decoded.report.cell_loss_db, 1.25F);
  EXPECT_TRUE(decoded.report.underserved);
  EXPECT_FALSE(decoded.report.moving);
}

TEST(Rows, FloorsOfTheFirst16BeamsKeepTheirCodes) {
  EXPECT_EQ(RowCodec<Floor>::encode_row({15, 2, 3}).front(), 15 + 16 * 2 + 256 * 3);
  for (BeamIndex beam = 0; beam <= max_beams_per_node; ++beam) {
    const Floor floor{beam, max_cqi, units_per_beam};
    EXPECT_EQ(RowCodec<Floor>::decode_row(RowCodec<Floor>::encode_row(floor)),
              beam < max_beams_per_node ? std::optional(floor) : std::nullopt);
  }
}

TEST(Rows, RejectsIncompleteAndOutOfRangeLeases) {
  EXPECT_TRUE(can_decode<UserLease>({1, 15, 15, 10'000, 10'000, 0, 0, 63}));
  EXPECT_FALSE(can_decode<UserLease>({1, 15, 15, 10'000, 10'000, 0, 0, 64}));
  EXPECT_FALSE(can_decode<UserLease>({1, 15, 15, 10, 20, 0, 0}));
  EXPECT_FALSE(can_decode<UserLease>({1, max_beams_per_node, 15, 10, 20, 0, 0, 0}));
  EXPECT_FALSE(can_decode<UserLease>({1, 15, 16, 10, 20, 0, 0, 0}));
  EXPECT_FALSE(can_decode<UserLease>({1, 15, 0, 10, 20, 0, 0, 0}));
  EXPECT_FALSE(can_decode<UserLease>({1, 15, 15, 21, 20, 0, 0, 0}));
  EXPECT_FALSE(can_decode<UserLease>({1, 15, 15, 10, 10'001, 0, 0, 0}));
}

TEST(Rows, ClaimSurvivesEncoding) {
  Claim claim{UserId{70'000}, RegionId{3}, ClaimKind::minimum, {15, 15, 10'000}, 10'000};
  EXPECT_EQ(RowCodec<Claim>::decode_row(RowCodec<Claim>::encode_row(claim)), claim);
  claim.preemption_delay_epochs = 0;
  claim.weight = max_weight;
  EXPECT_EQ(RowCodec<Claim>::decode_row(RowCodec<Claim>::encode_row(claim)), claim);
}

TEST(Rows, RejectsInconsistentAndOutOfRangeClaims) {
  const auto can_decode_claim = [](std::uint32_t kind, std::uint32_t cqi, std::uint32_t floor_units,
                                   std::uint32_t cap_units) {
    return can_decode<Claim>({1, 0, kind, 16 * cqi + 256 * floor_units, cap_units, 0, 0});
  };
  EXPECT_TRUE(can_decode_claim(2, 9, 10, 10));
  EXPECT_FALSE(can_decode_claim(4, 9, 10, 10));
  EXPECT_FALSE(can_decode_claim(0, 9, 10, 10));
  EXPECT_FALSE(can_decode_claim(1, 9, 10, 10));
  EXPECT_FALSE(can_decode_claim(2, 9, 0, 10));
  EXPECT_FALSE(can_decode_claim(2, 0, 10, 10));
  EXPECT_FALSE(can_decode_claim(2, 9, 11, 10));
  EXPECT_FALSE(can_decode_claim(2, 9, 10, 10'001));
}

TEST(Rows, RejectsEveryTruncationOfAGrant) {
  const Grant grant{.user = UserId{4}, .cqi = 9, .ranges = {{0, 10}, {500, 3}}};
  PackedValues packed;
  append_grant(packed, grant);
  EXPECT_EQ(decode_grants(packed).value().at(0).ranges, grant.ranges);
  for (packed.RemoveLast(); !packed.empty(); packed.RemoveLast())
    EXPECT_FALSE(decode_grants(packed));
}

TEST(Rows, RejectsTermsWithoutLinksOrWithAnInvalidWeightOrLimit) {
  EXPECT_TRUE(can_decode<ServiceTerms>({500, 500, 1023}));
  EXPECT_FALSE(can_decode<ServiceTerms>({500, 499, 3}));
  EXPECT_FALSE(can_decode<ServiceTerms>({500, 0, 1027}));
  EXPECT_FALSE(can_decode<ServiceTerms>({500, 0, 0}));
}

}  // namespace
}  // namespace skylease
