#include "terminal/floor_keeper.hpp"

#include <algorithm>
#include <boost/container_hash/hash.hpp>

#include "core/timing.hpp"
#include "radio/link_budget.hpp"
#include "terminal/assessment.hpp"

namespace skylease::terminal {
namespace {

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
  return {grant.beam, grant.cqi,
          static_cast<std::uint16_t>(get_required_units(rate_bps, grant.cqi))};
}

}  // namespace

FloorSet FloorKeeper::read_floors(const Terminal& terminal, const ClaimState& claims) const {
  return {terminal, claims, nodes_, radio_, get_last_mapped_epoch(clock_.get_time())};
}

void FloorKeeper::claim_floor(const Terminal& terminal, AccessNodeId node, Floor floor,
                              std::optional<Epoch> preemption_delay_epochs, ClaimKind kind) {
  const bool is_whole = get_rate_bps(floor) >= terminal.admission.terms.min_rate_bps;
  const std::uint16_t demand_units = is_whole ? get_beam_units(terminal.demand_bps, floor.cqi) : 0;
  claims_.send_claim(terminal, node,
                     {.kind = kind,
                      .floor = floor,
                      .cap_units = std::max(floor.unit_count, demand_units),
                      .preemption_delay_epochs = preemption_delay_epochs});
}

bool FloorKeeper::is_acceptable(const Terminal& terminal, const FloorView& view,
                                Floor proposal) const {
  if (proposal.is_empty() || proposal == view.link->grant.get_floor()) return false;
  const std::uint32_t min_rate_bps = terminal.admission.terms.min_rate_bps;
  const auto part_bps = std::min<std::uint32_t>(get_rate_bps(view.floor), min_rate_bps);
  // A whole floor in place of a part leaves the other parts unneeded for an epoch.
  const bool may_grow = !view.link->grant.floor.contended;
  return ((may_grow && proposal.unit_count == get_required_units(min_rate_bps, proposal.cqi)) ||
          proposal.unit_count == get_required_units(part_bps, proposal.cqi)) &&
         count_working_epochs(radio_, terminal.user, view.node, proposal,
                              get_last_mapped_epoch(clock_.get_time())) == claim_lead_epochs;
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
  const bool has_new_rank = std::exchange(terminal.has_new_rank, false);
  bool has_claimed = false;
  for (const FloorView& view : floors) {
    // A fade can end before the smaller floor that was claimed for it begins.
    const Claim* claim = claims.find_claim(view.node);
    if (claim && get_rate_bps(claim->floor) < view.unpreempted_bps && floors.is_served() &&
        !floors.is_secured(true)) {
      claim_floor(terminal, view.node, view.link->grant.get_floor());
      has_claimed = true;
    } else if (claim && has_new_rank) {
      claims_.send_claim(terminal, view.node, *claim);
    }
    // A refused claim counts, so that it is not repeated before the plan can have changed.
    const bool has_claim = std::ranges::count(claims.claims, view.node, &PendingClaim::node) > 0;
    if (claim || (has_claim && !has_new_rank) || !view.link || !view.link->held) continue;
    const Grant& grant = view.link->grant;
    const bool is_outdated = grant.origin == GrantOrigin::restore &&
                             (has_new_demand || grant.region != terminal.admission.region);
    const bool has_notice = view.floor != grant.get_floor();
    if (!has_notice && is_acceptable(terminal, view, grant.floor.planned)) {
      claim_floor(terminal, view.node, grant.floor.planned);
    } else if (view.unpreempted_bps > 0 && (grant.floor.kind == FloorKind::offered ||
                                            has_new_rank || (is_outdated && !has_notice))) {
      claim_floor(terminal, view.node, grant.get_floor());
    } else if (const Floor floor = get_covered_floor(terminal, grant);
               &view == &*floors.begin() && view.is_established() && !has_notice &&
               floor.unit_count > view.floor.unit_count) {
      // The largest part takes over its link's best-effort units, which frees those of other parts.
      claim_floor(terminal, view.node, floor);
    } else {
      continue;
    }
    has_claimed = true;
  }
  return has_claimed;
}

// A plan or any floor can end a copy, so a minimum that has come to depend on one confirms it.
bool FloorKeeper::confirm_copy(const Terminal& terminal, const ClaimState& claims) {
  const Epoch epoch = get_last_mapped_epoch(clock_.get_time());
  const auto copy = std::ranges::find_if(terminal.links, [&](const Link& link) {
    return link.held && link.grant.floor.kind == FloorKind::copy && !claims.find_claim(link.node) &&
           !nodes_.get_node(link.node).has_failed(epoch) &&
           count_working_epochs(radio_, terminal.user, link.node, link.grant.get_floor(), epoch) >
               1;
  });
  if (copy == terminal.links.end()) return false;
  claim_floor(terminal, copy->node, copy->grant.get_floor());
  return true;
}

