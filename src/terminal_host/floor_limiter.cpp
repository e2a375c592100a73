#include "terminal_host/floor_limiter.hpp"

namespace skylease::terminal_host {
namespace {

/// A map shows the result of a claim or release within this time.
constexpr Duration map_delay = 4 * epoch_duration;
/// Outlasts a floor that was claimed on a suspicion, and the overlap of a planned handover.
constexpr Duration max_excess_time = 2s;
/// The excess time shrinks by this much per epoch, so an excess can last a fifth of the time.
constexpr Duration excess_refund = epoch_duration / 4;

}  // namespace

void FloorLimiter::update_floors(UserId user, UserFloors& own, Time now) const {
  for (NodeFloor& floor : own.floors) floor.is_in_map = false;
  for (const terminal::Link& link : terminals_.get_terminal(user).links) {
    if (link.grant.floor.kind != FloorKind::confirmed || link.grant.floor.unit_count == 0 ||
        terminals_.has_node_failed(link.node, get_epoch(now))) {
      continue;
    }
    const auto floor = std::ranges::find(own.floors, link.node, &NodeFloor::node);
    (floor != own.floors.end() ? *floor : own.floors.emplace_back(NodeFloor{link.node})).is_in_map =
        true;
  }
  std::erase_if(own.floors, [&](const NodeFloor& floor) {
    return !floor.is_in_map && now >= floor.claim_time + map_delay;
  });
}

void FloorLimiter::evict_floors(UserId user, std::vector<NodeFloor*> floors, std::size_t max_count,
                                Time now) {
  if (floors.size() <= max_count) return;
  // Those that the program has released go first, then refused claims, and then the oldest floors.
  std::ranges::stable_sort(floors, {}, [](const NodeFloor* floor) {
    return std::tuple(!floor->is_released, floor->is_in_map, floor->claim_time);
  });
  floors.resize(floors.size() - max_count);
  for (NodeFloor* const floor : floors) {
    floor->eviction_time = now;
    floor->is_released = true;
    unsent_releases_[floor->node].push_back(
        {.user = user, .region = terminals_.get_terminal(user).admission.region});
    ++release_count_;
  }
}

void FloorLimiter::handle_claims(AccessNodeId node, std::span<const Claim> claims, Time sent,
                                 Time now) {
  Time& request_time = request_times_.try_emplace(node, sent).first->second;
  request_time = std::max(request_time, sent);
  for (const Claim& claim : claims) {
    const bool is_floor = claim.is_minimum() && !claim.floor.is_empty();
    if (!is_floor && claim.kind != ClaimKind::release) continue;
    UserFloors& own = users_[claim.user];
    update_floors(claim.user, own, now);
    if (!is_floor) {
      for (NodeFloor& floor : own.floors) floor.is_released |= floor.node == node;
      continue;
    }
    const bool is_in_map = std::ranges::any_of(
        own.floors, [&](const NodeFloor& floor) { return floor.node == node && floor.is_in_map; });
    std::erase_if(own.floors, [&](const NodeFloor& floor) { return floor.node == node; });
    std::vector<NodeFloor*> others;
    for (NodeFloor& floor : own.floors) {
      if (now >= floor.eviction_time + map_delay) others.push_back(&floor);
    }
    const std::size_t max_links = terminals_.get_terminal(claim.user).admission.terms.max_links;
    evict_floors(claim.user, std::move(others),
                 (own.excess_time < max_excess_time ? 2 : 1) * max_links - 1, now);
    own.floors.push_back({.node = node, .claim_time = now, .is_in_map = is_in_map});
  }
  send_releases(now);
}

void FloorLimiter::release_lasting_excess(Time now) {
  for (auto entry = users_.begin(); entry != users_.end();) {
    auto& [user, own] = *entry;
    update_floors(user, own, now);
    std::vector<NodeFloor*> mapped_floors;
    for (NodeFloor& floor : own.floors) {
      if (floor.is_in_map) mapped_floors.push_back(&floor);
    }
    const std::size_t max_links = terminals_.get_terminal(user).admission.terms.max_links;
    own.excess_time = std::max(Duration::zero(), mapped_floors.size() > max_links
                                                     ? own.excess_time + epoch_duration
                                                     : own.excess_time - excess_refund);
    if (own.excess_time >= max_excess_time)
      evict_floors(user, std::move(mapped_floors), max_links, now);
    const bool is_settled = own.excess_time == Duration::zero() &&
                            std::ranges::all_of(own.floors, [&](const NodeFloor& floor) {
                              return now >= floor.claim_time + max_excess_time;
                            });
    entry = is_settled ? users_.erase(entry) : std::next(entry);
  }
  send_releases(now);
}

void FloorLimiter::send_releases(Time now) {
  for (const auto& [node, releases] : std::exchange(unsent_releases_, {})) {
    wire::Message message;
    wire::ClaimRequest& request = *message.mutable_claim_request();
    // A later time would make the node ignore the program's requests that are under way.
    Time& request_time = request_times_.try_emplace(node, now - epoch_duration).first->second;
    request_time = std::max(request_time, now - epoch_duration);
    request.set_sent_us(request_time.count());
    split_rows(releases, *request.mutable_claims(),
               [&, id = node] { terminals_.forward_message(id, message); });
  }
}

}  // namespace skylease::terminal_host
