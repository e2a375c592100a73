#include "rpc/endpoint.hpp"

#include <vector>

namespace skylease::rpc {
namespace {

using Datagram = wire::RpcDatagram;

/// A callee keeps a call for this long after the caller's last datagram.
constexpr Duration call_retention = 1500ms;
/// A poll that arrives this soon after a reply has probably crossed it.
constexpr Duration min_reply_repeat_delay = 150ms;
/// Execution identifiers that differ by more belong to different incarnations of the callee.
constexpr std::uint64_t max_execution_id_distance = std::uint64_t{1} << 32;
/// Keeps sums of times far from overflow.
constexpr std::int64_t max_time_us = std::int64_t{1} << 60;

Datagram make_header(Datagram::Kind kind, std::uint64_t call_id) {
  Datagram header;
  header.set_kind(kind);
  header.set_call_id(call_id);
  return header;
}

}  // namespace

Endpoint::Endpoint(NodeContext& context, NodeAddress address, RequestHandler request_handler)
    : context_(context), router_(context, address), request_handler_(std::move(request_handler)) {}

std::uint64_t Endpoint::start_call(NodeAddress callee, std::string request, ReplyHandler handler,
                                   Duration silence_timeout, Execution execution) {
  const std::uint64_t call_id = ++next_id_;
  const Time now = get_time();
  OutgoingCall& call = outgoing_calls_[call_id] = {
      callee, std::move(request), std::move(handler), silence_timeout, std::nullopt, now};
  if (execution == Execution::at_most_once)
    call.preceding_execution_id = callees_.at(callee).latest_execution_id;
  transmit_request(call_id, call);
  next_poll_time_ = std::min(next_poll_time_, now + poll_interval);
  return call_id;
}

std::optional<Time> Endpoint::to_callee_time(NodeAddress callee, Time time) const {
  const std::optional<Duration> offset = callees_.at(callee).clock_offset.get_lower_bound();
  return offset ? std::optional(time + *offset) : std::nullopt;
}

void Endpoint::send_status(NodeAddress peer, std::uint64_t call_id, Datagram::Kind kind,
                           const FragmentIndexes& missing_indexes) {
  Datagram datagram = make_header(kind, call_id);
  *datagram.mutable_missing_indexes() = missing_indexes;
  router_.send_datagram(peer, datagram.SerializeAsString());
}

void Endpoint::transmit_request(std::uint64_t call_id, OutgoingCall& call,
                                const FragmentIndexes& indexes) {
  call.last_transmission = get_time();
  Datagram header = make_header(Datagram::REQUEST, call_id);
  if (call.preceding_execution_id) header.set_preceding_execution_id(*call.preceding_execution_id);
  send_fragments(router_, call.callee, std::move(header), call.request, indexes);
}

void Endpoint::transmit_reply(const Ticket& ticket, IncomingCall& call,
                              const FragmentIndexes& indexes) {
  Datagram header = make_header(Datagram::REPLY, ticket.call_id);
  header.set_execution_id(call.execution_id);
  call.reply_time = get_time();
  header.set_callee_time_us(call.reply_time.count());
  send_fragments(router_, ticket.caller, std::move(header), call.reply, indexes);
}

void Endpoint::send_reply(const Ticket& ticket, std::string reply) {
  const auto found = incoming_calls_.find(ticket);
  if (found == incoming_calls_.end() || found->second.state != IncomingCall::State::executing)
    return;
  found->second.state = IncomingCall::State::answered;
  found->second.reply = std::move(reply);
  transmit_reply(ticket, found->second);
}

void Endpoint::reject_call(const Ticket& ticket) {
  const auto found = incoming_calls_.find(ticket);
  if (found == incoming_calls_.end() || found->second.state != IncomingCall::State::executing)
    return;
  found->second.state = IncomingCall::State::rejected;
  send_status(ticket.caller, ticket.call_id, Datagram::REJECTED);
}

void Endpoint::reject_unanswered_calls() {
  for (const auto& [ticket, call] : incoming_calls_) reject_call(ticket);
}

bool Endpoint::handle_message(NodeAddress source, std::string_view payload) {
  if (!is_relayed(payload)) {
    router_.handle_direct_datagram(source);
    return handle_datagram(source, payload);
  }
  const std::optional<wire::RelayedRpcDatagram> relayed = parse_relayed(payload);
  if (!relayed || !relayed->is_second_hop() || source.role != Role::registry) return false;
  router_.handle_relayed_datagram(source, *relayed);
  return handle_datagram(get_peer(*relayed), relayed->payload());
}

bool Endpoint::handle_datagram(NodeAddress source, std::string_view payload) {
  Datagram datagram;
  if (!datagram.ParseFromArray(payload.data(), static_cast<int>(payload.size()))) return false;
  const Ticket ticket{source, datagram.call_id()};
  if (datagram.kind() == Datagram::REQUEST) return handle_request_fragment(ticket, datagram);
  if (datagram.kind() != Datagram::POLL) return handle_response(source, datagram);
  handle_poll(ticket, datagram.missing_indexes());
  return true;
}

bool Endpoint::handle_request_fragment(const Ticket& ticket, const Datagram& datagram) {
  if (!request_handler_) return false;
  IncomingCall& call = incoming_calls_[ticket];
  call.last_contact = get_time();
  next_expiry_time_ = std::min(next_expiry_time_, call.last_contact + call_retention);
  if (call.state != IncomingCall::State::receiving) {
    if (datagram.fragment_count() == 1) handle_poll(ticket, {});
    return true;
  }
  if (!call.request.add_fragment(datagram)) return false;
  if (!call.request.is_complete()) return true;
  call.state = IncomingCall::State::executing;
  if (datagram.has_preceding_execution_id()) {
    if (may_have_executed(ticket.caller, datagram.preceding_execution_id())) {
      reject_call(ticket);
      return true;
    }
    call.execution = Execution::at_most_once;
  }
  call.execution_id = ++next_id_;
  request_handler_(ticket, call.request.take_message());
  return true;
}

bool Endpoint::may_have_executed(NodeAddress caller, std::uint64_t preceding_execution_id) const {
  const auto expired = expired_execution_ids_.find(caller);
  return preceding_execution_id > next_id_ ||
         preceding_execution_id <
             (expired == expired_execution_ids_.end() ? initial_id_ : expired->second);
}

void Endpoint::observe_reply(NodeAddress source, const Datagram& reply) {
  Callee& callee = callees_[source];
  const std::uint64_t id = reply.execution_id();
  const std::uint64_t higher_id = std::max(id, callee.latest_execution_id);
  const bool is_other_incarnation =
      higher_id - std::min(id, callee.latest_execution_id) > max_execution_id_distance;
  if (is_other_incarnation) callee.clock_offset = {};
  callee.latest_execution_id = is_other_incarnation ? id : higher_id;
  const Time reading{std::clamp(reply.callee_time_us(), -max_time_us, max_time_us)};
  if (reply.has_callee_time_us()) callee.clock_offset.add_sample(reading, get_time());
}

void Endpoint::expire_incoming_calls(Time input_time) {
  std::erase_if(incoming_calls_, [&](const auto& entry) {
    const auto& [ticket, call] = entry;
    if (input_time < call.last_contact + call_retention) return false;
    if (call.execution == Execution::at_most_once) {
      std::uint64_t& expired_id = expired_execution_ids_[ticket.caller];
      expired_id = std::max(expired_id, call.execution_id);
    }
    return true;
  });
}

void Endpoint::handle_poll(const Ticket& ticket, const FragmentIndexes& missing_indexes) {
  const auto found = incoming_calls_.find(ticket);
  if (found == incoming_calls_.end())
    return send_status(ticket.caller, ticket.call_id, Datagram::UNKNOWN);
  IncomingCall& call = found->second;
  call.last_contact = get_time();
  if (call.state == IncomingCall::State::rejected)
    return send_status(ticket.caller, ticket.call_id, Datagram::REJECTED);
  if (call.state == IncomingCall::State::answered &&
      (call.reply.size() <= fragment_bytes || !missing_indexes.empty() ||
       call.last_contact >= call.reply_time + min_reply_repeat_delay)) {
    return transmit_reply(ticket, call, missing_indexes);
  }
  send_status(ticket.caller, ticket.call_id, Datagram::PENDING,
              call.request.list_missing_indexes());
}

bool Endpoint::handle_response(NodeAddress source, const Datagram& datagram) {
  const auto found = outgoing_calls_.find(datagram.call_id());
  if (found == outgoing_calls_.end() || found->second.callee != source) return true;
  OutgoingCall& call = found->second;
  call.last_contact = get_time();
  switch (datagram.kind()) {
    case Datagram::REPLY:
      observe_reply(source, datagram);
      if (std::exchange(call.execution_id, datagram.execution_id()) != datagram.execution_id())
        call.reply = {};
      if (!call.reply.add_fragment(datagram)) return false;
      if (call.reply.is_complete()) finish_call(found->first, call.reply.take_message());
      return true;
    case Datagram::PENDING:
      if (!datagram.missing_indexes().empty())
        transmit_request(found->first, call, datagram.missing_indexes());
      return true;
    case Datagram::UNKNOWN:
      transmit_request(found->first, call);
      return true;
    case Datagram::REJECTED:
      finish_call(found->first, std::nullopt);
      return true;
    default:
      return false;
  }
}

void Endpoint::finish_call(std::uint64_t call_id, const std::optional<std::string>& reply) {
  if (const auto entry = outgoing_calls_.extract(call_id)) entry.mapped().handler(reply);
}

void Endpoint::handle_timer() {
  const Time now = get_time();
  // Timeouts exclude the time for which datagrams have waited in the socket.
  const Time input_time = now - context_.get_input_delay();
  if (now >= next_expiry_time_) {
    expire_incoming_calls(input_time);
    next_expiry_time_ = incoming_calls_.empty() ? infinite_time : now + call_retention / 2;
  }
  if (now < next_poll_time_) return;
  next_poll_time_ = outgoing_calls_.empty() ? infinite_time : now + poll_interval / 2;
  std::vector<std::uint64_t> silent_calls;
  for (auto& [call_id, call] : outgoing_calls_) {
    if (input_time >= call.last_contact + call.silence_timeout) {
      silent_calls.push_back(call_id);
    } else if (now < call.last_transmission + poll_interval) {
      continue;
    } else if (call.reply.is_empty() && count_fragments(call.request) == 1) {
      transmit_request(call_id, call);
    } else {
      call.last_transmission = now;
      send_status(call.callee, call_id, Datagram::POLL, call.reply.list_missing_indexes());
    }
  }
  for (const std::uint64_t call_id : silent_calls) finish_call(call_id, std::nullopt);
}

Time Endpoint::get_next_timer() const { return std::min(next_poll_time_, next_expiry_time_); }

}  // namespace skylease::rpc
