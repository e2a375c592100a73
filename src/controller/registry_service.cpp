#include "controller/registry_service.hpp"

#include "controller/answers.hpp"
#include "controller/location_recorder.hpp"
#include "core/hash_tables.hpp"
#include "customer/decisions.hpp"

namespace skylease::controller {
namespace {

constexpr Duration max_answer_wait = 200ms;
/// The registry repeats a request more often than this.
constexpr Duration awaited_answer_timeout = 3s;
constexpr int max_answers_per_reply = 2000;
/// These bound the time for which one page blocks the leader.
constexpr std::size_t max_scanned_entry_count = 16'384;
constexpr int max_rows_per_page = 1000;

}  // namespace

RegistryService::RegistryService(const Environment& environment, const scheduler::Planner& planner,
                                 const TransferService& transfers, AdmissionService& admissions,
                                 DownlinkQueue& downlinks, rpc::Endpoint& endpoint)
    : environment_(environment),
      planner_(planner),
      transfers_(transfers),
      admissions_(admissions),
      endpoint_(endpoint) {
  downlinks.set_answer_observer([this](const Answer& answer) { handle_answer(answer); });
}

bool RegistryService::handle_message(NodeAddress source, std::string_view payload,
                                     const TerminalCopyTable& copies, bool is_ready) {
  copies_ = is_ready ? &copies : nullptr;
  return endpoint_.handle_message(source, payload);
}

void RegistryService::handle_call(const rpc::Ticket& ticket, const std::string& request) {
  wire::RegionCall call;
  if (!copies_ || !call.ParseFromString(request)) return endpoint_.reject_call(ticket);
  if (call.has_scan()) return send_reply(ticket, scan_ledger(call.scan()));
  if (call.has_list_legacy_terminals())
    return send_reply(ticket, list_legacy_terminals(call.list_legacy_terminals()));
  if (!call.has_requests()) return send_reply(ticket, {});
  for (const wire::MeasuredRequest& measured : call.requests().requests()) {
    if (!handle_request(measured)) return endpoint_.reject_call(ticket);
  }
  if (open_call_) flush_answers();
  open_call_ = ticket;
  open_call_deadline_ = environment_.get_time() + max_answer_wait;
}

bool RegistryService::handle_request(const wire::MeasuredRequest& measured) {
  const auto requests = decode_rows<AdmissionRequest>(measured.row());
  if (!requests || requests->size() != 1) return false;
  AdmissionRequest request = requests->front();
  const UserId user = request.report.user;
  // This leader can lack a customer host or an access node that was just added.
  if (to_index(user) >= environment_.network.get_end_user() ||
      measured.access_node() >= environment_.network.get_access_node_count()) {
    return true;
  }
  awaited_answers_[user] = {request.sequence, environment_.get_time() + awaited_answer_timeout};
  const LedgerEntry* const entry = environment_.ledger.find_entry(user);
  if (entry && entry->sequence > request.sequence) {
    Random random(entry->sequence);
    handle_answer(make_ledger_answer(*entry, random));
    return true;
  }
  if (measured.is_inquiry() && (!entry || entry->sequence < request.sequence)) return true;
  // Only a terminal can measure the losses at which a new minimum is charged.
  const LedgerEntry* const current = transfers_.find_current_entry(user, request.sequence);
  const bool is_first_decision =
      !current || (current->sequence < request.sequence && !current->is_served() &&
                   current->state != LedgerState::transferred);
  if (measured.report_version() == 0 && request.terms.min_rate_bps > 0 && is_first_decision)
    return true;
  // The planner reserves nothing for version 0, which stands for a stored report.
  RequestOrigin origin{std::max<std::uint64_t>(measured.report_version(), 1),
                       to_id<AccessNodeId>(measured.access_node())};
  // The radio is faster than the registry, so the leader can have a later report.
  if (const scheduler::UserState* const state = planner_.find_user(user);
      state && state->report_version >= measured.report_version()) {
    request.report = make_location_report(*state);
    request.report.demand_bps = state->demand_bps;
    origin = {std::max(state->report_version, origin.version), state->uplink_node};
  }
  origin.confirmed_epoch = measured.confirmed_epoch();
  origin.is_from_registry = true;
  admissions_.handle_request(request, origin);
  return true;
}

void RegistryService::handle_answer(const Answer& answer) {
  if (awaited_answers_.empty() || answer.kind == AnswerKind::unknown ||
      answer.reason == AdmissionReason::commit_timeout) {
    return;
  }
  const auto found = awaited_answers_.find(answer.user);
  if (found == awaited_answers_.end() || answer.sequence < found->second.sequence) return;
  awaited_answers_.erase(found);
  wire::UserDecision& decision = unsent_answers_.emplace_back();
  decision.set_user(to_index(answer.user));
  *decision.mutable_decision() = customer::encode_decision(answer);
}

void RegistryService::flush_answers() {
  wire::RegionReply reply;
  for (; !unsent_answers_.empty() && reply.answers_size() < max_answers_per_reply;
       unsent_answers_.pop_front()) {
    *reply.add_answers() = std::move(unsent_answers_.front());
  }
  send_reply(*std::exchange(open_call_, std::nullopt), std::move(reply));
}

void RegistryService::handle_timer() {
  const Time now = environment_.get_time();
  if (open_call_ && (!unsent_answers_.empty() || now >= open_call_deadline_)) flush_answers();
  endpoint_.handle_timer();
  if (now < next_expiry_time_) return;
  next_expiry_time_ = now + awaited_answer_timeout;
  erase_if(awaited_answers_, [now](const auto& entry) { return entry.second.expiry <= now; });
  shrink_if_sparse(awaited_answers_);
}

void RegistryService::send_reply(const rpc::Ticket& ticket, wire::RegionReply reply) {
  reply.set_term(environment_.replica.get_term());
  endpoint_.send_reply(ticket, reply.SerializeAsString());
}

wire::RegionReply RegistryService::scan_ledger(const wire::LedgerScan& scan) const {
  const auto is_selected = [&scan](const LedgerEntry& entry) {
    return (scan.is_import() || entry.is_served()) &&
           std::ranges::any_of(scan.intervals(), [&entry](const wire::UserInterval& interval) {
             return interval.first_user() <= to_index(entry.user) &&
                    to_index(entry.user) < interval.end_user();
           });
  };
  const auto& entries = environment_.ledger.get_entries();
  const std::size_t end_index =
      std::min(entries.size(), scan.first_index() + max_scanned_entry_count);
  wire::RegionReply reply;
  Random random(scan.first_index());
  std::size_t index = scan.first_index();
  for (; index < end_index && reply.entries_size() < max_rows_per_page; ++index) {
    const LedgerEntry& entry = entries[index];
    if (!is_selected(entry)) continue;
    wire::ScannedEntry& row = *reply.add_entries();
    row.set_user(to_index(entry.user));
    row.mutable_decision()->set_sequence(entry.sequence);
    if (!scan.is_import()) continue;
    *row.mutable_decision() = customer::encode_decision(make_ledger_answer(entry, random));
    row.mutable_position()->set_lat_deg(entry.lat_deg);
    row.mutable_position()->set_lon_deg(entry.lon_deg);
  }
  if (index < entries.size()) reply.set_continuation(index);
  return reply;
}

wire::RegionReply RegistryService::list_legacy_terminals(const wire::UserInterval& interval) const {
  wire::RegionReply reply;
  for (const wire::TerminalCopy& copy : copies_->list_copies(
           interval.first_user(), std::max(interval.first_user(), interval.end_user()))) {
    if (reply.legacy_terminals_size() == max_rows_per_page) {
      reply.set_continuation(copy.user());
      break;
    }
    wire::ExternalTerminal terminal;
    if (!terminal.ParseFromString(copy.settings())) continue;
    terminal.set_user(copy.user());
    terminal.set_revision(copy.revision());
    *reply.add_legacy_terminals() = std::move(terminal);
  }
  return reply;
}

}  // namespace skylease::controller
