#include "terminal_host/terminal_store.hpp"

#include <gmock/gmock.h>

#include "storage/checksummed_records.hpp"
#include "support/test_network.hpp"
#include "terminal/scripted_messages.hpp"
#include "terminal_host/terminal_log.hpp"
#include "terminal_host/world_radio.hpp"

namespace skylease::terminal_host {
namespace {

constexpr std::uint32_t user_count = 600;
constexpr LatLon town{41.15, -8.61};

class TerminalStoreTest : public testing::Test {
 protected:
  TerminalStoreTest() { start_host(); }

  /// Reads `disk` as a starting host does.
  void start_host() {
    context.writes.clear();
    const wire::TerminalLogRecord log = read_terminal_log(disk, {0, user_count});
    terminals.emplace(network, radio, NodeOptions{.address = to_address(TerminalHostId{0})},
                      context);
    cache = {};
    cache.load_log(log);
    store.emplace(terminal::UserRange{0, user_count}, *terminals, cache, disk, context);
    store->set_revision(log.revision());
    for (std::uint32_t user = 0; user < cache.get_next_user(0, user_count); ++user)
      terminals->get_change_tracker().mark_changed(UserId{user});
  }

  void store_row(std::uint32_t user, const std::string& name = "") {
    wire::Customer row;
    row.set_user(user);
    row.set_revision(1);
    row.set_name(name);
    row.mutable_position()->set_lat_deg(town.lat_deg);
    cache.store_row(row);
    terminals->get_change_tracker().mark_changed(UserId{user});
    context.now += epoch_duration;
    store->save_if_due();
  }

  std::uint32_t send_creation() {
    const std::uint32_t user = cache.get_next_user(0, user_count);
    store_row(user);
    return user;
  }

  /// Completes the writes that have been submitted so far.
  void complete_writes(bool succeeded = true) {
    for (const DiskWrite& write : std::exchange(context.writes, {})) {
      if (write.operation == DiskWrite::Operation::append) {
        disk[write.file_name] += write.data.substr(0, write.data.size() - !succeeded);
      } else if (succeeded) {
        disk[write.file_name] = write.data;
      }
      store->handle_write_result(write.id, succeeded);
    }
  }

  std::uint32_t create_terminal() {
    const std::uint32_t user = send_creation();
    complete_writes();
    return user;
  }

