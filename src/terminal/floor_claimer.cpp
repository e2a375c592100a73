#include "terminal/floor_claimer.hpp"

#include <algorithm>

#include "core/timing.hpp"
#include "terminal/assessment.hpp"

namespace skylease::terminal {

Floor get_covered_floor(const Terminal& terminal, const Grant& grant) {
  if (grant.cqi == 0) return {};
  const auto rate_bps =
      std::min<std::int64_t>(get_rate_bps(grant), terminal.admission.terms.min_rate_bps);
  return {grant.beam, grant.cqi, get_beam_units(rate_bps, grant.cqi, grant.bandwidth)};
}

FloorSet FloorClaimer::read_floors(const Terminal& terminal, const ClaimState& claims) const {
  return {terminal, claims, nodes_, radio_, get_last_mapped_epoch(clock_.get_time())};
}

void FloorClaimer::claim_floor(const Terminal& terminal, AccessNodeId node, Floor floor,
                               std::optional<Epoch> preemption_delay_epochs, ClaimKind kind) {
  const Bandwidth bandwidth = nodes_.get_bandwidth(node);
  // A former region can still offer the floor of a higher minimum, which the token does not cover.
  floor.unit_count =
      std::min(floor.unit_count,
               get_beam_units(terminal.admission.terms.min_rate_bps, floor.cqi, bandwidth));
  const bool is_whole = get_rate_bps(floor, bandwidth) >= terminal.admission.terms.min_rate_bps;
  const std::uint16_t demand_units =
      is_whole ? get_beam_units(terminal.demand_bps, floor.cqi, bandwidth) : 0;
  claims_.send_claim(terminal, node,
                     {.kind = kind,
                      .floor = floor,
                      .cap_units = std::max(floor.unit_count, demand_units),
                      .preemption_delay_epochs = preemption_delay_epochs});
}

// A plan's margin would waste units for as long as a suspicion lasts.
Floor FloorClaimer::raise_modulation(const Terminal& terminal, const FloorPart& part) const {
  const Grant& grant = terminal.find_link(part.node)->grant;
  if (grant.floor.contended || grant.floor.kind == FloorKind::copy) return part.floor;
  const Epoch epoch = get_last_mapped_epoch(clock_.get_time());
  const Cqi cqi =
      std::max(part.floor.cqi, radio_.get_lowest_cqi(terminal.user, part.node, part.floor.beam,
                                                     epoch + 1, epoch + preferred_claim_epochs));
  return {part.floor.beam, cqi,
          get_beam_units(get_rate_bps(part.floor, part.bandwidth), cqi, part.bandwidth)};
}

// Copies, best-effort units and floors that the terminal has just given up can all come to carry
// the minimum. Any of them can end with the next map, unless a claim makes them a floor.
bool FloorClaimer::retain_units(const Terminal& terminal, const FloorSet& floors, Threat threat) {
  const bool trusts_suspected_nodes = threat != Threat::node_failure;
  const bool counts_notices = threat == Threat::preemption;
  if (counts_notices ? floors.expects_service_after_preemptions() || !floors.expects_service(true)
                     : floors.expects_service(trusts_suspected_nodes))
    return false;
  const Epoch epoch = get_last_mapped_epoch(clock_.get_time());
  const std::uint32_t min_rate_bps = terminal.admission.terms.min_rate_bps;
  FloorParts parts;
  for (const Link& link : terminal.links) {
    const FloorView* view = floors.find_floor(link.node);
    const Floor floor = get_covered_floor(terminal, link.grant);
    if (counts_notices && view &&
        (view->has_notice ||
         get_rate_bps(view->floor, view->bandwidth) >= get_rate_bps(floor, view->bandwidth)))
      continue;
    const NodeState& node = nodes_.get_node(link.node);
    const bool is_eligible = trusts_suspected_nodes ? !node.has_failed(epoch) : node.is_healthy();
    if (link.held && !floor.is_empty() && parts.size() < parts.capacity() && is_eligible &&
        count_working_epochs(radio_, terminal.user, link.node, floor, epoch) > 0) {
      parts.push_back({.node = link.node, .floor = floor, .bandwidth = link.grant.bandwidth});
    }
  }
  const auto get_added_bps = [&](const FloorPart& part) {
    const FloorView* view = floors.find_floor(part.node);
    return get_rate_bps(part.floor, part.bandwidth) - (view ? view->expected_bps : 0);
  };
  std::ranges::stable_sort(parts, std::greater{}, get_added_bps);
  std::int64_t rate_bps = 0;
  for (const FloorPart& part : parts)
    rate_bps += get_rate_bps(part.floor, part.bandwidth) - get_added_bps(part);
  if (counts_notices) rate_bps = floors.sum_rates(&FloorView::remaining_bps);
  auto end = parts.begin();
  while (end != parts.end() && rate_bps < min_rate_bps) rate_bps += get_added_bps(*end++);
  if (rate_bps < min_rate_bps) return false;
  for (const FloorPart& part : std::ranges::subrange(parts.begin(), end)) {
    claim_floor(terminal, part.node,
                trusts_suspected_nodes ? part.floor : raise_modulation(terminal, part));
    if (trusts_suspected_nodes) claims_.add_redundancy(part.node);
  }
  return end != parts.begin();
}

FloorSet FloorClaimer::update_floors(const Terminal& terminal) {
  FloorSet floors = read_floors(terminal, claims_.update_state(terminal));
  // If a suspected node has failed, the units on other nodes already carry the minimum.
  for (const Threat threat : {Threat::channel, Threat::preemption, Threat::node_failure}) {
    if (terminal.get_token() && retain_units(terminal, floors, threat))
      floors = read_floors(terminal, claims_.update_state(terminal));
  }
  return floors;
}

bool FloorClaimer::require_guarantees(const Terminal& terminal, const FloorSet& floors,
                                      const FloorParts& parts) {
  const Epoch next_epoch = get_last_mapped_epoch(clock_.get_time()) + 1;
  const std::vector<GuaranteeRequest> requests = claims_.update_state(terminal).guarantee_requests;
  bool has_guarantees = true;
  for (const FloorPart& part : parts) {
    // On other beams, a preemption waits for grants of several epochs.
    if (!floors.find_floor(part.node)->is_contended() || !claims_.can_use_guarantees(part.node))
      continue;
    const auto request = std::ranges::find(requests, part.node, &GuaranteeRequest::node);
    if (request == requests.end())
      claim_floor(terminal, part.node, part.floor, std::nullopt, ClaimKind::replacement);
    has_guarantees &= request != requests.end() && request->guaranteed_epoch == next_epoch;
  }
  return has_guarantees;
}

bool FloorClaimer::is_releasable(const Terminal& terminal, const FloorView& view) {
  return !view.is_suspected &&
         (!view.link || (terminal.admission.suspended && view.link->held) ||
          view.link->grant.origin == GrantOrigin::restore || view.link->grant.floor.contended ||
          view.floor != view.link->grant.get_floor());
}

void FloorClaimer::release_floor(const Terminal& terminal, const FloorView& view) {
  if (is_releasable(terminal, view))
    claims_.send_claim(terminal, view.node, {.kind = ClaimKind::release});
}

void FloorClaimer::set_suspended(Terminal& terminal, bool is_suspended) {
  if (terminal.admission.suspended == is_suspended) return;
  suspension_count_ += is_suspended;
  if (is_suspended) suspended_users_.push_back(terminal.user);
  admissions_.set_suspended(terminal, is_suspended);
}

}  // namespace skylease::terminal
