// The page cache survives SIGKILL, so no test on processes notices a missing sync. Here the linker
// redirects the sync calls to a model of what a power loss would keep.
#include <gtest/gtest.h>
#include <poll.h>
#include <sys/stat.h>

#include "history/file_io.hpp"
#include "runtime/node/disk_writer.hpp"
#include "support/temporary_directory.hpp"

namespace skylease::runtime {
namespace {

namespace fs = std::filesystem;
using enum DiskWrite::Operation;

/// A name is durable after a sync of its directory, and data after a sync of its inode.
struct DurableState {
  std::map<std::string, ino_t> inodes;
  std::map<ino_t, std::string> contents;
} durable;

ino_t get_inode(const fs::path& path) {
  struct stat status {};
  SKYLEASE_ASSERT(::stat(path.c_str(), &status) == 0);
  return status.st_ino;
}

int record_sync(int descriptor) {
  const fs::path path = fs::path("/proc/self/fd") / std::to_string(descriptor);
  if (!fs::is_directory(path)) {
    durable.contents[get_inode(path)] = history::read_file(path);
    return 0;
  }
  durable.inodes.clear();
  for (const fs::directory_entry& entry : fs::directory_iterator(path)) {
    durable.inodes[entry.path().filename()] = get_inode(entry);
  }
  return 0;
}

/// Returns the files that a power loss would leave just after `writer` confirms `write`.
DiskImage commit_write(DiskWriter& writer, const DiskWrite& write) {
  writer.submit_write(write);
  pollfd input{writer.get_descriptor(), POLLIN};
  ::poll(&input, 1, 60'000);
  EXPECT_EQ(writer.take_results(), (std::vector<WriteResult>{{write.id, true}}));
  DiskImage image;
  for (const auto& [name, inode] : durable.inodes) image[name] = durable.contents[inode];
  return image;
}

TEST(DiskSyncTest, EveryConfirmedWriteSurvivesAPowerLoss) {
  const TemporaryDirectory directory;
  DiskWriter writer(directory.get_path());
  EXPECT_EQ(commit_write(writer, {1, append, "log", "a"}), (DiskImage{{"log", "a"}}));
  EXPECT_EQ(commit_write(writer, {2, append, "log", "b"}), (DiskImage{{"log", "ab"}}));
  EXPECT_EQ(commit_write(writer, {3, replace, "log", "c"}), (DiskImage{{"log", "c"}}));
  EXPECT_EQ(commit_write(writer, {4, remove, "log"}), DiskImage{});
}

}  // namespace

// NOLINTBEGIN(readability-identifier-naming): the linker defines these names.
extern "C" int __wrap_fsync(int descriptor) { return record_sync(descriptor); }
extern "C" int __wrap_fdatasync(int descriptor) { return record_sync(descriptor); }
// NOLINTEND(readability-identifier-naming)

}  // namespace skylease::runtime
