#pragma once

#include <condition_variable>
#include <filesystem>
#include <map>
#include <set>

#include "runtime/node/disk_writer.hpp"

namespace skylease::api {

/// The server's own durable record of the identifiers that it has returned, so that a terminal host
/// that lost its log issues none of them again. A *range* is the identifiers of one population on
/// one host, and is named by the first of them. Thread-safe.
class IssuedUsers {
 public:
  /// Throws InputError if the file in `cluster_directory` is damaged.
  explicit IssuedUsers(const std::filesystem::path& cluster_directory);

  /// Returns the identifier after the highest recorded one of `range`, or `range` itself.
  std::uint32_t get_next_user(std::uint32_t range);
  /// Puts the ranges with the fewest issued identifiers first, and keeps the order of equal ones.
  void sort_ranges(std::vector<std::uint32_t>& ranges);
  /// Returns once the record is durable. Throws runtime::UnavailableError if the write fails.
  void record_user(std::uint32_t range, std::uint32_t user);

 private:
  using NextUsers = std::map<std::uint32_t, std::uint32_t>;

  std::mutex mutex_;
  NextUsers next_users_;
  std::mutex write_mutex_;  ///< Guards the members below. The calls that wait for it share a write.
  NextUsers saved_next_users_;
  runtime::DiskWriter writer_;
};

/// Serialises the requests that assign the same name, from its look-up until a host has it.
class NameLocks {
 public:
  class Guard {
   public:
    /// Waits until no other guard holds any of `names`.
    Guard(NameLocks& locks, std::vector<std::string> names);
    Guard(const Guard&) = delete;
    Guard& operator=(const Guard&) = delete;
    ~Guard();

   private:
    NameLocks& locks_;
    std::vector<std::string> names_;
  };

 private:
  std::mutex mutex_;
  std::condition_variable released_;
  std::set<std::string> names_;
};

/// One mutex for each terminal host. Thread-safe.
class HostMutexes {
 public:
  std::mutex& get_mutex(TerminalHostId host) {
    const std::lock_guard lock(mutex_);
    return mutexes_[host];
  }

 private:
  std::mutex mutex_;
  std::map<TerminalHostId, std::mutex> mutexes_;
};

/// The state that concurrent changes of terminals share. It outlives changes of the deployment.
struct TerminalRegistry {
  explicit TerminalRegistry(const std::filesystem::path& cluster_directory)
      : issued_users(cluster_directory) {}

  IssuedUsers issued_users;
  NameLocks name_locks;
  HostMutexes retry_mutexes;  ///< Held while throttled changes are sent again.
};

}  // namespace skylease::api
