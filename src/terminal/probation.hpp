#pragma once

#include "terminal/assessment.hpp"
#include "terminal/review_queue.hpp"

namespace skylease::terminal {

/// The state of a minimum that may not have had a working grant since its request.
struct Probation {
  Time deadline = infinite_time;
  Epoch grant_epoch = initial_epoch;  ///< When a grant of `grant_node` seems to have worked.
  AccessNodeId grant_node{};
};

/// The terminals' side of the probation of a new minimum. See docs/admission.md.
class ProbationMonitor {
 public:
  ProbationMonitor(const HostClock& clock, const NodeTable& nodes, ReviewQueue& reviews,
                   UserRange users)
      : clock_(clock),
        nodes_(nodes),
        reviews_(reviews),
        users_(users),
        probations_(users.user_count) {}

  /// Call it when a request or release gets a new sequence number.
  void restart_probation(const Terminal& terminal);
  /// Ends the probation, and queues a report, once a grant is known to have worked or at a timeout.
  void update_probation(Terminal& terminal, const Assessment& assessment);
  bool is_probationary(UserId user) const {
    return probations_[users_.get_index(user)].has_value();
  }

 private:
  bool is_grant_in_doubt(const Probation& probation) const;

  const HostClock& clock_;
  const NodeTable& nodes_;
  ReviewQueue& reviews_;
  UserRange users_;
  std::vector<std::optional<Probation>> probations_;
};

}  // namespace skylease::terminal
