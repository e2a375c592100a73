#pragma once

#include <cstdint>
#include <span>
#include <tuple>
#include <vector>

#include "checker/containers/interval_set.hpp"
#include "checker/containers/spill_store.hpp"
#include "core/records.hpp"
#include "history/history_reader.hpp"
#include "history/run_history.hpp"
#include "topology/network.hpp"
#include "world/world.hpp"

namespace skylease::checker {

/// A range of user indexes.
using UserSpan = Span<std::uint32_t>;

/// One user's rows, each table in the order of recording.
struct UserRecords {
  std::span<const AdmissionRecord> admissions;
  std::span<const DemandRecord> demand;
  std::span<const LinkRecord> links;
  std::span<const GrantRecord> grants;
};

/// One `Table` for each record type of `UserRecords`.
template <template <typename> class Table>
using UserTables =
    std::tuple<Table<AdmissionRecord>, Table<DemandRecord>, Table<LinkRecord>, Table<GrantRecord>>;

/// The rows of one terminal host, with one partition for each batch of users. Thread-safe.
class HostRecords {
 public:
  /// Keeps the rows of those `users` who are on the host. Throws InputError if `file` is damaged or
  /// has a row that cannot belong to this host.
  HostRecords(const RecordFile& file, const Network& network, UserSpan users);

  const HistoryReader& get_reader() const { return reader_; }

 private:
  friend class UserCursor;

  template <typename Record>
  void partition_rows(const Network& network, SpilledRows<Record>& table);

  HistoryReader reader_;
  UserSpan host_users_;
  UserSpan selected_users_;
  std::uint32_t users_per_partition_;
  UserTables<SpilledRows> tables_;
};

/// Splits one partition of a host by user, so it suits users in the order of their batches. A split
/// of the whole host by user would write parts of a single row.
class UserCursor {
 public:
  explicit UserCursor(const HostRecords& host) : host_(host) {}

  /// The result is valid until the next call.
  UserRecords read_user_records(UserId user);

 private:
  template <typename Record>
  struct RowsByUser {
    void load_partition(const HostRecords& host, PartitionKey key);
    std::span<const Record> read_rows(UserId user);

    std::optional<SpilledRows<Record>> reversed_rows;
    std::vector<Record> user_rows;
  };

  const HostRecords& host_;
  std::optional<PartitionKey> key_;
  UserTables<RowsByUser> tables_;
};

UserSpan get_host_users(const Network& network, std::uint32_t host_index);
/// As `get_host_users`, without the identifiers after the last customer.
UserSpan get_issued_users(const Network& network, const World& world, std::uint32_t host_index);

/// Includes the files of standbys.
std::vector<const RecordFile*> list_instance_files(const RunHistory& history);
/// Returns the file of instance 0 of each terminal host. Throws InputError unless each has exactly
/// one.
std::vector<const RecordFile*> find_host_files(const RunHistory& history, const Network& network);

}  // namespace skylease::checker