// A planned floor is the leader's to remove, unless other minimums may need its units.
void FloorKeeper::release_floor(const Terminal& terminal, const FloorView& view) {
  if (view.is_suspected) return;
  if (!view.link || view.link->grant.origin == GrantOrigin::restore ||
      view.link->grant.floor.contended || view.floor != view.link->grant.get_floor()) {
    claims_.send_claim(terminal, view.node, {.kind = ClaimKind::release});
  }
}

void FloorKeeper::release_surplus(const Terminal& terminal, const FloorSet& floors) {
  const std::uint32_t min_rate_bps = terminal.admission.terms.min_rate_bps;
  std::int64_t rate_bps = 0;
  FloorParts parts;
  for (const FloorView& view : floors) {
    if (rate_bps >= min_rate_bps || parts.size() == terminal.admission.terms.max_links) break;
    if (!view.is_established()) continue;
    rate_bps += get_rate_bps(view.floor);
    parts.push_back({view.node, view.floor});
  }
  if (rate_bps < min_rate_bps) return;
  trim_parts(parts, min_rate_bps);
  // A node that has just been suspected may be failing again.
  Time trust_time = initial_time;
  for (const FloorPart& part : parts) {
    trust_time = std::max(trust_time, nodes_.get_node(part.node).alert_time + suspicion_duration);
  }
  for (const FloorView& view : floors) {
    const auto part = std::ranges::find(parts, view.node, &FloorPart::node);
    if (part == parts.end()) {
      if (view.is_pending && view.unpreempted_bps > 0 && !view.is_guaranteed)
        continue;  // A plan may be moving the floor there.
      if (clock_.get_time() < trust_time && view.working_bps > 0 &&
          !view.link->grant.floor.contended) {
        reviews_.schedule_review(terminal.user, trust_time);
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
  const ClaimState claims = claims_.update_state(terminal);
  FloorSet floors = read_floors(terminal, claims);
  if (terminal.get_token() && accept_plans(terminal, claims, floors)) {
    floors = read_floors(terminal, claims_.update_state(terminal));
  }
  if (terminal.get_token() && !floors.is_served() &&
      confirm_copy(terminal, claims_.update_state(terminal))) {
    floors = read_floors(terminal, claims_.update_state(terminal));
  }
  release_surplus(terminal, floors);
  const auto is_preempted = [](const Link& link) { return link.grant.floor.preempted; };
  if (floors.is_served() || std::ranges::any_of(terminal.links, is_preempted)) {
    set_suspended(terminal, !floors.is_served());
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
  // Between two maps the terminal does not know what it holds, so it can only add a whole floor.
  const bool is_uncertain = is_between_maps(clock_.get_time());
  if (is_uncertain &&
      (is_simultaneous || parts.size() > 1 || floors.find_floor(parts.front().node)))
    return;

  std::int64_t surplus_bps =
      floors.sum_rates(&FloorView::unpreempted_bps) - terminal.admission.terms.min_rate_bps;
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
    claim_floor(terminal, node, floor,
                preempts ? std::optional(floors.get_served_epochs() + 1) : std::nullopt,
                needs_floors && is_simultaneous ? ClaimKind::replacement : ClaimKind::minimum);
  }
  for (const FloorView& view : floors) {
    if (!is_uncertain && !floors.is_served() &&
        std::ranges::count(parts, view.node, &FloorPart::node) == 0 &&
        try_give_up(view.unpreempted_bps)) {
      release_floor(terminal, view);
    }
  }
}

void FloorKeeper::release_failing_floors(const Terminal& terminal) {
  for (const FloorView& view : read_floors(terminal, claims_.update_state(terminal))) {
    if (!view.is_pending && view.working_epochs == 0) release_floor(terminal, view);
  }
}

void FloorKeeper::continue_search(Terminal& terminal, const Rank& rank, Search& search) {
  const Time now = clock_.get_time();
  const FloorSet floors = read_floors(terminal, claims_.update_state(terminal));
  search.signature.reset();
  search.unserved_since = floors.is_served() ? infinite_time : std::min(search.unserved_since, now);
  if (now - suspension_timeout >= search.unserved_since) set_suspended(terminal, true);
  if (!floors.is_secured(false) && terminal.get_token()) {
    const std::optional<FloorParts> parts = choose_parts(terminal, rank, floors, search);
    if (!parts) return;
    claim_parts(terminal, floors, *parts);
  }
  if (std::ranges::count(floors, 0, &FloorView::working_epochs) > 0 && !is_between_maps(now))
    release_failing_floors(terminal);
  // No map will show the preemption of a floor that the terminal released on its notice.
  const ClaimState claims = claims_.update_state(terminal);
  for (const PreemptionNotice& notice : claims.notices) {
    const Claim* claim = claims.find_claim(notice.node);
    if (claim && claim->kind == ClaimKind::release && !floors.is_served())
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
      parts = find_partial_floors(need, options);
    }
    if (parts.empty()) {
      search.signature = hash_search(terminal.report.tile, need, options);
      search.signature_expiry = now + suspension_timeout;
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
