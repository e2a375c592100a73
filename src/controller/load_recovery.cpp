#include "controller/load_recovery.hpp"

#include "core/timing.hpp"

namespace skylease::controller {

void LoadRecovery::add_inherited_user(const LedgerEntry& entry) {
  // Other users need not report to a new leader.
  if (!has_own_loads_ && (entry.terms.min_rate_bps > 0 || entry.moving))
    unreported_users_.push_back(entry.user);
}

void LoadRecovery::handle_border_loads(RegionId source, const wire::BorderLoads& message) {
  published_tiles_[source].add_range(message.first_tile(), message.end_tile());
}

void LoadRecovery::update_state(Epoch epoch, bool has_registered_users) {
  if (has_all_loads_ && epoch < next_request_epoch_) return;
  const bool has_foreign_loads = request_foreign_loads(epoch);
  if (has_all_loads_ || (!deadline_epoch_ && !has_registered_users)) return;
  deadline_epoch_ = deadline_epoch_.value_or(epoch + inherited_state_timeout_epochs);
  const bool is_overdue = epoch >= *deadline_epoch_;
  for (; !unreported_users_.empty(); unreported_users_.pop_front()) {
    const scheduler::UserState* user = planner_.find_user(unreported_users_.front());
    if (user && user->report_version == 0 && !is_overdue) return;
  }
  has_own_loads_ = true;
  has_all_loads_ = has_foreign_loads || is_overdue;
}

bool LoadRecovery::request_foreign_loads(Epoch epoch) {
  const bool is_due = epoch >= next_request_epoch_ && environment_.replica.is_leader();
  if (is_due) next_request_epoch_ = epoch + offer_interval_epochs;
  wire::Message request;
  request.mutable_border_loads()->set_requests_loads(true);
  bool is_complete = true;
  for (std::size_t index = 0; index < environment_.network.regions.size(); ++index) {
    const auto id = to_id<RegionId>(index);
    const bool can_have_users = environment_.network.regions[index].can_have_users(epoch);
    if (id == environment_.region || !can_have_users || published_tiles_[id].is_complete())
      continue;
    is_complete = false;
    if (is_due) environment_.send_to_region(id, request);
  }
  return is_complete;
}

}  // namespace skylease::controller
