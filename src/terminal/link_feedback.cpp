#include "terminal/link_feedback.hpp"

#include <algorithm>
#include <utility>

#include "core/large_floor.hpp"
#include "radio/link_budget.hpp"

namespace skylease::terminal {
namespace {

/// True for a lease from before a release or a transfer, if the terminal does not hold its link.
bool is_abandoned(const Terminal& terminal, const Link& link) {
  return !link.held && (!terminal.is_active() || link.grant.region != terminal.admission.region);
}

}  // namespace

/// True for a dedicated copy, an evicted link, or a lease from before a transfer, if other grants
/// carry the minimum.
bool LinkFeedback::is_superseded(const Terminal& terminal, const Link& link) const {
  const RegionId region = terminal.admission.region;
  const bool is_dedicated_copy = link.grant.origin == GrantOrigin::protection &&
                                 terminal.admission.terms.protection == Protection::dedicated;
  const bool is_evicted = !link.held && link.has_units();
  if (!is_dedicated_copy && !is_evicted && link.grant.region == region) return false;
  std::uint64_t planned_rate_bps = 0;
  for (const Link& other : terminal.links) {
    if (other.grant.region == region && other.grant.origin == GrantOrigin::plan && other.held &&
        assessor_.is_decodable(other)) {
      planned_rate_bps += get_rate_bps(other.grant);
    }
  }
  return planned_rate_bps >= terminal.admission.terms.min_rate_bps;
}

void LinkFeedback::send_feedback(AccessNodeId node, const std::vector<UnusedLink>& rows) {
  wire::Message message;
  split_rows(rows, *message.mutable_link_feedback()->mutable_unused_links(),
             [&] { sender_.send_message(node, message); });
}

/// The access node then shortens its renewals, so that they have ended when the new plans arrive.
void LinkFeedback::report_failed_large_floor(const Terminal& terminal, const Link& link) {
  const Grant& grant = link.grant;
  if (link.has_units() && grant.cqi > 0 && grant.renewal_epochs > 1 &&
      get_required_units(terminal.admission.terms.min_rate_bps, grant.cqi) >= large_floor_units &&
      !assessor_.is_decodable(link)) {
    send_feedback(link.node, {{terminal.user, grant.beam, grant.cqi}});
  }
}

void LinkFeedback::handle_shortage_flag(AccessNodeId node, const NodeState& links, bool shortage) {
  NodeFeedback& node_state = nodes_[to_index(node)];
  if (std::exchange(node_state.shortage, shortage) != shortage) {
    node_state.unused_links.clear();
    if (!shortage) return;
    for (const UserId user : links.users_with_units) {
      reviews_.request_review(user, Priority::routine);
    }
  }
  if (node_state.unused_links.empty()) return;
  std::vector<UnusedLink> rows;
  for (const auto& [user, row] : node_state.unused_links) rows.push_back(row);
  send_feedback(node, rows);
}

void LinkFeedback::update_unused_links(const Terminal& terminal) {
  if (terminal.admission.terms.min_rate_bps == 0) return;
  for (const Link& link : terminal.links) {
    NodeFeedback& node = nodes_[to_index(link.node)];
    if (!node.shortage) {
      report_failed_large_floor(terminal, link);
      continue;
    }
    if (link.grant.cqi > 0 && (!assessor_.is_decodable(link) || is_abandoned(terminal, link) ||
                               is_superseded(terminal, link))) {
      node.unused_links[terminal.user] = {terminal.user, link.grant.beam, link.grant.cqi};
    } else {
      node.unused_links.erase(terminal.user);
    }
  }
}

void LinkFeedback::note_link_change(const Terminal& terminal, AccessNodeId node) {
  if (terminal.admission.terms.min_rate_bps > 0 && radio_.get_observation(terminal.user).faded) {
    nodes_[to_index(node)].faded_users.push_back(terminal.user);
  }
}

void LinkFeedback::request_loan(const Terminal& terminal) {
  for (const Link& link : terminal.links) {
    NodeFeedback& node = nodes_[to_index(link.node)];
    if (link.held && link.grant.cqi > 0 && node.shortage)
      node.recovering_users.push_back(terminal.user);
  }
}

void LinkFeedback::send_queued_feedback(AccessNodeId node, Epoch map_epoch) {
  NodeFeedback& node_state = nodes_[to_index(node)];
  if (node_state.faded_users.empty() && node_state.recovering_users.empty()) return;
  wire::Message message;
  wire::LinkFeedback& feedback = *message.mutable_link_feedback();
  feedback.set_map_epoch(map_epoch);
  const auto send_message = [&] { sender_.send_message(node, message); };
  split_rows(std::exchange(node_state.faded_users, {}), *feedback.mutable_faded_users(),
             send_message);
  split_rows(std::exchange(node_state.recovering_users, {}), *feedback.mutable_recovering_users(),
             send_message);
}

bool LinkFeedback::is_in_shortage(const Terminal& terminal) const {
  return std::ranges::any_of(
      terminal.links, [&](const Link& link) { return nodes_[to_index(link.node)].shortage; });
}

}  // namespace skylease::terminal
