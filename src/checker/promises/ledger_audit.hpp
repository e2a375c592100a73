// Compares the ledgers and reservations at the end of a run with the terminals' admissions.
#pragma once

#include <vector>

#include "checker/promises/violations.hpp"
#include "checker/records/user_timeline.hpp"

namespace skylease::checker {

class LedgerAudit {
 public:
  explicit LedgerAudit(const RunContext& context);

  /// The regions with recorded ledgers, and a quorum throughout the last 5 s.
  std::size_t get_region_count() const { return regions_.size(); }
  /// Counts a `leaked_lease` if the entries of `user` differ from its state in the last 5 s.
  void check_user(const UserTimeline& user, ViolationLog& log) const;

 private:
  EpochSpan final_epochs_;
  std::vector<RegionId> regions_;
  std::vector<LedgerRecord> rows_;  ///< Ascending by user, then by region.
};

}  // namespace skylease::checker
