#pragma once

#include <deque>

#include "checker/records/host_records.hpp"
#include "checker/run_context.hpp"

namespace skylease::checker {

/// The rows of all instances of one terminal host. Thread-safe.
class HostHistory {
 public:
  /// As for `HostRecords`.
  HostHistory(const RunContext& context, TerminalHostId host, UserSpan users);

  /// Has one element for each file.
  const std::deque<HostRecords>& get_instances() const { return instances_; }

 private:
  friend class HostCursor;

  std::span<const Tenure> tenures_;
  std::vector<const RecordFile*> files_;
  std::deque<HostRecords> instances_;  ///< Parallel to `files_`.
};

/// One user's rows of one tenure.
struct TenureRecords {
  Assignment assignment = 0;
  UserRecords records;
};

/// As `UserCursor`, for all instances of a host.
class HostCursor {
 public:
  explicit HostCursor(const HostHistory& host);

  /// Returns what the user experienced: the rows of each tenure during its duty, and the grants
  /// that outlast that. The result is valid until the next call.
  UserRecords read_user_records(UserId user);
  /// Returns all rows of the last user. A host that was not taken over has one element.
  std::span<const TenureRecords> get_tenure_records() const { return tenure_records_; }

 private:
  struct Rows {
    UserRecords get_records() const { return {admissions, demand, links, grants}; }

    std::vector<AdmissionRecord> admissions;
    std::vector<DemandRecord> demand;
    std::vector<LinkRecord> links;
    std::vector<GrantRecord> grants;
  };

  void split_by_tenure(const RecordFile* file, const UserRecords& records);
  /// Ends what only the previous instance knew: a suspension, and the demand.
  void begin_duty(UserId user, Time time);
  void append_duty(const Rows& rows, TimeSpan duty);

  const HostHistory& host_;
  std::deque<UserCursor> cursors_;
  std::vector<Rows> tenure_rows_;
  std::vector<TenureRecords> tenure_records_;
  Rows duty_rows_;
};

}  // namespace skylease::checker
