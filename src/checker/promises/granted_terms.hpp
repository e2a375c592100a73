// The `stale_term` check against the terms of grants. A kill can lose the row of the plan with
// which an access node accepted a term, but a grant under that term proves it too.
#pragma once

#include <map>
#include <tuple>

#include "checker/promises/control_plane.hpp"

namespace skylease::checker {

/// False for a claimed grant under term 0, which only an incarnation without a term may send.
inline bool has_term(const GrantRecord& grant) {
  return grant.term > 0 || grant.origin != GrantOrigin::restore;
}

class GrantedTerms {
 public:
  /// `grants` are the rows of one user.
  void add_grants(std::span<const GrantRecord> grants);
  void merge_terms(const GrantedTerms& other);
  /// Counts each term that an access node used after it had granted under a higher one, unless
  /// `accepted` shows that already.
  void check_terms(const AcceptedTerms& accepted, ViolationLog& log) const;

 private:
  using Key = std::tuple<AccessNodeId, RegionId, Term>;

  void add_times(const Key& key, TimeSpan times);

  /// The first and the last `sent`, both included.
  std::map<Key, TimeSpan> sent_times_;
};

}  // namespace skylease::checker
