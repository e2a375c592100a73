#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <map>
#include <set>

#include "registry/ledger_scanner.hpp"
#include "registry/request_driver.hpp"

namespace skylease::registry {

/// Continuously compares the customers that each ledger serves with their rows. That finds the
/// transfers, and whatever a `recover` or `restore` of either side has undone.
class LedgerAuditor {
 public:
  LedgerAuditor(const Environment& environment, ProposalQueue& proposals, RegionClients& regions,
                RequestDriver& driver)
      : environment_(environment), proposals_(proposals), regions_(regions), driver_(driver) {}

  void handle_timer();
  /// Counts the users that a ledger served in its last pass, and that have no row.
  std::size_t count_users_without_row() const;
  std::vector<UserId> list_users_without_row(std::size_t max_count) const;

 private:
  struct RegionAudit {
    LedgerScanner scanner;
    Time next_page_time = Time::min();
    int pass_count = 0;  ///< Of those that ended in this round.
    std::set<UserId> users_without_row;
    std::set<UserId> next_users_without_row;  ///< Of the pass in progress.
  };

  /// Lasts until the ledger of each region with a leader was read completely.
  struct Round {
    std::uint64_t start_revision = 0;
    boost::unordered_flat_set<UserId> served_users;
    std::set<RegionId> read_regions;
  };

  Duration get_page_interval() const;
  void continue_sweep();
  void handle_page(RegionId region, RegionAudit& audit, const wire::RegionReply& page,
                   bool is_last);

  const Environment& environment_;
  ProposalQueue& proposals_;
  RegionClients& regions_;
  RequestDriver& driver_;
  std::map<RegionId, RegionAudit> audits_;
  Round round_{environment_.table.get_cursor().revision()};
  /// The sweep looks for the admitted rows that no ledger had in this earlier round.
  std::optional<Round> swept_round_;
  std::uint32_t next_swept_user_ = 0;
  Time next_sweep_time_ = Time::min();
};

}  // namespace skylease::registry
