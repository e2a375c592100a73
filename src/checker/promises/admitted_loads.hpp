// Finds minimums that were acknowledged together although they cannot fit. See docs/report.md.
#pragma once

#include <map>

#include "checker/checker.hpp"
#include "checker/promises/violations.hpp"
#include "checker/records/user_timeline.hpp"

namespace skylease::checker {

class AdmittedLoads {
 public:
  /// The minimums of the users that have the same CQIs on the same beams.
  struct Load {
    std::int64_t protected_bps = 0;
    std::int64_t total_bps = 0;
    UserId last_user{};
  };
  using Loads = std::map<std::vector<BeamQuality>, Load>;

  void add_user(const UserTimeline& user);
  void merge_loads(AdmittedLoads&& other);
  /// Counts one `overcommit` for each sampled epoch and set of beams that has too little capacity.
  void check_capacity(const Network& network, Threading threading, ViolationLog& log) const;

 private:
  struct Sample {
    Loads clear_sky;
    Loads with_margin;  ///< After a loss of `fade_margin_db`.
  };

  std::map<Epoch, Sample> samples_;
};

}  // namespace skylease::checker
