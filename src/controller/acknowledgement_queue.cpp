#include "controller/acknowledgement_queue.hpp"

#include "controller/overload_timing.hpp"

namespace skylease::controller {
namespace {

/// The attempts outlast the set-up of a session, and a new leader's wait for an inherited floor.
/// After them the terminal needs its token, with which it can claim units itself.
constexpr int max_failed_plan_count = inherited_state_timeout_epochs / retry_epochs + 1;
/// A commit precedes the periodic pass that plans it by one epoch.
constexpr Epoch first_grant_epochs = min_rate_answer_delay_epochs - 1;
static_assert(first_grant_epochs > plan_lead_epochs);
/// An access node grants a floor only under a gateway lease. It requests that after its next map,
/// and a full gateway has leased the following epochs to other nodes.
constexpr Epoch first_lease_epochs = 4;

/// Returns the time from the plan of a floor to its first grant.
Epoch get_first_grant_epochs(const Network& network) {
  const bool needs_lease = std::ranges::any_of(network.gateways, [](const GatewaySite& gateway) {
    return gateway.capacity_bps.has_value();
  });
  return first_grant_epochs + (needs_lease ? first_lease_epochs : 0);
}

bool has_planned_service(const scheduler::UserState* user) {
  return user && std::ranges::any_of(user->links, [&](const scheduler::PlannedLink& link) {
           return !link.lease.tentative && (!user->has_minimum() || link.carries_minimum());
         });
}

/// True if an access node has reported since `plan_epoch` that `user` lacks its planned floor. A
/// terminal without a token has made no claim that a report could show instead.
bool has_refused_floor(const scheduler::UserState* user, Epoch plan_epoch) {
  return user && user->has_recent_adoption &&
         static_cast<std::int16_t>(user->adoption_epoch - plan_epoch) >= 0;
}

}  // namespace

bool AcknowledgementQueue::can_acknowledge(UserId user) const {
  return !contains(user) && has_planned_service(planner_.find_user(user));
}

void AcknowledgementQueue::add_user(UserId user, AccessNodeId node) {
  if (contains(user)) {
    waiters_.get_value(user).node = node;
    return;
  }
  waiters_.insert_value(user, {node});
  request_plan(user);
}

void AcknowledgementQueue::remove_user(UserId user) {
  if (contains(user)) waiters_.take_value(user);
}

void AcknowledgementQueue::start_stage(UserId user, Stage stage, Epoch epoch_count) {
  Waiter& waiter = waiters_.get_value(user);
  waiter.stage = stage;
  waiter.due_epoch = epoch_ + epoch_count;
  due_users_[waiter.due_epoch].push_back(user);
}

void AcknowledgementQueue::request_plan(UserId user) {
  planner_.watch_next_plan(user);
  start_stage(user, Stage::awaits_plan, max_first_plan_wait / epoch_duration);
}

void AcknowledgementQueue::handle_planned_users(std::span<const UserId> users) {
  for (const UserId id : users) {
    if (!contains(id) || waiters_.get_value(id).stage != Stage::awaits_plan) continue;
    const scheduler::UserState* user = planner_.find_user(id);
    const bool is_served = has_planned_service(user);
    if (is_served && user->has_minimum()) {
      start_stage(id, Stage::awaits_grant, get_first_grant_epochs(network_));
    } else if (is_served || ++waiters_.get_value(id).failed_plan_count == max_failed_plan_count) {
      send_acknowledgement(id);
    } else {
      start_stage(id, Stage::awaits_retry, retry_epochs);
    }
  }
}

void AcknowledgementQueue::begin_epoch(Epoch epoch) {
  epoch_ = epoch;
  if (size() == 0) due_users_.clear();
  while (!due_users_.empty() && due_users_.begin()->first <= epoch) {
    const auto due = due_users_.extract(due_users_.begin());
    for (const UserId user : due.mapped()) {
      if (contains(user) && waiters_.get_value(user).due_epoch == due.key()) end_stage(user);
    }
  }
}

void AcknowledgementQueue::end_stage(UserId user) {
  const Stage stage = waiters_.get_value(user).stage;
  const bool needs_new_floor =
      stage == Stage::awaits_grant &&
      has_refused_floor(planner_.find_user(user), epoch_ - get_first_grant_epochs(network_)) &&
      ++waiters_.get_value(user).failed_plan_count < max_failed_plan_count;
  if (stage == Stage::awaits_retry || needs_new_floor) {
    request_plan(user);
  } else if (stage == Stage::awaits_grant && planner_.awaits_floor_confirmation(user)) {
    start_stage(user, Stage::awaits_confirmation, confirmation_timeout_epochs);
  } else {
    send_acknowledgement(user);
  }
}

void AcknowledgementQueue::send_acknowledgement(UserId user) {
  send_answer_(user, waiters_.take_value(user).node);
}

}  // namespace skylease::controller
