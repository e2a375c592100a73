// Derives what a terminal got from the records of all instances that served it.
#pragma once

#include <array>
#include <optional>

#include "core/host_instances.hpp"
#include "customer/calendar.hpp"
#include "customer/outage_causes.hpp"
#include "usage/usage_store.hpp"

namespace skylease::usage {

/// The epochs [start, end).
struct EpochRange {
  Epoch start = 0;
  Epoch end = 0;
};

/// Each epoch in which a minimum is owed is served, lost or unknown.
struct UsageTotals {
  Epoch served_epochs = 0;
  Epoch unknown_epochs = 0;
  std::array<Epoch, customer::outage_cause_names.size()> lost_epochs{};  ///< By cause.
  std::uint64_t downlink_bytes = 0;
  std::uint64_t uplink_bytes = 0;

  void add_totals(const UsageTotals& other);
  Epoch count_lost_epochs() const;
  /// Returns the served share of the known epochs, if there are any.
  std::optional<double> get_availability() const;
  bool operator==(const UsageTotals&) const = default;
};

struct Outage {
  EpochRange epochs;
  customer::OutageCause cause{};
};

struct TerminalUsage {
  UserId user{};
  bool has_records = false;  ///< Selected ones, of any time.
  std::string name;          ///< By the last selected record.
  std::string fleet;         ///< Likewise.
  std::vector<UsageTotals> days;
  std::vector<Outage> outages;  ///< In order of time.

  UsageTotals sum_days() const;
};

struct UsageSelection {
  customer::Calendar calendar;
  std::chrono::sys_days first_day;
  std::chrono::sys_days last_day;
  Epoch current_epoch = 0;
  std::string fleet;  ///< Unless empty, selects only the time in which a terminal was in it.

  std::size_t count_days() const { return (last_day - first_day).count() + 1; }
  EpochRange get_epochs() const {
    return {calendar.get_first_epoch(first_day),
            calendar.get_first_epoch(last_day + std::chrono::days(1))};
  }
};

struct Downtime {
  EpochRange epochs;
  /// A service record that ends after this epoch shows that the instance was still running.
  Epoch refutation_epoch = 0;
};

/// Which assignment of a terminal host had the duty when, and when the host did not serve.
class HostTimeline {
 public:
  /// `records` is a result of `UsageStore::read_host_records`.
  explicit HostTimeline(Records records);

  /// Returns the first epoch of a higher assignment.
  Epoch find_supersession(Assignment assignment) const;
  /// Returns the first epoch of a tenure that began after `epoch`.
  Epoch find_next_tenure(Epoch epoch) const;
  /// Returns whether that tenure can have minimums without a record yet in `current_epoch`.
  bool is_next_tenure_unreported(Epoch epoch, Epoch current_epoch) const;
  const std::vector<Downtime>& get_downtimes() const { return downtimes_; }

 private:
  struct Tenure {
    Epoch first_epoch = 0;
    Assignment assignment = 0;
    Epoch reported_epoch = 0;
  };

  std::vector<Tenure> tenures_;  ///< Ascending in both members.
  std::vector<Downtime> downtimes_;
};

/// `records` is a result of `UsageStore::read_service` for the epochs of `selection`. An epoch is
/// served if any instance served it. Otherwise only the highest started assignment counts.
TerminalUsage summarize_usage(UserId user, const Records& records, const HostTimeline& host,
                              const UsageSelection& selection);

/// Reads the usage of terminals from one store.
class UsageReader {
 public:
  UsageReader(UsageStore& store, UsageSelection selection)
      : store_(store), selection_(std::move(selection)) {}

  TerminalUsage read_terminal(UserId user, TerminalHostId host);

 private:
  UsageStore& store_;
  UsageSelection selection_;
  std::map<TerminalHostId, HostTimeline> hosts_;
};

}  // namespace skylease::usage
