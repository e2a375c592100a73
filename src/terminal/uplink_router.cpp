#include "terminal/uplink_router.hpp"

#include <algorithm>
#include <tuple>

#include "core/random.hpp"
#include "core/timing.hpp"
#include "topology/tiles.hpp"

namespace skylease::terminal {

void UplinkRouter::handle_timeout(Path path) { paths_[path].timeout_time = clock_.get_time(); }

Time UplinkRouter::get_failure_time(Path path) {
  const NodeState& node = nodes_.get_node(path.first);
  const Time overdue_time = std::min(clock_.get_time(), get_epoch_start(node.renewed_epoch + 2));
  return std::max({paths_[path].timeout_time, node.failure_time,
                   node.map_overdue ? overdue_time : initial_time});
}

bool UplinkRouter::has_recent_receipt(Path path) {
  return clock_.get_time() - paths_[path].receipt_time < receipt_lifetime;
}

UplinkRouter::Health UplinkRouter::get_health(Path path) {
  const Time receipt_time = paths_[path].receipt_time;
  if (get_failure_time(path) >
      std::max(receipt_time, clock_.get_time() - failure_penalty_duration)) {
    return Health::failed;
  }
  return nodes_.get_node(path.first).is_announcing() || has_recent_receipt(path) ? Health::working
                                                                                 : Health::unknown;
}

bool UplinkRouter::keeps_signal(UserId user, AccessNodeId node) const {
  const Epoch test_epoch = get_test_epoch(clock_.get_current_epoch(), uplink_answer_epochs);
  return radio_.has_signal(user, node, test_epoch);
}

void UplinkRouter::request_probe(Path path) {
  Time& probe_time = paths_[path].probe_time;
  if (clock_.get_time() - probe_time < uplink_probe_interval) return;
  if (!probe_tokens_.take_tokens(clock_.get_time(), 1)) return;
  probe_time = clock_.get_time();
  probes_.push_back(path);
}

/// Returns the candidate nodes of the tile of `user`, best first, whatever its own signal.
std::vector<AccessNodeId> UplinkRouter::rank_nodes(UserId user, RegionId region) {
  std::vector<AccessNodeId> nodes = radio_.find_candidate_nodes(user);
  std::vector<std::tuple<Health, bool, Time, bool, std::uint64_t, AccessNodeId>> ranks;
  ranks.reserve(nodes.size());
  for (const AccessNodeId node : nodes) {
    const Health health = get_health({node, region});
    ranks.emplace_back(health, !nodes_.get_node(node).is_announcing(),
                       health == Health::failed ? get_failure_time({node, region}) : initial_time,
                       !network_.is_satellite(node), mix_bits(salt_ + to_index(node)), node);
  }
  std::ranges::sort(ranks);
  std::ranges::transform(ranks, nodes.begin(),
                         [](const auto& rank) { return std::get<AccessNodeId>(rank); });
  return nodes;
}

/// Returns the first of `ranking` that `user` hears. It skips those that are about to set, unless
/// that leads to a failed path.
std::optional<AccessNodeId> UplinkRouter::find_best_node(UserId user, RegionId region,
                                                         std::span<const AccessNodeId> ranking) {
  const auto has_failed = [&](AccessNodeId node) {
    return get_health({node, region}) == Health::failed;
  };
  std::optional<AccessNodeId> setting_node;
  for (const AccessNodeId node : ranking) {
    if (setting_node && has_failed(node) != has_failed(*setting_node)) break;
    if (!radio_.has_signal(user, node, clock_.get_current_epoch())) continue;
    if (keeps_signal(user, node)) return node;
    if (!setting_node) setting_node = node;
  }
  return setting_node;
}

void UplinkRouter::probe_alternatives(UserId user, Path selected, std::vector<AccessNodeId> nodes) {
  std::erase_if(nodes, [&](AccessNodeId node) {
    return !radio_.has_signal(user, node, clock_.get_current_epoch());
  });
  if (std::ranges::none_of(nodes, [&](AccessNodeId node) {
        return get_health({node, selected.second}) == Health::failed;
      })) {
    return;
  }
  for (const AccessNodeId node : nodes) {
    if (node != selected.first) request_probe({node, selected.second});
  }
}

AccessNodeId UplinkRouter::select_other_node(const Terminal& terminal, AccessNodeId preferred) {
  const RegionId region = terminal.admission.region;
  std::optional<std::pair<Time, AccessNodeId>> best_rank;
  for (const AccessNodeId node : radio_.find_candidate_nodes(terminal.user)) {
    // A failure counts as a turn. One in this time slice does not, so that its rows share a node.
    const PathState path = paths_[{node, region}];
    const Time turn_time =
        path.turn_time == clock_.get_time() ? path.previous_turn_time : path.turn_time;
    const std::pair rank(std::max(turn_time, get_failure_time({node, region})), node);
    if (node != preferred && (!best_rank || rank < *best_rank) &&
        radio_.has_signal(terminal.user, node, clock_.get_current_epoch())) {
      best_rank = rank;
    }
  }
  if (!best_rank) return preferred;
  const auto node = std::get<AccessNodeId>(*best_rank);
  PathState& path = paths_[{node, region}];
  if (path.turn_time != clock_.get_time())
    path.previous_turn_time = std::exchange(path.turn_time, clock_.get_time());
  return node;
}

RegionId UplinkRouter::find_region(const Terminal& terminal) const {
  return terminal.admission.last_transmission == initial_time
             ? network_.get_tile_region(terminal.report.tile, clock_.get_current_epoch())
             : terminal.admission.region;
}

void UplinkRouter::prefetch_route(const Terminal& terminal) const {
  const auto route = routes_.find({get_tile_group(terminal.report.tile), find_region(terminal)});
  if (route != routes_.end())
    radio_.prefetch_link(terminal.user, route->second, /*needs_cqi=*/false);
}

std::optional<AccessNodeId> UplinkRouter::select_node(const Terminal& terminal) {
  const UserId user = terminal.user;
  const TileId tile = terminal.report.tile;
  const RegionId region = find_region(terminal);
  const std::pair key(get_tile_group(tile), region);
  if (const auto route = routes_.find(key); route != routes_.end()) {
    const AccessNodeId node = route->second;
    if (radio_.has_signal(user, node, clock_.get_current_epoch()) &&
        nodes_.get_node(node).is_announcing() && get_health({node, region}) == Health::working &&
        keeps_signal(user, node)) {
      return node;
    }
  }
  if (std::exchange(ranking_time_, clock_.get_time()) != clock_.get_time()) rankings_.clear();
  std::vector<AccessNodeId>& ranking = rankings_[{tile, region}];
  if (const auto node = find_best_node(user, region, ranking)) return routes_[key] = *node;

  ranking = rank_nodes(user, region);
  const std::optional<AccessNodeId> node = find_best_node(user, region, ranking);
  if (!node) return std::nullopt;
  // Maps show that a node runs, but not that it reaches the leader.
  if (get_health({*node, region}) != Health::working || !has_recent_receipt({*node, region})) {
    probe_alternatives(user, {*node, region}, ranking);
  }
  return routes_[key] = *node;
}

}  // namespace skylease::terminal
