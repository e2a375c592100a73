#include "terminal/probation.hpp"

#include <algorithm>

namespace skylease::terminal {
namespace {

/// Counted from the acknowledgement. It leaves time for a report and a plan, so that a block ends
/// within the 2 s in which a grant is owed.
constexpr Duration probation_timeout = 1500ms;

/// True if the access node can have been out of operation in the epoch of the grant.
bool is_grant_in_doubt(GroupState& state, const Probation& probation) {
  const NodeState& node = state.get_node(probation.grant_node);
  return std::max(node.alert_time, node.interruption_time) >=
         get_epoch_start(probation.grant_epoch - grant_confirmation_epochs);
}

}  // namespace

void update_probation(GroupState& state, Terminal& terminal, const Assessment& assessment) {
  if (!terminal.admission.probation) return;
  Probation& probation = *terminal.admission.probation;
  const Epoch epoch = state.get_current_epoch();
  if (terminal.is_admitted()) {
    probation.deadline = std::min(probation.deadline, state.now + probation_timeout);
  }
  if (probation.grant_epoch == initial_epoch && assessment.has_started_grant) {
    probation.grant_epoch = epoch;
    probation.grant_node = assessment.started_grant_node;
  }

  Time end_time = probation.deadline;
  if (probation.grant_epoch != initial_epoch && !is_grant_in_doubt(state, probation)) {
    end_time =
        std::min(end_time, get_epoch_start(probation.grant_epoch + grant_confirmation_epochs));
  } else {
    probation.grant_epoch = initial_epoch;
    if (assessment.working_rate_bps > 0) {
      state.schedule_review(terminal.user, get_epoch_start(epoch + 1));
    }
  }
  if (state.now >= end_time) {
    terminal.admission.probation.reset();
    terminal.mark_changed(Priority::routine);
  } else if (end_time != infinite_time) {
    state.schedule_review(terminal.user, end_time);
  }
}

}  // namespace skylease::terminal
