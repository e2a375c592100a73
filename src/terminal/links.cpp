#include "terminal/links.hpp"

#include <algorithm>
#include <limits>
#include <utility>

#include "core/hash_tables.hpp"
#include "radio/link_budget.hpp"
#include "terminal/assessment.hpp"
#include "terminal/link_feedback.hpp"

namespace skylease::terminal {
namespace {

/// An access node announces `no_gateway` within this time of a cut.
constexpr Duration cut_detection_time = 800ms;
/// A user can hold units for this long after its demand has ended.
constexpr Duration recent_demand_duration = 1s;

auto find_link(Terminal& terminal, AccessNodeId node) {
  return std::ranges::find(terminal.links, node, &Link::node);
}

void record_version(GroupState& state, Link& link, Epoch start_epoch, Epoch end_epoch,
                    bool adopted) {
  GrantRecord record{.start_epoch = start_epoch,
                     .end_epoch = end_epoch,
                     .version = link.version,
                     .term = link.term,
                     .sent = link.sent,
                     .received = link.received,
                     .user = link.grant.user,
                     .access_node = link.node,
                     .region = link.grant.region,
                     .beam = link.grant.beam,
                     .origin = link.grant.origin,
                     .adopted = adopted};
  RecordSink& history = state.context.get_history();
  if (!link.has_units()) history.add_record(record);
  for (const UnitRange& range : link.grant.ranges) {
    record.units = range;
    record.rate_bps = range.unit_count * get_unit_rate_bps(link.grant.cqi);
    history.add_record(record);
  }
  link.version_recorded = true;
}

void record_discarded_version(GroupState& state, Link& link) {
  record_version(state, link, link.version, link.version + link.grant.renewal_epochs, false);
}

void close_rows(GroupState& state, Link& link, Epoch end_epoch) {
  if (link.start_epoch < end_epoch) {
    record_version(state, link, link.start_epoch, end_epoch, true);
  } else if (!link.version_recorded) {
    record_discarded_version(state, link);
  }
}

void apply_lapses(GroupState& state, Link& link) {
  const std::vector<Lapse>& lapses = state.get_node(link.node).lapses;
  for (auto lapse = std::ranges::upper_bound(lapses, link.start_epoch, {}, &Lapse::start_epoch);
       lapse != lapses.end(); ++lapse) {
    const Epoch expiry_epoch =
        std::max(link.version, lapse->renewed_epoch) + link.grant.renewal_epochs;
    if (expiry_epoch >= lapse->start_epoch) continue;
    close_rows(state, link, expiry_epoch);
    link.start_epoch = lapse->start_epoch;
  }
}

/// Ends the open grant rows of a held link at `limit_epoch`, or at their expiry if it is earlier.
void close_grant(GroupState& state, Link& link, Epoch limit_epoch) {
  if (!link.has_units()) return;
  apply_lapses(state, link);
  close_rows(state, link, std::min(limit_epoch, state.get_expiry_epoch(link)));
}

void add_lost_node(GroupState& state, Terminal& terminal, AccessNodeId node) {
  auto& lost_nodes = terminal.lost_nodes;
  const auto previous = std::ranges::find(lost_nodes, node, &LostNode::node);
  if (previous != lost_nodes.end()) lost_nodes.erase(previous);
  if (lost_nodes.size() == lost_nodes.capacity()) lost_nodes.erase(lost_nodes.begin());
  lost_nodes.push_back({node, state.now});
}

/// Returns false if the recovery is deferred. Only an idle user's is, and only behind a congestion.
bool request_recovery(GroupState& state, Terminal& terminal) {
  const bool is_deferred =
      terminal.get_required_rate_bps() == 0 &&
      (state.is_congested() || state.get_deferral(terminal.user) != Deferral::none);
  if (is_deferred) {
    state.defer_recovery(terminal.user, Deferral::definite);
  } else {
    start_recovery(state, terminal);
  }
  return !is_deferred;
}

bool is_interrupted_since(GroupState& state, const Link& link, Time time) {
  return state.get_node(link.node).interruption_time > time;
}

/// Ends a held link, whose units are usable until `end_epoch`.
void end_link(GroupState& state, Terminal& terminal, Link& link, LinkEndReason reason,
              Epoch end_epoch) {
  close_grant(state, link, end_epoch);
  Time end = state.now;
  if (reason == LinkEndReason::no_signal) {
    end = get_epoch_start(end_epoch);
  } else if (link.has_units()) {
    end = std::max(end, get_epoch_start(std::min(end_epoch, state.get_expiry_epoch(link))));
  }
  end = std::max({end, link.start, link.min_end});
  state.context.get_history().add_record(
      LinkRecord{link.start, end, terminal.user, link.node, reason});
  if (state.is_unrecovered(terminal, link)) state.defer_recovery(terminal.user, Deferral::definite);
  link.held = false;
  terminal.last_link_end = std::max(terminal.last_link_end, end);
  const bool is_lost = reason == LinkEndReason::no_signal || reason == LinkEndReason::map_timeout ||
                       reason == LinkEndReason::no_gateway;
  if (!is_lost) {
    // The review that the interruption has scheduled will not find this link.
    if (is_interrupted_since(state, link, terminal.last_review)) request_recovery(state, terminal);
    return;
  }
  add_lost_node(state, terminal, link.node);
  if (reason == LinkEndReason::no_signal) start_recovery(state, terminal);
  if (request_recovery(state, terminal)) terminal.mark_changed(Priority::urgent);
  ++state.counters.lost_link_count;
}

void drop_link(GroupState& state, Terminal& terminal, Link& link, LinkEndReason reason) {
  // The channel changes at the start of an epoch. Any other drop lets the epoch finish.
  const Epoch end_epoch = state.get_current_epoch() + (reason == LinkEndReason::no_signal ? 0 : 1);
  end_link(state, terminal, link, reason, end_epoch);
}

/// Returns why the terminal cannot hold `link`, or `none`.
LinkEndReason find_end_reason(GroupState& state, const Terminal& terminal, const Link& link) {
  if (!state.has_signal(terminal.user, link.node)) return LinkEndReason::no_signal;
  if (!terminal.is_active() || terminal.admission.phase == Phase::refused) {
    return LinkEndReason::released;
  }
  return state.get_node(link.node).end_reason;
}

void end_unusable_links(GroupState& state, Terminal& terminal) {
  for (Link& link : terminal.links) {
    if (!link.held) continue;
    const LinkEndReason reason = find_end_reason(state, terminal, link);
    if (reason != LinkEndReason::none) drop_link(state, terminal, link, reason);
  }
}

bool has_free_slot(const Terminal& terminal) {
  return std::ranges::count_if(terminal.links, &Link::held) < terminal.admission.terms.max_links;
}

enum class RetentionRank : std::uint8_t {
  standby,
  reserving_standby,
  failing_units,
  copy_or_partial_restore,
  previous_region_units,
  own_region_units
};

RetentionRank get_retention_rank(GroupState& state, const Terminal& terminal, const Link& link) {
  using enum RetentionRank;
  const bool is_own_region = link.grant.region == terminal.admission.region;
  if (!link.has_units()) return is_own_region && link.grant.cqi > 0 ? reserving_standby : standby;
  if (state.get_node(link.node).map_overdue || !is_decodable(state, link)) return failing_units;
  const bool is_partial_restore = link.grant.origin == GrantOrigin::restore &&
                                  get_rate_bps(link.grant) < terminal.admission.terms.min_rate_bps;
  if (link.grant.origin == GrantOrigin::protection || is_partial_restore)
    return copy_or_partial_restore;
  return is_own_region ? own_region_units : previous_region_units;
}

/// Returns the oldest link of the lowest rank. The terminal holds at least one link.
Link& select_link_to_evict(GroupState& state, Terminal& terminal) {
  return *std::ranges::min_element(terminal.links, {}, [&](const Link& link) {
    return std::tuple(!link.held, get_retention_rank(state, terminal, link), link.start);
  });
}

/// Only new units evict a link of the same rank; otherwise two such links would evict each other.
bool can_adopt(GroupState& state, Terminal& terminal, const Link& link, bool has_new_units) {
  if (has_free_slot(terminal)) return true;
  const RetentionRank rank = get_retention_rank(state, terminal, link);
  const RetentionRank evicted_rank =
      get_retention_rank(state, terminal, select_link_to_evict(state, terminal));
  return rank > evicted_rank || (has_new_units && rank == evicted_rank);
}

void try_adopt(GroupState& state, Terminal& terminal, Link& link, bool has_new_units) {
  if (!has_free_slot(terminal)) end_unusable_links(state, terminal);
  if (!can_adopt(state, terminal, link, has_new_units)) return;
  if (!has_free_slot(terminal)) {
    Link& evicted = select_link_to_evict(state, terminal);
    // The leader would otherwise not learn that these units have failed.
    const bool is_lost =
        evicted.has_units() && state.get_node(evicted.node).map_overdue && !state.is_congested();
    end_link(state, terminal, evicted,
             is_lost ? LinkEndReason::map_timeout : LinkEndReason::link_limit, link.start_epoch);
  }
  link.held = true;
  // A map that was sent early can have ended the slot's previous link after `start_epoch`.
  link.start = std::max(state.now, terminal.last_link_end);
  link.start_epoch = get_first_usable_epoch(link.start_epoch, link.start);
}

Link& find_or_add_link(GroupState& state, Terminal& terminal, AccessNodeId node) {
  const auto link = find_link(terminal, node);
  if (link != terminal.links.end()) return *link;
  state.get_node(node).users.insert(terminal.user);
  // Most users have two links, and doubling for a third would waste a quarter of the memory.
  terminal.links.reserve(std::max<std::size_t>(terminal.links.size() + 1, 2));
  return terminal.links.emplace_back(Link{.node = node});
}

void set_version(Link& link, const MapHeader& map, Grant grant, Term term, Time now) {
  link.grant = std::move(grant);
  link.version = map.epoch;
  link.term = term;
  link.sent = map.sent;
  link.received = now;
  link.start_epoch = get_first_usable_epoch(map.epoch, std::max(now, link.start));
  link.version_recorded = false;
  if (link.grant.origin == GrantOrigin::restore) return;
  link.planned_beam = link.grant.beam;
  link.planned_cqi =
      link.has_units() && link.grant.origin == GrantOrigin::plan ? link.grant.cqi : 0;
}

}  // namespace

void discard_grant(GroupState& state, const MapHeader& map, Grant grant, Term term) {
  if (grant.ranges.empty() || !state.has_signal(grant.user, map.node)) return;
  Link link{.node = map.node};
  set_version(link, map, std::move(grant), term, state.now);
  record_discarded_version(state, link);
}

void apply_grant(GroupState& state, const MapHeader& map, Grant grant, Term term) {
  Terminal& terminal = state.get_terminal(grant.user);
  terminal.admission.has_had_units |= !grant.ranges.empty();
  Link& link = find_or_add_link(state, terminal, map.node);
  if (map.epoch <= link.version) return discard_grant(state, map, std::move(grant), term);
  state.request_review(terminal.user, Priority::routine);

  const LinkEndReason end_reason = find_end_reason(state, terminal, link);
  if (link.held && end_reason != LinkEndReason::none) drop_link(state, terminal, link, end_reason);
  note_link_change(state, terminal, map.node);
  if (grant.origin != link.grant.origin && state.get_node(map.node).shortage) {
    state.get_node(map.node).unused_links.erase(terminal.user);
  }
  const bool had_units = link.has_units();
  const Epoch start_epoch = get_first_usable_epoch(map.epoch, state.now);
  if (link.held && had_units) {
    close_grant(state, link, start_epoch);
    link.min_end = get_epoch_start(start_epoch);
  }
  set_version(link, map, std::move(grant), term, state.now);
  auto& users_with_units = state.get_node(map.node).users_with_units;
  if (link.has_units() && !had_units) users_with_units.insert(terminal.user);
  if (!link.has_units() && had_units) users_with_units.erase(terminal.user);

  if (link.held) {
    if (had_units && !link.has_units()) record_version(state, link, start_epoch, start_epoch, true);
    return;
  }
  if (end_reason == LinkEndReason::no_signal) return;
  if (end_reason == LinkEndReason::none) {
    try_adopt(state, terminal, link, link.has_units() && !had_units);
  }
  if (!link.held && link.has_units()) record_discarded_version(state, link);
}

void remove_link(GroupState& state, Terminal& terminal, const MapHeader& map) {
  const auto link = find_link(terminal, map.node);
  if (link == terminal.links.end()) return;
  note_link_change(state, terminal, map.node);
  if (link->held && state.has_signal(terminal.user, map.node)) {
    end_link(state, terminal, *link, LinkEndReason::removed,
             get_first_usable_epoch(map.epoch, state.now));
  } else if (link->held) {
    drop_link(state, terminal, *link, LinkEndReason::no_signal);
  }
  NodeState& node = state.get_node(map.node);
  if (link->has_units()) node.users_with_units.erase(terminal.user);
  terminal.links.erase(link);
  node.users.erase(terminal.user);
  if (node.shortage) node.unused_links.erase(terminal.user);
  shrink_if_sparse(node.users);
  shrink_if_sparse(node.users_with_units);
  expire_removals(node, state.now);
  node.removals.emplace_back(state.now, terminal.user);
  state.request_review(terminal.user, Priority::routine);
}

void record_lapses(GroupState& state, Terminal& terminal) {
  for (Link& link : terminal.links) {
    if (link.held && link.has_units()) apply_lapses(state, link);
  }
}

void adopt_waiting_link(GroupState& state, Terminal& terminal, const MapHeader& map) {
  const auto link = find_link(terminal, map.node);
  if (link == terminal.links.end() || link->held ||
      find_end_reason(state, terminal, *link) != LinkEndReason::none) {
    return;
  }
  link->received = state.now;
  link->start_epoch = get_first_usable_epoch(map.epoch, state.now);
  try_adopt(state, terminal, *link, false);
  state.request_review(terminal.user, Priority::routine);
}

void drop_unusable_links(GroupState& state, Terminal& terminal) {
  end_unusable_links(state, terminal);
  std::erase_if(terminal.links,
                [&](const Link& link) { return !state.get_node(link.node).has_session; });
}

void start_recovery(GroupState& state, Terminal& terminal) {
  terminal.recovery_epoch = state.get_current_epoch() + 1;
  terminal.had_recovery_grant = false;
  terminal.recovery_time = state.now;
  state.clear_deferral(terminal.user);
  if (state.tunables.restore_leases && std::ranges::any_of(terminal.links, &Link::held)) return;
  terminal.reports_recovery = true;
  terminal.mark_changed(Priority::routine);
}

bool has_announcing_link(GroupState& state, const Terminal& terminal) {
  return std::ranges::any_of(terminal.links, [&](const Link& link) {
    return link.held && state.get_node(link.node).is_announcing();
  });
}

bool has_restorable_link(GroupState& state, const Terminal& terminal) {
  return state.tunables.restore_leases && has_announcing_link(state, terminal);
}

void report_silent_links(GroupState& state, Terminal& terminal) {
  for (const Link& link : terminal.links) {
    if (link.held && !state.get_node(link.node).is_announcing()) {
      add_lost_node(state, terminal, link.node);
    }
  }
  terminal.reports_recovery = true;
}

void recover_interrupted_links(GroupState& state, Terminal& terminal) {
  const Time previous_review = std::exchange(terminal.last_review, state.now);
  for (const Link& link : terminal.links) {
    if (link.held && is_interrupted_since(state, link, previous_review)) {
      request_recovery(state, terminal);
    }
  }
}

void expire_removals(NodeState& node, Time now) {
  const auto is_recent = [&](const auto& removal) {
    return now - removal.first < cut_detection_time;
  };
  node.removals.erase(node.removals.begin(), std::ranges::find_if(node.removals, is_recent));
  if (node.removals.empty()) node.removals.shrink_to_fit();
}

void recover_removed_links(GroupState& state, NodeState& node) {
  expire_removals(node, state.now);
  for (const auto& [time, user] : std::exchange(node.removals, {})) {
    request_recovery(state, state.get_terminal(user));
    state.request_review(user, Priority::routine);
  }
}

void register_waiting_links(GroupState& state, Terminal& terminal) {
  for (const Link& link : terminal.links) {
    if (!link.held && can_adopt(state, terminal, link, false) &&
        find_end_reason(state, terminal, link) == LinkEndReason::none) {
      NodeState& node = state.get_node(link.node);
      if (link.has_units() && link.version_recorded &&
          node.renewed_epoch > state.get_current_epoch()) {
        adopt_waiting_link(state, terminal,
                           {link.node, std::max(node.renewed_epoch, link.version)});
      } else {
        node.waiting_users.insert(terminal.user);
      }
    }
  }
}

void record_open_links(GroupState& state, Terminal& terminal) {
  // Recording marks a version as recorded, so it works on a copy.
  for (Link link : terminal.links) {
    if (!link.held) continue;
    close_grant(state, link, std::numeric_limits<Epoch>::max());
    state.context.get_history().add_record(
        LinkRecord{.start = link.start, .user = terminal.user, .access_node = link.node});
  }
}

void review_active_users(GroupState& state, const NodeState& node) {
  for (const UserId user : node.users_with_units) {
    const Terminal& terminal = state.get_terminal(user);
    if (terminal.admission.terms.min_rate_bps > 0 ||
        (state.expects_lateness(node) && terminal.last_review >= node.alert_time)) {
      state.request_review(user, Priority::urgent);
    }
  }
  if (state.expects_lateness(node)) return;
  for (const UserId user : node.users) {
    const Terminal& terminal = state.get_terminal(user);
    if (terminal.demand_bps > 0 || node.users_with_units.contains(user) ||
        state.now < terminal.demand_change_time + recent_demand_duration) {
      state.request_review(user, Priority::urgent);
    }
  }
}

}  // namespace skylease::terminal
