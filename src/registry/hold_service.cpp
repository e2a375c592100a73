#include "registry/hold_service.hpp"

#include "core/work.hpp"

namespace skylease::registry {
namespace {

/// The region then calls again, and so learns of departures to it.
constexpr Duration max_open_call_duration = 300ms;
/// With this many uncommitted operations, no task starts, and so the regions' calls wait.
constexpr std::size_t max_uncommitted_operation_count = 4096;
constexpr std::size_t inherited_charges_per_step = 65'536;

std::optional<RegionReport> decode_report(RegionId region, const wire::ChargeCall& call) {
  auto charges = decode_rows<LedgerEntry>(call.charges());
  auto requests = decode_rows<LedgerEntry>(call.requests());
  auto answered_inquiries = decode_rows<LedgerEntry>(call.answered_inquiries());
  const auto is_request = [](const LedgerEntry& entry) {
    return is_charge(entry) && entry.state == LedgerState::admitted;
  };
  if (!charges || !requests || !answered_inquiries || !std::ranges::all_of(*requests, is_request) ||
      (call.number() == 0 && (!charges->empty() || !requests->empty() ||
                              !answered_inquiries->empty() || call.completes_ledger()))) {
    return std::nullopt;
  }
  charge_work(Work::uplink_row, charges->size() + requests->size());
  return RegionReport{region,
                      call.number(),
                      std::move(*charges),
                      std::move(*requests),
                      std::move(*answered_inquiries),
                      call.completes_ledger(),
                      call.accepts_inquiries()};
}

}  // namespace

HoldService::HoldService(const Environment& environment, ProposalQueue& proposals,
                         BottleneckTable& bottlenecks, BookingService& bookings,
                         bool is_new_cluster)
    : environment_(environment),
      proposals_(proposals),
      bottlenecks_(bottlenecks),
      bookings_(bookings),
      authority_(std::make_shared<HoldAuthority>(
          environment.network, environment.tunables, environment.run_end,
          environment.replica.get_term(),
          is_new_cluster || environment.charges.is_complete(environment.replica.get_term()),
          environment.routes)) {}

bool HoldService::handle_call(const rpc::Ticket& ticket, const std::string& request) {
  wire::ChargeCall call;
  if (!call.ParseFromString(request)) return false;
  // This node can lack a replica that was just added.
  if (ticket.caller.index >= environment_.network.controllers.size()) {
    environment_.endpoint.reject_call(ticket);
    return true;
  }
  const RegionId region = environment_.network.controllers[ticket.caller.index].region;
  std::optional<RegionReport> report = decode_report(region, call);
  if (!report) return false;
  Session& session = sessions_[region];
  const SessionId id{call.term(), call.session()};
  const Term term = environment_.replica.get_term();
  wire::ChargeReply reply;
  if (call.number() == 0 && id > session.id) {
    end_session(session);
    session = {id};
    reply.set_registry_term(term);
  }
  const bool is_continuation = call.number() > 0 && id == session.id &&
                               call.registry_term() == term && call.number() >= session.next_number;
  if (!is_continuation) environment_.endpoint.send_reply(ticket, reply.SerializeAsString());
  if (!is_continuation && reply.registry_term() == 0) return true;
  environment_.cluster_clock.observe_epoch(call.epoch());
  epoch_offset_ = call.epoch() - get_epoch(environment_.get_time());
  session.waiting_calls.try_emplace(call.number(), Call{ticket, std::move(*report)});
  return true;
}

void HoldService::end_session(Session& session) {
  if (session.open_call) environment_.endpoint.send_reply(*session.open_call, {});
  for (const auto& [number, call] : session.waiting_calls)
    environment_.endpoint.send_reply(call.ticket, {});
}

void HoldService::answer_open_call(Session& session) {
  if (!session.open_call) return;
  wire::ChargeReply reply;
  reply.set_registry_term(environment_.replica.get_term());
  // A verdict has a fifth of the bytes of a charge.
  for (std::size_t count = 0; count < 5 * max_charge_rows_per_call && !session.verdicts.empty();
       ++count, session.verdicts.pop_front()) {
    const HoldVerdict& verdict = session.verdicts.front();
    append_row(*reply.mutable_verdicts(), verdict);
    if (verdict.booked_epoch == 0) continue;
    reply.mutable_booked_epochs()->Resize(static_cast<int>(count), 0);
    reply.add_booked_epochs(verdict.booked_epoch);
  }
  for (const LedgerEntry& departure : std::exchange(session.inquiries, {}))
    append_row(*reply.mutable_inquiries(), departure);
  environment_.endpoint.send_reply(*std::exchange(session.open_call, std::nullopt),
                                   reply.SerializeAsString());
}

// No charge of this term is proposed meanwhile, so the table does not change.
void HoldService::copy_inherited_charges() {
  if (inherited_shard_count_ == 0) inherited_charges_.reserve(environment_.charges.size());
  const std::size_t previous_count = inherited_charges_.size();
  while (is_copying() && inherited_charges_.size() < previous_count + inherited_charges_per_step) {
    for (const auto& [key, entry] : environment_.charges.get_shards()[inherited_shard_count_++])
      inherited_charges_.emplace_back(key.first, entry);
  }
  charge_work(Work::snapshot_entry, inherited_charges_.size() - previous_count);
}

void HoldService::take_calls(HoldBatch& batch) {
  for (auto& [region, session] : sessions_) {
    while (auto entry = session.waiting_calls.extract(session.next_number)) {
      answer_open_call(session);
      if (session.next_number++ > 0) session.open_call = entry.mapped().ticket;
      session.open_call_deadline = environment_.get_time() + max_open_call_duration;
      batch.reports.push_back(std::move(entry.mapped().report));
    }
  }
}

void HoldService::start_task() {
  if (task_ || !epoch_offset_ || proposals_.size() >= max_uncommitted_operation_count) return;
  HoldBatch input{get_epoch(environment_.get_time()) + *epoch_offset_};
  if (!is_copying()) {
    input.inherited_charges = std::exchange(inherited_charges_, {});
    take_calls(input);
    input.bookings = bookings_.take_batch();
  }
  const bool is_urgent = !input.bookings.is_empty() || !input.inherited_charges.empty() ||
                         !input.reports.empty() || has_undecided_requests_;
  if (!is_urgent && input.epoch <= last_task_epoch_) return;
  last_task_epoch_ = std::max(last_task_epoch_, input.epoch);
  const auto batch = std::make_shared<HoldBatch>(std::move(input));
  const auto function = std::make_shared<std::packaged_task<void()>>(
      [authority = authority_, batch] { authority->run_batch(*batch); });
  task_ = {.batch = batch, .completion = function->get_future(), .is_urgent = is_urgent};
  // The authority learns of a session with its call 0.
  for (const auto& [region, session] : sessions_) {
    if (session.next_number > 0) task_->sessions[region] = session.id;
  }
  task_->id = environment_.context.start_task(TaskLane::forecast, [function] { (*function)(); });
}

void HoldService::finish_task() {
  if (!task_ || !environment_.context.is_task_complete(task_->id)) return;
  Task task = *std::exchange(task_, std::nullopt);
  task.completion.get();
  HoldBatch& batch = *task.batch;
  has_undecided_requests_ = batch.has_undecided_requests;
  unread_ledger_count_ = batch.unread_ledger_count;
  charged_rate_bps_ = batch.charged_rate_bps;
  booked_rate_bps_ = batch.booked_rate_bps;
  if (batch.shortfalls) shortfalls_ = std::move(batch.shortfalls);
  for (const CapacityRefusal& refusal : batch.refusals) {
    if (environment_.table.get_rows().contains(refusal.user)) bottlenecks_.add_refusal(refusal);
  }
  bookings_.finish_batch(batch.bookings);
  const auto queue_results = [this, results = std::move(batch.results),
                              ids = std::move(task.sessions)](Outcome) {
    for (const auto& [region, result] : results) {
      Session& session = sessions_.at(region);
      if (!ids.contains(region) || ids.at(region) != session.id) continue;
      std::ranges::copy(result.verdicts, std::back_inserter(session.verdicts));
      if (!result.inquiries.empty()) session.inquiries = result.inquiries;
    }
  };
  if (batch.changes.empty()) return queue_results({});
  for (wire::ChargeChanges& changes : batch.changes) {
    const bool is_last = &changes == &batch.changes.back();
    wire::RegistryOperation operation;
    *operation.mutable_charges() = std::move(changes);
    proposals_.propose_operation(std::move(operation),
                                 is_last ? queue_results : ProposalQueue::OutcomeHandler());
  }
}

void HoldService::handle_timer() {
  copy_inherited_charges();
  finish_task();
  start_task();
  finish_task();
  for (auto& [region, session] : sessions_) {
    if (!session.verdicts.empty() || !session.inquiries.empty() ||
        environment_.get_time() >= session.open_call_deadline) {
      answer_open_call(session);
    }
  }
}

}  // namespace skylease::registry
