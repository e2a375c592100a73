#include "controller/session_table.hpp"

#include <spdlog/spdlog.h>

#include "core/timing.hpp"
#include "topology/relay_paths.hpp"

namespace skylease::controller {

SessionTable::SessionTable(Environment& environment, scheduler::Planner& planner)
    : environment_(environment),
      planner_(planner),
      start_time_(environment.get_time()),
      reachability_(get_backoff_factor(environment.network, environment.get_limits()),
                    start_time_) {}

NodeSession& SessionTable::open_session(AccessNodeId node) {
  auto found = sessions_.find(node);
  if (found == sessions_.end()) {
    found = sessions_.emplace(node, Entry{{environment_, planner_, node, session_counter_, epoch_}})
                .first;
  }
  found->second.needed_epoch = epoch_;
  return activate_session(found->second);
}

NodeSession& SessionTable::activate_session(Entry& entry) {
  if (!std::exchange(entry.is_active, true)) active_entries_.push_back(&entry);
  return entry.session;
}

NodeSession* SessionTable::find_session(AccessNodeId node) {
  const auto found = sessions_.find(node);
  return found == sessions_.end() ? nullptr : &activate_session(found->second);
}

void SessionTable::open_new_sessions() {
  const std::set<AccessNodeId>& nodes = planner_.get_needed_nodes();
  if (std::exchange(needed_count_, nodes.size()) == nodes.size()) return;
  for (const AccessNodeId node : nodes) open_session(node);
}

void SessionTable::begin_epoch(Epoch epoch) {
  epoch_ = epoch;
  needed_count_ = 0;
  open_new_sessions();
  for (auto& [node, entry] : sessions_) {
    if (planner_.get_node(node).get_lease_count() > 0) entry.needed_epoch = epoch;
  }
  const auto is_idle = [&](const Entry* entry) {
    return entry->needed_epoch + idle_session_epochs < epoch;
  };
  std::erase_if(active_entries_, is_idle);
  std::erase_if(sessions_, [&](const auto& entry) {
    const bool idle = is_idle(&entry.second);
    if (idle) planner_.disconnect_node(entry.first);
    return idle;
  });
}

void SessionTable::update_sessions(Time connect_deadline) {
  const Time input_time = environment_.get_input_time();
  if (input_time >= next_timeout_) {
    next_timeout_ = infinite_time;
    for (auto& [node, entry] : sessions_) activate_session(entry);
  }
  std::ranges::sort(active_entries_, {},
                    [](const Entry* entry) { return entry->session.get_node(); });
  const std::size_t previous_count =
      std::exchange(responsive_count_, sessions_.size() - active_entries_.size());
  const bool awaits_reports =
      settling_since_ && environment_.get_time() < *settling_since_ + max_report_wait;
  bool has_unread_leases = false;
  for (Entry* const entry : active_entries_) {
    NodeSession& session = entry->session;
    session.handle_timer(input_time);
    if (session.can_connect() && environment_.get_time() < connect_deadline) session.connect_node();
    has_unread_leases |=
        session.can_connect() || (awaits_reports && session.is_reading_leases(input_time));
    responsive_count_ +=
        planner_.get_node(session.get_node()).status == scheduler::NodeStatus::responsive;
    const std::optional<Time> timeout = session.find_next_timeout(input_time);
    entry->is_active = !timeout;
    next_timeout_ = std::min(next_timeout_, timeout.value_or(infinite_time));
  }
  std::erase_if(active_entries_, [](const Entry* entry) { return !entry->is_active; });
  const Time now = environment_.get_time();
  if (previous_count == 0) settling_since_ = now;
  if (settling_since_ && !has_unread_leases &&
      (responsive_count_ == sessions_.size() ||
       input_time - *settling_since_ >= settling_timeout)) {
    settling_since_.reset();
  }
}

void SessionTable::enqueue_changes(scheduler::PassNumber pass, Epoch plan_epoch) {
  for (auto& [node, entry] : sessions_) entry.session.enqueue_changes(pass, plan_epoch);
}

void SessionTable::duplicate_next_plans() {
  for (auto& [node, entry] : sessions_) entry.session.duplicate_next_plan();
}

void SessionTable::send_plans(scheduler::PassNumber pass, Epoch plan_epoch, bool periodic) {
  for (auto& [node, entry] : sessions_) entry.session.send_plans(pass, plan_epoch, periodic);
}

/// A handover reads all leases back. Under congestion that makes other leaders lose access nodes,
/// so a leader stays if it gets only late replies, or has just taken over a large region.
bool SessionTable::is_handover_harmful(Time now) const {
  std::size_t late_count = 0;
  bool has_recent_reply = false;
  for (const auto& [node, entry] : sessions_) {
    late_count += entry.session.get_congestion_time() > now - congestion_lifetime;
    has_recent_reply |= entry.session.get_last_reply_time() > now - recent_reply_age;
  }
  const Duration min_tenure = has_recent_reply ? min_large_tenure : min_isolated_tenure;
  return (has_recent_reply && late_count >= environment_.get_limits().congested_session_count) ||
         (sessions_.size() >= environment_.get_limits().large_session_count &&
          now < start_time_ + min_tenure);
}

void SessionTable::handle_unserved_node(const wire::UnservedNode& notice,
                                        std::size_t follower_index) {
  const auto node = to_id<AccessNodeId>(notice.access_node());
  const Time now = environment_.get_time();
  if (environment_.overload.get_extension(now) > 0ms || is_handover_harmful(now)) return;
  if (const NodeSession* session = find_session(node);
      session && session->get_timeout_extension() > 0ms)
    return;
  // A new leader reaches access nodes before it has loaded its users and can plan on them.
  const std::size_t reached_count = std::ranges::count_if(sessions_, [&](const auto& entry) {
    return entry.second.session.is_responsive(now) || entry.second.session.can_connect();
  });
  const bool has_late_replies = std::ranges::any_of(sessions_, [&](const auto& entry) {
    return entry.second.session.get_late_reply_time() > now - recent_reply_age;
  });
  const UnservedNodeEvidence evidence{
      .node = node,
      .last_reply_time = open_session(node).get_last_reply_time(),
      .responsive_count = reached_count,
      .has_late_replies = has_late_replies,
      .follower_reaches_node = !notice.awaits_offer(),
      .follower_just_led = environment_.replica.get_replaced_leader() == follower_index,
      .is_urgent = notice.urgent()};
  if (reachability_.add_unserved_node(evidence, now) && environment_.replica.is_ready() &&
      environment_.replica.transfer_leadership(follower_index, now)) {
    spdlog::info("cannot reach access node {}; handing leadership to replica {}",
                 environment_.network.get_access_node_name(node), follower_index);
  }
}

}  // namespace skylease::controller
