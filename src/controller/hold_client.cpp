#include "controller/hold_client.hpp"

#include "controller/load_registry.hpp"
#include "core/hash_tables.hpp"
#include "core/work.hpp"
#include "customer/registry_members.hpp"

namespace skylease::controller {
namespace {

/// Bounds the time for which one page of the ledger blocks the leader.
constexpr std::size_t max_scanned_entry_count = 16'384;
/// All regions state their ledgers to a new leader of the registry at once.
constexpr std::size_t max_calls_before_page = 2;
/// From this many open requests, the statements of admissions are a significant load.
constexpr std::size_t min_burst_request_count = 768;

bool has_room(const PackedValues& rows) {
  return std::cmp_less(rows.size(),
                       max_charge_rows_per_call * std::tuple_size_v<RowCodec<LedgerEntry>::Values>);
}

}  // namespace

HoldClient::HoldClient(const Environment& environment, const scheduler::Planner& planner,
                       rpc::Endpoint& endpoint)
    : environment_(environment),
      planner_(planner),
      registry_(
          endpoint, [&environment] { return customer::list_registry_members(environment.network); },
          /*uses_detours=*/true,
          rpc::default_silence_timeout +
              customer::get_registry_timeout_extension(environment.network)) {}

// Without the fields that the registry does not use, an admission usually equals its hold.
LedgerEntry HoldClient::make_charge(LedgerEntry entry) const {
  if (!has_had_burst_) return entry;
  entry.reason = entry.change_refusal = AdmissionReason::none;
  entry.admission_epoch = entry.redirected_sequence = 0;
  return entry;
}

void HoldClient::request_hold(const LedgerEntry& entry) {
  has_had_burst_ |= requests_.size() >= min_burst_request_count;
  Request& request = requests_[entry.user] = {make_charge(entry)};
  request.entry.state = LedgerState::admitted;
  queued_requests_.push_back(entry.user);
}

std::optional<HoldVerdict> HoldClient::take_verdict() {
  for (; !verdicts_.empty(); verdicts_.pop_front()) {
    const auto found = requests_.find(verdicts_.front());
    if (found != requests_.end() && found->second.untaken_verdict)
      return std::exchange(found->second.untaken_verdict, std::nullopt);
  }
  return std::nullopt;
}

void HoldClient::end_request(UserId user) {
  if (requests_.erase(user) > 0) mark_user(user);
}

void HoldClient::handle_commit(const LedgerEntry& entry) {
  if (is_charge(entry) || session_.stated_users.contains(entry.user)) mark_user(entry.user);
}

// A session that is not open yet will state the whole ledger.
void HoldClient::mark_user(UserId user) {
  if (is_connected() && marked_users_.insert(user).second) marked_user_queue_.push_back(user);
}

bool HoldClient::try_append_charge(UserId user, wire::ChargeCall& call) {
  charge_work(Work::snapshot_entry);
  const auto request = requests_.find(user);
  const auto state = request == requests_.end() ? Request::State::refused : request->second.state;
  // `end_request` marks the user again.
  if (state == Request::State::sent) return false;
  const LedgerEntry* const committed = environment_.ledger.find_entry(user);
  LedgerEntry charge = committed ? make_charge(*committed) : LedgerEntry{user, 1};
  if (state == Request::State::held) charge = make_hold(request->second.entry, committed);
  // The planner has a move before the ledger does, and a later request must not overtake it.
  if (const scheduler::UserState* const planned = planner_.find_user(user);
      planned && planned->report_version > 0 && charge.state == LedgerState::admitted) {
    charge.set_report(make_location_report(*planned));
  }
  if (const auto hold = session_.new_holds.find(user); hold != session_.new_holds.end()) {
    const bool is_unchanged = hold->second == charge;
    session_.new_holds.erase(hold);
    if (is_unchanged) return true;
  }
  if (is_charge(charge)) {
    session_.stated_users.insert(user);
  } else if (session_.stated_users.erase(user) == 0 && !session_.next_ledger_index) {
    return true;
  }
  append_row(*call.mutable_charges(), charge);
  return true;
}

void HoldClient::append_inquiry_answers(wire::ChargeCall& call) {
  if (!is_confirmed()) return;
  for (const LedgerEntry& departure : std::exchange(session_.inquiries, {})) {
    if (try_append_charge(departure.user, call))
      append_row(*call.mutable_answered_inquiries(), departure);
  }
}

void HoldClient::append_ledger_page(wire::ChargeCall& call) {
  if (!session_.next_ledger_index || session_.call_count >= max_calls_before_page ||
      !marked_user_queue_.empty()) {
    return;
  }
  const auto& entries = environment_.ledger.get_entries();
  std::size_t& index = *session_.next_ledger_index;
  const std::size_t end_index = std::min(entries.size(), index + max_scanned_entry_count);
  for (; index < end_index && has_room(call.charges()); ++index) {
    if (is_charge(entries[index])) try_append_charge(entries[index].user, call);
  }
  if (index < entries.size()) return;
  call.set_completes_ledger(true);
  session_.next_ledger_index.reset();
}

void HoldClient::append_requests(wire::ChargeCall& call) {
  for (; !queued_requests_.empty() && has_room(call.requests()); queued_requests_.pop_front()) {
    const auto found = requests_.find(queued_requests_.front());
    if (found == requests_.end() || found->second.state != Request::State::queued) continue;
    auto& [user, request] = *found;
    // The registry tests the request in place of this charge, which no page states afterwards.
    try_append_charge(user, call);
    append_row(*call.mutable_requests(), request.entry);
    request.state = Request::State::sent;
    request.call_number = session_.next_number;
    session_.stated_users.insert(user);
  }
}

bool HoldClient::try_send_rows(Epoch epoch) {
  wire::ChargeCall call;
  for (; !marked_user_queue_.empty() && has_room(call.charges()); marked_user_queue_.pop_front()) {
    marked_users_.erase(marked_user_queue_.front());
    try_append_charge(marked_user_queue_.front(), call);
  }
  append_ledger_page(call);
  append_inquiry_answers(call);
  append_requests(call);
  // An idle session keeps one call open, whose reply carries verdicts and inquiries.
  if (call.ByteSizeLong() == 0 && session_.call_count > 0) return false;
  call.set_accepts_inquiries(session_.inquiries.empty());
  start_call(std::move(call), epoch);
  return true;
}

void HoldClient::start_call(wire::ChargeCall call, Epoch epoch) {
  call.set_term(environment_.replica.get_term());
  call.set_session(session_id_);
  call.set_number(session_.next_number++);
  call.set_registry_term(session_.registry_term);
  call.set_epoch(epoch);
  ++session_.call_count;
  registry_.start_call(call.SerializeAsString(), [this, id = session_id_](const auto& bytes) {
    if (id != session_id_) return;
    --session_.call_count;
    const auto reply = rpc::parse_reply<wire::ChargeReply>(bytes);
    if (!reply || !try_apply_reply(*reply)) close_session();
  });
}

bool HoldClient::try_apply_reply(const wire::ChargeReply& reply) {
  auto verdicts = decode_rows<HoldVerdict>(reply.verdicts());
  auto inquiries = decode_rows<LedgerEntry>(reply.inquiries());
  if (!verdicts || !inquiries || reply.registry_term() == 0 || !environment_.replica.is_leader())
    return false;
  if (session_.phase == Phase::opening || (session_.inquiries.empty() && !inquiries->empty())) {
    session_.confirmation_round =
        environment_.replica.request_confirmation(environment_.get_time());
    session_.inquiries = std::move(*inquiries);
  }
  if (session_.phase == Phase::opening) {
    session_.phase = Phase::confirming;
    session_.registry_term = reply.registry_term();
  }
  for (int index = 0; index < std::min<int>(reply.booked_epochs_size(), std::ssize(*verdicts));
       ++index)
    (*verdicts)[index].booked_epoch = reply.booked_epochs(index);
  for (const HoldVerdict& verdict : *verdicts) {
    const auto found = requests_.find(verdict.user);
    if (found == requests_.end()) continue;
    Request& request = found->second;
    if (request.state != Request::State::sent || request.call_number != verdict.call_number)
      continue;
    request.state = verdict.is_admitted ? Request::State::held : Request::State::refused;
    request.untaken_verdict = verdict;
    verdicts_.push_back(verdict.user);
    const LedgerEntry* const committed = environment_.ledger.find_entry(verdict.user);
    if (committed && is_charge(*committed)) continue;
    if (!verdict.is_admitted) session_.stated_users.erase(verdict.user);
    if (verdict.is_admitted && has_had_burst_) session_.new_holds[verdict.user] = request.entry;
  }
  return true;
}

void HoldClient::close_session() {
  ++session_id_;
  session_ = {};
  marked_users_ = {};
  marked_user_queue_.clear();
  for (auto& [user, request] : requests_) {
    if (request.state != Request::State::sent) continue;
    request.state = Request::State::queued;
    queued_requests_.push_front(user);
  }
}

void HoldClient::handle_timer(Epoch epoch) {
  registry_.handle_timer();
  if (requests_.empty()) queued_requests_.clear();
  shrink_if_sparse(requests_);
  shrink_if_sparse(session_.new_holds);
  if (!registry_.has_leader()) return;
  if (session_.phase == Phase::closed) {
    session_.phase = Phase::opening;
    start_call({}, epoch);
  }
  if (session_.phase == Phase::confirming && is_confirmed()) {
    session_.phase = Phase::open;
    for (const auto& [user, request] : requests_) {
      if (request.state == Request::State::held) mark_user(user);
    }
  }
  while (is_connected() && session_.call_count < max_charge_call_count && try_send_rows(epoch)) {
  }
}

}  // namespace skylease::controller
