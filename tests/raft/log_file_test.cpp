#include "raft/log_file.hpp"

#include <gtest/gtest.h>

#include "core/errors.hpp"
#include "raft/raft.pb.h"
#include "storage/checksummed_records.hpp"

namespace skylease::raft {
namespace {

/// A replaced file with entry 11, then two appends: entry 12, and its replacement in a later term.
class LogFileTest : public testing::Test {
 protected:
  LogFileTest() {
    PersistentState state{.term = 3,
                          .commit_index = 10,
                          .snapshot = std::make_shared<Snapshot>(Snapshot{{2, 10}, "state"}),
                          .log = Log({2, 10})};
    state.log.append_entry({3, "first"});
    file = encode_file(state);
    replaced_size = file.size();
    state.log.append_entry({3, "stale"});
    file += encode_update(state, 12);
    last_record_offset = file.size();
    state.term = 4;
    state.commit_index = 11;
    state.log.truncate_after(11);
    state.log.append_entry({4, "second"});
    file += encode_update(state, 12);
  }

  std::string file;
  std::size_t replaced_size;
  std::size_t last_record_offset;
};

TEST_F(LogFileTest, RoundTripAppliesUpdatesInOrder) {
  const auto [state, condition, version] = decode_file(file);
  EXPECT_EQ(condition, FileCondition::intact);
  EXPECT_EQ(state.term, 4);
  EXPECT_EQ(state.commit_index, 11);
  EXPECT_EQ(state.snapshot->data, "state");
  EXPECT_EQ(state.log.get_last_position(), (LogPosition{4, 12}));
  EXPECT_EQ(state.log.get_entry(12).data, "second");
}

TEST_F(LogFileTest, IncompleteLastRecordIsTorn) {
  for (std::size_t size = last_record_offset + 1; size < file.size(); ++size) {
    for (const std::size_t zero_count : {0, 100}) {
      const auto [state, condition, version] =
          decode_file(file.substr(0, size) + std::string(zero_count, '\0'));
      EXPECT_EQ(condition, FileCondition::torn) << size;
      EXPECT_EQ(state.log.get_entry(12).data, "stale");
    }
  }
}

/// The disk loses one sector of a large append, which starts at each offset of a sector.
class LostSectorTest : public testing::TestWithParam<bool> {};

TEST_P(LostSectorTest, IsTornUnlessALaterAppendProvesTheSync) {
  constexpr std::size_t sector_bytes = 512;
  const bool has_later_append = GetParam();
  for (std::size_t snapshot_bytes = 0; snapshot_bytes < sector_bytes + 8; ++snapshot_bytes) {
    PersistentState state{
        .term = 3,
        .snapshot = std::make_shared<Snapshot>(Snapshot{{}, std::string(snapshot_bytes, 's')})};
    state.log.append_entry({3, "synced"});
    const std::string head = encode_file(state);
    for (int index = 0; index < 3; ++index) state.log.append_entry({3, std::string(600, 'e')});
    std::string file = head + encode_update(state, 2);
    // The later append is itself torn, after its header.
    if (has_later_append) file += encode_update(state, 4).substr(0, 20);
    for (std::size_t sector = 0; sector < 3; ++sector) {
      const std::size_t end = (head.size() / sector_bytes + sector + 1) * sector_bytes;
      std::string damaged = file;
      std::fill(damaged.begin() + std::max(end - sector_bytes, head.size()), damaged.begin() + end,
                '\0');
      const DecodedFile decoded = decode_file(damaged);
      ASSERT_EQ(decoded.condition, has_later_append ? FileCondition::corrupt : FileCondition::torn)
          << "offset " << head.size() << ", sector " << sector;
      ASSERT_EQ(decoded.state.log.get_last_index(), 1);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(LogFile, LostSectorTest, testing::Bool());

TEST_F(LogFileTest, TruncatedReplacementIsCorrupt) {
  for (std::size_t size = 0; size < replaced_size; ++size) {
    EXPECT_EQ(decode_file(file.substr(0, size)).condition, FileCondition::corrupt) << size;
  }
}

TEST_F(LogFileTest, FileThatStartsWithAnUpdateIsCorrupt) {
  EXPECT_EQ(decode_file(file.substr(replaced_size)).condition, FileCondition::corrupt);
  EXPECT_EQ(decode_file(file.substr(last_record_offset)).condition, FileCondition::corrupt);
}

TEST_F(LogFileTest, EveryBitFlipIsDetected) {
  for (std::size_t bit = 0; bit < 8 * file.size(); ++bit) {
    std::string damaged = file;
    damaged[bit / 8] ^= static_cast<char>(1 << (bit % 8));
    const FileCondition condition = decode_file(damaged).condition;
    EXPECT_NE(condition, FileCondition::intact) << bit;
    EXPECT_TRUE(condition == FileCondition::corrupt || bit / 8 >= last_record_offset) << bit;
  }
}

TEST_F(LogFileTest, UpdateThatOverwritesCommittedEntryOrLeavesGapIsCorrupt) {
  for (const Index first_index : {11, 14}) {
    wire::LogUpdate update;
    update.set_term(4);
    update.set_commit_index(11);
    update.set_first_index(first_index);
    update.add_entries()->set_term(4);
    std::string extended = file;
    storage::append_record(extended, update.SerializeAsString());
    EXPECT_EQ(decode_file(extended).condition, FileCondition::corrupt) << first_index;
  }
}

TEST(LogFileVersionTest, UnsupportedVersionIsInputError) {
  wire::FileHeader header;
  header.set_version(log_file_version + 1);
  std::string file;
  storage::append_record(file, header.SerializeAsString());
  EXPECT_THROW(decode_file(file), InputError);
}

}  // namespace
}  // namespace skylease::raft
