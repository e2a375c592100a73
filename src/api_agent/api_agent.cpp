#include "api_agent/api_agent.hpp"

#include "api_agent/booking_sender.hpp"
#include "api_agent/change_sender.hpp"
#include "api_agent/terminal_reader.hpp"
#include "customer/registry_members.hpp"

namespace skylease {

struct ApiAgent::Components {
  Components(const Network& network, const NodeOptions& options, NodeContext& context)
      : endpoint(context, options.address),
        registry(
            endpoint, [&network] { return customer::list_registry_members(network); },
            /*uses_detours=*/true),
        hosts(network, endpoint),
        changes(network, context, registry, hosts),
        bookings(context, registry),
        reader(network, registry, hosts) {}

  rpc::Endpoint endpoint;
  rpc::LeaderClient registry;
  api_agent::HostClient hosts;
  api_agent::ChangeSender changes;
  api_agent::BookingSender bookings;
  api_agent::TerminalReader reader;
  std::uint64_t query_count = 0;
  std::uint64_t malformed_message_count = 0;
};

ApiAgent::ApiAgent(const Network& network, const NodeOptions& options, NodeContext& context)
    : components_(std::make_unique<Components>(network, options, context)) {}

ApiAgent::~ApiAgent() = default;

void ApiAgent::handle_query(const wire::HostQuery& query, api_agent::AnswerHandler handler,
                            std::optional<Time> arrival_time) {
  ++components_->query_count;
  const Time start = arrival_time ? *arrival_time : components_->endpoint.get_time();
  if (query.has_change_terminals())
    return components_->changes.send_changes(query.change_terminals(), start, std::move(handler));
  if (query.has_booking())
    return components_->bookings.send_query(query.booking(), start, std::move(handler));
  components_->reader.read_terminals(query, std::move(handler));
}

void ApiAgent::forward_specification_call(const std::string& call,
                                          std::function<void(const std::string&)> handler) {
  if (!components_->registry.has_leader()) return handler({});
  wire::RegistryCall wrapper;
  wrapper.set_specification(call);
  components_->registry.start_call(
      wrapper.SerializeAsString(),
      [handler = std::move(handler)](const auto& reply) { handler(reply.value_or("")); });
}

void ApiAgent::handle_message(const Envelope& envelope, std::string_view payload) {
  components_->hosts.handle_direct_datagram(envelope.source);
  components_->malformed_message_count +=
      !components_->endpoint.handle_message(envelope.source, payload);
}

void ApiAgent::handle_timer() {
  components_->endpoint.handle_timer();
  components_->registry.handle_timer();
  components_->hosts.handle_timer();
  components_->changes.handle_timer();
  components_->bookings.handle_timer();
}

Time ApiAgent::get_next_timer() const {
  return std::min({components_->endpoint.get_next_timer(), components_->registry.get_next_timer(),
                   components_->hosts.get_next_timer(), components_->changes.get_next_timer(),
                   components_->bookings.get_next_timer()});
}

Metrics ApiAgent::get_metrics() const {
  return {{"reaches_registry", components_->registry.has_leader()},
          {"queries_total", components_->query_count},
          {"malformed_messages_total", components_->malformed_message_count}};
}

}  // namespace skylease
