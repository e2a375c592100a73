#include "terminal/floor_searcher.hpp"

#include <algorithm>
#include <boost/container_hash/hash.hpp>

#include "core/random.hpp"
#include "core/timing.hpp"
#include "core/work.hpp"
#include "radio/link_budget.hpp"

namespace skylease::terminal {
namespace {

/// A waiter repeats its own search up to this much later, because a cell can have been added.
constexpr Duration max_search_deferral = 1200ms;

/// True if the signals of satellites follow from the tile and the loss, and those of cells are
/// constant.
bool has_steady_channel(const Observation& observation) {
  return !observation.next_tile && !(observation.moving && observation.near_cell);
}

/// Floors that still serve, but end soon, need one search per map, and fresh rooms for the last.
Time get_retry_time(const FloorSet& floors, Time now) {
  if (!floors.is_served() || floors.is_secured(true)) return now;
  return std::min(get_end_of_maps(now),
                  floors.get_served_epochs() > 1 ? infinite_time : now + room_lifetime / 2);
}

std::size_t hash_need(const Terminal& terminal, const Observation& observation) {
  const AdmissionState& admission = terminal.admission;
  std::size_t hash = boost::hash_value(std::tuple(
      observation.tile, admission.region, admission.terms.min_rate_bps, admission.terms.max_links));
  // Rain weighs more on the uplink than a lasting loss does, so only equal rain is comparable.
  if (const std::uint32_t uplink_bps = admission.terms.get_min_uplink_bps()) {
    const float rain_loss_db = observation.satellite_loss_db - observation.cell_loss_db;
    boost::hash_combine(
        hash, std::tuple(uplink_bps, observation.uplink_loss_db, std::lround(100 * rain_loss_db)));
  }
  return hash;
}

}  // namespace

std::optional<std::size_t> FloorSearcher::hash_inputs(const Terminal& terminal,
                                                      const FloorSet& floors) const {
  const Observation observation = radio_.get_observation(terminal.user);
  if (!has_steady_channel(observation) || floors.begin() != floors.end() ||
      std::ranges::any_of(terminal.links, [](const Link& link) {
        return link.grant.floor.kind == FloorKind::copy;
      })) {
    return std::nullopt;
  }
  return boost::hash_value(std::tuple(hash_need(terminal, observation),
                                      observation.satellite_loss_db, observation.cell_loss_db));
}

FloorSearcher::Failure FloorSearcher::make_failure(const Terminal& terminal, const FloorSet& floors,
                                                   std::span<const BeamOption> options) const {
  const Observation observation = radio_.get_observation(terminal.user);
  Failure failure{.signature = hash_need(terminal, observation),
                  .expiry = clock_.get_time() + suspension_timeout};
  if (!has_steady_channel(observation) || !survey_.has_beams()) {
    for (const BeamOption& option : options)
      boost::hash_combine(failure.signature, std::tuple(option.node, option.beam, option.cqi));
    return failure;
  }
  boost::hash_combine(failure.signature, survey_.hash_cells());
  failure.loss_db = observation.satellite_loss_db;
  failure.input_hash = hash_inputs(terminal, floors);
  if (failure.input_hash) {
    failure.expiry += Duration(mix_bits(to_index(terminal.user)) % max_search_deferral.count());
  }
  return failure;
}

bool FloorSearcher::is_bound_to_fail(const Search& search) const {
  if (!search.failure || clock_.get_time() >= search.failure->expiry) return false;
  const auto failed = failed_losses_db_.find(search.failure->signature);
  return failed != failed_losses_db_.end() && failed->second <= search.failure->loss_db;
}

void FloorSearcher::start_search(const Terminal& terminal, const FloorSet& floors) {
  const auto [entry, is_new] = searches_.try_emplace(terminal.user);
  Search& search = entry->second;
  if (is_new) order_.push_back(&search);
  const Rank rank = terminal.get_rank(FloorKind::confirmed);
  search.is_sorted &= std::exchange(search.rank, rank) == rank;
  search.has_ended = false;
  search.retry_time = initial_time;
  needs_sorting_ |= !search.is_sorted;
  if (search.is_sorted && search.failure && search.failure->input_hash &&
      search.failure->input_hash == hash_inputs(terminal, floors)) {
    return;
  }
  search.failure.reset();
  has_changed_search_ = true;
}

void FloorSearcher::end_search(UserId user) {
  const auto entry = searches_.find(user);
  if (entry == searches_.end()) return;
  entry->second = {.rank = entry->second.rank, .has_ended = true};
  needs_sorting_ = true;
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
      options.push_back({view.node, view.floor.beam, view.floor.cqi, view.bandwidth});
    }
  }
  for (BeamOption& option : options) {
    const FloorView* view = floors.find_floor(option.node);
    if (view && view->floor.beam == option.beam) {
      if (view->is_durable || (tops_up && view->working_bps > 0))
        option.cqi = std::max(option.cqi, view->floor.cqi);
      set_own_floor(option, view->floor);
      // The free units of a beam do not show a notice that a falling backhaul budget has caused.
      if (view->has_notice) option.free_units = std::min(option.free_units, 0);
    } else if (const Link* link = view ? nullptr : terminal.find_link(option.node);
               link && link->grant.floor.kind == FloorKind::copy &&
               link->grant.beam == option.beam) {
      set_own_floor(option, link->grant.get_floor());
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
  // would leave the terminal with more floors than it can use. A confirmation adds no units.
  const auto is_new = [&](const FloorPart& part) {
    const FloorView* view = floors.find_floor(part.node);
    return !view || view->floor != part.floor;
  };
  if (is_simultaneous && floors.is_served_by_maps() &&
      (std::ranges::count_if(parts, is_new) > 1 ||
       std::ranges::any_of(floors, [](const FloorView& view) {
         return view.is_guaranteed &&
                view.floor.unit_count > view.held_floor.get_units_on_beam(view.floor.beam);
       }))) {
    return;
  }
  // Between two maps the terminal does not know what it holds, so it can only add a whole floor.
  const bool is_uncertain = is_between_maps(clock_.get_time());
  // On a contended beam only a waiter does, and only in free units, which would stay spare
  // otherwise.
  if (is_uncertain &&
      (parts.size() != 1 || floors.find_floor(parts.front().node) ||
       (is_simultaneous && (floors.begin() != floors.end() || parts.front().preempts))))
    return;

  // Floors that can still serve end only for guaranteed ones, in `FloorKeeper::release_surplus`.
  const bool needs_floors = floors.carries_owed_rate();
  const bool is_replacement =
      needs_floors && (is_simultaneous || (!floors.is_served() &&
                                           std::ranges::any_of(floors, &FloorView::is_contended)));
  std::int64_t surplus_bps = floors.sum_rates(&FloorView::unpreempted_bps) -
                             terminal.admission.get_owed_rate_bps(clock_.get_current_epoch());
  const auto try_give_up = [&](std::int64_t rate_bps) {
    if (rate_bps <= 0 || !needs_floors) return true;
    if (rate_bps > surplus_bps) return false;
    surplus_bps -= rate_bps;
    return true;
  };
  for (const auto& [node, floor, preempts, needs_lead, bandwidth] : parts) {
    const FloorView* view = floors.find_floor(node);
    if (view && (view->floor == floor ||
                 !try_give_up(view->get_serving_bps() - get_rate_bps(floor, bandwidth))))
      continue;
    if (view && floors.may_need_failing_floors() && floor.beam == view->held_floor.beam &&
        floor.unit_count < view->held_floor.unit_count)
      continue;
    // The node would otherwise keep the old beam's units until it builds the map.
    if (view && view->is_contended() && view->held_floor.beam != floor.beam && !needs_floors)
      claimer_.release_floor(terminal, *view);
    claimer_.claim_floor(terminal, node, floor,
                         preempts ? std::optional(floors.get_served_epochs() + 1) : std::nullopt,
                         is_replacement ? ClaimKind::replacement : ClaimKind::minimum);
  }
  // Other terminals need time to claim released units for the same map.
  if (floors.is_served() || is_uncertain || floors.may_need_failing_floors() ||
      (parts.empty() && !is_soon_after_maps(clock_.get_time())))
    return;
  for (const FloorView& view : floors) {
    if (std::ranges::count(parts, view.node, &FloorPart::node) == 0 &&
        (!needs_floors || view.get_serving_bps() == 0)) {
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
  const std::optional<Failure> previous_failure = std::exchange(search.failure, std::nullopt);
  search.unserved_since = floors.is_served() ? infinite_time : std::min(search.unserved_since, now);
  if (now - suspension_timeout >= search.unserved_since) claimer_.set_suspended(terminal, true);
  if (!floors.is_secured(false) && terminal.get_token()) {
    const std::optional<FloorParts> parts = choose_parts(terminal, rank, floors, search);
    if (!parts) {
      search.failure = previous_failure;
      return;
    }
    claim_parts(terminal, floors, *parts);
    search.retry_time = parts->empty() && survey_.awaits_maps() ? get_end_of_maps(now)
                                                                : get_retry_time(floors, now);
  }
  if (std::ranges::count(floors, 0, &FloorView::working_epochs) > 0 && !is_between_maps(now))
    release_failing_floors(terminal);
  // No map will show the preemption of a floor that the terminal released on its notice.
  if (!terminal.minimum_served && !terminal.admission.suspended && !is_between_maps(now) &&
      claims_.update_state(terminal).preemption_epoch >= get_last_mapped_epoch(now)) {
    claimer_.set_suspended(terminal, true);
  }
  if (floors.is_served() && floors.is_secured(false)) end_search(terminal.user);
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
      if (!floors.is_secured(true)) search.failure = make_failure(terminal, floors, options);
      survey_.note_waiter(terminal, need);
    }
  }
  return parts;
}

Time FloorSearcher::get_next_search_time() const {
  if (searches_.empty()) return infinite_time;
  const bool has_changes = has_changed_search_ || searched_revision_ != rooms_.get_revision();
  // Rounds get at most half of the time, because reviews wait for them.
  const Duration round_duration = std::min(last_search_time_ - round_start_, room_lifetime / 2);
  return last_search_time_ +
         std::max(has_changes ? min_search_interval : room_query_interval, round_duration);
}

void FloorSearcher::sort_searches() {
  std::vector<Search*> unsorted;
  std::erase_if(order_, [&](Search* search) {
    if (search->is_sorted) return false;
    if (search->has_ended) {
      searches_.erase(UserId{search->rank.user});
    } else {
      search->is_sorted = true;
      unsorted.push_back(search);
    }
    return true;
  });
  std::ranges::sort(unsorted, std::greater{}, &Search::rank);
  const auto middle = order_.insert(order_.end(), unsorted.begin(), unsorted.end());
  std::ranges::inplace_merge(order_, middle, std::greater{}, &Search::rank);
}

void FloorSearcher::start_round() {
  if (std::exchange(needs_sorting_, false)) sort_searches();
  round_start_ = clock_.read_precise_time();
  round_size_ = order_.size();
  next_index_ = 0;
  failed_losses_db_.clear();
  has_changed_search_ = false;
  searched_revision_ = rooms_.get_revision();
}

void FloorSearcher::run_searches() {
  if (!is_searching()) {
    if (clock_.get_time() < get_next_search_time()) return;
    start_round();
  }
  const Time slice_end = clock_.read_precise_time() + max_slice_duration;
  while (is_searching()) {
    Search& search = *order_[next_index_++];
    if (search.has_ended || clock_.get_time() < search.retry_time || is_bound_to_fail(search))
      continue;
    Terminal& terminal = terminals_.get_terminal(search.rank.user);
    if (!terminal.is_admitted() || terminal.admission.terms.min_rate_bps == 0) continue;
    ++search_count_;
    charge_work(Work::floor_search);
    continue_search(terminal, search.rank, search);
    if (const std::optional<Failure>& failure = search.failure) {
      float& loss_db =
          failed_losses_db_.try_emplace(failure->signature, failure->loss_db).first->second;
      loss_db = std::min(loss_db, failure->loss_db);
    }
    if (clock_.read_precise_time() >= slice_end) break;
  }
  last_search_time_ = clock_.read_precise_time();
}

}  // namespace skylease::terminal
