#include "registry/leadership.hpp"

namespace skylease::registry {
namespace {

constexpr Duration idle_tick_interval = 25ms;
/// Work that arrives within this time shares Raft entries and calls.
constexpr Duration batch_interval = 2ms;

}  // namespace

Leadership::Leadership(const Environment& environment, bool is_first_start)
    : environment_(environment),
      holds_(environment, proposals_, bottlenecks_, bookings_,
             is_first_start && environment.table.get_cursor().term() == 0) {
  if (!is_first_start || environment.table.get_cursor().term() > 0) return;
  wire::RegistryOperation operation;
  operation.set_declare_new_cluster(true);
  proposals_.propose_operation(std::move(operation));
}

bool Leadership::handle_call(const rpc::Ticket& ticket, const wire::RegistryCall& call) {
  if (ticket.caller.role == Role::api_agent && call.has_specification())
    return specification_.handle_call(ticket, call.specification());
  if (ticket.caller.role == Role::api_agent && call.query().has_booking())
    return bookings_.handle_query(ticket, call.query());
  if (ticket.caller.role == Role::api_agent)
    return call.has_query() && queries_.handle_query(ticket, call.query());
  if (ticket.caller.role != Role::terminal_host) return false;
  if (call.has_poll()) return feed_.handle_poll(ticket, call.poll());
  for (const wire::MeasuredRequest& request : call.measured().requests()) {
    if (!driver_.handle_measured_request(get_host_id(ticket.caller), request)) return false;
  }
  environment_.endpoint.send_reply(ticket, {});
  return true;
}

void Leadership::finish_event() {
  next_timer_ =
      std::min(next_timer_, std::max(last_timer_ + batch_interval, environment_.get_time()));
}

void Leadership::handle_timer() {
  last_timer_ = environment_.get_time();
  regions_.handle_timer();
  if (is_serving()) {
    specification_.handle_timer();
    feed_.update_hosts();
    takeovers_.handle_timer();
    importer_.handle_timer();
    auditor_.handle_timer();
    driver_.handle_timer();
    queries_.handle_timer();
    bookings_.handle_timer();
    holds_.handle_timer();
  }
  proposals_.flush_operations(feed_.get_visible_revision());
  next_timer_ = std::clamp(is_serving() ? driver_.get_next_timer() : infinite_time,
                           last_timer_ + batch_interval, last_timer_ + idle_tick_interval);
  if (queries_.has_queued_changes()) next_timer_ = last_timer_ + batch_interval;
  if (holds_.is_busy() || bookings_.is_busy()) next_timer_ = last_timer_ + batch_interval;
}

}  // namespace skylease::registry
