#include "registry/request_driver.hpp"

#include "core/hash_tables.hpp"
#include "customer/decisions.hpp"
#include "customer/transitions.hpp"
#include "customer/wire_terms.hpp"
#include "protocol/term_changes.hpp"

namespace skylease::registry {
namespace {

using customer::to_service_terms;
using wire::Customer;

constexpr Duration repeat_interval = 500ms;
constexpr Duration visibility_poll_interval = 10ms;
/// With many tasks, both intervals grow so that their work per second stays bounded. A region
/// awaits an answer for 3 s.
constexpr Duration repeat_interval_per_task = 100us;
constexpr Duration max_repeat_interval = 2500ms;
constexpr Duration poll_interval_per_task = 10us;
constexpr Duration max_visibility_poll_interval = 200ms;
/// A request that needs no measurement waits this long for one, because its access node also gives
/// the terminal the answer.
constexpr Duration measurement_wait = 400ms;
/// A request that its terminal has not measured for this long is replaced by a queued one.
constexpr Duration unmeasured_request_timeout = 1s;
/// A region that this node does not know for this long was lost by a `recover` of region 0.
constexpr Duration unknown_region_timeout = 10s;
constexpr int max_requests_per_call = 1000;
constexpr int max_calls_per_region = 8;
constexpr int max_tasks_per_timer = 4096;

/// The forecast needs the losses that only the terminal can measure.
bool needs_measurement(const Customer& row) {
  return row.phase() == Customer::REQUESTING ||
         (row.phase() == Customer::CHANGING &&
          is_increase(to_service_terms(row.decision().terms()),
                      to_service_terms(row.requested_terms())));
}

wire::MeasuredRequest encode_request(const AdmissionRequest& request) {
  wire::MeasuredRequest message;
  append_row(*message.mutable_row(), request);
  return message;
}

}  // namespace

RequestDriver::RequestDriver(const Environment& environment, ProposalQueue& proposals,
                             const HostFeed& feed, RegionClients& regions,
                             BottleneckTable& bottlenecks)
    : environment_(environment),
      proposals_(proposals),
      feed_(feed),
      regions_(regions),
      bottlenecks_(bottlenecks),
      inherited_users_(environment.table.get_pending_users().begin(),
                       environment.table.get_pending_users().end()) {}

RequestDriver::Task& RequestDriver::start_task(const Customer& row) {
  const auto user = to_id<UserId>(row.user());
  const Time now = environment_.get_time();
  Task& task = tasks_[user];
  if (task.generation == row.generation() && to_index(task.region) == row.region()) return task;
  if (task.generation != row.generation()) task = {.generation = row.generation()};
  task.region = to_id<RegionId>(row.region());
  task.revision = row.revision();
  task.start_time = now;
  schedule_task(user, task, now + get_poll_interval());
  return task;
}

Duration RequestDriver::get_poll_interval() const {
  return std::clamp<Duration>(poll_interval_per_task * tasks_.size(), visibility_poll_interval,
                              max_visibility_poll_interval);
}

Duration RequestDriver::get_repeat_interval() const {
  return std::clamp<Duration>(repeat_interval_per_task * tasks_.size(), repeat_interval,
                              max_repeat_interval);
}

void RequestDriver::schedule_task(UserId user, Task& task, Time time) {
  task.state = Task::State::scheduled;
  task.due_time = time;
  schedule_.emplace(time, user);
}

void RequestDriver::handle_row(const Customer& row) {
  const auto user = to_id<UserId>(row.user());
  const auto found = tasks_.find(user);
  const bool is_verifying =
      row.phase() == Customer::ADMITTED && found != tasks_.end() &&
      found->second.generation == row.generation() &&
      (found->second.state != Task::State::committing || found->second.is_redirected);
  if (customer::awaits_decision(row) || row.phase() == Customer::REFUSED || is_verifying) {
    Task& task = start_task(row);
    task.has_request_in_flight = customer::has_request_in_flight(row);
    // The retry delay counts from the refusal.
    if (row.phase() == Customer::REFUSED && task.state == Task::State::committing)
      task.start_time = environment_.get_time();
  } else if (found != tasks_.end()) {
    tasks_.erase(found);
  }
}

RequestDriver::Task* RequestDriver::find_measured_task(const AdmissionRequest& request) {
  // A terminal repeats its request until the decision, and decoding its row would dominate a burst.
  if (const auto found = tasks_.find(request.report.user);
      found != tasks_.end() && found->second.has_request_in_flight &&
      found->second.generation == request.sequence) {
    return &found->second;
  }
  const std::optional<Customer> row = environment_.find_row(request.report.user);
  if (!row || request.sequence < row->generation()) return nullptr;
  if (request.sequence > row->generation()) {
    restate_request(*row, request.sequence);
    return nullptr;
  }
  // An admitted terminal repeats its request if its region does not know it.
  const bool is_repeat = row->phase() == Customer::ADMITTED && request.keeps_terms;
  return customer::has_request_in_flight(*row) || is_repeat ? &start_task(*row) : nullptr;
}

bool RequestDriver::handle_measured_request(TerminalHostId host,
                                            const wire::MeasuredRequest& measured) {
  const auto requests = decode_rows<AdmissionRequest>(measured.row());
  if (!requests || requests->size() != 1) return false;
  const AdmissionRequest& request = requests->front();
  const UserId user = request.report.user;
  if (environment_.network.get_terminal_host(user) != host) return false;
  Task* const found = find_measured_task(request);
  if (!found) return true;
  Task& task = *found;
  if (task.measurement && task.measurement->report_version > measured.report_version()) return true;
  task.measurement = {request.report, measured.report_version(), measured.access_node()};
  if (!task.is_measurement_sent && task.state == Task::State::scheduled)
    schedule_task(user, task, environment_.get_time());
  return true;
}

// The entry can be older than the row, so every repair is harmless if it is outdated.
void RequestDriver::compare_entry(RegionId region, UserId user, std::uint32_t sequence) {
  const Customer row = environment_.find_row(user).value();
  if (sequence > row.generation() || (sequence == row.generation() && !customer::is_bound(row)))
    return restate_request(row, sequence, region);
  if (!customer::is_bound(row)) return queue_repair_release(region, user, row.generation());
  if (row.phase() != Customer::ADMITTED) return;
  if (to_index(region) == row.region()) {
    if (sequence < row.generation()) start_task(row);
  } else if (sequence == row.generation() &&
             region == environment_.get_tile_region(to_id<TileId>(row.tile()))) {
    // The user was transferred to where it is.
    commit_decision(row, customer::encode_decision({.user = user,
                                                    .sequence = sequence,
                                                    .kind = AnswerKind::redirected,
                                                    .region = region}));
  } else {
    start_task(row).conflict = {region, sequence};
  }
}

void RequestDriver::queue_repair_release(RegionId region, UserId user, std::uint32_t sequence) {
  queues_[region].repair_releases.emplace_back(user, sequence);
}

void RequestDriver::advance_task(UserId user, Task& task, Time now) {
  if (task.revision > feed_.get_visible_revision())
    return schedule_task(user, task, now + get_poll_interval());
  const Customer row = environment_.find_row(user).value();
  const Duration age = now - task.start_time;
  if (row.phase() == Customer::REFUSED) {
    const Time retry_time = task.start_time + row.decision().retry_after_ms() * 1ms;
    return now < retry_time ? schedule_task(user, task, retry_time) : restate_request(row);
  }
  if (row.region() >= environment_.network.regions.size()) {
    return age < unknown_region_timeout ? schedule_task(user, task, now + repeat_interval)
                                        : restate_request(row, 0, RegionId{});
  }
  if (!task.measurement && customer::has_request_in_flight(row)) {
    if (age >= unmeasured_request_timeout && row.has_queued_request()) return restate_request(row);
    if (needs_measurement(row) && !task.is_inherited)
      return schedule_task(user, task, now + unmeasured_request_timeout);
    if (age < measurement_wait && !task.is_inherited)
      return schedule_task(user, task, task.start_time + measurement_wait);
  }
  task.state = Task::State::queued;
  queues_[task.region].users.push_back(user);
}

wire::MeasuredRequest RequestDriver::make_request(UserId user, const Task& task) const {
  const Customer row = environment_.find_row(user).value();
  const Measurement measurement = task.measurement.value_or(
      Measurement{.report = {.user = user,
                             .tile = to_id<TileId>(row.tile()),
                             .lat_deg = static_cast<float>(row.position().lat_deg()),
                             .lon_deg = static_cast<float>(row.position().lon_deg()),
                             .moving = row.has_moved()}});
  AdmissionRequest request{measurement.report, row.generation(),
                           row.phase() == Customer::RELEASING};
  if (!request.release) {
    request.terms = to_service_terms(row.phase() == Customer::ADMITTED ? row.decision().terms()
                                                                       : row.requested_terms());
  }
  wire::MeasuredRequest message = encode_request(request);
  message.set_report_version(measurement.report_version);
  message.set_access_node(measurement.access_node);
  message.set_is_inquiry(!task.measurement && needs_measurement(row));
  if (row.phase() == Customer::ADMITTED) {
    if (const auto token = customer::decode_decision(user, row.decision()).token)
      message.set_confirmed_epoch(token->admission_epoch);
  }
  return message;
}

void RequestDriver::send_requests(RegionId region, RegionQueue& queue, Time now) {
  wire::RegionCall call;
  auto& requests = *call.mutable_requests()->mutable_requests();
  for (; !queue.users.empty() && requests.size() < max_requests_per_call; queue.users.pop_front()) {
    const auto found = tasks_.find(queue.users.front());
    if (found == tasks_.end()) continue;
    auto& [user, task] = *found;
    if (task.state != Task::State::queued || task.region != region) continue;
    *requests.Add() = make_request(user, task);
    task.is_measurement_sent = task.measurement.has_value();
    schedule_task(user, task, now + get_repeat_interval());
    queue.answer_deadline = now + 2 * get_repeat_interval();
  }
  for (; !queue.repair_releases.empty() && requests.size() < max_requests_per_call;
       queue.repair_releases.pop_back()) {
    const auto [user, sequence] = queue.repair_releases.back();
    *requests.Add() = encode_request({{.user = user}, sequence, /*release=*/true});
  }
  if (requests.empty() && queue.call_count > 0) return;
  ++queue.call_count;
  regions_.start_call(region, call, [this, region, &queue](const auto& reply) {
    --queue.call_count;
    if (!reply) return;
    for (const wire::UserDecision& answer : reply->answers()) handle_answer(region, answer);
  });
}

void RequestDriver::handle_timer() {
  const Time now = environment_.get_time();
  for (int count = 0; count < max_tasks_per_timer && !inherited_users_.empty();
       ++count, inherited_users_.pop_back()) {
    if (environment_.table.get_pending_users().contains(inherited_users_.back()))
      start_task(*environment_.find_row(inherited_users_.back())).is_inherited = true;
  }
  for (int count = 0;
       count < max_tasks_per_timer && !schedule_.empty() && schedule_.top().first <= now; ++count) {
    const auto [time, user] = schedule_.top();
    schedule_.pop();
    const auto found = tasks_.find(user);
    if (found != tasks_.end() && found->second.state == Task::State::scheduled &&
        found->second.due_time == time) {
      advance_task(user, found->second, now);
    }
  }
  shrink_if_sparse(tasks_);
  for (auto& [region, queue] : queues_) {
    const bool has_work = !queue.users.empty() || !queue.repair_releases.empty() ||
                          (queue.call_count == 0 && now < queue.answer_deadline);
    if (has_work && queue.call_count < max_calls_per_region && regions_.has_leader(region))
      send_requests(region, queue, now);
  }
}

Time RequestDriver::get_next_timer() const {
  if (!inherited_users_.empty()) return environment_.get_time();
  return schedule_.empty() ? infinite_time : schedule_.top().first;
}

void RequestDriver::handle_answer(RegionId region, const wire::UserDecision& answer) {
  const auto found = tasks_.find(to_id<UserId>(answer.user()));
  if (found == tasks_.end() || found->second.region != region ||
      found->second.state == Task::State::committing) {
    return;
  }
  const Customer row = environment_.find_row(found->first).value();
  const wire::Decision& decision = answer.decision();
  if (decision.sequence() < row.generation() || !customer::is_bound(row)) return;
  if (decision.sequence() > row.generation()) return restate_request(row, decision.sequence());
  if (row.phase() == Customer::ADMITTED && customer::get_kind(decision) == AnswerKind::admitted &&
      customer::are_terms_equal(decision.terms(), row.decision().terms())) {
    const std::optional<ConflictingEntry> conflict = found->second.conflict;
    tasks_.erase(found);
    return handle_confirmation(row, conflict);
  }
  // A region decides no number that it has redirected, and the user can return there. The first
  // redirect of an admitted user only follows its transfer.
  if (customer::get_kind(decision) == AnswerKind::redirected &&
      (!customer::is_admitted(row) || std::exchange(found->second.is_redirected, true))) {
    return restate_request(row, 0, to_id<RegionId>(decision.destination_region()));
  }
  commit_decision(row, decision);
}

void RequestDriver::commit_decision(const Customer& row, const wire::Decision& decision) {
  wire::RegistryOperation operation;
  operation.mutable_decision()->set_user(row.user());
  operation.mutable_decision()->set_region(row.region());
  *operation.mutable_decision()->mutable_decision() = decision;
  bottlenecks_.complete_decision(to_id<UserId>(row.user()),
                                 *operation.mutable_decision()->mutable_decision());
  commit_operation(row, std::move(operation));
}

void RequestDriver::handle_confirmation(const Customer& row,
                                        std::optional<ConflictingEntry> conflict) {
  if (!conflict || to_index(conflict->region) == row.region()) return;
  // Two regions have the same generation. The next one makes the other's entry outdated.
  if (conflict->sequence == row.generation()) return restate_request(row);
  queue_repair_release(conflict->region, to_id<UserId>(row.user()), conflict->sequence + 1);
}

void RequestDriver::restate_request(const Customer& row, std::uint32_t used_sequence,
                                    std::optional<RegionId> holder) {
  wire::RegistryOperation operation;
  wire::RestateOperation& restate = *operation.mutable_restate();
  restate.set_user(row.user());
  restate.set_generation(row.generation());
  restate.set_used_sequence(used_sequence);
  if (holder) restate.set_holder(to_index(*holder));
  restate.set_tile_region(to_index(environment_.get_tile_region(to_id<TileId>(row.tile()))));
  commit_operation(row, std::move(operation));
}

// If the operation leaves the generation in flight, as a redirect to the same region does, the task
// continues.
void RequestDriver::commit_operation(const Customer& row, wire::RegistryOperation operation) {
  const auto user = to_id<UserId>(row.user());
  if (const auto found = tasks_.find(user); found != tasks_.end()) {
    if (std::exchange(found->second.state, Task::State::committing) == Task::State::committing)
      return;
  }
  proposals_.propose_operation(std::move(operation), [this, user](Outcome) {
    const auto found = tasks_.find(user);
    if (found != tasks_.end() && found->second.state == Task::State::committing)
      schedule_task(user, found->second, environment_.get_time() + repeat_interval);
  });
}

}  // namespace skylease::registry
