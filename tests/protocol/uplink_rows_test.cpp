#include <gtest/gtest.h>

#include "protocol/charge_rows.hpp"
#include "protocol/term_changes.hpp"

namespace skylease {
namespace {

LedgerEntry make_entry(const ContractRates& rates) {
  LedgerEntry entry{.sequence = 1, .uplink_loss = UplinkLoss::from_db(-3.2F)};
  entry.terms.set_rates(rates, 2);
  return entry;
}

TEST(UplinkRowsTest, OnlyRowsWithUplinkTermsHaveATail) {
  const std::vector entries{make_entry({1000}), make_entry({1000, 0, 4000, 8000}), make_entry({})};
  PackedValues packed;
  for (const LedgerEntry& entry : entries) append_row(packed, entry);
  EXPECT_EQ(packed.size(), 3 * 24 + 3);
  EXPECT_EQ(decode_rows<LedgerEntry>(packed), entries);
  EXPECT_EQ(entries[0].uplink_loss.to_db(), -3);
}

TEST(UplinkRowsTest, RequestsAndAnswersKeepUplinkTerms) {
  const ServiceTerms terms = make_entry({256'000, 0, 64'000}).terms;
  PackedValues request;
  append_row(request, AdmissionRequest{.sequence = 1, .terms = terms});
  EXPECT_EQ(decode_rows<AdmissionRequest>(request).value().at(0).terms, terms);
  PackedValues answer;
  append_row(answer, Answer{.terms = terms});
  EXPECT_EQ(decode_rows<Answer>(answer).value().at(0).terms, terms);
}

TEST(UplinkRowsTest, OnlyAnUnpairedMaximumCanBeBelowThePairedMinimum) {
  LedgerEntry entry = make_entry({0, 1'000'000, 5'000'000, 4'000'000'000});
  PackedValues packed;
  append_row(packed, entry);
  EXPECT_EQ(decode_rows<LedgerEntry>(packed), std::vector{entry});
  entry.terms.uplink.other_max_bps = 5'000'000;
  append_row(packed, entry);
  EXPECT_FALSE(decode_rows<LedgerEntry>(packed));
}

TEST(UplinkRowsTest, ProgramWithoutTailsRejectsTheRow) {
  PackedValues packed;
  append_row(packed, make_entry({256'000, 0, 64'000}).terms);
  EXPECT_FALSE(RowCodec<ServiceTerms>::decode_row({packed[0], packed[1], packed[2]}));
}

TEST(UplinkRowsTest, IncompleteOrInvalidTailIsMalformed) {
  PackedValues packed;
  append_row(packed, make_entry({256'000, 0, 64'000}).terms);
  packed[5] = 3;  // The ratio is 0.
  EXPECT_FALSE(decode_rows<ServiceTerms>(packed));
  packed.RemoveLast();
  EXPECT_FALSE(decode_rows<ServiceTerms>(packed));
}

TEST(UplinkRowsTest, HigherUplinkMinimumIsAnIncreaseEvenWithTheSamePairedRate) {
  const ServiceTerms lower = make_entry({256'000, 0, 64'000}).terms;
  const ServiceTerms higher = make_entry({256'000, 0, 128'000}).terms;
  EXPECT_TRUE(is_increase(lower, higher));
  EXPECT_FALSE(is_increase(higher, lower));
}

TEST(UplinkRowsTest, HoldCoversTheHigherMinimumOfEachDirection) {
  const LedgerEntry current = make_entry({100'000, 0, 90'000});
  const LedgerEntry hold = make_hold(make_entry({500'000, 600'000}), &current);
  EXPECT_EQ(hold.terms.get_rates(), (ContractRates{500'000, 0, 90'000, 0}));
}

}  // namespace
}  // namespace skylease
