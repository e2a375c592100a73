#include "terminal/link_table.hpp"

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <boost/range/adaptor/indirected.hpp>
#include <memory>
#include <utility>

#include "core/hash_tables.hpp"
#include "core/timing.hpp"
#include "radio/link_budget.hpp"

namespace skylease::terminal {
namespace {

/// A link that a map removes ends this long after the node sent that map.
constexpr Duration max_radio_delay = 5ms;

auto find_link(Terminal& terminal, AccessNodeId node) {
  return std::ranges::find(terminal.links, node, &Link::node);
}

/// Frees the heap storage of `links` if they fit inline, which `small_vector` never does itself.
void shrink_links(Links& links) {
  if (links.capacity() <= Links::static_capacity || links.size() > Links::static_capacity) return;
  Links previous = std::move(links);
  std::destroy_at(&links);
  std::construct_at(&links, std::move_iterator(previous.begin()),
                    std::move_iterator(previous.end()));
}

bool has_free_slot(const Terminal& terminal) {
  const AdmissionState& admission = terminal.admission;
  // A restart can have lost the acknowledgement of a lower link limit.
  const ServiceTerms& possible_terms =
      admission.may_be_admitted ? admission.get_requested_terms() : admission.terms;
  return std::ranges::count_if(terminal.links, &Link::held) <
         std::min(
             {admission.terms.max_links, possible_terms.max_links, admission.replaced_max_links});
}

/// True if `grant` has units that a minimum of `min_rate_bps` can need, beyond its floor.
bool has_unretained_units(const Grant& grant, std::uint32_t min_rate_bps) {
  if (min_rate_bps == 0 || grant.cqi == 0) return false;
  const int floor_units = grant.floor.kind == FloorKind::copy ? 0 : grant.floor.unit_count;
  return floor_units <
         std::min(count_units(grant), get_beam_units(min_rate_bps, grant.cqi, grant.bandwidth));
}

void set_version(Link& link, const MapHeader& map, Grant grant, Term term, Time now) {
  link.grant = std::move(grant);
  link.version = map.epoch;
  link.term = term;
  link.sent = map.sent;
  link.received = now;
  link.start_epoch = get_first_usable_epoch(map.epoch, std::max(now, link.start));
  link.version_recorded = false;
}

}  // namespace

/// Ends a held link, whose units are usable until `end_epoch`.
void LinkTable::end_link(Terminal& terminal, Link& link, LinkEndReason reason, Epoch end_epoch) {
  recorder_.close_grant(link, end_epoch);
  Time end = clock_.get_time();
  if (reason == LinkEndReason::no_signal) {
    end = get_epoch_start(end_epoch);
  } else if (link.has_units()) {
    end = std::max(end, get_epoch_start(std::min(end_epoch, nodes_.get_expiry_epoch(link))));
  }
  end = std::max({end, link.start, link.min_end});
  recorder_.record_link({link.start, end, terminal.user, link.node, reason});
  link.held = false;
  terminal.last_link_end = std::max(terminal.last_link_end, end);
  recoveries_.handle_link_end(terminal, link, reason);
}

void LinkTable::drop_link(Terminal& terminal, Link& link, LinkEndReason reason) {
  // The channel changes at the start of an epoch. Any other drop lets the epoch finish.
  const Epoch end_epoch = clock_.get_current_epoch() + (reason == LinkEndReason::no_signal ? 0 : 1);
  end_link(terminal, link, reason, end_epoch);
}

/// Returns why the terminal cannot hold `link`, or `none`.
LinkEndReason LinkTable::find_end_reason(const Terminal& terminal, const Link& link) const {
  if (!radio_.has_signal(terminal.user, link.node, clock_.get_current_epoch()))
    return LinkEndReason::no_signal;
  if (!terminal.is_active() || terminal.admission.phase == Phase::refused) {
    return LinkEndReason::released;
  }
  return nodes_.get_node(link.node).end_reason;
}

void LinkTable::end_unusable_links(Terminal& terminal) {
  for (Link& link : terminal.links) {
    if (!link.held) continue;
    const LinkEndReason reason = find_end_reason(terminal, link);
    if (reason != LinkEndReason::none) drop_link(terminal, link, reason);
  }
}

LinkTable::LinkClass LinkTable::classify_link(const Terminal& terminal, const Link& link) const {
  using enum LinkClass;
  const Grant& grant = link.grant;
  const bool is_own_region = grant.region == terminal.admission.region;
  const NodeState& node = nodes_.get_node(link.node);
  if (!link.has_units() && !is_running(node) && !congestion_.is_worth_awaiting(node))
    return silent_standby;
  if (!link.has_units() && grant.origin == GrantOrigin::restore && grant.cqi > 0 &&
      !node.map_overdue)
    return claimed_share;
  if (!link.has_units()) return is_own_region && grant.cqi > 0 ? reserving_standby : standby;
  const Epoch working_epochs = count_working_epochs(radio_, terminal.user, link.node,
                                                    grant.get_floor(), clock_.get_current_epoch());
  if (node.map_overdue || node.keeps_pausing || working_epochs == 0) return failing_units;
  if (grant.origin == GrantOrigin::protection) return copy;
  if (grant.floor.unit_count > 0)
    return working_epochs < claim_lead_epochs && !grant.floor.contended ? expiring_floor : floor;
  return is_own_region ? own_region_units : previous_region_units;
}

LinkTable::RetentionRank LinkTable::get_retention_rank(const Terminal& terminal,
                                                       const Link& link) const {
  const Grant& grant = link.grant;
  const std::uint32_t floor_bps =
      grant.floor.unit_count * get_unit_rate_bps(grant.cqi, grant.bandwidth);
  return {classify_link(terminal, link), std::min(floor_bps, terminal.admission.terms.min_rate_bps),
          grant.origin != GrantOrigin::restore};
}

/// Returns the oldest link of the lowest rank. The terminal holds at least one link.
Link& LinkTable::select_link_to_evict(Terminal& terminal) {
  return *std::ranges::min_element(terminal.links, {}, [&](const Link& link) {
    return std::tuple(!link.held, get_retention_rank(terminal, link), link.start);
  });
}

/// Only new units evict a link of the same rank; otherwise two such links would evict each other.
/// A link that the minimum depends on is never evicted. Its floor is released first.
bool LinkTable::can_adopt(Terminal& terminal, const Link& link, bool has_new_units) {
  if (has_free_slot(terminal)) return true;
  const RetentionRank rank = get_retention_rank(terminal, link);
  const Link& evicted = select_link_to_evict(terminal);
  const RetentionRank evicted_rank = get_retention_rank(terminal, evicted);
  if (rank < evicted_rank || (rank == evicted_rank && !has_new_units)) return false;

  const std::uint32_t min_rate_bps = terminal.admission.terms.min_rate_bps;
  const auto get_working_bps = [&](const Link& other) -> std::uint64_t {
    const LinkClass link_class = classify_link(terminal, other);
    const std::uint64_t link_bps = get_rate_bps(other.grant);
    // A copy duplicates the other links' traffic, so it serves only if it is whole.
    const bool is_partial_copy = link_class == LinkClass::copy && link_bps < min_rate_bps;
    return link_class > LinkClass::failing_units && !is_partial_copy ? link_bps : 0;
  };
  std::uint64_t rate_bps = 0;
  for (const Link& other : terminal.links) rate_bps += other.held ? get_working_bps(other) : 0;
  if (rate_bps >= min_rate_bps) return rate_bps - get_working_bps(evicted) >= min_rate_bps;
  // A floor that is predicted to fail can still work, so only a whole replacement evicts it.
  for (const Link& other : terminal.links) rate_bps += other.held ? 0 : get_working_bps(other);
  const Floor floor = evicted.grant.get_floor();
  const NodeState& node = nodes_.get_node(evicted.node);
  return rate_bps >= min_rate_bps || floor.is_empty() ||
         (node.map_overdue && node.renewed_epoch < clock_.get_current_epoch() &&
          nodes_.get_expiry_epoch(evicted) <= clock_.get_current_epoch() + 1) ||
         radio_.get_cqi(terminal.user, evicted.node, to_beam_mask(floor.beam),
                        clock_.get_current_epoch()) < floor.cqi;
}

void LinkTable::try_adopt(Terminal& terminal, Link& link, bool has_new_units) {
  if (!has_free_slot(terminal)) end_unusable_links(terminal);
  if (!can_adopt(terminal, link, has_new_units)) return;
  if (!has_free_slot(terminal)) {
    Link& evicted = select_link_to_evict(terminal);
    // The leader would otherwise not learn that these units have failed.
    const bool is_lost = evicted.has_units() && nodes_.get_node(evicted.node).map_overdue &&
                         !congestion_.is_congested();
    // `can_adopt` judges the next epoch, also at the very start of the current one.
    if (evicted.has_units())
      link.start_epoch = std::max(link.start_epoch, clock_.get_current_epoch() + 1);
    end_link(terminal, evicted, is_lost ? LinkEndReason::map_timeout : LinkEndReason::link_limit,
             link.start_epoch);
    note_removal(terminal, evicted);
  }
  link.held = true;
  // A map that was sent early can have ended the slot's previous link after `start_epoch`.
  link.start = std::max(clock_.get_time(), terminal.last_link_end);
  link.start_epoch = get_first_usable_epoch(link.start_epoch, link.start);
}

Link& LinkTable::find_or_add_link(Terminal& terminal, AccessNodeId node) {
  const auto link = find_link(terminal, node);
  if (link != terminal.links.end()) return *link;
  nodes_.get_node(node).users.insert(terminal.user);
  terminal.links.reserve(terminal.links.size() + 1);
  return terminal.links.emplace_back(Link{.node = node});
}

void LinkTable::discard_grant(const MapHeader& map, Grant grant, Term term) {
  if (grant.ranges.empty() || !radio_.has_signal(grant.user, map.node, clock_.get_current_epoch()))
    return;
  Link link{.node = map.node};
  set_version(link, map, std::move(grant), term, clock_.get_time());
  recorder_.record_discarded_version(link);
}

void LinkTable::apply_grant(const MapHeader& map, Grant grant, Term term) {
  Terminal& terminal = terminals_.get_terminal(grant.user);
  Link& link = find_or_add_link(terminal, map.node);
  if (map.epoch <= link.version) return discard_grant(map, std::move(grant), term);
  reviews_.request_review(terminal.user, Priority::routine);

  if (grant.floor.preempted) reviews_.note_preemption(terminal.user, map.epoch);
  if (has_unretained_units(grant, terminal.admission.terms.min_rate_bps))
    reviews_.note_unretained_units(terminal.user);
  recorder_.record_discarded_renewal(terminal, link, map.epoch);
  const LinkEndReason end_reason = find_end_reason(terminal, link);
  if (link.held && end_reason != LinkEndReason::none) drop_link(terminal, link, end_reason);
  const bool had_units = link.has_units();
  const Epoch start_epoch = get_first_usable_epoch(map.epoch, clock_.get_time());
  if (link.held && had_units) {
    recorder_.close_grant(link, start_epoch);
    recoveries_.handle_grant_end(terminal, link);
    link.min_end = get_epoch_start(start_epoch);
  }
  set_version(link, map, std::move(grant), term, clock_.get_time());
  auto& users_with_units = nodes_.get_node(map.node).users_with_units;
  if (link.has_units() && !had_units) users_with_units.insert(terminal.user);
  if (!link.has_units() && had_units) users_with_units.erase(terminal.user);

  if (link.held) {
    if (had_units && !link.has_units())
      recorder_.record_version(link, start_epoch, start_epoch, true);
    if (had_units && terminal.admission.terms.min_rate_bps > 0) register_waiting_links(terminal);
    return;
  }
  if (end_reason == LinkEndReason::no_signal) return;
  if (end_reason == LinkEndReason::none) {
    try_adopt(terminal, link, link.has_units() && !had_units);
  }
  if (!link.held && link.has_units()) recorder_.record_discarded_version(link);
}

void LinkTable::remove_link(Terminal& terminal, const MapHeader& map) {
  const auto link = find_link(terminal, map.node);
  if (link == terminal.links.end()) return;
  recorder_.record_discarded_renewal(terminal, *link, map.epoch);
  const bool was_held = link->held;
  if (link->held && radio_.has_signal(terminal.user, map.node, clock_.get_current_epoch())) {
    end_link(terminal, *link, LinkEndReason::removed,
             get_first_usable_epoch(map.epoch, clock_.get_time()));
  } else if (link->held) {
    drop_link(terminal, *link, LinkEndReason::no_signal);
  }
  if (was_held) note_removal(terminal, *link);
  NodeState& node = nodes_.get_node(map.node);
  if (link->has_units()) node.users_with_units.erase(terminal.user);
  terminal.links.erase(link);
  shrink_links(terminal.links);
  node.users.erase(terminal.user);
  shrink_if_sparse(node.users);
  shrink_if_sparse(node.users_with_units);
  if (terminal.admission.terms.min_rate_bps > 0) register_waiting_links(terminal);
  reviews_.request_review(terminal.user, Priority::routine);
  reviews_.schedule_link_check(terminal, clock_.get_time());
}

void LinkTable::adopt_waiting_link(Terminal& terminal, AccessNodeId node) {
  const auto link = find_link(terminal, node);
  if (link == terminal.links.end() || link->held ||
      find_end_reason(terminal, *link) != LinkEndReason::none) {
    return;
  }
  link->received = clock_.get_time();
  // A map that was sent early also shows that the version holds until its epoch.
  link->start_epoch = get_first_usable_epoch(link->version, clock_.get_time());
  try_adopt(terminal, *link, false);
  reviews_.request_review(terminal.user, Priority::routine);
}

void LinkTable::drop_unusable_links(Terminal& terminal) {
  end_unusable_links(terminal);
  const auto is_closed = [&](const Link& link) { return !nodes_.get_node(link.node).has_session; };
  for (Link& link : terminal.links) {
    if (is_closed(link))
      recorder_.record_discarded_renewal(terminal, link, clock_.get_current_epoch());
  }
  const auto closed_links = std::ranges::remove_if(terminal.links, is_closed);
  if (closed_links.empty()) return;
  terminal.links.erase(closed_links.begin(), closed_links.end());
  shrink_links(terminal.links);
}

void LinkTable::drop_silent_links(Terminal& terminal) {
  for (Link& link : terminal.links) {
    NodeState& node = nodes_.get_node(link.node);
    if (!link.held || !node.is_serving() || !is_covered_by_recovery(terminal, node)) continue;
    drop_link(terminal, link, LinkEndReason::map_timeout);
    node.waiting_users.insert(terminal.user);
  }
}

void LinkTable::drop_excess_links(Terminal& terminal) {
  while (std::ranges::count_if(terminal.links, &Link::held) > terminal.admission.terms.max_links) {
    Link& evicted = select_link_to_evict(terminal);
    if (evicted.has_units() && clock_.get_current_epoch() + 1 < terminal.admission.link_limit_epoch)
      return;
    drop_link(terminal, evicted, LinkEndReason::link_limit);
    note_removal(terminal, evicted);
  }
}

void LinkTable::note_removal(const Terminal& terminal, const Link& link) {
  NodeState& node = nodes_.get_node(link.node);
  expire_removals(node, clock_.get_time());
  // A link that started during an interruption of its node has not dropped.
  if (node.contact_time != initial_time && link.start > node.contact_time + max_drop_detection_time)
    return;
  node.removals.emplace_back(terminal.last_link_end, terminal.user);
}

void LinkTable::recover_removed_links(NodeState& node) {
  expire_removals(node, clock_.get_time());
  for (const auto& [time, user] : std::exchange(node.removals, {})) {
    if (time <= node.contact_time + max_radio_delay) continue;
    recoveries_.request_recovery(terminals_.get_terminal(user));
    reviews_.request_review(user, Priority::routine);
  }
}

void LinkTable::recover_waiting_users(AccessNodeId node_id) {
  NodeState& node = nodes_.get_node(node_id);
  const auto recover_user = [&](Terminal& terminal) {
    const auto has_working_units = [&](const Link& link) {
      return link.held && link.has_units() && link.start_epoch <= clock_.get_current_epoch() &&
             classify_link(terminal, link) > LinkClass::failing_units;
    };
    if (std::ranges::any_of(terminal.links, has_working_units)) return;
    // The interruption can have voided the only unit of a recent recovery.
    if (terminal.get_required_rate_bps() == 0 &&
        clock_.get_time() >= terminal.recovery_time + restore_deadline)
      return recoveries_.add_idle_drop(terminal.user, node.contact_time);
    recoveries_.start_recovery(terminal);
    reviews_.request_review(terminal.user, Priority::urgent);
  };
  terminals_.visit_terminals(node.users, [&](Terminal& terminal) {
    const Link* link = terminal.find_link(node_id);
    if (link && link->held && link->start <= node.contact_time + epoch_duration)
      recover_user(terminal);
  });
  for (const auto& [time, user] : node.removals) {
    if (time > node.contact_time) recover_user(terminals_.get_terminal(user));
  }
}

void LinkTable::register_waiting_links(Terminal& terminal) {
  boost::container::small_vector<const Link*, max_links_per_user> waiting_links;
  for (const Link& link : terminal.links) {
    if (!link.held) waiting_links.push_back(&link);
  }
  // The first floor that is adopted cannot be evicted, so a free slot must go to the best one.
  std::ranges::stable_sort(waiting_links, std::greater{}, [&](const Link* link) {
    return std::pair(get_retention_rank(terminal, *link),
                     -nodes_.get_node(link->node).resumption_time);
  });
  for (const Link& link : waiting_links | boost::adaptors::indirected) {
    if (can_adopt(terminal, link, false) &&
        find_end_reason(terminal, link) == LinkEndReason::none) {
      NodeState& node = nodes_.get_node(link.node);
      if (link.has_units() && link.version_recorded &&
          nodes_.get_expiry_epoch(link) > clock_.get_current_epoch() + 1) {
        adopt_waiting_link(terminal, link.node);
      } else {
        node.waiting_users.insert(terminal.user);
      }
    }
  }
}

void LinkTable::review_active_users(const NodeState& node) {
  for (const UserId user : node.users_with_units) {
    const Terminal& terminal = terminals_.get_terminal(user);
    if (terminal.admission.terms.min_rate_bps > 0 ||
        (congestion_.expects_lateness(node) && terminal.last_review >= node.alert_time)) {
      reviews_.request_review(user, Priority::urgent);
    }
  }
  if (congestion_.expects_lateness(node)) return;
  terminals_.visit_demands(node.users, [&](const Terminal& terminal) {
    if (terminal.demand_bps > 0 || node.users_with_units.contains(terminal.user) ||
        clock_.get_time() < terminal.demand_change_time + recent_demand_duration) {
      reviews_.request_review(terminal.user, Priority::urgent);
    }
  });
}

void expire_removals(NodeState& node, Time now) {
  const auto is_recent = [&](const auto& removal) {
    return now - removal.first < cut_detection_time;
  };
  node.removals.erase(node.removals.begin(), std::ranges::find_if(node.removals, is_recent));
  if (node.removals.empty()) node.removals.shrink_to_fit();
}

}  // namespace skylease::terminal
