// A planning pass: turns the allocation of each queued user into lease changes.
#include "core/timing.hpp"
#include "core/work.hpp"
#include "radio/link_budget.hpp"
#include "scheduler/planner.hpp"

namespace skylease::scheduler {
namespace {

constexpr std::uint32_t users_per_deadline_check = 256;
constexpr std::size_t prefetch_distance = 4;
constexpr int max_unmet_reservation_count = 3;
/// The next epoch opens a session, and the fence and the lease report take one round trip each.
constexpr Epoch session_setup_epochs = 7;
/// By this age, a reservation on a working node is confirmed even if a datagram was reordered.
constexpr Epoch reservation_replan_epochs =
    (unresponsive_timeout + max_reorder_delay) / epoch_duration + 1;
/// The reservation's own plan can be the first to show that a node is unresponsive.
constexpr Epoch unreachable_node_wait_epochs =
    unresponsive_timeout / epoch_duration + 1 + session_setup_epochs;
static_assert((reservation_timeout_epochs - unreachable_node_wait_epochs - 1) * epoch_duration >
              max_round_trip);

bool is_served(const UserState& user) {
  return std::ranges::any_of(user.links, &PlannedLink::carries_traffic);
}

bool has_unconfirmed_floor(const PlannedLink& link) {
  return link.unconfirmed && link.carries_minimum();
}

/// A new leader learns of a fade from the user's report, and of its floor from an access node. A
/// plan without those would replace a working grant by a failing one, or hold the floor twice.
bool awaits_inherited_state(const UserState& user, Epoch epoch) {
  if (!user.inherited || !user.has_minimum() || user.underserved || !user.avoided_nodes.empty()) {
    return false;
  }

  return epoch < user.last_move_epoch + inherited_state_timeout_epochs &&
         (user.report_version == 0 ||
          std::ranges::none_of(user.links, &PlannedLink::carries_minimum));
}

/// True if the leases of the previous leader serve the user, so that its first review can wait for
/// the task that computes its view.
bool has_inherited_service(const UserState& user) {
  return user.inherited && !user.underserved && !user.is_watched && user.avoided_nodes.empty() &&
         !user.links.empty() && (user.get_offered_rate_bps() == 0 || is_served(user));
}

/// The ledger's position of a moving user is out of date. A minimum that has never been served can
/// have been refused with `commit_timeout`.
bool awaits_first_report(const UserState& user) {
  const auto is_tentative = [](const PlannedLink& link) { return link.lease.tentative; };
  return user.report_version == 0 &&
         (user.moving || (user.has_minimum() && std::ranges::all_of(user.links, is_tentative)));
}

}  // namespace

/// Each stage follows a pointer that the previous one has loaded.
[[gnu::always_inline]] inline void Planner::prefetch_queue(const UserQueue& queue) const {
  if (queue.size() <= 3 * prefetch_distance) return;
  prefetch_object(users_[queue[3 * prefetch_distance]]);
  reviews_.prefetch_review(queue[3 * prefetch_distance]);
  link_expiries_.prefetch_review(queue[3 * prefetch_distance]);
  const TileTable* next_tile = users_[queue[2 * prefetch_distance]].tile_table;
  if (next_tile) prefetch_object(*next_tile);
  const TileTable* tile = users_[queue[prefetch_distance]].tile_table;
  if (tile && tile != users_[queue[prefetch_distance - 1]].tile_table) tile->prefetch_passes();
}

PassResult Planner::run_pass(const std::function<bool()>& is_past_deadline,
                             Priority lowest_priority, std::size_t max_review_count) {
  result_ = {.pass = result_.pass + 1};
  queue_users_of_changed_nodes();
  queue_blocking_minimums();
  if (lowest_priority == Priority::review) queue_expiring_reviews(max_review_count);
  for (std::uint32_t priority = 0; priority <= to_index(lowest_priority); ++priority) {
    for (auto& queue = queues_[priority]; !queue.empty();) {
      prefetch_queue(queue);
      const UserIndex index = queue.pop_front();
      if (priority == to_index(Priority::review) && checked_review_count_ > 0)
        --checked_review_count_;
      if (to_index(users_[index].queued_priority) != priority) continue;
      users_[index].queued_priority = Priority::none;
      const std::uint64_t computation_count = views_.get_computation_count();
      if (const int delay = plan_user(index); delay > 0) reviews_.set_review(index, epoch_ + delay);
      if (users_[index].is_watched) result_.watched_users.push_back(users_[index].id);
      users_[index].is_watched = false;
      const bool is_last_review =
          priority == to_index(Priority::review) && ++result_.review_count >= max_review_count;
      const bool checks_deadline = ++result_.planned_count % users_per_deadline_check == 0 ||
                                   views_.get_computation_count() > computation_count;
      if ((checks_deadline && is_past_deadline()) || is_last_review) {
        result_.interrupted_priority = to_id<Priority>(priority);
        return result_;
      }
    }
  }
  return result_;
}

/// The user's leases stay until it reports. One that cannot report, as in a tunnel, must not keep a
/// node from draining or hold an unused floor.
int Planner::plan_unreported_user(UserState& user) {
  PlannedLinks links;
  std::ranges::copy_if(user.links, std::back_inserter(links),
                       [&](const PlannedLink& link) { return !get_node(link.node).draining; });
  if (links.size() == user.links.size()) return 0;
  if (epoch_ < user.last_move_epoch + unreported_timeout_epochs) return retry_epochs;
  replace_links(user, links);
  return 0;
}

int Planner::plan_user(UserIndex index) {
  charge_work(Work::planned_user);
  UserState& user = users_[index];
  if (user.phase == UserPhase::reserved) return 0;
  if (user.last_move_epoch < first_epoch_) {
    user.last_move_epoch = first_epoch_;
    user.last_search_epoch = static_cast<std::uint32_t>(first_epoch_);
  }
  if (awaits_first_report(user)) return plan_unreported_user(user);
  if (fast_path_.try_change_cap(user)) return 0;
  if (epoch_ < first_epoch_ + inherited_state_timeout_epochs && has_inherited_service(user) &&
      !user.tile_table->has_view(epoch_) && !user.tile_table->request_view(views_, epoch_)) {
    return 1;
  }
  user.tile_table->update_view(views_, epoch_);
  for (const PlannedLink& link : user.links) user.tile_table->include_satellite(views_, link.node);
  const bool may_move =
      (joint_allocator_.accepts_user(user) && !user.inherited) || is_dwell_over(user);
  if (!fast_path_.try_plan_user(user, may_move, epoch_, result_.pass)) {
    const int delay = plan_with_allocator(index);
    if (std::exchange(user.tile_table->get_sampling().is_exhausted, false) ||
        (user.phase == UserPhase::reserving && user.unmet_count > 0))
      mark_nearby_satellites(*user.tile_table);
    return delay;
  }
  user.inherited = false;
  return choose_review_delay(user, fast_path_.get_validity());
}

int Planner::plan_with_allocator(UserIndex index) {
  UserState& user = users_[index];
  user.first_set_epoch = static_cast<std::uint32_t>(epoch_);
  for (PlannedLink& link : user.links) link.unconfirmed = !get_node(link.node).is_confirmed(link);

  if (user.phase == UserPhase::reserving) {
    plan_reservation(user);
    return 1;
  }

  if (awaits_inherited_state(user, epoch_)) return 1;
  if (user.has_minimum() && user.has_recent_adoption) {
    const auto age_epochs = static_cast<std::uint16_t>(epoch_ - user.adoption_epoch);
    if (age_epochs < adoption_review_epochs) return adoption_review_epochs - age_epochs;
    user.has_recent_adoption = false;
  }
  user.inherited = false;
  // An access node can fail before its first map, so that the terminal never reports it as lost.
  for (const PlannedLink& link : user.links) {
    if (user.underserved && (link.carries_traffic() || user.links.size() == 1) &&
        (get_node(link.node).status == NodeStatus::unresponsive ||
         finder_.is_unreachable(user, link.node))) {
      avoid_node(user, link.node);
    }
  }

  if (const std::optional<int> delay = plan_jointly(user)) return *delay;

  // Most changes fit the links that the user has, which are a tenth of the beams in view.
  std::span<Candidate> candidates;
  Allocation allocation{.robust = false};
  if (!user.links.empty() && !user.underserved) {
    candidates = finder_.find_candidates(user, SearchScope::linked_nodes, epoch_);
    allocation = allocate_links(user, candidates, nodes_, policy_, tunables_, epoch_);
  }
  if (!allocation.robust || is_search_worthwhile(user, allocation)) {
    candidates = finder_.find_candidates(user, SearchScope::all_nodes, epoch_);
    // A leader that reaches no access node can improve nothing, and must not dismantle what works.
    if (!candidates.empty() && std::ranges::none_of(candidates, &Candidate::responsive)) {
      return retry_epochs;
    }
    allocation = allocate_links(user, candidates, nodes_, policy_, tunables_, epoch_);
    user.last_search_epoch = epoch_;
  }
  user.underserved = user.blocks_minimum = false;
  if (allocation.uses_backup_cell) {
    backup_cell_users_.insert(index);
  } else {
    backup_cell_users_.erase(index);
  }
  if (!allocation.minimum_met) queue_backup_cell_users(candidates);
  if (is_large_minimum(user, candidates)) {
    large_minimums_.insert(index);
  } else {
    large_minimums_.erase(index);
    if (allocation.lacks_room) record_full_beams(user, candidates);
  }
  mark_unconfirmed_links(user, allocation.links);
  const bool in_handover = keep_links_until_confirmed(user, candidates, allocation.links);
  replace_links(user, allocation.links);
  return choose_review_delay(user, allocation.validity, in_handover);
}

std::optional<int> Planner::plan_jointly(UserState& user) {
  if (!joint_allocator_.accepts_user(user)) return std::nullopt;
  auto candidates = finder_.find_candidates(user, SearchScope::linked_nodes, epoch_);
  std::optional<JointAllocation> allocation = joint_allocator_.allocate_links(user, candidates);
  if (!allocation || allocation->links.size() < user.links.size() ||
      user.get_search_age(epoch_) >= allocation->search_epochs) {
    candidates = finder_.find_candidates(user, SearchScope::all_nodes, epoch_);
    allocation = joint_allocator_.allocate_links(user, candidates);
    if (!allocation) return std::nullopt;
    user.last_search_epoch = epoch_ - (allocation->awaits_new_link ? tunables_.dwell_epochs : 0);
  }
  PlannedLinks links = allocation->links;
  mark_unconfirmed_links(user, links);
  const bool in_handover = keep_links_until_confirmed(user, candidates, links);
  replace_links(user, links);
  joint_allocator_.record_split(user, *allocation);
  const bool is_unfinished = in_handover || allocation->awaits_new_link;
  const int delay = choose_review_delay(user, allocation->validity, is_unfinished);
  return is_unfinished ? delay : std::min(delay, allocation->review_epochs);
}

bool Planner::is_search_worthwhile(const UserState& user, const Allocation& allocation) const {
  if (user.blocks_minimum || (allocation.uses_backup_cell && is_dwell_over(user))) return true;
  if (user.get_offered_rate_bps() == 0 || (allocation.uncontended && policy_.follows_load))
    return false;
  return !is_served(user) || is_dwell_over(user);
}

bool Planner::is_dwell_over(const UserState& user) const {
  return std::min(user.get_search_age(epoch_), epoch_ - user.last_move_epoch) >=
         tunables_.dwell_epochs;
}

void Planner::plan_reservation(UserState& user) {
  const auto finish_reservation = [&](UserEvent::Kind kind) {
    user.phase = UserPhase::reserved;
    result_.events.push_back({user.id, kind});
  };
  // A link is missing if its access node was disconnected since the reservation was planned.
  const bool complete = !user.links.empty() && user.links.size() == user.reserved_link_count;
  if (complete && std::ranges::none_of(user.links, &PlannedLink::unconfirmed)) {
    if (user.links.size() > 1) return finish_reservation(UserEvent::Kind::reserved);
    return finish_reservation(user.terms.require_protection
                                  ? UserEvent::Kind::reservation_failed
                                  : UserEvent::Kind::reserved_unprotected);
  }
  if (user.unmet_count >= max_unmet_reservation_count)
    return finish_reservation(UserEvent::Kind::reservation_failed);
  if (epoch_ >= user.last_move_epoch + reservation_timeout_epochs)
    return finish_reservation(UserEvent::Kind::reservation_expired);
  const bool awaits_replies = complete && std::ranges::all_of(user.links, [&](const auto& link) {
                                return get_node(link.node).status == NodeStatus::responsive;
                              });
  // A new plan would wait behind the same late datagram, and lose the confirmations of this one.
  if (awaits_replies || (complete && user.get_search_age(epoch_) < reservation_replan_epochs))
    return;
  const auto candidates = finder_.find_candidates(user, SearchScope::all_nodes, epoch_);
  if (candidates.empty() && !has_unreachable_node(*user.tile_table))
    return finish_reservation(UserEvent::Kind::reservation_failed);
  if (std::ranges::none_of(candidates, &Candidate::responsive)) return;

  Allocation allocation = allocate_links(user, candidates, nodes_, policy_, tunables_, epoch_);
  // The leader has no sessions over an area without users, and a node that changes its gateway is
  // briefly unresponsive. Further rejections by the remaining nodes would show no lack of capacity.
  if ((!allocation.minimum_met || allocation.links.size() < 2 || user.unmet_count > 0) &&
      epoch_ < user.last_move_epoch + unreachable_node_wait_epochs &&
      has_unreachable_node(*user.tile_table)) {
    return;
  }
  if (!allocation.minimum_met) return finish_reservation(UserEvent::Kind::reservation_failed);
  include_preferred_beam(user, candidates, allocation);
  mark_unconfirmed_links(user, allocation.links);
  replace_links(user, allocation.links);
  user.reserved_link_count = user.links.size();
  user.last_search_epoch = epoch_;
}

void Planner::include_preferred_beam(const UserState& user, std::span<const Candidate> candidates,
                                     Allocation& allocation) const {
  const auto preferred = preferred_beams_.find(user.id);
  if (preferred == preferred_beams_.end()) return;
  const auto [node, beam] = preferred->second;
  const auto other = std::ranges::find_if(
      allocation.links, [node = node](const PlannedLink& link) { return link.node != node; });
  std::vector<Candidate> selection;
  for (const Candidate& candidate : candidates) {
    if (candidate.node == node ? candidate.beam == beam && candidate.is_available()
                               : other != allocation.links.end() && candidate.node == other->node)
      selection.push_back(candidate);
  }
  const Allocation restricted = allocate_links(user, selection, nodes_, policy_, tunables_, epoch_);
  if (restricted.minimum_met && restricted.links.size() >= allocation.links.size())
    allocation = restricted;
}

bool Planner::has_unreachable_node(const TileTable& tile) {
  const auto is_unreachable = [this](AccessNodeId node) {
    return get_node(node).status != NodeStatus::responsive;
  };
  return std::ranges::any_of(tile.get_passes(), is_unreachable, &TilePass::node) ||
         (tile.is_partial() && std::ranges::any_of(tile.get_nearby_satellites(), is_unreachable)) ||
         std::ranges::any_of(tile.get_cells(), is_unreachable);
}

void Planner::mark_unconfirmed_links(UserState& user, PlannedLinks& links) const {
  for (PlannedLink& link : links) {
    const PlannedLink* before = find_link(user.links, link.node);
    const bool starts_traffic = link.carries_traffic() && !(before && before->carries_traffic());
    const bool raises_floor = before && link.lease.floor_units > 2 * before->lease.floor_units;
    const bool reserves = link.lease.tentative && !(before && before->lease == link.lease);
    const bool commits = before && before->lease.tentative && !link.lease.tentative;
    if (starts_traffic || raises_floor || reserves || commits) {
      link.unconfirmed = true;
      link.pass = static_cast<std::uint16_t>(result_.pass);
    } else if (before) {
      link.unconfirmed = before->unconfirmed;
      link.pass = before->pass;
    }
    if (starts_traffic && !link.lease.tentative) user.last_move_epoch = epoch_;
  }
}

// Plans to two access nodes can take effect in different epochs, so the old link keeps its units
// until the new one's access node has acknowledged. So does a standby that replaces a lost link.
bool Planner::keep_links_until_confirmed(const UserState& user,
                                         std::span<const Candidate> candidates,
                                         PlannedLinks& links) const {
  if (std::ranges::none_of(links, [](const PlannedLink& link) {
        return link.unconfirmed && link.carries_traffic();
      })) {
    return false;
  }
  const auto is_serving = [&](const PlannedLink& link) {
    const AccessNodeId node = link.lease.protected_node;
    return link.carries_traffic() ||
           (link.lease.reserve_units > 0 &&
            (!find_link(user.links, node) || user.avoids_node(node, epoch_)));
  };
  bool kept = false;
  for (const Candidate& candidate : candidates) {
    const PlannedLink* before = candidate.link;
    if (!before || !is_serving(*before) || before->lease.tentative || candidate.avoided) {
      continue;
    }
    PlannedLink* after = find_link(links, before->node);
    if (!after && links.size() < PlannedLinks::static_capacity) {
      links.push_back(*before);
      kept = true;
    } else if (after && (!after->carries_traffic() ||
                         (after->lease.floor_units == 0 && before->lease.floor_units > 0))) {
      *after = *before;
      kept = true;
    }
  }
  return kept;
}

void Planner::replace_links(UserState& user, const PlannedLinks& links) {
  for (const PlannedLink& before : user.links) {
    const PlannedLink* after = find_link(links, before.node);
    if (!after) get_node(before.node).release_lease(user.id, before.lease);
  }
  for (const PlannedLink& after : links) {
    const PlannedLink* before = find_link(user.links, after.node);
    if (!before) {
      get_node(after.node).add_lease(user.id, after.lease);
    } else if (before->lease != after.lease) {
      get_node(after.node).replace_lease(user.id, before->lease, after.lease);
    }
  }
  user.links = links;
}

int Planner::choose_review_delay(const UserState& user, const LeaseValidity& validity,
                                 bool in_handover) {
  // All reviews of a minimum precede routine work, so its links need no expiry.
  if (in_handover && user.has_minimum()) return retry_epochs;
  const int min_lead_epochs =
      user.has_minimum() ? min_rate_handover_lead_epochs : best_effort_handover_lead_epochs;
  const int lead_epochs = min_lead_epochs + static_cast<int>(random_.draw_uniform(
                                                0, max_handover_lead_epochs - min_lead_epochs + 1));
  // Leaving a satellite takes up to two plans, and must outlast a failover.
  int delay = std::min(
      validity.valid_epochs - lead_epochs,
      validity.visible_epochs -
          (user.has_minimum() ? lead_epochs : (lead_epochs + max_handover_lead_epochs) / 2));
  if (validity.visible_epochs > 2 * min_view_lookahead_epochs) {
    // The setting time is an estimate, so the review comes well before it.
    const int limit = std::min(validity.visible_epochs, max_review_delay_epochs * 3 / 2) * 2 / 3;
    delay = std::min(delay, static_cast<int>(limit * random_.draw_uniform(0.7, 1)));
  }
  if (!user.has_minimum() && !user.links.empty())
    link_expiries_.set_review(&user - users_.data(), epoch_ + std::max(delay, retry_epochs));
  if (in_handover) return retry_epochs;
  const bool has_demand = user.get_offered_rate_bps() > 0;
  if (has_demand) delay = std::min<int>(delay, min_view_lookahead_epochs + lead_epochs);
  if (std::ssize(user.links) < user.get_required_link_count()) {
    delay = std::min(delay, lead_epochs);
  }
  if (has_demand && !user.has_minimum() && !is_served(user)) delay = 0;
  // A terminal cannot report the loss of a node that fails before its first map.
  if (std::ranges::any_of(user.links, has_unconfirmed_floor)) {
    delay = std::min(delay, confirmation_timeout_epochs);
  }
  return std::max(delay, retry_epochs);
}

}  // namespace skylease::scheduler
