#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <map>
#include <optional>
#include <set>

#include "terminal_host/external_terminals.hpp"
#include "terminal_host/position_verifier.hpp"

namespace skylease::terminal_host {

/// Nothing on a host's disk shows that it is empty by loss, or an older copy. A restarted host
/// therefore scans every region for the terminals, settings and admissions that it lacks. Until a
/// stored terminal's copies are known to be no newer, or one has replaced it, the terminal is
/// *unverified*: it is not shown, and sends no request or release, because that would override the
/// ledgers. Only its request does not wait for a region that stays silent while others answer.
class TerminalRecovery {
 public:
  /// `ranges` are the identifiers that can have external terminals.
  TerminalRecovery(const Network& network, terminal::TerminalGroup& terminals,
                   ExternalTerminals& external_terminals,
                   const std::vector<terminal::UserRange>& ranges);

  /// Returns the scans that must be sent or repeated, without their digests.
  DueScans take_due_scans(Time now);
  /// Call if the host's disk is known to be current. The scans continue.
  void verify_all_terminals();
  /// Returns false unless `answer`, whose rows are `entries`, is that of an unfinished scan.
  bool handle_answer(const wire::LedgerAnswer& answer, const std::vector<Answer>& entries,
                     Time now);
  /// Once all scans have ended, rebuilds some terminals and returns their users.
  std::vector<UserId> rebuild_terminals();
  /// Returns 0 until all terminals are rebuilt.
  std::uint32_t count_recovered_regions() const {
    return has_scans() || !findings_.empty() ? 0 : scans_.size();
  }
  /// Whether the host has all of its terminals and names, in their confirmed state.
  bool has_completed() const { return has_completed_; }
  /// Whether the settings of `user`, or their absence, are known to be current.
  bool is_verified(UserId user) const;
  /// Whether `change` cannot conflict with anything that the regions have and this host lacks.
  bool can_apply_change(const wire::TerminalChange& change) const;
  /// Whether `region` is known to have no change of `user` that the host's copy would overwrite.
  bool can_overwrite_copy(RegionId region, UserId user) const;

 private:
  struct Scan {
    std::uint32_t end_user = 0;
    bool includes_entries = false;
    Time due_time = Time::min();
  };
  using Scans = std::map<std::uint32_t, Scan>;  ///< By first user.

  struct Finding {
    std::vector<wire::ExternalTerminal> copies;  ///< Those with a change that the host lacks.
    /// The entry with the highest sequence number. Of equal ones, a decision precedes a redirect.
    std::optional<Answer> entry;
    RegionId region{};
    LatLon position;
  };

  static bool includes_user(const Scans& scans, std::uint32_t user);
  bool has_scans() const;
  void handle_copy(const wire::TerminalCopy& copy);
  bool has_newer_copy(UserId user) const;
  /// Whether the region of the copy of `user`, or another that is not silent, is still to be read.
  bool awaits_scan(std::uint32_t user) const;
  /// Verifies the terminals in [first_user, end_user) that await no scan and have no newer copy.
  void verify_compared_terminals(std::uint32_t first_user, std::uint32_t end_user);
  void detect_silent_regions(Time now);
  /// Reads the admissions of the outdated terminals.
  void start_entry_scans();
  void verify_terminal(UserId user);
  void resume_overdue_requests(Time now);

  const Network& network_;
  terminal::TerminalGroup& terminals_;
  ExternalTerminals& external_terminals_;
  PositionVerifier positions_{terminals_};
  Scans initial_scans_;
  std::vector<UserId> outdated_users_;  ///< Their entries are read after all other scans.
  boost::unordered_flat_set<UserId> unverified_users_;
  std::optional<Time> first_answer_time_;
  std::map<RegionId, Time> answer_times_;
  std::set<RegionId> silent_regions_;
  /// Of the unverified terminals that have sent their requests, and so adopt their ledger's terms.
  std::map<UserId, ServiceTerms> stored_terms_;
  bool has_resumed_requests_ = false;
  bool has_completed_ = false;  ///< Stays true while a region that is added later is scanned.
  std::map<RegionId, Scans> scans_;
  std::map<UserId, Finding> findings_;
};

}  // namespace skylease::terminal_host
