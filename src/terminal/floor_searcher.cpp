#include "terminal/floor_searcher.hpp"

#include <algorithm>
#include <boost/container_hash/hash.hpp>

#include "core/timing.hpp"

namespace skylease::terminal {
namespace {

std::size_t hash_search(TileId tile, const FloorNeed& need, std::span<const BeamOption> options) {
  std::size_t hash = boost::hash_value(std::tuple(tile, need.rate_bps, need.max_part_count));
  for (const BeamOption& option : options) {
    boost::hash_combine(hash, std::tuple(option.node, option.beam, option.cqi));
  }
  return hash;
}

}  // namespace

void FloorSearcher::update_search(const Terminal& terminal, bool needs_search) {
  if (!needs_search && searches_.empty()) return;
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

std::span<const BeamOption> FloorSearcher::list_options(const Terminal& terminal,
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

FloorParts FloorSearcher::find_durable_floors(const Terminal& terminal, const FloorNeed& need,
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

void FloorSearcher::claim_parts(const Terminal& terminal, const FloorSet& floors,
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
      claimer_.release_floor(terminal, *view);
    claimer_.claim_floor(
        terminal, node, floor,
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
      claimer_.release_floor(terminal, view);
    }
  }
}

void FloorSearcher::release_failing_floors(const Terminal& terminal) {
  const FloorSet floors = claimer_.read_floors(terminal, claims_.update_state(terminal));
  if (floors.may_need_failing_floors()) return;
  for (const FloorView& view : floors) {
    if (!view.is_pending && view.working_epochs == 0) claimer_.release_floor(terminal, view);
  }
}

void FloorSearcher::continue_search(Terminal& terminal, const Rank& rank, Search& search) {
  const Time now = clock_.get_time();
  const FloorSet floors = claimer_.update_floors(terminal);
  search.signature.reset();
  search.unserved_since = floors.is_served() ? infinite_time : std::min(search.unserved_since, now);
  if (now - suspension_timeout >= search.unserved_since) claimer_.set_suspended(terminal, true);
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
    claimer_.set_suspended(terminal, true);
  }
}

std::optional<FloorParts> FloorSearcher::choose_parts(Terminal& terminal, const Rank& rank,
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
      claimer_.set_suspended(terminal, true);
      search.signature = hash_search(terminal.report.tile, need, options);
      search.signature_expiry = now + suspension_timeout;
      survey_.note_waiter(need);
    }
  }
  return parts;
}

Time FloorSearcher::get_next_search_time() const {
  if (searches_.empty()) return infinite_time;
  const bool has_changes = has_changed_search_ || searched_revision_ != rooms_.get_revision();
  return last_search_time_ + (has_changes ? min_search_interval : room_query_interval);
}

void FloorSearcher::run_searches() {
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
