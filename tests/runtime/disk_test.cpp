#include <gmock/gmock.h>
#include <poll.h>

#include "history/file_io.hpp"
#include "runtime/directories/data_directory.hpp"
#include "runtime/launcher/launcher_journal.hpp"
#include "runtime/node/disk_writer.hpp"
#include "support/temporary_directory.hpp"

namespace skylease::runtime {
namespace {

namespace fs = std::filesystem;
using enum DiskWrite::Operation;
using testing::ElementsAre;

class DiskTest : public testing::Test {
 protected:
  DiskTest() { fs::create_directory(data_path); }

  std::vector<WriteResult> commit_writes(const std::vector<DiskWrite>& writes) {
    for (const DiskWrite& write : writes) writer->submit_write(write);
    std::vector<WriteResult> results;
    pollfd input{writer->get_descriptor(), POLLIN};
    while (results.size() < writes.size() && ::poll(&input, 1, 60'000) == 1) {
      std::ranges::copy(writer->take_results(), std::back_inserter(results));
    }
    return results;
  }

  TemporaryDirectory directory;
  const fs::path data_path = directory.get_path() / "data";
  const fs::path copy_path = directory.get_path() / "copy";
  std::unique_ptr<DiskWriter> writer = std::make_unique<DiskWriter>(data_path);
};

TEST_F(DiskTest, AppliesAndConfirmsWritesInOrder) {
  const std::vector<WriteResult> results = commit_writes({{0, append, "log", "a"},
                                                          {1, append, "other", "b"},
                                                          {2, replace, "log", "c"},
                                                          {3, append, "log", "d"},
                                                          {4, append, "log", "e"},
                                                          {5, remove, "other"}});
  ASSERT_EQ(results.size(), 6);
  for (std::uint64_t id = 0; id < 6; ++id) EXPECT_EQ(results[id], (WriteResult{id, true}));
  EXPECT_EQ(read_data_directory(data_path), (DiskImage{{"log", "cde"}}));
}

TEST_F(DiskTest, FullDiskFailsWritesUntilItEnds) {
  writer->set_faults({.is_full = true});
  EXPECT_THAT(commit_writes({{1, append, "log", "a"}, {2, replace, "log", "b"}}),
              ElementsAre(WriteResult{1, false}, WriteResult{2, false}));
  writer->set_faults({});
  EXPECT_THAT(commit_writes({{3, append, "log", "c"}}), ElementsAre(WriteResult{3, true}));
  EXPECT_EQ(read_data_directory(data_path), (DiskImage{{"log", "c"}}));
}

TEST_F(DiskTest, ReportsAnOperatingSystemError) {
  fs::remove(data_path);
  EXPECT_THAT(commit_writes({{1, append, "log", "a"}}), ElementsAre(WriteResult{1, false}));
}

TEST_F(DiskTest, AppendsOnlyToTheFileThatItLeftOrFound) {
  const fs::path path = data_path / "log";
  const std::vector<std::function<void()>> changes = {
      [&] { fs::remove(path); }, [&] { fs::remove_all(data_path); },
      [&] { fs::resize_file(path, 0); }, [&] { history::write_file(path, "older"); },
      [&] { history::replace_file(path, "old"); }};
  for (const auto& change_file : changes) {
    for (const bool restarts : {false, true}) {
      commit_writes({{1, replace, "log", "new"}});
      if (restarts) writer = std::make_unique<DiskWriter>(data_path);
      change_file();
      EXPECT_THAT(commit_writes(
                      {{2, append, "log", "a"}, {3, replace, "log", "b"}, {4, append, "log", "c"}}),
                  ElementsAre(WriteResult{2, false}, WriteResult{3, true}, WriteResult{4, true}));
      EXPECT_EQ(read_data_directory(data_path), (DiskImage{{"log", "bc"}}));
    }
  }
}

TEST_F(DiskTest, FailedReplacementLeavesNoTemporaryFile) {
  fs::create_directory(data_path / "log");
  EXPECT_THAT(commit_writes({{1, replace, "log", "a"}}), ElementsAre(WriteResult{1, false}));
  EXPECT_FALSE(fs::exists(data_path / temporary_file_name));
}

TEST_F(DiskTest, LosesAWriteWhoseSyncHasNotFinished) {
  writer->set_faults({.sync_duration = 1h});
  writer->submit_write({1, append, "log", "a"});
  std::this_thread::sleep_for(20ms);
  writer.reset();
  EXPECT_EQ(read_data_directory(data_path), DiskImage{});
}

TEST_F(DiskTest, IgnoresAnUnfinishedReplacement) {
  history::write_file(data_path / temporary_file_name, "partial");
  EXPECT_EQ(read_data_directory(data_path), DiskImage{});
}

TEST_F(DiskTest, RevertsToACopyAfterAppendsAndReplacements) {
  commit_writes({{1, append, "raft.log", "old"}, {2, replace, "state", "old"}});
  const DiskImage expected = read_data_directory(data_path);
  copy_data_directory(data_path, copy_path);
  commit_writes(
      {{3, append, "raft.log", "new"}, {4, replace, "state", "new"}, {5, append, "x", "new"}});
  revert_data_directory(data_path, copy_path);
  EXPECT_EQ(read_data_directory(data_path), expected);
  erase_data_directory(data_path);
  EXPECT_EQ(read_data_directory(data_path), DiskImage{});
}

TEST_F(DiskTest, ConsistentFilesIncludeADirectoryThatAppearsMeanwhile) {
  history::write_file(data_path / "layout", "old");
  int listing_count = 0;
  const auto list_directories = [&] {
    if (++listing_count == 2) {
      history::replace_file(data_path / "layout", "new");
      fs::create_directory(copy_path);
      history::write_file(copy_path / "raft.log", "added");
    }
    return std::vector<fs::path>(fs::directory_iterator(directory.get_path()), {});
  };
  DiskImage image;
  for (const auto& [path, file] : open_consistent_files(
           list_directories, [](const fs::path&) { return true; }, 60s))
    image[path.filename()] = file.read_bytes();
  EXPECT_EQ(image, (DiskImage{{"layout", "new"}, {"raft.log", "added"}}));
}

TEST_F(DiskTest, ConsistentFilesOmitADirectoryThatVanishesAfterItIsListed) {
  history::write_file(data_path / "raft.log", "kept");
  fs::create_directory(copy_path);
  history::write_file(copy_path / "removed.log", "removed");
  const auto list_directories = [&] {
    std::vector<fs::path> paths(fs::directory_iterator(directory.get_path()), {});
    fs::remove_all(copy_path);
    return paths;
  };
  DiskImage image;
  for (const auto& [path, file] : open_consistent_files(
           list_directories, [](const fs::path&) { return true; }, 60s))
    image[path.filename()] = file.read_bytes();
  EXPECT_EQ(image, (DiskImage{{"raft.log", "kept"}}));
}

TEST_F(DiskTest, LauncherJournalContinuesAfterATornRecord) {
  const auto record_step = [&](Time time) {
    LauncherJournal journal(data_path, read_launcher_journal(data_path), "identity");
    journal.record_step(time);
    journal.record_heartbeat(time);
    journal.wait_until_synced();
  };
  record_step(1s);
  const fs::path path = data_path / "launcher.journal";
  fs::resize_file(path, fs::file_size(path) - 1);
  EXPECT_FALSE(read_launcher_journal(data_path).last_heartbeat);
  record_step(2s);
  const LauncherHistory history = read_launcher_journal(data_path);
  EXPECT_EQ(history.run_identity, "identity");
  EXPECT_THAT(history.step_times, ElementsAre(1s, 2s));
  EXPECT_EQ(history.last_heartbeat, 2s);
}

}  // namespace
}  // namespace skylease::runtime
