#include "terminal/beam_survey.hpp"

#include <algorithm>
#include <bit>
#include <boost/container_hash/hash.hpp>
#include <limits>
#include <utility>

#include "core/random.hpp"
#include "core/timing.hpp"
#include "radio/large_floor.hpp"
#include "terminal/assessment.hpp"

namespace skylease::terminal {
namespace {

constexpr std::size_t max_unsampled_node_count = 64;
constexpr std::size_t sampled_beam_count = 12;

}  // namespace

bool has_spare_units(const BeamOption& option) {
  return option.free_units >= units_per_beam / 4 && !option.is_draining;
}

void BeamSurvey::select_node(const Terminal& terminal, AccessNodeId node_id) {
  const NodeState& node = nodes_.get_node(node_id);
  if (node.is_serving() && node.map_overdue && !node.users.empty())
    return silent_nodes_.push_back(node_id);
  add_beams(terminal, node_id);
}

void BeamSurvey::add_beams(const Terminal& terminal, AccessNodeId node) {
  if (!radio_.has_signal(terminal.user, node, clock_.get_current_epoch())) return;
  const Epoch epoch = get_last_mapped_epoch(clock_.get_time());
  for (BeamMask mask = radio_.get_beams(terminal.user, node, epoch + 1); mask != 0;
       mask &= mask - 1) {
    const auto beam = static_cast<BeamIndex>(std::countr_zero(mask));
    const Cqi cqi = radio_.get_cqi(terminal.user, node, to_beam_mask(beam), epoch + 1);
    if (cqi > 0) beams_.push_back({node, beam, cqi, network_.get_bandwidth(node)});
  }
}

void BeamSurvey::select_linked_beams(const Terminal& terminal) {
  beams_.clear();
  silent_nodes_.clear();
  for (const Link& link : terminal.links) {
    if (link.held) select_node(terminal, link.node);
  }
}

bool BeamSurvey::select_visible_beams(const Terminal& terminal) {
  std::vector<AccessNodeId> nodes = radio_.find_candidate_nodes(terminal.user);
  if (sample_seed_ && nodes.size() > max_unsampled_node_count) {
    const auto first_index = static_cast<std::ptrdiff_t>(mix_bits(*sample_seed_) % nodes.size());
    std::ranges::rotate(nodes, nodes.begin() + first_index);
    if (!select_beams(terminal, nodes, sampled_beam_count)) return false;
    if (std::ranges::any_of(list_options(terminal, recovery_claim_epochs), has_spare_units))
      return true;
  }
  return select_beams(terminal, nodes, std::numeric_limits<std::size_t>::max());
}

bool BeamSurvey::select_beams(const Terminal& terminal, std::span<const AccessNodeId> nodes,
                              std::size_t min_beam_count) {
  beams_.clear();
  silent_nodes_.clear();
  if (clock_.get_time() + room_query_interval < resume_time_) return false;
  for (const AccessNodeId node : nodes) {
    if (beams_.size() >= min_beam_count) break;
    select_node(terminal, node);
  }
  bool is_complete = clock_.get_time() >= resume_time_;
  for (const BeamOption& beam : beams_) {
    is_complete &= !rooms_.refresh_room(beam.node, beam.beam, terminal.admission.region);
  }
  return is_complete;
}

std::size_t BeamSurvey::hash_cells() const {
  std::size_t hash = 0;
  for (const BeamOption& beam : beams_) {
    if (!network_.is_satellite(beam.node))
      boost::hash_combine(hash, std::pair(beam.node, beam.cqi));
  }
  return hash;
}

// A node refuses handovers to a beam with waiters, but only those can make room for a large floor.
bool BeamSurvey::awaits_other_beams(const BeamOption& beam, const FloorNeed& need) const {
  const auto needs_large_floor = [&](const BeamOption& option) {
    return is_large_floor(need.rate_bps / need.max_part_count, option.cqi, option.bandwidth);
  };
  if (!std::ranges::all_of(options_, needs_large_floor)) return false;
  const auto get_free_bps = [](const BeamOption& option) {
    return std::int64_t{option.own_units + option.free_units} *
           get_unit_rate_bps(option.cqi, option.bandwidth);
  };
  const auto option = std::ranges::find_if(options_, [&](const BeamOption& other) {
    return other.node == beam.node && other.beam == beam.beam;
  });
  const auto has_more_room = [&](const BeamOption& other) {
    return get_free_bps(other) > get_free_bps(*option);
  };
  return option != options_.end() && option->free_units > large_floor_units / 2 &&
         std::cmp_greater_equal(std::ranges::count_if(options_, has_more_room),
                                need.max_part_count);
}

// Silent nodes and the next beams count, so that their first floors need no quarantine.
void BeamSurvey::note_waiter(const Terminal& terminal, const FloorNeed& need) {
  if (options_.empty()) return;  // No node answers, so nothing shows a shortage.
  for (const AccessNodeId node : silent_nodes_) {
    const std::size_t first_index = beams_.size();
    add_beams(terminal, node);
    for (const BeamOption& beam : std::span(beams_).subspan(first_index))
      rooms_.refresh_room(node, beam.beam, terminal.admission.region);
  }
  silent_nodes_.clear();
  const Epoch epoch = get_last_mapped_epoch(clock_.get_time()) + claim_lead_epochs;
  for (const BeamOption& option : beams_) {
    if (get_required_units(need.rate_bps, option.cqi, option.bandwidth) >
            need.max_part_count * units_per_beam ||
        awaits_other_beams(option, need))
      continue;
    rooms_.note_waiter(option.node, option.beam);
    for (BeamMask mask =
             radio_.get_beams(terminal.user, option.node, epoch) & ~to_beam_mask(option.beam);
         mask != 0; mask &= mask - 1) {
      const auto beam = static_cast<BeamIndex>(std::countr_zero(mask));
      rooms_.note_waiter(option.node, beam);
      rooms_.refresh_room(option.node, beam, terminal.admission.region);
    }
  }
}

std::vector<BeamOption>& BeamSurvey::list_options(const Terminal& terminal, Epoch epoch_count) {
  options_.clear();
  for (BeamOption option : beams_) {
    const NodeState& node = nodes_.get_node(option.node);
    if (node.is_serving() && !node.users.empty() && !node.is_healthy()) continue;
    const Link* link = terminal.find_link(option.node);
    option.has_link = link && link->held;
    const bool is_linked_beam = option.has_link && link->grant.beam == option.beam;
    option.has_units =
        is_linked_beam && link->grant.cqi <= option.cqi &&
        get_rate_bps(link->grant) >= std::max(terminal.admission.terms.min_rate_bps, 1U);
    option.has_reservation = is_linked_beam && link->grant.cqi > 0;
    if (const BeamRoom* room = rooms_.find_room(option.node, option.beam)) {
      if (std::ranges::count(room->fenced_regions, terminal.admission.region) == 0) continue;
      option.free_units = room->free_units;
      option.lowest_ranks = room->lowest_ranks;
      option.is_draining = room->is_draining;
      option.is_reassignable = room->is_reassignable;
      option.backhaul = rooms_.find_backhaul_room(option.node);
      const Floor held = option.has_link ? link->grant.get_floor() : Floor{};
      option.held_bps = get_rate_bps(held, option.bandwidth);
    } else if (!option.has_link || !node.is_healthy()) {
      continue;
    } else if (!is_linked_beam || !link->grant.floor.contended) {
      option.free_units = units_per_beam;
    }
    option.claimed_units = rooms_.get_claimed_units(option.node, option.beam);
    option.free_units -= option.claimed_units;
    const Epoch epoch = get_last_mapped_epoch(clock_.get_time());
    option.cqi = radio_.get_lowest_cqi(terminal.user, option.node, option.beam, epoch + 1,
                                       epoch + epoch_count);
    if (option.cqi > 0) options_.push_back(option);
  }
  return options_;
}

}  // namespace skylease::terminal
