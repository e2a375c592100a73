#include "controller/succession.hpp"

#include <spdlog/spdlog.h>

#include <utility>

#include "core/timing.hpp"

namespace skylease::controller {
namespace {

using raft::drained_candidacy_delay;
static_assert(drained_candidacy_delay < isolated_candidacy_delay);

wire::Message make_offer() {
  wire::Message offer;
  offer.mutable_successor_offer();
  return offer;
}

}  // namespace

void Succession::check_gateway_contact() {
  raft::Replica& replica = environment_.replica;
  const Duration delay = is_draining_ ? drained_candidacy_delay : 0ms;
  replica.set_candidacy_delay(gateways_.has_contact() ? delay : isolated_candidacy_delay);
  if (!replica.is_leader() || !gateways_.is_reply_overdue()) return;
  wire::Message query;
  query.mutable_successor_query();
  for (std::size_t index = 0; index < get_members().size(); ++index) {
    if (to_address(get_members()[index]) != environment_.options.address)
      peers_.send_message(index, query);
  }
}

void Succession::balance_load(bool is_leader_busy) {
  const Time now = environment_.get_time();
  if (now < next_load_sample_time_) return;
  next_load_sample_time_ = now + load_sample_interval;
  const std::optional<MachineLoad> load = environment_.context.measure_machine_load();
  raft::Replica& replica = environment_.replica;
  if (!replica.is_leader()) balancer_.clear_samples();
  const std::optional<std::size_t> leader_index = replica.get_leader();
  if (!load || !leader_index) return;
  const auto percent = static_cast<std::uint32_t>(100 * load->unavailable_share);
  if (replica.is_leader()) {
    const auto successor = balancer_.add_leader_sample(*load, is_leader_busy, now);
    if (!successor || !replica.transfer_leadership(*successor, now)) return;
    balancer_.record_transfer(now);
    ++environment_.counters.load_handovers;
    spdlog::info(
        "{}% of this machine's CPU capacity is unavailable; handing leadership to replica {}",
        percent, *successor);
  } else if (replica.is_voting() && replica.is_member() && !replica.is_disk_failing() &&
             gateways_.has_stable_contact() && !is_draining_) {
    wire::Message message;
    message.mutable_successor_load()->set_unavailable_percent(percent);
    peers_.send_message(*leader_index, message);
  }
}

bool Succession::handle_message(std::size_t member_index, const wire::Message& message) {
  if (message.has_successor_load()) {
    balancer_.add_follower_sample(member_index,
                                  message.successor_load().unavailable_percent() / 100.0,
                                  environment_.get_time());
    return true;
  }
  if (message.has_successor_query() && gateways_.has_stable_contact() && !is_draining_) {
    peers_.send_message(member_index, make_offer());
  }
  if (message.has_successor_offer() && !gateways_.has_contact() &&
      environment_.replica.transfer_leadership(member_index, environment_.get_time())) {
    spdlog::info("cannot reach a gateway; handing leadership to replica {}", member_index);
  }
  return message.has_successor_query() || message.has_successor_offer();
}

void Succession::send_deferred_notice() {
  const std::optional<std::size_t> leader_index = environment_.replica.get_leader();
  if (!leader_index) return;
  last_leader_time_ = environment_.get_time();
  const std::optional<DeferredNotice> notice = std::exchange(deferred_notice_, std::nullopt);
  if (notice && last_leader_time_ < notice->expiry && !environment_.replica.is_leader()) {
    peers_.send_message(*leader_index, notice->message);
  }
}

void Succession::handle_hello(AccessNodeId node, GatewayId gateway, const wire::Hello& hello) {
  const Time now = environment_.get_time();
  // Without a quorum there are no offers, so that access nodes send fewer Hellos.
  const bool expects_leader =
      environment_.replica.get_leader() || now < last_leader_time_ + max_election_duration;
  if (!expects_leader || !environment_.replica.is_member() || environment_.replica.is_leader() ||
      !gateways_.has_contact())
    return;
  if (hello_replies_.take_tokens(now, 1)) {
    environment_.send_to_node(node, gateway, make_offer());
  } else if (hello.awaits_offer()) {
    return;
  }
  wire::Message notice;
  notice.mutable_unserved_node()->set_access_node(to_index(node));
  notice.mutable_unserved_node()->set_awaits_offer(hello.awaits_offer());
  notice.mutable_unserved_node()->set_urgent(hello.urgent());
  deferred_notice_ = {std::move(notice), now + deferred_notice_lifetime};
  send_deferred_notice();
}

}  // namespace skylease::controller
