#include "controller/log_entry.hpp"

#include <gtest/gtest.h>

#include "storage/checksummed_records.hpp"

namespace skylease::controller {
namespace {

TEST(LogEntryTest, SkipsTheLayoutChangesOfAnEarlierFormat) {
  std::string entry(1, '\0');
  storage::append_record(entry, "changes");
  EXPECT_TRUE(parse_log_entry(entry).decode_ledger_entries().empty());
  const std::string snapshot = entry + "batch";
  EXPECT_EQ(parse_log_entry(snapshot).ledger_batch, "batch");
  EXPECT_EQ(parse_log_entry("batch").ledger_batch, "batch");
}

}  // namespace
}  // namespace skylease::controller
