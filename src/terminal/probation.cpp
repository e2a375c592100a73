#include "terminal/probation.hpp"

#include <algorithm>

namespace skylease::terminal {
namespace {

/// Counted from the acknowledgement. It leaves time for a report and a plan, so that a block ends
/// within the 2 s in which a grant is owed.
constexpr Duration probation_timeout = 1500ms;

}  // namespace

/// True if the access node can have been out of operation in the epoch of the grant.
bool ProbationMonitor::is_grant_in_doubt(const Probation& probation) const {
  const NodeState& node = nodes_.get_node(probation.grant_node);
  return std::max(node.alert_time, node.interruption_time) >=
         get_epoch_start(probation.grant_epoch - grant_confirmation_epochs);
}

void ProbationMonitor::update_probation(Terminal& terminal, const Assessment& assessment) {
  std::optional<Probation>& entry = probations_[users_.get_index(terminal.user)];
  if (!entry) return;
  Probation& probation = *entry;
  const Epoch epoch = clock_.get_current_epoch();
  if (terminal.is_admitted()) {
    probation.deadline = std::min(probation.deadline, clock_.get_time() + probation_timeout);
  }
  if (probation.grant_epoch == initial_epoch && assessment.has_started_grant) {
    probation.grant_epoch = epoch;
    probation.grant_node = assessment.started_grant_node;
  }

  Time end_time = probation.deadline;
  if (probation.grant_epoch != initial_epoch && !is_grant_in_doubt(probation)) {
    end_time =
        std::min(end_time, get_epoch_start(probation.grant_epoch + grant_confirmation_epochs));
  } else {
    probation.grant_epoch = initial_epoch;
    if (assessment.working_rate_bps > 0) {
      reviews_.schedule_review(terminal.user, get_epoch_start(epoch + 1));
    }
  }
  if (clock_.get_time() >= end_time) {
    entry.reset();
    terminal.mark_changed(Priority::routine);
  } else if (end_time != infinite_time) {
    reviews_.schedule_review(terminal.user, end_time);
  }
}

void ProbationMonitor::restart_probation(const Terminal& terminal) {
  std::optional<Probation>& entry = probations_[users_.get_index(terminal.user)];
  entry.reset();
  if (terminal.admission.phase == Phase::requesting && terminal.admission.terms.min_rate_bps > 0) {
    entry.emplace();
  }
}

}  // namespace skylease::terminal