  const World world{
      {{.name = "external", .count = user_count, .external = true, .area = {town, 60}}}, {}, 1};
  const Network network = make_test_network({.users_per_town = user_count});
  WorldRadio radio{network, world, {0, user_count}};
  FakeContext context;
  DiskImage disk;
  CustomerCache cache;
  std::optional<terminal::TerminalGroup> terminals;
  std::optional<TerminalStore> store;
};

TEST_F(TerminalStoreTest, CommitsTheChangesDuringAWriteTogether) {
  for (int index = 0; index < 100; ++index) send_creation();
  complete_writes();
  EXPECT_EQ(context.writes.size(), log_file_names.size());
  complete_writes();
  EXPECT_EQ(context.writes.size(), 0);
  EXPECT_EQ(read_terminal_log(disk, {0, user_count}).customers_size(), 100);
  send_creation();
  EXPECT_LT(context.writes.at(0).data.size(), 100);
}

TEST_F(TerminalStoreTest, RepairsTheLogAfterAFailedWrite) {
  create_terminal();
  send_creation();
  complete_writes(/*succeeded=*/false);  // The append.
  complete_writes(/*succeeded=*/false);  // The snapshot.
  context.now += 400ms;
  store->save_if_due();
  EXPECT_EQ(context.writes.size(), 0);
  context.now += 200ms;
  store->save_if_due();
  complete_writes();
  start_host();
  EXPECT_EQ(create_terminal(), 2);
}

TEST_F(TerminalStoreTest, IgnoresAnIncompleteLastRecord) {
  create_terminal();
  send_creation();
  const DiskImage synced_disk = disk;
  const std::string record = context.writes.at(0).data;
  for (std::size_t size = 0; size < record.size(); ++size) {
    for (const auto& [name, data] : synced_disk) disk[name] = data + record.substr(0, size);
    start_host();
    EXPECT_EQ(create_terminal(), 1);
  }
}

TEST_F(TerminalStoreTest, EitherCopyCanBeOldMissingOrDamaged) {
  std::uint32_t last_user = create_terminal();
  const DiskImage old_disk = disk;
  for (const char* name : log_file_names) {
    for (const std::string& contents : {old_disk.at(name), std::string(), std::string("damaged")}) {
      EXPECT_EQ(create_terminal(), ++last_user);
      disk[name] = contents;
      if (contents.empty()) disk.erase(name);
      start_host();
    }
  }
  EXPECT_EQ(create_terminal(), ++last_user);
}

TEST_F(TerminalStoreTest, RefusesToStartIfBothCopiesAreDamaged) {
  for (int index = 0; index < 4; ++index) create_terminal();
  for (auto& [name, data] : disk) data[data.size() / 2] ^= 1;
  EXPECT_THROW(start_host(), InputError);
}

TEST_F(TerminalStoreTest, RewritesBothCopiesAfterAFailedAppend) {
  create_terminal();
  send_creation();
  complete_writes(/*succeeded=*/false);
  disk.clear();
  complete_writes();
  start_host();
  EXPECT_EQ(create_terminal(), 2);
}

std::vector<std::string> split_records(std::string_view file, bool keeps_previous_revision) {
  std::vector<std::string> records;
  storage::RecordReader reader(file);
  while (auto record = reader.parse_record<wire::TerminalLogRecord>()) {
    if (!keeps_previous_revision) record->clear_previous_revision();
    storage::append_record(records.emplace_back(), record->SerializeAsString());
  }
  return records;
}

TEST_F(TerminalStoreTest, CopyWithoutASnapshotOrWithAGapIsDamaged) {
  for (int index = 0; index < 3; ++index) create_terminal();
  for (const bool has_previous_revision : {false, true}) {
    const auto records = split_records(disk.at(log_file_names[0]), has_previous_revision);
    for (const std::string& damaged : {records.at(2), records[0] + records[2]}) {
      for (const int index : {0, 1}) {
        DiskImage image{{log_file_names[index], damaged}};
        if (has_previous_revision) {
          EXPECT_THROW(read_terminal_log(image, {0, user_count}), InputError);
        }
        image[log_file_names[1 - index]] = records[0] + records[1] + records[2];
        EXPECT_EQ(read_terminal_log(image, {0, user_count}).customers_size(), 3);
      }
    }
  }
}

TEST_F(TerminalStoreTest, DamagedByteLosesNothingBesideACopyOfAnyAge) {
  std::vector<std::string> versions;
  for (int index = 0; index < 6; ++index) {
    if (index == 3) start_host();  // The next record is a snapshot.
    create_terminal();
    versions.push_back(disk.at(log_file_names[0]));
    const std::string expected = read_terminal_log(disk, {0, user_count}).SerializeAsString();
    for (const std::string& other : versions) {
      for (std::size_t offset = 0; offset < versions.back().size(); ++offset) {
        SCOPED_TRACE(testing::Message() << index << " " << other.size() << " " << offset);
        DiskImage image{{log_file_names[0], other}, {log_file_names[1], versions.back()}};
        image[log_file_names[1]][offset] ^= '\xFF';
        if (versions.back().starts_with(other) && offset < other.size()) {
          ASSERT_EQ(read_terminal_log(image, {0, user_count}).SerializeAsString(), expected);
        } else {
          ASSERT_THROW(read_terminal_log(image, {0, user_count}), InputError);
        }
      }
    }
  }
}

TEST_F(TerminalStoreTest, DamagedByteOfAnOlderSnapshotLosesNothing) {
  std::vector<std::string> versions;
  for (int index = 0; index < 3; ++index) {
    create_terminal();
    versions.push_back(disk.at(log_file_names[0]));
  }
  start_host();  // The next record is a snapshot.
  create_terminal();
  const std::string expected = read_terminal_log(disk, {0, user_count}).SerializeAsString();
  for (const char* file_name : log_file_names) {
    for (const std::string& version : versions) {
      for (std::size_t offset = 0; offset < version.size(); ++offset) {
        SCOPED_TRACE(testing::Message() << file_name << " " << version.size() << " " << offset);
        DiskImage image = disk;
        (image[file_name] = version)[offset] ^= '\xFF';
        ASSERT_EQ(read_terminal_log(image, {0, user_count}).SerializeAsString(), expected);
      }
    }
  }
}

TEST_F(TerminalStoreTest, AppendThatLostItsFirstSectorOrLeftGarbageIsIgnored) {
  constexpr std::size_t sector_bytes = 512;
  create_terminal();
  // Each version ends at another offset within its sector.
  for (int index = 0; index < 200; ++index) {
    store_row(0, std::string(1 + index % 7, 'a'));
    complete_writes();
    const std::string intact = disk.at(log_file_names[0]);
    const wire::TerminalLogRecord expected = read_terminal_log(disk, {0, user_count});
    wire::TerminalLogRecord unconfirmed = expected;
    unconfirmed.add_customers(std::string(2 * sector_bytes, 'b'));
    std::string torn = intact;
    storage::append_record(torn, unconfirmed.SerializeAsString());
    std::fill_n(&torn[intact.size()], sector_bytes - intact.size() % sector_bytes, '\0');
    for (const std::string& damaged : {torn, intact + std::string(100, '\xFF')}) {
      const DiskImage image{{log_file_names[0], damaged}, {log_file_names[1], intact}};
      ASSERT_EQ(read_terminal_log(image, {0, user_count}).revision(), expected.revision());
    }
  }
}

TEST_F(TerminalStoreTest, OverwrittenLastRecordIsDamageUnlessTheOtherCopyReachesIt) {
  create_terminal();
  const std::string older = disk.at(log_file_names[0]);
  create_terminal();
  const std::string overwritten = disk.at(log_file_names[0]) + std::string(100, '\xFF');
  DiskImage image{{log_file_names[0], overwritten}};
  EXPECT_THROW(read_terminal_log(image, {0, user_count}), InputError);
  image[log_file_names[1]] = older;
  EXPECT_THROW(read_terminal_log(image, {0, user_count}), InputError);
}

TEST_F(TerminalStoreTest, SnapshotsBoundTheLog) {
  for (int index = 1; index <= 10'000; ++index) {
    store_row(0, std::to_string(index));
    complete_writes();
  }
  EXPECT_LT(disk.at(log_file_names[0]).size(), 100'000);
  start_host();
  EXPECT_EQ(cache.get_rows().find_row(UserId{0})->name(), "10000");
}

}  // namespace
}  // namespace skylease::terminal_host
