// The `uncaused_suspension` check. Admitted minimums fit, so a suspension needs a cause in its
// area. The first pass finds each user's own causes, and the second those of the users beside it.
#pragma once

#include <map>
#include <vector>

#include "checker/checker.hpp"
#include "checker/promises/violations.hpp"
#include "checker/records/link_events.hpp"

namespace skylease::checker {

class Suspensions {
 public:
  void add_user(const UserTimeline& user, const std::vector<LinkDrop>& drops);
  void merge_suspensions(Suspensions&& other);
  /// Counts one violation for each suspension with an epoch that no cause explains.
  void check_causes(const RunContext& context, Threading threading, ViolationLog& log) const;

 private:
  struct Suspension {
    UserId user{};
    EpochSpan epochs;
    EpochSet uncaused_epochs;  ///< Those of `epochs` in which the user itself has no cause.
    std::uint32_t min_rate_bps = 0;
  };

  /// The epochs that the causes of an access node's users explain.
  struct Causes {
    void merge_causes(const Causes& other);
    /// Returns the epochs that they explain of a suspension that begins in `start`.
    EpochSet get_explained_epochs(Epoch start) const;

    EpochSet epochs;
    /// Of first units, lags, rain within the fade margin and single failures. An oversold area and
    /// a busy machine can have those all the time, so they explain only the start of a suspension.
    EpochSet transient_epochs;
  };

  void add_grants(const UserTimeline& user, const Causes& causes);
  /// Returns the epochs in which the user shares an access node with a cause.
  EpochSet find_area_causes(const RunContext& context, Visibility& visibility,
                            const Suspension& suspension) const;

  std::map<AccessNodeId, Causes> causes_by_node_;
  std::vector<Suspension> suspensions_;
  std::optional<EpochSet> multiple_fault_epochs_;  ///< Computed on first use.
};

}  // namespace skylease::checker
