#pragma once

#include <map>
#include <optional>

#include "terminal_host/external_terminals.hpp"

namespace skylease::terminal_host {

/// Nothing on a host's disk shows that it is empty by loss, or an older copy. A restarted host
/// therefore scans every region for the terminals, settings and admissions that it lacks.
class TerminalRecovery {
 public:
  /// `ranges` are the identifiers that can have external terminals.
  TerminalRecovery(const Network& network, ExternalTerminals& external_terminals,
                   const std::vector<terminal::UserRange>& ranges);

  /// Returns the scans that must be sent or repeated, without their digests.
  std::vector<std::pair<RegionId, wire::LedgerScan>> take_due_scans(Time now);
  /// Returns false unless `answer`, whose rows are `entries`, is that of an unfinished scan.
  bool handle_answer(const wire::LedgerAnswer& answer, const std::vector<Answer>& entries);
  /// Once all scans have ended, rebuilds some terminals and returns their users.
  std::vector<UserId> rebuild_terminals();
  /// Returns 0 until all terminals are rebuilt.
  std::uint32_t count_recovered_regions() const {
    return has_scans() || !findings_.empty() ? 0 : scans_.size();
  }

 private:
  struct Scan {
    std::uint32_t end_user = 0;
    bool includes_entries = false;
    Time due_time = Time::min();
  };
  using Scans = std::map<std::uint32_t, Scan>;  ///< By first user.

  struct Finding {
    std::optional<wire::TerminalCopy> copy;
    /// The entry with the highest sequence number. Of equal ones, each leads to the region that
    /// holds the user.
    std::optional<Answer> entry;
    RegionId region{};
    LatLon position;
  };

  bool has_scans() const;

  const Network& network_;
  ExternalTerminals& external_terminals_;
  Scans initial_scans_;
  std::map<RegionId, Scans> scans_;
  std::map<UserId, Finding> findings_;
};

}  // namespace skylease::terminal_host
