#include "controller/leadership.hpp"

#include <spdlog/spdlog.h>

#include <boost/container/flat_set.hpp>

#include "controller/ledger_query_service.hpp"
#include "controller/warm_planner.hpp"
#include "core/timing.hpp"

namespace skylease::controller {
namespace {

constexpr std::size_t prefetch_distance = 16;
constexpr std::size_t entries_per_deadline_check = 1024;

}  // namespace

Leadership::Leadership(Environment& environment, const EpochClock& clock,
                       std::unique_ptr<scheduler::Planner> warm_planner)
    : environment_(environment),
      clock_(clock),
      term_(environment.replica.get_term()),
      epoch_(get_epoch(clock.get_time() - planning_offset)),
      is_warm_(warm_planner != nullptr),
      owned_planner_(is_warm_ ? std::move(warm_planner) : make_planner(environment, epoch_)),
      sessions_(environment, planner_),
      forecast_(environment, epoch_),
      loads_(environment, forecast_),
      proposals_(environment),
      downlinks_(environment),
      transfers_(environment, proposals_),
      uplinks_(environment, planner_, proposals_, downlinks_, admissions_, users_, transfers_),
      fencer_(environment, loads_, sessions_),
      inherited_users_(is_warm_ ? adopt_warm_planner() : environment.ledger.list_users()),
      next_timer_(environment.get_time()) {
  planner_.start_at(epoch_, !environment.ledger.get_entries().empty() ||
                                !environment.replica.list_unapplied_entries().empty());
  begin_epoch(epoch_);
}

std::vector<UserId> Leadership::adopt_warm_planner() {
  std::vector<UserId> departing_users;
  for (const LedgerEntry& entry : environment_.ledger.get_entries()) {
    if (entry.state == LedgerState::admitted) users_.adopt_user(entry);
    if (entry.state == LedgerState::transferring || entry.state == LedgerState::transferred)
      departing_users.push_back(entry.user);
  }
  return departing_users;
}

bool Leadership::handle_node_message(AccessNodeId node, GatewayId gateway,
                                     const wire::Message& message) {
  const auto find_session = [&](const auto& body) {
    const bool current = body.term() == term_ && body.region() == to_index(environment_.region);
    return current ? sessions_.find_session(node) : nullptr;
  };
  switch (message.body_case()) {
    case wire::Message::kUplink:
      sessions_.open_session(node).set_gateway(gateway);
      return uplinks_.handle_uplink(node, message.uplink(), message.assignment());
    case wire::Message::kHello:
      sessions_.open_session(node).handle_hello(message.hello(), gateway);
      return true;
    case wire::Message::kFenceReceipt:
      fencer_.handle_receipt(node, gateway, message.fence_receipt());
      return true;
    case wire::Message::kRejection:
      if (NodeSession* session = find_session(message.rejection())) {
        session->handle_rejection(message.rejection(), gateway);
      }
      return true;
    case wire::Message::kSessionSegment:
      if (NodeSession* session = find_session(message.session_segment())) {
        session->handle_segment(message.session_segment(), gateway);
      }
      return true;
    default:
      return false;
  }
}

bool Leadership::handle_region_message(RegionId source, const wire::Message& message) {
  const auto entries = decode_rows<LedgerEntry>(
      message.has_transfer() ? message.transfer().entries() : message.transfer_receipt().entries());
  if (!entries || std::ranges::any_of(*entries, [&](const LedgerEntry& entry) {
        return to_index(entry.user) >= environment_.network.get_end_user();
      })) {
    return false;
  }
  if (!users_loaded_ || !environment_.replica.has_applied_earlier_terms()) return true;
  if (message.has_transfer()) {
    transfers_.handle_transfer(source, *entries);
  } else {
    transfers_.handle_receipt(source, *entries);
  }
  return true;
}

void Leadership::handle_commit(const LedgerEntry& entry) {
  if (users_loaded_ && environment_.replica.is_ready()) {
    admissions_.handle_commit(entry);
  } else {
    users_.load_entry(entry);
  }
  holds_.handle_commit(entry);
  transfers_.handle_commit(entry);
  sweeper_.handle_commit(entry);
}

// Loading overlaps the vote and the fences, and yields so that heartbeats go on.
void Leadership::load_users(Time deadline) {
  const Ledger& ledger = environment_.ledger;
  while (loaded_entry_count_ < inherited_users_.size()) {
    const std::size_t later_index = loaded_entry_count_ + prefetch_distance;
    if (later_index < inherited_users_.size()) ledger.prefetch_entry(inherited_users_[later_index]);
    handle_commit(*ledger.find_entry(inherited_users_[loaded_entry_count_++]));
    if (loaded_entry_count_ % entries_per_deadline_check == 0 &&
        environment_.get_time() >= deadline)
      return;
  }
  // A leader plans as soon as it has applied all but the last few entries, as every voter has.
  // Those can be acknowledged admissions, whose leases the planner keeps until the first commit.
  const raft::Replica& replica = environment_.replica;
  users_loaded_ = replica.is_leader() &&
                  (replica.is_voting() || replica.list_unapplied_entries().size() <=
                                              environment_.get_limits().max_unapplied_entry_count);
  if (users_loaded_)
    spdlog::info("leading term {} with {} users, {} ms after the vote began", term_,
                 planner_.get_user_count(), (environment_.get_time() - start_time_) / 1ms);
}

void Leadership::set_foreign_loads(std::span<const TileLoad> loads) {
  forecast_.set_foreign_loads(loads);
}

void Leadership::handle_border_loads(RegionId source, const wire::BorderLoads& message) {
  recovery_.handle_border_loads(source, message);
  forecast_.handle_border_loads(source, message);
}

void Leadership::handle_timer() {
  const Time started = environment_.get_time();
  if (started > next_timer_ + leader_stall_threshold) sessions_.handle_stall();
  const Epoch epoch = get_epoch(clock_.get_time() - planning_offset);
  const bool periodic = epoch > epoch_;
  stalls_.add_timer_delay(started - next_timer_);
  if (periodic) stalls_.end_period(started);
  planner_.collect_views();
  if (periodic) begin_epoch(epoch);
  sessions_.open_new_sessions();
  planner_.resolve_unknown_leases(!environment_.replica.has_applied_earlier_terms());
  const Duration budget = std::clamp(schedule_.get_budget(periodic, clock_.get_time()),
                                     admission_slice_duration, slice_duration);
  sessions_.update_sessions(users_loaded_ ? environment_.get_time() + budget : Time::min());
  run_pass(periodic);
  record_.compute_us += (environment_.get_time() - started).count();
  environment_.context.flush_messages();
  if (periodic) record_epoch(started);
  if (!sessions_.is_settling() && !std::exchange(has_settled_, true))
    spdlog::info("read the leases {} ms after the vote began", (started - start_time_) / 1ms);

  if (users_loaded_) uplinks_.process_queue(get_slice_deadline(admission_slice_duration));
  if (can_admit()) {
    admissions_.handle_blocked_requests();
    evaluator_.process_queues(get_slice_deadline(admission_slice_duration));
  }
  if (users_loaded_ && environment_.replica.is_ready()) holds_.handle_timer(epoch_);
  proposals_.flush_proposals();
  transfers_.send_redirect_notices();
  flush_downlinks();
  registry_.handle_timer();
  if (!users_loaded_) load_users(environment_.get_time() + slice_duration);
  recovery_.update_state(epoch_, can_admit() && environment_.replica.has_applied_earlier_terms() &&
                                     !users_.has_unregistered_users());
  if (users_loaded_ && periodic) forecast_.begin_epoch(epoch_, recovery_.has_own_loads());
  forecast_.finish_batches();
  if (!is_busy()) last_idle_time_ = started;
  if (users_loaded_ && !periodic) fencer_.handle_timer(epoch_);
  next_timer_ = std::min(std::max(started + get_tick_interval(), environment_.get_time()),
                         get_next_pass_time());
}

std::optional<wire::LedgerAnswer> Leadership::answer_ledger_query(
    const wire::LedgerQuery& query) const {
  if (!users_loaded_ || !environment_.replica.is_ready()) return std::nullopt;
  return list_minimums(environment_.ledger, query.first_minimum_user(),
                       environment_.network.get_end_user());
}

bool Leadership::handle_registry_message(NodeAddress source, std::string_view payload,
                                         const TerminalCopyTable& copies) {
  return registry_.handle_message(source, payload, copies,
                                  users_loaded_ && environment_.replica.is_ready());
}

Time Leadership::get_next_pass_time() const {
  return clock_.to_local_time(get_epoch_start(epoch_ + 1) + planning_offset);
}

Time Leadership::get_slice_deadline(Duration duration) const {
  const Time now = environment_.get_time();
  return std::clamp(get_next_pass_time(), now + min_slice_duration, now + duration);
}

bool Leadership::is_busy() const {
  return !can_admit() || users_.has_unregistered_users() ||
         proposals_.size() >= environment_.get_limits().burst_proposal_count;
}

bool Leadership::can_encode_snapshot() const {
  return !is_busy() || environment_.get_time() >= last_idle_time_ + max_snapshot_deferral;
}

bool Leadership::has_time_before_pass() const {
  return get_next_pass_time() - environment_.get_time() >= epoch_duration / 2;
}

std::optional<LeaderAudit> Leadership::audit_users() const {
  if (!users_loaded_ || !environment_.replica.is_ready()) return std::nullopt;
  // The next tick passes queued users to the forecast, unless the leader is stuck.
  if (users_.has_unregistered_users() && environment_.get_time() > last_idle_time_ + 1s)
    return std::nullopt;
  const auto& queue = users_.get_unregistered_users();
  const boost::container::flat_set<UserId> queued_users(queue.begin(), queue.end());
  LeaderAudit audit{term_};
  for (std::uint32_t index = 0; index < environment_.network.get_end_user(); ++index) {
    const auto user = to_id<UserId>(index);
    const LedgerEntry* entry = environment_.ledger.find_entry(user);
    const bool is_planned = planner_.find_user(user) != nullptr;
    const LedgerRecord row{user, environment_.region, entry && entry->is_served(), is_planned,
                           loads_.contains(user) || (is_planned && queued_users.contains(user))};
    if (row.in_ledger || row.in_planner || row.in_forecast) audit.rows.push_back(row);
  }
  return audit;
}

Duration Leadership::get_tick_interval() const {
  const bool is_loading =
      users_loaded_ ? uplinks_.has_due_batches() : loaded_entry_count_ < inherited_users_.size();
  if (is_loading) return 0ms;
  return can_admit() && evaluator_.has_queued_users() ? admission_slice_duration
                                                      : leader_tick_interval;
}

void Leadership::flush_downlinks() {
  const Duration request_time =
      time_per_request * uplinks_.estimate_queued_row_count() + evaluator_.estimate_backlog();
  // A leader with an incomplete ledger discards new requests, so it needs their repeats.
  const bool postpones_repeats = request_time >= epoch_duration && environment_.replica.is_ready();
  // A positive value tells the host that the leader keeps its requests.
  const Duration min_request_time = environment_.replica.is_ready() ? 1ms : 0ms;
  const Backlog backlog{request_time + time_per_review * planner_.get_queued_review_count(),
                        postpones_repeats ? request_time : min_request_time,
                        stalls_.get_stall_percent()};
  const Time now = environment_.get_time();
  if (postpones_repeats && now < last_downlink_time_ + burst_downlink_interval) return;
  last_downlink_time_ = now;
  downlinks_.flush_messages(
      backlog, [&](AccessNodeId node, const wire::Message& message, bool is_deferrable) {
        if (const NodeSession* session = sessions_.find_session(node))
          session->send_message(message, is_deferrable);
      });
}

bool Leadership::can_admit() const {
  return users_loaded_ && !(sessions_.is_settling() && sessions_.has_responsive_node());
}

void Leadership::begin_epoch(Epoch epoch) {
  record_.missed = epoch > epoch_ + 1;
  epoch_ = epoch;
  planner_.begin_epoch(epoch);
  loads_.reassign_cells(environment_.ledger, planner_, epoch, environment_.get_limits());
  evaluator_.begin_epoch(epoch);
  admissions_.handle_blocked_requests();
  users_.begin_epoch(epoch);
  transfers_.begin_epoch(epoch);
  if (users_loaded_) sweeper_.begin_epoch(epoch);
  sessions_.begin_epoch(epoch);
  schedule_.begin_epoch(
      epoch,
      std::max<std::size_t>(planner_.get_user_count(),
                            environment_.network.get_region(environment_.region).subscriber_count));
}

void Leadership::run_pass(bool periodic) {
  const Epoch plan_epoch = epoch_ + plan_lead_epochs;
  const std::optional<scheduler::Priority> lowest_priority = schedule_.choose_lowest_priority(
      {.periodic = periodic,
       .is_settling = sessions_.is_settling(),
       .has_responsive_node = sessions_.has_responsive_node(),
       .has_newcomers = evaluator_.has_queued_users(),
       .urgent_user_count = planner_.get_urgent_user_count(),
       .has_input_backlog = environment_.context.get_input_delay() > epoch_duration});
  if (!lowest_priority) {
    if (periodic) sessions_.send_plans(pass_, plan_epoch, periodic);
    return;
  }
  const bool has_urgent_users = planner_.has_urgent_users();
  // Removals since the last pass go into plans of their own, so no plan names a user twice.
  sessions_.enqueue_changes(pass_, plan_epoch);
  Duration budget = schedule_.get_budget(periodic, clock_.get_time());
  // Requests have a deadline, so between periodic passes they get as much time as planning.
  if (!periodic && uplinks_.has_due_batches()) budget = std::min(budget, admission_slice_duration);
  // A pass that is late anyway must still make progress.
  if (periodic) budget = std::max(budget, admission_slice_duration);
  const Time deadline = environment_.get_time() + budget;
  const scheduler::PassResult result =
      planner_.run_pass([&] { return environment_.get_time() >= deadline; }, *lowest_priority,
                        schedule_.get_review_quota());
  schedule_.finish_pass(*lowest_priority, result.interrupted_priority, result.review_count);
  pass_ = result.pass;
  record_.changed_count += result.planned_count;
  environment_.counters.planned_users += result.planned_count;
  if (has_urgent_users &&
      result.planned_count <= environment_.get_limits().max_duplicated_user_count) {
    sessions_.duplicate_next_plans();
  }
  sessions_.send_plans(pass_, plan_epoch, periodic);
  for (const scheduler::UserEvent& event : result.events) evaluator_.handle_planner_event(event);
  users_.handle_planned_users(result.watched_users);
}

void Leadership::record_epoch(Time started) {
  record_.epoch = epoch_ + plan_lead_epochs;
  record_.term = term_;
  record_.region = environment_.region;
  record_.user_count = planner_.get_user_count();
  record_.missed =
      record_.missed || clock_.get_time() > get_epoch_start(epoch_) + latest_send_offset;
  record_.deferred_count = planner_.get_queued_user_count();
  const EpochRecord record = std::exchange(record_, {});
  if (sessions_.is_settling()) {
    record_.settling_epochs = record.settling_epochs + 1;
    return;
  }
  environment_.context.get_history().add_record(record);
  if (!record.missed) return;
  spdlog::info("missed epoch {}: the pass started {} ms late and took {} ms; input delay {} ms",
               record.epoch, (started - next_timer_) / 1ms,
               (environment_.get_time() - started) / 1ms,
               environment_.context.get_input_delay() / 1ms);
}

}  // namespace skylease::controller
