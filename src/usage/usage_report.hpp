// Lays the records of all instances that served a terminal over what it was owed.
#pragma once

#include <array>
#include <optional>

#include "customer/calendar.hpp"
#include "customer/outage_causes.hpp"
#include "usage/obligations.hpp"

namespace skylease::usage {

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
  std::size_t membership_index = 0;
};

/// The part of a terminal's usage between two changes of its fleet.
struct Membership {
  std::string fleet;
  std::size_t first_day_index = 0;  ///< Of `days.front()`, in the selection.
  std::vector<UsageTotals> days;
};

UsageTotals sum_totals(const std::vector<UsageTotals>& days);

struct TerminalUsage {
  UserId user{};
  bool has_records = false;  ///< Selected ones, of any time.
  std::string name;          ///< By the last selected record.
  std::string fleet;         ///< Likewise.
  std::vector<UsageTotals> days;
  std::vector<Membership> memberships;  ///< The selected ones, in order of time.
  std::vector<Outage> outages;          ///< In order of time.

  UsageTotals sum_days() const { return sum_totals(days); }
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

/// `records` are those of the epochs of `selection`. An epoch is served if any instance served it.
/// Otherwise only the highest started assignment counts. Its bytes are those of one instance.
TerminalUsage summarize_usage(UserId user, const TerminalRecords& records,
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
  Records recoveries_ = store_.read_recoveries();
  std::map<TerminalHostId, HostTimeline> hosts_;
};

}  // namespace skylease::usage
