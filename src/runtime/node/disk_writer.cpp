#include "runtime/node/disk_writer.hpp"

#include <fcntl.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>

#include <algorithm>

#include "runtime/directories/data_directory.hpp"
#include "storage/backup_files.hpp"

namespace skylease::runtime {
namespace {

namespace fs = std::filesystem;
using Operation = DiskWrite::Operation;

/// Removes the longest prefix of `writes` that one sync can commit.
std::vector<DiskWrite> take_group(std::vector<DiskWrite>& writes) {
  const auto is_same_append = [&](const DiskWrite& write) {
    return write.operation == Operation::append && write.file_name == writes.front().file_name;
  };
  const auto end = std::max(writes.begin() + 1, std::ranges::find_if_not(writes, is_same_append));
  std::vector<DiskWrite> group(std::make_move_iterator(writes.begin()),
                               std::make_move_iterator(end));
  writes.erase(writes.begin(), end);
  return group;
}

std::map<fs::path, FileVersion> list_versions(std::initializer_list<fs::path> directories) {
  std::map<fs::path, FileVersion> versions;
  for (const fs::path& directory : directories) {
    if (!fs::exists(directory)) continue;
    for (const auto& [name, version] : list_files(directory)) versions[directory / name] = version;
  }
  return versions;
}

}  // namespace

DiskWriter::DiskWriter(fs::path directory, fs::path backup_directory)
    : directory_(std::move(directory)),
      backup_directory_(std::move(backup_directory)),
      versions_(list_versions({directory_, backup_directory_})),
      result_event_(check_system_call(::eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "eventfd")),
      thread_([this](const std::stop_token& stop) { run_thread(stop); }) {}

void DiskWriter::submit_write(DiskWrite write) {
  {
    const std::lock_guard lock(mutex_);
    writes_.push_back(std::move(write));
  }
  ++pending_count_;
  changed_.notify_one();
}

std::vector<WriteResult> DiskWriter::take_results() {
  eventfd_t count = 0;
  ::eventfd_read(result_event_.get(), &count);
  const std::lock_guard lock(mutex_);
  pending_count_ -= results_.size();
  return std::exchange(results_, {});
}

void DiskWriter::wait_until_idle(std::optional<Duration> timeout) {
  for (pollfd results{get_descriptor(), POLLIN}; !is_idle();) {
    if (::poll(&results, 1, timeout ? static_cast<int>(*timeout / 1ms) : -1) == 0) {
      throw std::system_error(make_error_code(std::errc::timed_out),
                              "cannot write to " + directory_.string());
    }
    if (!std::ranges::all_of(take_results(), &WriteResult::succeeded)) {
      const std::lock_guard lock(mutex_);
      throw std::system_error(last_error_ ? last_error_ : make_error_code(std::errc::io_error),
                              "cannot write to " + directory_.string());
    }
  }
}

void DiskWriter::set_faults(DiskFaults faults) {
  const std::lock_guard lock(mutex_);
  faults_ = faults;
}

fs::path DiskWriter::get_path(const DiskWrite& write) const {
  return (storage::is_backup_file(write.file_name) ? backup_directory_ : directory_) /
         write.file_name;
}

void DiskWriter::run_thread(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (changed_.wait(lock, stop, [this] { return !writes_.empty(); })) {
    const std::vector<DiskWrite> group = take_group(writes_);
    const DiskFaults faults = faults_;
    // The page cache survives SIGKILL, so the data of a slow sync waits in this process instead.
    changed_.wait_for(lock, stop, faults.sync_duration, [&] { return faults.sync_duration == 0s; });
    if (stop.stop_requested()) return;

    lock.unlock();
    const bool succeeded = commit_group(group, faults.is_full);
    lock.lock();
    for (const DiskWrite& write : group) results_.push_back({write.id, succeeded});
    ::eventfd_write(result_event_.get(), 1);
  }
}

bool DiskWriter::commit_group(std::span<const DiskWrite> group, bool is_full) {
  const DiskWrite& first = group.front();
  const fs::path path = get_path(first);
  try {
    if (first.operation == Operation::remove) {
      fs::remove(path);
      versions_.erase(path);
      sync_path(path.parent_path());
    } else if (is_full) {
      return false;
    } else if (first.operation == Operation::replace) {
      replace_file(first);
    } else {
      append_to_file(group);
    }
    return true;
  } catch (const std::runtime_error& error) {
    spdlog::error("cannot write {}: {}", path.string(), error.what());
    if (const auto* const system_error = dynamic_cast<const std::system_error*>(&error)) {
      const std::lock_guard lock(mutex_);
      last_error_ = system_error->code();
    }
    return false;
  }
}

void DiskWriter::append_to_file(std::span<const DiskWrite> group) {
  const fs::path path = get_path(group.front());
  const int creation_flags = versions_.contains(path) ? 0 : O_CREAT | O_EXCL;
  const FileDescriptor file = open_file(path, O_WRONLY | O_APPEND | creation_flags);
  const FileVersion version = get_file_version(file);
  FileVersion& expected_version = versions_.try_emplace(path, version).first->second;
  if (version != expected_version) {
    throw std::runtime_error("the file has changed since the last successful write");
  }
  // The directory entry is synced before the first byte, so any non-empty file has a durable name.
  if (version.size == 0) sync_path(path.parent_path());
  for (const DiskWrite& write : group) {
    write_all(file, write.data);
    expected_version.size += std::ssize(write.data);
  }
  check_system_call(::fdatasync(file.get()), "fdatasync");
}

void DiskWriter::replace_file(const DiskWrite& write) {
  const fs::path path = get_path(write);
  if (fs::create_directory(path.parent_path())) sync_path(path.parent_path() / "..");
  const fs::path temporary_path = path.parent_path() / temporary_file_name;
  const FileDescriptor file = open_file(temporary_path, O_WRONLY | O_CREAT | O_TRUNC);
  try {
    write_all(file, write.data);
    check_system_call(::fdatasync(file.get()), "fdatasync");
    fs::rename(temporary_path, path);
  } catch (const std::system_error&) {
    // A partial file would keep the last free space of a full disk.
    ::unlink(temporary_path.c_str());
    throw;
  }
  versions_[path] = {get_file_version(file).inode, std::ssize(write.data)};
  sync_path(path.parent_path());
}

}  // namespace skylease::runtime
