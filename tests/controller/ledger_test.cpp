#include "controller/ledger.hpp"

#include <gtest/gtest.h>

#include <boost/algorithm/hex.hpp>

namespace skylease::controller {
namespace {

/// Stored logs contain batches like this one, so these bytes must never be regenerated.
std::string get_version_1_batch() {
  return boost::algorithm::unhex(
      std::string("08011220c0c40700ebd10300f48d50b8d668060601000000070080d00f02010105030109"));
}

TEST(LedgerTest, ReadsABatchOfFormatVersion1) {
  const std::vector<LedgerEntry> entries = decode_ledger_batch(get_version_1_batch());
  ASSERT_EQ(entries.size(), 1);
  const LedgerEntry& entry = entries.front();
  EXPECT_EQ(entry.user, UserId{123'456});
  EXPECT_EQ(entry.sequence, 7);
  EXPECT_EQ(entry.transfer_count, 5);
  EXPECT_EQ(entry.state, LedgerState::transferring);
  EXPECT_EQ(entry.reason, AdmissionReason::unprotected);
  EXPECT_EQ(entry.destination, RegionId{9});
  EXPECT_EQ(entry.terms, (ServiceTerms{256'000, 2, Protection::dedicated, true}));
  EXPECT_EQ(entry.tile, TileId{59'627});
  EXPECT_FLOAT_EQ(entry.lat_deg, 41.25);
  EXPECT_FLOAT_EQ(entry.lon_deg, -8.5);
  EXPECT_FLOAT_EQ(entry.loss_db, 1.5);
  EXPECT_TRUE(entry.moving);
  EXPECT_EQ(entry.admission_epoch, 1);
}

TEST(LedgerTest, ReadsASnapshotOfFormatVersion1) {
  // Each step of a snapshot appends one batch.
  const std::vector<LedgerEntry> entries =
      decode_ledger_batch(get_version_1_batch() + get_version_1_batch() + "\x08\x01");
  ASSERT_EQ(entries.size(), 2);
  EXPECT_EQ(entries.back().user, UserId{123'456});
  EXPECT_EQ(entries.back().destination, RegionId{9});
}

TEST(LedgerTest, ReadsABatchOfFormatVersion2) {
  const std::vector<LedgerEntry> entries = decode_ledger_batch(boost::algorithm::unhex(
      std::string("08021222c0c40700ebd10300f48d50b8d668060601000000070080d00f020101050301094d05")));
  ASSERT_EQ(entries.size(), 1);
  LedgerEntry expected = decode_ledger_batch(get_version_1_batch()).at(0);
  expected.set_admission_epoch(77);
  EXPECT_EQ(RowCodec<LedgerEntry>::encode_row(entries.front()),
            RowCodec<LedgerEntry>::encode_row(expected));
}

TEST(LedgerTest, IgnoresTheUnusedTileOfFormatVersion3) {
  const std::vector<LedgerEntry> entries = decode_ledger_batch(boost::algorithm::unhex(
      std::string("08031222c0c40700ebd10300f48d50b8d668060601000000070080d00f000e050301094d0500")));
  LedgerEntry expected = decode_ledger_batch(get_version_1_batch()).at(0);
  expected.set_admission_epoch(77);
  EXPECT_EQ(entries, std::vector{expected});
}

TEST(LedgerTest, StoresTheServiceClassAndARefusedChangeInFormatVersion4) {
  LedgerEntry entry{.user = UserId{1},
                    .sequence = 1,
                    .terms = {.priority = 2, .weight = 9, .max_rate_bps = 5000},
                    .change_refusal = AdmissionReason::no_capacity,
                    .redirected_sequence = 1'000'000};
  entry.set_admission_epoch(77);
  const std::string batch = encode_ledger_batches({&entry, 1}).at(0);
  EXPECT_TRUE(batch.starts_with("\x08\x04"));
  EXPECT_EQ(decode_ledger_batch(batch).at(0).terms, entry.terms);
  EXPECT_EQ(decode_ledger_batch(batch).at(0).change_refusal, entry.change_refusal);
  EXPECT_EQ(decode_ledger_batch(batch).at(0).admission_epoch, 77);
  EXPECT_EQ(decode_ledger_batch(batch).at(0).redirected_sequence, entry.redirected_sequence);
}

TEST(LedgerTest, RejectsAnUnknownVersionAndATruncatedBatch) {
  std::string batch = get_version_1_batch();
  EXPECT_THROW(decode_ledger_batch(batch.substr(0, batch.size() - 1)), std::runtime_error);
  batch[1] = 99;
  EXPECT_THROW(decode_ledger_batch(batch), std::runtime_error);
}

TEST(LedgerTest, ASnapshotInStepsIncludesTheChangesBetweenThem) {
  constexpr std::uint32_t user_count = 20'000;
  Ledger ledger;
  for (std::uint32_t user = 0; user < user_count; ++user) ledger.store_entry({UserId{user}, 1});
  for (std::uint32_t sequence = 2; sequence <= 3; ++sequence) {
    std::uint32_t step_count = 0;
    for (bool is_complete = false; !is_complete; ++step_count) {
      is_complete = ledger.continue_snapshot();
      for (const std::uint32_t first_user : {0U, user_count / 2, sequence * user_count}) {
        ledger.store_entry({UserId{first_user + step_count}, sequence});
      }
    }
    EXPECT_GT(step_count, user_count / 1000);
    Ledger loaded;
    for (const LedgerEntry& entry : decode_ledger_batch(ledger.finish_snapshot())) {
      loaded.store_entry(entry);
    }
    EXPECT_TRUE(std::ranges::equal(loaded.get_entries(), ledger.get_entries(), {},
                                   RowCodec<LedgerEntry>::encode_row,
                                   RowCodec<LedgerEntry>::encode_row));
  }
}

}  // namespace
}  // namespace skylease::controller
