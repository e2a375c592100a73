#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "rpc/clock_offset.hpp"
#include "rpc/fragments.hpp"

namespace skylease::rpc {

/// A caller asks for what it lacks at this interval.
inline constexpr Duration poll_interval = 100ms;
/// A call fails once its callee has been silent for this long, however long its reply may take.
inline constexpr Duration default_silence_timeout = 450ms;

/// Names a received call.
struct Ticket {
  NodeAddress caller;
  std::uint64_t call_id = 0;

  auto operator<=>(const Ticket&) const = default;
};

enum class Execution : std::uint8_t {
  /// The call is executed again if its callee restarts or a datagram is seconds late.
  repeatable,
  /// The callee rejects a request that it can have executed and forgotten. This requires an earlier
  /// reply from the callee.
  at_most_once,
};

/// Makes and answers calls over datagrams that can be lost, repeated or reordered.
class Endpoint {
 public:
  /// Must lead to one call of `send_reply` or `reject_call`, at any time.
  using RequestHandler = std::function<void(const Ticket&, const std::string& request)>;
  /// Gets nothing if the callee was silent or rejected the call, which can still have had an
  /// effect.
  using ReplyHandler = std::function<void(const std::optional<std::string>& reply)>;

  Endpoint(NodeContext& context, NodeAddress address, RequestHandler request_handler = {});

  Time get_time() const { return context_.get_time(); }
  /// Never calls `handler` itself. `request` has at most `max_message_bytes`, like a reply.
  std::uint64_t start_call(NodeAddress callee, std::string request, ReplyHandler handler,
                           Duration silence_timeout = default_silence_timeout,
                           Execution execution = Execution::repeatable);
  void cancel_call(std::uint64_t call_id) { outgoing_calls_.erase(call_id); }
  /// Returns a reading that the clock of `callee` reaches no later than this node's reaches `time`,
  /// or nothing if no reply has stated its clock. It holds for the incarnation of the callee that
  /// can execute an `at_most_once` call that starts now.
  std::optional<Time> to_callee_time(NodeAddress callee, Time time) const;
  /// These do nothing if the call was answered, or its caller has given up.
  void send_reply(const Ticket& ticket, std::string reply);
  void reject_call(const Ticket& ticket);
  void reject_unanswered_calls();
  /// See `Router`.
  void start_detour(NodeAddress peer, NodeAddress relay) { router_.start_detour(peer, relay); }
  bool has_detour(NodeAddress peer) const { return router_.has_detour(peer); }

  /// Returns false if `payload` is malformed.
  bool handle_message(NodeAddress source, std::string_view payload);
  void handle_timer();
  Time get_next_timer() const;

 private:
  struct OutgoingCall {
    NodeAddress callee;
    std::string request;
    ReplyHandler handler;
    Duration silence_timeout{};
    std::optional<std::uint64_t> preceding_execution_id;
    Time last_contact{};
    Time last_transmission{};
    std::uint64_t execution_id = 0;
    Assembler reply;
  };

  struct IncomingCall {
    enum class State : std::uint8_t { receiving, executing, answered, rejected };

    State state = State::receiving;
    Execution execution = Execution::repeatable;
    Time last_contact{};
    Time reply_time{};
    std::uint64_t execution_id = 0;
    Assembler request;
    std::string reply;
  };

  /// What the replies of a callee's latest incarnation have shown.
  struct Callee {
    std::uint64_t latest_execution_id = 0;
    ClockOffset clock_offset;
  };

  void send_status(NodeAddress peer, std::uint64_t call_id, wire::RpcDatagram::Kind kind,
                   const FragmentIndexes& missing_indexes = {});
  void transmit_request(std::uint64_t call_id, OutgoingCall& call,
                        const FragmentIndexes& indexes = {});
  void transmit_reply(const Ticket& ticket, IncomingCall& call,
                      const FragmentIndexes& indexes = {});
  bool handle_datagram(NodeAddress source, std::string_view payload);
  bool handle_request_fragment(const Ticket& ticket, const wire::RpcDatagram& datagram);
  /// False if the call is certain to have had no execution since `preceding_execution_id`.
  bool may_have_executed(NodeAddress caller, std::uint64_t preceding_execution_id) const;
  void observe_reply(NodeAddress source, const wire::RpcDatagram& reply);
  void expire_incoming_calls(Time input_time);
  void handle_poll(const Ticket& ticket, const FragmentIndexes& missing_indexes);
  bool handle_response(NodeAddress source, const wire::RpcDatagram& datagram);
  void finish_call(std::uint64_t call_id, const std::optional<std::string>& reply);

  NodeContext& context_;
  Router router_;
  RequestHandler request_handler_;
  std::map<std::uint64_t, OutgoingCall> outgoing_calls_;
  std::map<Ticket, IncomingCall> incoming_calls_;
  const std::uint64_t initial_id_ = context_.draw_random() >> 1;
  std::uint64_t next_id_ = initial_id_;
  std::map<NodeAddress, Callee> callees_;
  /// By caller: the latest execution among its expired calls with `Execution::at_most_once`.
  std::map<NodeAddress, std::uint64_t> expired_execution_ids_;
  Time next_poll_time_ = infinite_time;
  Time next_expiry_time_ = infinite_time;
};

/// Returns nothing if there is no reply, or if it is no `Message`.
template <typename Message>
std::optional<Message> parse_reply(const std::optional<std::string>& reply) {
  Message message;
  if (!reply || !message.ParseFromString(*reply)) return std::nullopt;
  return message;
}

}  // namespace skylease::rpc
