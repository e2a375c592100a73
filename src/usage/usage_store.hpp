#pragma once

#include <optional>
#include <span>
#include <vector>

#include "core/identifiers.hpp"
#include "core/time.hpp"
#include "customer/usage.pb.h"
#include "usage/database.hpp"

namespace skylease::usage {

/// 13 months of any length, and the day in progress.
inline constexpr std::chrono::days retention{400};

using Records = std::vector<wire::UsageRecord>;

/// Returns the file of the store in a state or output directory.
std::filesystem::path get_store_path(const std::filesystem::path& directory);

/// Whether `message`, a result of `answer_exchange`, has all changes that its receiver lacked.
bool has_all_changes(const wire::UsageExchange& message);

/// One machine's copy of all service records. Each record enters the cluster at one *origin*, which
/// numbers its changes. A store knows how far it has each origin, so any other can complete it.
///
/// Several threads and processes can each open the file. Every function throws DatabaseError.
class UsageStore {
 public:
  /// Creates the file if needed.
  explicit UsageStore(const std::filesystem::path& path);

  /// Stores the records of local terminal hosts durably. Only this store may use `origin`.
  void add_records(std::uint64_t origin, Records records);
  /// Applies the changes in `message`. Returns this store's versions, and the first of the changes
  /// that the sender lacks. Two stores are equal once they exchange messages without changes.
  wire::UsageExchange answer_exchange(const wire::UsageExchange& message);
  /// Returns the first message of an exchange.
  wire::UsageExchange start_exchange();
  /// Deletes some of the records that ended before `epoch` and have no effect after it.
  void delete_expired_records(Epoch epoch);
  /// Writes a consistent copy to `path`, which is empty or does not exist.
  void write_copy(const std::filesystem::path& path);

  /// Runs `read` on one state of the store.
  void read_snapshot(const std::function<void()>& read) { database_.run_transaction(false, read); }
  /// Returns the records of `user` that begin in [start_epoch, end_epoch), and the nearest ones on
  /// both sides, in order of their start.
  Records read_service(UserId user, Epoch start_epoch, Epoch end_epoch);
  /// As `read_service`, for the committed changes, in order of their revisions.
  Records read_changes(UserId user, Epoch start_epoch, Epoch end_epoch);
  /// Returns all tenures, downtimes and uptimes of `host`.
  Records read_host_records(TerminalHostId host);
  Records read_recoveries();
  /// Returns the users with any record in `fleet`, in ascending order.
  std::vector<UserId> list_fleet_users(const std::string& fleet);

 private:
  void store_record(std::uint64_t origin, const wire::UsageRecord& record);
  std::uint64_t get_version(std::uint64_t origin);
  void set_version(std::uint64_t origin, std::uint64_t sequence);
  void apply_changes(const wire::UsageChanges& changes);
  bool contains_key(const wire::UsageRecord& record);
  bool has_later_effect(const wire::UsageRecord& record, Epoch epoch);
  Records read_user_records(wire::UsageRecord::Kind kind, UserId user, Epoch start_epoch,
                            Epoch end_epoch);

  Database database_;
  /// The start and row identifier up to which `delete_expired_records` has examined the records.
  std::pair<Epoch, std::int64_t> expiry_cursor_;
  std::optional<Epoch> expiry_pass_epoch_;  ///< Its argument when it last reset that cursor.
};

}  // namespace skylease::usage
