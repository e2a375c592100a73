#include "terminal/uplink_sender.hpp"

#include <algorithm>
#include <ranges>

#include "core/timing.hpp"

namespace skylease::terminal {
namespace {

constexpr std::size_t rows_per_prefetch = 16;
constexpr int delay_smoothing_divisor = 8;
/// This many timeouts outlast an election. After them the region is probably without a quorum.
constexpr int max_immediate_repeat_count = 6;
constexpr int max_unwindowed_repeat_count = 2;
/// The longest interval between two overdue transmissions while receipts are late.
constexpr Duration max_overdue_repeat_interval = 700ms;
// The first overdue transmission is lost, and the second waits as long as any receipt can.
static_assert(overdue_request_age + 2 * (max_overdue_repeat_interval + epoch_duration) +
                  max_receipt_timeout <
              answer_deadline);
/// From the receipt of a newcomer's request until 99% of the answers of an idle leader.
constexpr Duration best_effort_decision_time = 400ms;
constexpr Duration minimum_decision_time = 1300ms;
/// Nothing acknowledges a report that goes through the registry, so it is repeated.
constexpr Duration uncovered_report_interval = 3s;

/// Reports the move of a customer's minimum that has no signal through the registry, so that its
/// region frees the capacity of its last position. The report stays due on the radio.
void forward_uncovered_move(Terminal& terminal, Reporter& reporter, ManagedAdmissions& admissions,
                            Time now, std::uint64_t& last_report_version) {
  const AdmissionState& admission = terminal.admission;
  ReportState& state = terminal.report;
  if (!admission.is_managed || !terminal.is_admitted() || admission.terms.min_rate_bps == 0 ||
      admission.is_changing || admission.next_transmission != infinite_time ||
      now < state.last_transmission + uncovered_report_interval) {
    return;
  }
  const ReportState previous = state;
  const TerminalReport report = reporter.transmit_report(terminal);
  state.pending = std::max(previous.pending, Priority::routine);
  if (std::exchange(state.position, previous.position) == previous.position || !report.moving)
    return;
  admissions.request_measurement(terminal);
  admissions.forward_request(terminal, report, ++last_report_version, AccessNodeId{});
}

}  // namespace

UplinkSender::RowClass UplinkSender::classify_row(const Terminal& terminal, bool is_request) {
  if (is_request && terminal.is_admitted()) return admitted_request;
  if (is_request) return terminal.admission.is_bound ? undecided_request : first_request;
  // A served minimum does not need to bypass the window of a region that stays silent.
  const bool can_wait = terminal.minimum_served && terminal.report.pending != Priority::urgent &&
                        terminal.report.timeout_count > max_unwindowed_repeat_count;
  if (terminal.admission.terms.min_rate_bps > 0) return can_wait ? active_report : minimum_report;
  return terminal.demand_bps > 0 ? active_report : idle_report;
}

void UplinkSender::schedule_transmission(Terminal& terminal) {
  ReportState& report = terminal.report;
  Priority priority = terminal.is_admitted() ? report.pending : Priority::none;
  if (priority == Priority::routine && clock_.get_time() < report.backoff_end) {
    priority = Priority::none;
    reviews_.schedule_routine_review(terminal.user, report.backoff_end);
  }
  const bool is_request = clock_.get_time() >= terminal.admission.next_transmission;
  if (is_request) {
    // A request that has waited for a move leaves before the next move can delay it again.
    const Epoch epoch = terminal.admission.min_request_epoch;
    const bool has_waited = epoch > 0 && epoch == clock_.get_current_epoch() &&
                            terminal.admission.next_transmission < get_epoch_start(epoch);
    priority = std::max(priority, has_waited ? Priority::urgent : Priority::routine);
  } else if (!terminal.admission.awaits_answer && terminal.admission.overload_refusal_count == 0) {
    reviews_.schedule_routine_review(terminal.user, terminal.admission.next_transmission);
  }
  if (priority == Priority::none) return;
  if (terminal.recovery_epoch || report.timeout_count > 0 ||
      (report.underserved && !terminal.minimum_served)) {
    next_flush_ = std::min(next_flush_, clock_.get_time() + recovery_flush_delay);
  }
  enqueue_terminal(terminal, classify_row(terminal, is_request), priority);
}

void UplinkSender::enqueue_terminal(Terminal& terminal, RowClass row_class, Priority priority) {
  if (terminal.is_newcomer() && !newcomers_.try_permit_request(terminal)) return;
  ReportState& report = terminal.report;
  RowQueue& queue = get_queues(terminal.admission.region).queues[row_class];
  const bool is_queued = (report.queue_mask >> row_class & 1) != 0;
  if (row_class == idle_report) priority = Priority::routine;
  if (priority == Priority::urgent && !(is_queued && report.queued == Priority::urgent)) {
    queue.users.push_front(terminal.user);
    ++queue.due_count;
    may_have_due_rows_ = true;
  } else if (!is_queued) {
    queue.users.push_back(terminal.user);
  }
  report.queue_mask |= 1U << row_class;
  report.queued = std::max(report.queued, priority);
}

void UplinkSender::schedule_repeat(Terminal& terminal, Time time) {
  terminal.admission.next_transmission = time;
  repeats_[time].push_back(terminal.user);
}

/// The leader has queued the request, so a repeat would only lengthen its backlog. The first
/// overdue transmission is never postponed.
void UplinkSender::postpone_repeat(Terminal& terminal, Duration request_backlog) {
  const AdmissionState& admission = terminal.admission;
  if (admission.phase == Phase::requesting) {
    request_backlog =
        std::max(request_backlog, admission.terms.min_rate_bps > 0 ? minimum_decision_time
                                                                   : best_effort_decision_time);
  }
  const Time time = std::min(clock_.get_time() + request_backlog,
                             admission.first_transmission + overdue_request_age);
  if (admission.awaits_answer && time > admission.next_transmission)
    schedule_repeat(terminal, time);
}

/// While receipts take longer than a request's period, the previous transmission is still in the
/// leader's input queue. Repeats at the regular rate would keep that queue from ever draining.
Time UplinkSender::choose_repeat_time(const AdmissionState& admission) const {
  if (mean_receipt_delay_ <= max_request_period) return admission.next_transmission;
  const Time now = clock_.get_time();
  const Time overdue_time = admission.first_transmission + overdue_request_age;
  const Time latest_time = now < overdue_time ? overdue_time : now + max_overdue_repeat_interval;
  return std::max(admission.next_transmission,
                  std::min(now + 2 * mean_receipt_delay_, latest_time));
}

UplinkSender::RegionQueues& UplinkSender::get_queues(RegionId region) {
  const auto [entry, is_new] = regions_.try_emplace(region);
  if (is_new) entry->second.window_rows = congestion_.get_limits().max_window_rows;
  return entry->second;
}

void UplinkSender::begin_term(RegionId region) {
  get_queues(region).window_rows = congestion_.get_limits().max_window_rows;
  next_flush_ = clock_.get_time();
  mean_receipt_delay_ = {};
  for (const auto& [time, users] : repeats_) {
    for (const UserId user : users) {
      Terminal& terminal = terminals_.get_terminal(user);
      const AdmissionState& admission = terminal.admission;
      const Time regular_time = admission.last_transmission + request_repeat_interval;
      if (admission.region == region && admission.next_transmission == time && regular_time < time)
        schedule_repeat(terminal, regular_time);
    }
  }
}

// A repeat has a deadline, so it does not wait for a review. It does wait for the input that
// preceded it, which can contain the answer.
void UplinkSender::enqueue_repeats() {
  while (!repeats_.empty() && repeats_.begin()->first <= clock_.get_input_time()) {
    const auto due = repeats_.extract(repeats_.begin());
    terminals_.prefetch_terminals(due.mapped());
    for (const UserId user : due.mapped()) {
      Terminal& terminal = terminals_.get_terminal(user);
      if (terminal.admission.next_transmission == due.key())
        enqueue_terminal(terminal, classify_row(terminal, true), Priority::routine);
    }
  }
}

void UplinkSender::update_newcomers() {
  const auto [permitted_users, refused_users] = newcomers_.handle_timer();
  for (const UserId user : permitted_users) schedule_transmission(terminals_.get_terminal(user));
  for (const UserId user : refused_users) schedule_retry(terminals_.get_terminal(user));
}

// The rounding lets many users share an entry of `repeats_`.
void UplinkSender::schedule_retry(Terminal& terminal) {
  schedule_repeat(
      terminal, get_next_multiple(terminal.admission.next_transmission, TimerWheel::tick_duration));
}

Time UplinkSender::get_next_timer() const {
  return may_have_due_rows_ ? std::max(next_slice_, clock_.get_time()) : infinite_time;
}

void UplinkSender::handle_timer() {
  expire_batches();
  enqueue_repeats();
  if (clock_.get_time() >= next_request_flush_ &&
      flush_queues({admitted_request, undecided_request, first_request})) {
    // A single request leaves at once, and a stream of them with the reports.
    next_request_flush_ = get_next_uplink_instant(clock_.get_time());
  }
  if (clock_.get_time() >= next_flush_) {
    next_flush_ = get_next_uplink_instant(clock_.get_time());
    flush_queues({minimum_report, active_report, idle_report});
  }
  if (clock_.get_time() >= get_next_timer()) send_slice();
}

/// Makes all rows of `row_classes` due. Returns false if there is none.
bool UplinkSender::flush_queues(std::initializer_list<RowClass> row_classes) {
  bool has_rows = false;
  for (auto& [id, region] : regions_) {
    for (const RowClass row_class : row_classes) {
      RowQueue& queue = region.queues[row_class];
      queue.due_count = queue.users.size();
      has_rows |= queue.due_count > 0;
    }
  }
  may_have_due_rows_ |= has_rows;
  return has_rows;
}

void UplinkSender::send_slice() {
  next_slice_ = clock_.get_next_slice(uplink_slice_interval);
  const Time slice_end = clock_.read_precise_time() + max_slice_duration;
  int row_count = 0;
  bool is_slice_full = false;
  for (const RowClass row_class : {minimum_report, admitted_request, undecided_request,
                                   active_report, first_request, idle_report}) {
    for (auto& [id, region] : regions_) {
      while (!is_slice_full && region.can_send(row_class)) {
        row_count += append_row_group(region, row_class);
        is_slice_full = row_count >= congestion_.get_limits().rows_per_slice ||
                        clock_.read_precise_time() >= slice_end;
      }
    }
  }
  may_have_due_rows_ = is_slice_full;
  // Unlike reports, requests keep their rate on a host that is behind its input.
  if (std::ranges::any_of(regions_ | std::views::values, &RegionQueues::has_due_requests)) {
    next_slice_ = std::min(next_slice_, clock_.read_precise_time() + uplink_slice_interval);
  }
  for (const Destination& probe : router_.take_probes()) open_batches_[probe].is_urgent = true;
  for (auto& [destination, batch] : open_batches_) send_batch(destination, batch);
  // Access nodes spend their time per datagram, so fuller ones relieve them.
  if (!is_slice_full && congestion_.is_congested() &&
      !partial_batches_.take_tokens(clock_.get_time(), std::ssize(open_batches_))) {
    next_slice_ = get_next_uplink_instant(clock_.get_time());
  }
  open_batches_.clear();
}

/// Returns the number of rows that it took from the queue.
int UplinkSender::append_row_group(RegionQueues& region, RowClass row_class) {
  RowQueue& queue = region.queues[row_class];
  const auto group_size = static_cast<int>(std::min(queue.due_count, rows_per_prefetch));
  terminals_.prefetch_terminals(std::views::take(queue.users, group_size));
  for (const UserId user : std::views::take(queue.users, group_size))
    router_.prefetch_route(terminals_.get_terminal(user));
  int row_count = 0;
  for (; row_count < group_size && region.can_send(row_class); ++row_count) {
    Terminal& terminal = terminals_.get_terminal(queue.users.front());
    queue.users.pop_front();
    --queue.due_count;
    terminal.report.queue_mask &= ~(1U << row_class);
    if (std::exchange(terminal.report.queued, Priority::none) != Priority::none) {
      append_terminal(terminal);
    }
  }
  return row_count;
}

void UplinkSender::append_terminal(Terminal& terminal) {
  bool is_request = clock_.get_time() >= terminal.admission.next_transmission;
  // An answer can have postponed the request while it waited in the queue.
  if (!is_request)
    reviews_.schedule_routine_review(terminal.user, terminal.admission.next_transmission);
  if (!is_request && !terminal.is_admitted()) return;
  if (terminal.is_newcomer() && !newcomers_.try_permit_request(terminal)) return;
  if (const Epoch epoch = std::max(terminal.min_report_epoch,
                                   is_request ? terminal.admission.min_request_epoch : 0);
      terminal.is_active() && epoch > std::max<Epoch>(clock_.get_current_epoch(), 0))
    return reviews_.schedule_review(terminal.user, get_epoch_start(epoch));
  std::optional<AccessNodeId> node = router_.select_node(terminal);
  if (terminal.is_newcomer()) {
    // Time without a signal does not count for the answer's deadline.
    if (!node) terminal.admission.first_transmission = clock_.get_time();
    if (newcomers_.try_refuse_late_request(terminal)) return schedule_retry(terminal);
  }
  if (!node) {
    forward_uncovered_move(terminal, reporter_, managed_admissions_, clock_.get_time(),
                           last_batch_id_);
    return reviews_.schedule_review(terminal.user, clock_.get_time() + signal_search_interval);
  }
  if (is_request && terminal.admission.is_managed) {
    managed_admissions_.forward_request(terminal, reporter_.transmit_report(terminal),
                                        ++last_batch_id_, *node);
    if (terminal.admission.next_transmission != infinite_time)
      schedule_repeat(terminal, terminal.admission.next_transmission);
    if (!terminal.is_admitted()) return;
    is_request = false;
  }
  if (is_request && !admissions_.prepare_request(terminal)) return;

  if (!is_request && terminal.report.repeats_on_other_node) {
    node = router_.select_other_node(terminal, *node);
  }

  const TerminalReport report = reporter_.transmit_report(terminal);
  std::optional<AdmissionRequest> request;
  if (is_request) {
    request = admissions_.transmit_request(terminal, report);
    schedule_repeat(terminal, choose_repeat_time(terminal.admission));
  }
  ++(is_request ? request_count_ : report_count_);

  const Destination destination{*node, terminal.admission.region};
  Batch& batch = open_batches_[destination];
  if (!is_request && schedule_early_repeat(terminal)) {
    batch.is_urgent = true;
    batch.repeated_rows += sent_batches_.contains(terminal.report.batch_id);
  }
  batch.users.push_back(terminal.user);
  batch.byte_count += request ? append_row(*batch.rows.mutable_requests(), *request)
                              : append_row(*batch.rows.mutable_reports(), report);
  if (request && admissions_.is_request_overdue(terminal)) {
    // After a restart the request has a new sequence number, which no ledger has yet.
    const bool is_committed = request->keeps_terms && !terminal.admission.may_be_admitted;
    batch.byte_count += append_row(batch.overdue_rows,
                                   OverdueRequest{terminal.user, request->sequence, is_committed});
    batch.is_urgent = true;
  }
  if (batch.byte_count < row_budget_bytes) return;
  send_batch(destination, batch);
  open_batches_.erase(destination);
}

// A user without service must not wait out a timeout for each dead node or leader. Every second
// repeat tries another node. The bound on the rows in flight keeps these repeats out of a storm.
bool UplinkSender::schedule_early_repeat(Terminal& terminal) {
  const bool is_unserved = (terminal.recovery_epoch && !terminal.had_recovery_grant) ||
                           (!terminal.minimum_served && !terminal.admission.suspended);
  const bool used_other_node = std::exchange(terminal.report.repeats_on_other_node, false);
  const RegionQueues& region = get_queues(terminal.admission.region);
  if (!is_unserved || terminal.report.timeout_count == 0 ||
      region.sent_rows >= congestion_.get_limits().max_early_repeat_rows) {
    return false;
  }
  terminal.mark_changed(Priority::routine);
  terminal.report.repeats_on_other_node = !used_other_node && !congestion_.is_congested();
  const bool has_room =
      2 * region.sent_rows <
      std::min(region.window_rows, congestion_.get_limits().max_early_repeat_rows);
  terminal.report.backoff_end =
      clock_.get_time() + (has_room ? fast_repeat_interval : early_repeat_interval);
  reviews_.schedule_review(terminal.user, terminal.report.backoff_end);
  return true;
}

void UplinkSender::send_batch(Destination destination, Batch& batch) {
  const auto [node, region] = destination;
  batch.rows.set_batch_id(++last_batch_id_);
  wire::Message message;
  wire::Uplink& uplink = *message.mutable_uplink();
  uplink.set_region(to_index(region));
  uplink.set_terminal_host(sender_.get_host_index());
  uplink.set_urgent(batch.is_urgent && !congestion_.is_congested());
  *uplink.mutable_overdue_requests() = std::move(batch.overdue_rows);
  uplink.set_batch(batch.rows.SerializeAsString());
  sender_.send_message(node, message);
  ++batch_count_;

  for (const UserId user : batch.users)
    terminals_.get_terminal(user).report.batch_id = last_batch_id_;
  get_queues(region).sent_rows += batch.users.size();
  get_queues(region).repeated_rows += batch.repeated_rows;
  sent_batches_.emplace(last_batch_id_,
                        SentBatch{destination, clock_.get_time(), clock_.get_running_time(),
                                  std::move(batch.users), batch.repeated_rows});
}

void UplinkSender::handle_receipt(AccessNodeId node, std::uint64_t batch_id,
                                  Duration request_backlog) {
  const bool is_late = !sent_batches_.contains(batch_id);
  const auto entry = (is_late ? expired_batches_ : sent_batches_).extract(batch_id);
  if (!entry) return;
  router_.handle_receipt(entry.mapped().destination);
  const Duration delay = clock_.get_running_time() - entry.mapped().running_time;
  mean_receipt_delay_ += (delay - mean_receipt_delay_) / delay_smoothing_divisor;
  newcomers_.add_receipt_delay(entry.mapped().destination.second, delay);
  RegionQueues& region = get_queues(entry.mapped().destination.second);
  const std::size_t row_count = is_late ? 0 : entry.mapped().users.size();
  may_have_due_rows_ |= region.sent_rows >= region.window_rows;
  region.sent_rows -= row_count;
  if (!is_late) region.repeated_rows -= entry.mapped().repeated_rows;
  region.window_rows =
      std::min(region.window_rows + row_count, congestion_.get_limits().max_window_rows);
  terminals_.prefetch_receivers(entry.mapped().users, node);
  for (const UserId user : entry.mapped().users) {
    Terminal& terminal = terminals_.get_terminal(user);
    if (radio_.has_signal(user, node, clock_.get_current_epoch())) {
      reporter_.handle_report_receipt(terminal);
      if (request_backlog > 0us && terminal.admission.first_transmission <= entry.mapped().sent)
        postpone_repeat(terminal, request_backlog);
    } else if (terminal.report.batch_id == batch_id && !is_late) {
      repeat_report(terminal);
    }
  }
}

// Repeating a few rows cannot overload anything, so they keep the fast detection of a failed path.
Duration UplinkSender::get_receipt_timeout(RegionId region) {
  const auto row_count = static_cast<std::int64_t>(get_queues(region).get_distinct_rows());
  return std::clamp(std::min(mean_receipt_delay_ * 3 / 2, row_count * max_timeout_per_row),
                    min_receipt_timeout, max_receipt_timeout);
}

void UplinkSender::expire_batches() {
  const Time now = clock_.get_running_time();
  while (!expired_batches_.empty() &&
         now - expired_batches_.begin()->second.running_time > max_receipt_timeout) {
    expired_batches_.erase(expired_batches_.begin());
  }
  while (!sent_batches_.empty()) {
    const auto& [batch_id, batch] = *sent_batches_.begin();
    if (now < batch.running_time + get_receipt_timeout(batch.destination.second)) return;
    ++receipt_timeout_count_;
    router_.handle_timeout(batch.destination);
    RegionQueues& region = get_queues(batch.destination.second);
    region.sent_rows -= batch.users.size();
    region.repeated_rows -= batch.repeated_rows;
    if (!batch.users.empty() && batch.sent >= region.last_decrease) {
      region.window_rows =
          std::max(region.window_rows / 2, congestion_.get_limits().min_window_rows);
      region.last_decrease = clock_.get_time();
    }
    for (const UserId user : batch.users) {
      Terminal& terminal = terminals_.get_terminal(user);
      if (terminal.report.batch_id == batch_id) repeat_report(terminal);
    }
    expired_batches_.insert(sent_batches_.extract(sent_batches_.begin()));
  }
}

void UplinkSender::repeat_report(Terminal& terminal) {
  if (!terminal.is_admitted()) return;  // The request has its own timeout.
  ReportState& report = terminal.report;
  Priority priority = Priority::routine;
  if (report.timeout_count == max_immediate_repeat_count) {
    report.backoff_end = clock_.get_time() + uplink_repeat_backoff;
  } else {
    // The first timeout can start a restore.
    if (++report.timeout_count == 1 && terminal.demand_bps > 0 && !congestion_.is_congested()) {
      reviews_.request_review(terminal.user, Priority::routine);
    }
    if (terminal.recovery_epoch) priority = Priority::urgent;
  }
  // The retransmission of a request carries the report, so a flood is not sent twice.
  if (terminal.admission.awaits_answer) report.backoff_end = terminal.admission.next_transmission;
  terminal.mark_changed(priority);
  schedule_transmission(terminal);
}

Metrics UplinkSender::get_metrics() const {
  Metrics metrics{{"requests_total", request_count_},
                  {"reports_total", report_count_},
                  {"uplink_batches_total", batch_count_},
                  {"receipt_timeouts_total", receipt_timeout_count_}};
  metrics.merge(newcomers_.get_metrics());
  return metrics;
}

}  // namespace skylease::terminal
