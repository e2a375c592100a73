#include "access_node/leader_route.hpp"

#include <utility>

#include "core/timing.hpp"
#include "topology/relay_paths.hpp"

namespace skylease::access_node {
namespace {

/// After this many Hellos no election is in progress, so the interval doubles unless a follower
/// answers.
constexpr std::size_t election_hello_count = 10;
constexpr std::size_t prompt_hello_count = 2;
/// A leader answers a Hello at once, so this spans the loss of one.
constexpr Duration leader_search_timeout = hello_interval + 2 * max_round_trip;

}  // namespace

void LeaderRoute::set_leader(const Envelope& envelope) {
  if (leader_ != envelope.source) {
    // An election explains the silence. Only the paths of the fence show which gateways work.
    end_search();
    awaiting_receipt_since_.reset();
    detour_expiry_ = leader_ ? self_.context.get_time() + leader_detour_lifetime : Time::min();
    note_first_fence(envelope);
  }
  leader_ = envelope.source;
  note_message(envelope);
  expire_uplinks();
  for (QueuedUplink& uplink : std::exchange(queued_uplinks_, {})) {
    forward_uplink(std::move(uplink.payload), false);
  }
}

void LeaderRoute::note_first_fence(const Envelope& envelope) {
  if (envelope.gateway == paths_.get_active_gateway()) detour_expiry_ = Time::min();
}

void LeaderRoute::note_gateway(GatewayId gateway) {
  last_heard_time_ = self_.context.get_time();
  last_heard_gateway_ = gateway;
  if (is_path_in_doubt() && last_heard_gateway_ != paths_.get_active_gateway()) {
    detour_expiry_ = last_heard_time_ + leader_detour_lifetime;
  }
}

void LeaderRoute::note_message(const Envelope& envelope) {
  if (envelope.source != leader_) return;
  note_gateway(*envelope.gateway);
  end_search();
  offer_expiries_.clear();
  unanswered_since_.reset();
  reply_overdue_ = false;
}

void LeaderRoute::note_overdue_reply(const Envelope& envelope) {
  if (envelope.source != leader_) return;
  reply_overdue_ = true;
  note_gateway(*envelope.gateway);
}

bool LeaderRoute::has_search_timed_out() const {
  return hello_count_ >= prompt_hello_count &&
         self_.context.get_time() >= first_hello_time_ + leader_search_timeout;
}

void LeaderRoute::end_search() {
  if (has_search_timed_out()) last_absence_time_ = self_.context.get_time();
  hello_count_ = 0;
}

bool LeaderRoute::lacks_leader() const {
  return has_search_timed_out() ||
         self_.context.get_time() - 2 * max_renewal_backoff < last_absence_time_;
}

void LeaderRoute::expect_reply() {
  last_uplink_time_ = self_.context.get_time();
  if (!unanswered_since_) unanswered_since_ = last_uplink_time_;
}

void LeaderRoute::note_downlink() { awaiting_receipt_since_.reset(); }

void LeaderRoute::note_offer(ControllerId replica) {
  offer_expiries_[replica] = self_.context.get_time() +
                             offer_lifetime * get_backoff_factor(self_.network, self_.limits) +
                             get_timeout_extension();
}

bool LeaderRoute::has_input_backlog() const {
  return self_.context.get_input_delay() > epoch_duration;
}

Duration LeaderRoute::get_timeout_extension() const {
  return std::max(leader_overload_.get_announced_extension(self_.context.get_time()),
                  get_gateway_extension());
}

bool LeaderRoute::is_path_in_doubt() const {
  if (has_input_backlog()) return false;
  return reply_overdue_ || hello_count_ > 0 ||
         (awaiting_receipt_since_ && self_.context.get_time() - *awaiting_receipt_since_ >=
                                         downlink_timeout + get_timeout_extension());
}

GatewayId LeaderRoute::select_gateway() const {
  const Time now = self_.context.get_time();
  const bool avoids_active = now < detour_expiry_ || !paths_.is_active_confirmed();
  return avoids_active && now - last_heard_time_ < leader_detour_timeout
             ? last_heard_gateway_
             : paths_.get_active_gateway();
}

void LeaderRoute::send_message(const std::string& payload, bool is_urgent) {
  const Time now = self_.context.get_time();
  const GatewayId gateway = select_gateway();
  self_.context.send_message({to_address(self_.id), *leader_, gateway}, payload);
  // An idle session is quiet for longer than `leader_detour_timeout`.
  if (now < detour_expiry_ && gateway != last_heard_gateway_) {
    self_.context.send_message({to_address(self_.id), *leader_, last_heard_gateway_}, payload);
  } else if ((is_urgent || is_path_in_doubt()) && now >= next_copy_time_) {
    next_copy_time_ = now + uplink_copy_interval * get_backoff_factor(self_.network, self_.limits) +
                      get_timeout_extension();
    send_copy(payload, gateway);
  }
}

void LeaderRoute::send_copy(const std::string& payload, GatewayId used_gateway) {
  GatewayId gateway = paths_.get_gateway_for_attempt(++copy_count_);
  if (gateway == used_gateway) gateway = paths_.get_gateway_for_attempt(++copy_count_);
  self_.context.send_message({to_address(self_.id), *leader_, gateway}, payload);
}

bool LeaderRoute::forward_uplink(std::string payload, bool is_urgent) {
  if (self_.context.get_input_delay() > uplink_lifetime) return false;
  const Time now = self_.context.get_time();
  expect_reply();
  if (is_urgent) urgency_expiry_ = now + leader_timeout;
  if (leader_) {
    if (!awaiting_receipt_since_) awaiting_receipt_since_ = now;
    send_message(payload, is_urgent && !has_input_backlog());
    if (queued_uplinks_.size() == self_.limits.max_retained_uplinks)
      queued_uplinks_.erase(queued_uplinks_.begin());
  } else if (queued_uplinks_.size() >= self_.limits.max_queued_uplinks) {
    return false;
  }
  queued_uplinks_.push_back({now + uplink_lifetime, std::move(payload)});
  return true;
}

void LeaderRoute::copy_overdue_uplink(const std::string& payload) {
  if (!leader_ || is_path_in_doubt()) send_to_followers(payload);
}

void LeaderRoute::send_to_followers(const std::string& payload) {
  const std::vector<ControllerId>& replicas = self_.network.get_region(region_).replicas;
  const std::size_t attempt = overdue_copy_count_++;
  const GatewayId gateway = paths_.get_gateway_for_attempt(attempt);
  const ControllerId next_replica = replicas[(to_index(self_.id) + attempt) % replicas.size()];
  const bool is_overloaded = get_timeout_extension() > 0ms;
  for (const ControllerId replica : replicas) {
    if (to_address(replica) == leader_ || (is_overloaded && replica != next_replica)) continue;
    self_.context.send_message({to_address(self_.id), to_address(replica), gateway}, payload);
  }
}

void LeaderRoute::expire_uplinks() {
  const Time now = self_.context.get_time();
  std::erase_if(queued_uplinks_, [&](const QueuedUplink& uplink) { return uplink.expiry <= now; });
  if (last_uplink_time_ && now - *last_uplink_time_ >= uplink_lifetime) {
    last_uplink_time_.reset();
    awaiting_receipt_since_.reset();
    unanswered_since_.reset();
  }
}

Time LeaderRoute::get_hello_time(bool has_leases) const {
  // No leader could answer a node that hears no gateway, so its Hello would only cause handovers.
  if ((!has_leases && !unanswered_since_) || !paths_.is_connected()) return infinite_time;
  if (reply_overdue_) return std::max(last_heard_time_, next_hello_time_);
  const Duration extension = get_timeout_extension();
  const Time receipt_deadline =
      unanswered_since_ ? *unanswered_since_ + (leader_ ? downlink_timeout + extension : 0us)
                        : infinite_time;
  const Time plan_deadline =
      has_leases ? last_heard_time_ + leader_timeout + extension : infinite_time;
  return std::max(std::min(receipt_deadline, plan_deadline), next_hello_time_);
}

void LeaderRoute::send_hello(Term term, std::uint64_t session, bool has_claims) {
  const Time now = self_.context.get_time();
  next_hello_time_ = now + hello_interval;
  if (has_input_backlog()) return;
  wire::Message message;
  wire::Hello& hello = *message.mutable_hello();
  hello.set_region(to_index(region_));
  hello.set_incarnation(self_.incarnation);
  hello.set_term(term);
  hello.set_urgent(has_claims || now < urgency_expiry_);
  hello.set_session(session);
  std::erase_if(offer_expiries_, [&](const auto& entry) { return entry.second <= now; });
  if (hello_count_ == 0) first_hello_time_ = now;
  const GatewayId gateway = paths_.get_gateway_for_attempt(hello_count_++);
  for (const ControllerId replica : self_.network.get_region(region_).replicas) {
    hello.set_awaits_offer(!offer_expiries_.contains(replica));
    const std::string payload = message.SerializeAsString();
    self_.context.send_message({to_address(self_.id), to_address(replica), gateway}, payload);
    if (hello_count_ == 1 && to_address(replica) == leader_) send_copy(payload, gateway);
  }
  int factor =
      hello_count_ < prompt_hello_count ? 1 : get_backoff_factor(self_.network, self_.limits);
  if (hello_count_ >= election_hello_count && offer_expiries_.empty()) factor *= 2;
  next_hello_time_ = now + factor * (hello.urgent() ? urgent_hello_interval : hello_interval) +
                     get_timeout_extension();
}

}  // namespace skylease::access_node
