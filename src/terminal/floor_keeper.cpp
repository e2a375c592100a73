#include "terminal/floor_keeper.hpp"

#include <algorithm>
#include <boost/container_hash/hash.hpp>
#include <ranges>

#include "core/timing.hpp"
#include "radio/link_budget.hpp"
#include "terminal/assessment.hpp"

namespace skylease::terminal {
namespace {

/// A plan with the default fade margin is at most this far below the channel.
constexpr int max_margin_cqi_steps = 2;

std::size_t hash_search(TileId tile, const FloorNeed& need, std::span<const BeamOption> options) {
  std::size_t hash = boost::hash_value(std::tuple(tile, need.rate_bps, need.max_part_count));
  for (const BeamOption& option : options) {
    boost::hash_combine(hash, std::tuple(option.node, option.beam, option.cqi));
  }
  return hash;
}

/// Returns the largest floor of the terminal that the units of `grant` cover.
Floor get_covered_floor(const Terminal& terminal, const Grant& grant) {
  if (grant.cqi == 0) return {};
  const auto rate_bps =
      std::min<std::int64_t>(get_rate_bps(grant), terminal.admission.terms.min_rate_bps);
  return {grant.beam, grant.cqi, get_beam_units(rate_bps, grant.cqi)};
}

}  // namespace

FloorSet FloorKeeper::read_floors(const Terminal& terminal, const ClaimState& claims) const {
  return {terminal, claims, nodes_, radio_, get_last_mapped_epoch(clock_.get_time())};
}

void FloorKeeper::claim_floor(const Terminal& terminal, AccessNodeId node, Floor floor,
                              std::optional<Epoch> preemption_delay_epochs, ClaimKind kind) {
  // A former region can still offer the floor of a higher minimum, which the token does not cover.
  floor.unit_count =
      std::min(floor.unit_count, get_beam_units(terminal.admission.terms.min_rate_bps, floor.cqi));
  const bool is_whole = get_rate_bps(floor) >= terminal.admission.terms.min_rate_bps;
  const std::uint16_t demand_units = is_whole ? get_beam_units(terminal.demand_bps, floor.cqi) : 0;
  claims_.send_claim(terminal, node,
                     {.kind = kind,
                      .floor = floor,
                      .cap_units = std::max(floor.unit_count, demand_units),
                      .preemption_delay_epochs = preemption_delay_epochs});
}

std::optional<Floor> FloorKeeper::find_smaller_floor(const Terminal& terminal,
                                                     const FloorView& view, Floor floor) const {
  if (!view.is_contended()) return std::nullopt;
  const Epoch epoch = get_last_mapped_epoch(clock_.get_time());
  const Cqi channel_cqi = radio_.get_lowest_cqi(terminal.user, view.node, floor.beam, epoch,
                                                epoch + preferred_claim_epochs);
  if (channel_cqi <= floor.cqi + max_margin_cqi_steps) return std::nullopt;
  const Cqi cqi = channel_cqi - 1;
  return Floor{floor.beam, cqi, get_beam_units(get_rate_bps(floor), cqi)};
}

bool FloorKeeper::is_acceptable(const Terminal& terminal, const FloorView& view,
                                Floor proposal) const {
  if (proposal.is_empty() || proposal == view.link->grant.get_floor() ||
      find_smaller_floor(terminal, view, proposal))
    return false;
  const std::uint32_t min_rate_bps = terminal.admission.terms.min_rate_bps;
  const auto part_bps = std::min<std::uint32_t>(get_rate_bps(view.floor), min_rate_bps);
  // A whole floor in place of a part, or a change of beam, leaves units unneeded for an epoch.
  const bool may_grow = !view.link->grant.floor.contended;
  if (!may_grow && proposal.beam != view.floor.beam && view.is_durable) return false;
  const Epoch epoch = get_last_mapped_epoch(clock_.get_time());
  return ((may_grow && proposal.unit_count == get_required_units(min_rate_bps, proposal.cqi)) ||
          proposal.unit_count == get_required_units(part_bps, proposal.cqi)) &&
         radio_.get_lowest_cqi(terminal.user, view.node, proposal.beam,
                               epoch + (proposal.beam != view.floor.beam),
                               epoch + claim_lead_epochs) >= proposal.cqi;
}

void FloorKeeper::update_ranks(Terminal& terminal) {
  const std::uint32_t arrival_epoch = terminal.admission.arrival_epoch;
  const bool has_new_priority = std::exchange(terminal.has_new_priority, false);
  const auto is_current = [&](std::uint32_t epoch) {
    return epoch == arrival_epoch && !has_new_priority;
  };
  const ClaimState claims = claims_.update_state(terminal);
  for (const PendingClaim& pending : claims.claims) {
    if (pending.is_refused || !pending.claim.is_minimum() ||
        is_current(pending.claim.arrival_epoch))
      continue;
    claims_.send_claim(terminal, pending.node, pending.claim);
    claims_.add_redundancy(pending.node);
  }
  for (Link& link : terminal.links) {
    const Floor floor = claims.get_held_floor(link);
    if (floor.is_empty() || is_current(std::exchange(link.claimed_arrival_epoch, arrival_epoch)) ||
        claims.find_claim(link.node))
      continue;
    claim_floor(terminal, link.node, floor);
    claims_.add_redundancy(link.node);
  }
}

bool FloorKeeper::accept_plans(Terminal& terminal, const ClaimState& claims,
                               const FloorSet& floors) {
  // The leader makes the cap of a planned floor follow the demand.
  const auto is_planned = [](const FloorView& view) {
    return view.working_bps > 0 && view.link->grant.origin == GrantOrigin::plan;
  };
  const bool has_new_demand =
      std::exchange(terminal.claimed_demand_bps, terminal.demand_bps) != terminal.demand_bps &&
      std::ranges::none_of(floors, is_planned);
  bool has_claimed = false;
  for (const FloorView& view : floors) {
    // A refused claim counts, so that it is not repeated before the plan can have changed.
    const bool has_claim = std::ranges::count(claims.claims, view.node, &PendingClaim::node) > 0;
    if (has_claim || !view.link) continue;
    const Grant& grant = view.link->grant;
    const bool is_outdated = grant.origin == GrantOrigin::restore &&
                             (has_new_demand || grant.region != terminal.admission.region);
    const bool has_notice = view.floor != view.held_floor;
    if (!has_notice && is_acceptable(terminal, view, grant.floor.planned)) {
      claim_floor(terminal, view.node, grant.floor.planned);
    } else if (view.expected_bps > 0 &&
               (grant.floor.kind == FloorKind::offered || (is_outdated && !has_notice))) {
      claim_floor(terminal, view.node, view.held_floor);
    } else if (const auto floor = find_smaller_floor(terminal, view, view.held_floor)) {
      claim_floor(terminal, view.node, *floor);
    } else {
      continue;
    }
    has_claimed = true;
  }
  return has_claimed;
}

// Best-effort units that could carry the minimum become a floor if that frees other floors: the
// other parts of a split, or a contended one.
bool FloorKeeper::consolidate_floors(const Terminal& terminal, const ClaimState& claims,
                                     const FloorSet& floors) {
  if (!claims.claims.empty() || !claims.notices.empty() || floors.begin() == floors.end())
    return false;
  const FloorView& largest = *floors.begin();
  const std::uint32_t min_rate_bps = terminal.admission.terms.min_rate_bps;
  const bool is_split = get_rate_bps(largest.floor) < min_rate_bps;
  if (!is_split && !largest.is_contended()) return false;
  const auto link = std::ranges::find_if(terminal.links, [&](const Link& link) {
    const Floor floor = get_covered_floor(terminal, link.grant);
    const bool frees_floors =
        link.node == largest.node
            ? floor.unit_count > largest.floor.unit_count
            : get_rate_bps(floor) >= min_rate_bps && (is_split || !link.grant.floor.contended);
    return frees_floors && link.held && link.grant.origin != GrantOrigin::protection &&
           floor.unit_count > link.grant.floor.unit_count &&
           nodes_.get_node(link.node).is_healthy() &&
           count_working_epochs(radio_, terminal.user, link.node, floor,
                                get_last_mapped_epoch(clock_.get_time())) == claim_lead_epochs;
  });
  if (link == terminal.links.end()) return false;
  claim_floor(terminal, link->node, get_covered_floor(terminal, link->grant));
  return true;
}

// Copies, best-effort units and floors that the terminal has just given up can all come to carry
// the minimum. Any of them can end with the next map, unless a claim makes them a floor.
bool FloorKeeper::retain_units(const Terminal& terminal, const FloorSet& floors) {
  const Epoch epoch = get_last_mapped_epoch(clock_.get_time());
  const std::uint32_t min_rate_bps = terminal.admission.terms.min_rate_bps;
  FloorParts parts;
  for (const Link& link : terminal.links) {
    const Floor floor = get_covered_floor(terminal, link.grant);
    if (link.held && !floor.is_empty() && parts.size() < parts.capacity() &&
        !nodes_.get_node(link.node).has_failed(epoch) &&
        count_working_epochs(radio_, terminal.user, link.node, floor, epoch) > 0) {
      parts.push_back({link.node, floor});
    }
  }
  const auto get_added_bps = [&](const FloorPart& part) {
    const FloorView* view = floors.find_floor(part.node);
    return get_rate_bps(part.floor) - (view ? view->expected_bps : 0);
  };
  std::ranges::stable_sort(parts, std::greater{}, get_added_bps);
  std::int64_t rate_bps = 0;
  for (const FloorPart& part : parts) rate_bps += get_rate_bps(part.floor) - get_added_bps(part);
  auto end = parts.begin();
  while (end != parts.end() && rate_bps < min_rate_bps) rate_bps += get_added_bps(*end++);
  if (rate_bps < min_rate_bps) return false;
  for (const FloorPart& part : std::ranges::subrange(parts.begin(), end)) {
    claim_floor(terminal, part.node, part.floor);
    claims_.add_redundancy(part.node);
  }
  return end != parts.begin();
}

FloorSet FloorKeeper::update_floors(const Terminal& terminal) {
  FloorSet floors = read_floors(terminal, claims_.update_state(terminal));
  if (terminal.get_token() && !floors.expects_service() && retain_units(terminal, floors))
    floors = read_floors(terminal, claims_.update_state(terminal));
  return floors;
}

// A planned floor is the leader's to remove, unless other minimums may need its units.
void FloorKeeper::release_floor(const Terminal& terminal, const FloorView& view) {
  if (view.is_suspected) return;
  if (!view.link || (terminal.admission.suspended && view.link->held) ||
      view.link->grant.origin == GrantOrigin::restore || view.link->grant.floor.contended ||
      view.floor != view.link->grant.get_floor()) {
    claims_.send_claim(terminal, view.node, {.kind = ClaimKind::release});
  }
}

void FloorKeeper::release_surplus(const Terminal& terminal, const FloorSet& floors) {
  const std::uint32_t min_rate_bps = terminal.admission.terms.min_rate_bps;
  std::int64_t rate_bps = 0;
  FloorParts parts;
  const auto add_parts = [&](const auto& is_selected) {
    for (const FloorView& view : floors | std::views::filter(is_selected)) {
      if (rate_bps >= min_rate_bps || parts.size() == terminal.admission.terms.max_links) break;
      rate_bps += get_rate_bps(view.floor);
      parts.push_back({view.node, view.floor});
    }
  };
  add_parts(std::mem_fn(&FloorView::is_established));
  // On contended beams a floor is replaced only in its last epoch, so it counts until then.
  if (std::ranges::all_of(floors, &FloorView::is_contended)) {
    add_parts([](const FloorView& view) { return !view.is_durable && view.is_confirmed(); });
  }
  if (rate_bps < min_rate_bps) return;
  trim_parts(parts, min_rate_bps);
  if (std::ranges::equal(floors, parts, {}, &FloorView::floor, &FloorPart::floor)) return;
  // A map that is still due can preempt another floor, and a release could then not be undone.
  if (is_between_maps(clock_.get_time()))
    return reviews_.schedule_review(terminal.user, get_end_of_maps(clock_.get_time()));
  // A node that has just been suspected may be failing again. Contended units are kept
  // only after a failure, and only until another would have shown.
  const auto get_trust_time = [&](const FloorView& view) {
    Time time = initial_time;
    for (const FloorPart& part : parts) {
      const NodeState& node = nodes_.get_node(part.node);
      time = std::max({time, node.resumption_time, view.is_contended() ? time : node.alert_time});
    }
    return time + (view.is_contended() ? max_drop_detection_time : suspicion_duration);
  };
  for (const FloorView& view : floors) {
    const auto part = std::ranges::find(parts, view.node, &FloorPart::node);
    if (part == parts.end()) {
      if (view.is_pending && view.unpreempted_bps > 0 && !view.is_guaranteed)
        continue;  // A plan may be moving the floor there.
      if (clock_.get_time() < get_trust_time(view) && view.working_bps > 0) {
        reviews_.schedule_review(terminal.user, get_trust_time(view));
      } else if (view.working_epochs == 0 && !view.is_suspected && view.link &&
                 view.link->grant.floor.kind == FloorKind::confirmed) {
        claims_.send_claim(terminal, view.node, {.kind = ClaimKind::release});
      } else {
        release_floor(terminal, view);
      }
    } else if (part->floor != view.floor) {
      claim_floor(terminal, view.node, part->floor);
    }
  }
}

void FloorKeeper::set_suspended(Terminal& terminal, bool is_suspended) {
  if (terminal.admission.suspended == is_suspended) return;
  suspension_count_ += is_suspended;
  admissions_.set_suspended(terminal, is_suspended);
}

void FloorKeeper::update_search(const Terminal& terminal, bool needs_search) {
  Search search;
  if (const auto stored = search_ranks_.find(terminal.user); stored != search_ranks_.end()) {
    search.unserved_since = searches_.extract(stored->second).mapped().unserved_since;
    search_ranks_.erase(stored);
  }
  if (!needs_search) return;
  const Rank rank = terminal.get_rank(FloorKind::confirmed);
  searches_.emplace(rank, search);
  search_ranks_.emplace(terminal.user, rank);
  has_changed_search_ = true;
}

void FloorKeeper::review_floors(Terminal& terminal) {
  if (!terminal.is_admitted() || terminal.admission.terms.min_rate_bps == 0) {
    if (!searches_.empty()) update_search(terminal, false);
    return;
  }
  if (terminal.has_contended_floor()) admissions_.rank_by_arrival(terminal);
  if (terminal.admission.arrival_epoch > 0 && terminal.get_token()) update_ranks(terminal);
  const ClaimState claims = claims_.update_state(terminal);
  FloorSet floors = read_floors(terminal, claims);
  if ((terminal.get_token() &&
       (accept_plans(terminal, claims, floors) || consolidate_floors(terminal, claims, floors))) ||
      !floors.expects_service())
    floors = update_floors(terminal);
  release_surplus(terminal, floors);
  const auto is_preempted = [](const Link& link) { return link.grant.floor.preempted; };
  if (floors.is_served() && terminal.minimum_served) {
    if (!is_between_maps(clock_.get_time())) set_suspended(terminal, false);
    if (terminal.admission.suspended)
      reviews_.schedule_review(terminal.user, get_end_of_maps(clock_.get_time()));
  } else if (std::ranges::any_of(terminal.links, is_preempted)) {
    set_suspended(terminal, true);
  }
  update_search(terminal, !floors.is_served() || !floors.is_secured(false));
}

std::span<const BeamOption> FloorKeeper::list_options(const Terminal& terminal,
                                                      const FloorSet& floors, Epoch epoch_count) {
  std::vector<BeamOption>& options = survey_.list_options(terminal, epoch_count);
  // Floors that a terminal cannot release yet count as they are, even if they end soon.
  const bool tops_up = !floors.is_served() && floors.is_served_by_maps();
  for (const FloorView& view : floors) {
    const auto has_beam = [&](const BeamOption& option) {
      return option.node == view.node && option.beam == view.floor.beam;
    };
    if (tops_up && view.working_bps > 0 && !view.is_pending &&
        std::ranges::none_of(options, has_beam)) {
      options.push_back({view.node, view.floor.beam, view.floor.cqi});
    }
  }
  for (BeamOption& option : options) {
    const FloorView* view = floors.find_floor(option.node);
    if (view && view->floor.beam == option.beam) {
      option.own_units = view->floor.unit_count;
      if (view->is_durable || (tops_up && view->working_bps > 0))
        option.cqi = std::max(option.cqi, view->floor.cqi);
    } else if (const Link* link = view ? nullptr : terminal.find_link(option.node);
               link && link->grant.floor.kind == FloorKind::copy) {
      option.own_units = link->grant.get_floor().get_units_on_beam(option.beam);
    }
  }
  return options;
}

FloorParts FloorKeeper::find_durable_floors(const Terminal& terminal, const FloorNeed& need,
                                            const FloorSet& floors) {
  for (const auto find_floors : {find_free_floors, find_preempting_floors}) {
    for (const Epoch epoch_count : {preferred_claim_epochs, claim_lead_epochs}) {
      FloorParts parts = find_floors(need, list_options(terminal, floors, epoch_count));
      if (!parts.empty()) return parts;
    }
    if (floors.is_secured(true)) break;  // A suspicion preempts nothing.
  }
  return {};
}

void FloorKeeper::claim_parts(const Terminal& terminal, const FloorSet& floors,
                              const FloorParts& parts) {
  // Where others wait, a terminal must not hold its minimum twice. It then changes all of its
  // floors for the same epoch, which is the first in which the present ones would not serve it.
  const bool is_simultaneous = std::ranges::none_of(parts, &FloorPart::needs_lead);
  if (is_simultaneous && floors.is_served()) return;
  // A notice can change with every claim of another terminal. Following it with several claims
  // would leave the terminal with more floors than it can use.
  const auto is_new = [&](const FloorPart& part) {
    const FloorView* view = floors.find_floor(part.node);
    return !view || view->floor != part.floor;
  };
  if (is_simultaneous && floors.is_served_by_maps() &&
      (std::ranges::count_if(parts, is_new) > 1 ||
       std::ranges::any_of(floors, [](const FloorView& view) {
         return view.is_guaranteed && view.floor != view.held_floor;
       }))) {
    return;
  }
  // Between two maps the terminal does not know what it holds, so it can only add a whole floor.
  const bool is_uncertain = is_between_maps(clock_.get_time());
  if (is_uncertain &&
      (is_simultaneous || parts.size() > 1 || floors.find_floor(parts.front().node)))
    return;

  std::int64_t surplus_bps = floors.sum_rates(&FloorView::unpreempted_bps) -
                             terminal.admission.get_owed_rate_bps(clock_.get_current_epoch());
  const bool needs_floors = surplus_bps >= 0;
  const auto try_give_up = [&](std::int64_t rate_bps) {
    if (rate_bps <= 0 || !needs_floors) return true;
    if (rate_bps > surplus_bps) return false;
    surplus_bps -= rate_bps;
    return true;
  };
  for (const auto& [node, floor, preempts, needs_lead] : parts) {
    const FloorView* view = floors.find_floor(node);
    if (view && (view->floor == floor || !try_give_up(view->unpreempted_bps - get_rate_bps(floor))))
      continue;
    if (view && floors.may_need_failing_floors() && floor.beam == view->held_floor.beam &&
        floor.unit_count < view->held_floor.unit_count)
      continue;
    // The node would otherwise keep the old beam's units until it builds the map.
    if (view && view->is_contended() && view->held_floor.beam != floor.beam && !needs_floors)
      release_floor(terminal, *view);
    claim_floor(terminal, node, floor,
                preempts ? std::optional(floors.get_served_epochs() + 1) : std::nullopt,
                needs_floors && is_simultaneous ? ClaimKind::replacement : ClaimKind::minimum);
  }
  // Other terminals need time to claim released units for the same map.
  if (floors.is_served() || is_uncertain || floors.may_need_failing_floors() ||
      (parts.empty() && !is_soon_after_maps(clock_.get_time())))
    return;
  for (const FloorView& view : floors) {
    if (std::ranges::count(parts, view.node, &FloorPart::node) == 0 &&
        try_give_up(view.unpreempted_bps)) {
      release_floor(terminal, view);
    }
  }
}

void FloorKeeper::release_failing_floors(const Terminal& terminal) {
  const FloorSet floors = read_floors(terminal, claims_.update_state(terminal));
  if (floors.may_need_failing_floors()) return;
  for (const FloorView& view : floors) {
    if (!view.is_pending && view.working_epochs == 0) release_floor(terminal, view);
  }
}

void FloorKeeper::continue_search(Terminal& terminal, const Rank& rank, Search& search) {
  const Time now = clock_.get_time();
  const FloorSet floors = update_floors(terminal);
  search.signature.reset();
  search.unserved_since = floors.is_served() ? infinite_time : std::min(search.unserved_since, now);
  if (now - suspension_timeout >= search.unserved_since) set_suspended(terminal, true);
  if (!floors.is_secured(false) && terminal.get_token()) {
    const std::optional<FloorParts> parts = choose_parts(terminal, rank, floors, search);
    if (!parts) return;
    if (admissions_.rank_by_arrival(terminal))
      return reviews_.request_review(terminal.user, Priority::urgent);
    claim_parts(terminal, floors, *parts);
  }
  if (std::ranges::count(floors, 0, &FloorView::working_epochs) > 0 && !is_between_maps(now))
    release_failing_floors(terminal);
  // No map will show the preemption of a floor that the terminal released on its notice.
  if (!terminal.minimum_served && !terminal.admission.suspended && !is_between_maps(now) &&
      claims_.update_state(terminal).preemption_epoch >= get_last_mapped_epoch(now)) {
    set_suspended(terminal, true);
  }
}

std::optional<FloorParts> FloorKeeper::choose_parts(Terminal& terminal, const Rank& rank,
                                                    const FloorSet& floors, Search& search) {
  const Time now = clock_.get_time();
  const ServiceTerms& terms = terminal.admission.terms;
  const FloorNeed need{terms.min_rate_bps, terms.max_links, rank,
                       /*keeps_floors=*/!floors.is_served() && floors.is_served_by_maps()};
  survey_.select_linked_beams(terminal);
  FloorParts parts = find_free_floors(need, list_options(terminal, floors, preferred_claim_epochs));
  if (parts.size() != 1) {
    if (!survey_.select_visible_beams(terminal)) return std::nullopt;
    parts = find_durable_floors(terminal, need, floors);
  }
  if (parts.empty() && !floors.is_served()) {
    // Even units that work for one more epoch must not stay spare beside a waiting minimum.
    const auto options = list_options(terminal, floors, is_between_maps(now) ? 2 : 1);
    parts = find_free_floors(need, options);
    if (parts.empty() && !floors.is_secured(true)) parts = find_preempting_floors(need, options);
    if (parts.empty()) {
      set_suspended(terminal, true);
      search.signature = hash_search(terminal.report.tile, need, options);
      search.signature_expiry = now + suspension_timeout;
      survey_.note_waiter(need);
    }
  }
  return parts;
}

Time FloorKeeper::get_next_search_time() const {
  if (searches_.empty()) return infinite_time;
  const bool has_changes = has_changed_search_ || searched_revision_ != rooms_.get_revision();
  return last_search_time_ + (has_changes ? min_search_interval : room_query_interval);
}

void FloorKeeper::run_searches() {
  if (!is_searching()) {
    if (clock_.get_time() < get_next_search_time()) return;
    failed_signatures_.clear();
    has_changed_search_ = false;
    searched_revision_ = rooms_.get_revision();
  }
  const Time slice_end = clock_.read_precise_time() + max_slice_duration;
  auto next = next_search_rank_ ? searches_.lower_bound(*next_search_rank_) : searches_.begin();
  while (next != searches_.end()) {
    auto& [rank, search] = *next++;
    if (search.signature && clock_.get_time() < search.signature_expiry &&
        failed_signatures_.contains(*search.signature)) {
      continue;
    }
    Terminal& terminal = terminals_.get_terminal(rank.user);
    if (!terminal.is_admitted() || terminal.admission.terms.min_rate_bps == 0) continue;
    continue_search(terminal, rank, search);
    if (search.signature) failed_signatures_.insert(*search.signature);
    if (clock_.read_precise_time() >= slice_end) break;
  }
  next_search_rank_ = next == searches_.end() ? std::nullopt : std::optional(next->first);
  last_search_time_ = clock_.read_precise_time();
}

}  // namespace skylease::terminal
