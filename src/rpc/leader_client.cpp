#include "rpc/leader_client.hpp"

#include <algorithm>
#include <memory>

namespace skylease::rpc {
namespace {

/// The search slows down from the first to the second interval as an outage lasts.
constexpr Duration min_search_interval = 60ms;
constexpr Duration max_search_interval = 400ms;
constexpr int outage_to_interval_ratio = 25;
/// An idle leader is probed too, so that the next call rarely goes to a dead one.
constexpr Duration keepalive_interval = 400ms;
/// Exceeds an election, after which a member would have answered.
constexpr Duration min_detour_outage = 1s;

}  // namespace

LeaderClient::~LeaderClient() {
  for (const std::uint64_t call_id : call_ids_) endpoint_.cancel_call(call_id);
}

Duration LeaderClient::get_outage_duration() const {
  return leader_ ? Duration::zero() : endpoint_.get_time() - outage_start_;
}

void LeaderClient::start_call(std::string request, Endpoint::ReplyHandler handler,
                              Execution execution) {
  call_member(leader_.value(), std::move(request), std::move(handler), execution);
}

void LeaderClient::call_member(NodeAddress member, std::string request,
                               Endpoint::ReplyHandler handler, Execution execution) {
  const auto call_id = std::make_shared<std::uint64_t>();
  const auto handle_reply = [this, call_id, member, start = endpoint_.get_time(),
                             handler =
                                 std::move(handler)](const std::optional<std::string>& reply) {
    call_ids_.erase(*call_id);
    const Time now = endpoint_.get_time();
    if (!reply && now < start + silence_timeout_) rejection_times_[member] = now;
    if (reply) {
      leader_ = member;
      next_probe_time_ = now + keepalive_interval;
    } else if (leader_ == member) {
      leader_.reset();
      outage_start_ = next_probe_time_ = now;
    }
    if (handler) handler(reply);
  };
  *call_id =
      endpoint_.start_call(member, std::move(request), handle_reply, silence_timeout_, execution);
  call_ids_.insert(*call_id);
}

void LeaderClient::start_detours() {
  std::vector<NodeAddress> relays;
  std::vector<NodeAddress> silent_members;
  for (const NodeAddress member : list_members_()) {
    const auto found = rejection_times_.find(member);
    const bool is_reachable =
        found != rejection_times_.end() && endpoint_.get_time() < found->second + min_detour_outage;
    (is_reachable ? relays : silent_members).push_back(member);
  }
  if (relays.empty()) return;
  ++detour_count_;
  for (const NodeAddress member : silent_members)
    endpoint_.start_detour(member, relays[detour_count_ % relays.size()]);
}

void LeaderClient::handle_timer() {
  const Time now = endpoint_.get_time();
  if (now < next_probe_time_) return;
  next_probe_time_ = now + (leader_ ? keepalive_interval
                                    : std::clamp(get_outage_duration() / outage_to_interval_ratio,
                                                 min_search_interval, max_search_interval));
  if (uses_detours_ && get_outage_duration() >= min_detour_outage) start_detours();
  for (const NodeAddress member : leader_ ? std::vector{*leader_} : list_members_())
    call_member(member, {}, {}, Execution::repeatable);
}

}  // namespace skylease::rpc
