#include "terminal/uplink_router.hpp"

#include <algorithm>
#include <tuple>

#include "core/random.hpp"
#include "topology/tiles.hpp"

namespace skylease::terminal {
namespace {

constexpr Duration failure_penalty_duration = 3s;
/// A receipt shows for this long that a node without maps works.
constexpr Duration receipt_lifetime = 2s;
constexpr Duration probe_interval = 280ms;
constexpr std::size_t max_compared_node_count = 64;
/// Answers return through the node that carried the request. A power of two.
constexpr Epoch answer_epochs = 8;

}  // namespace

void UplinkRouter::handle_timeout(Path path) { paths_[path].timeout_time = clock_.get_time(); }

Time UplinkRouter::get_failure_time(Path path) {
  const NodeState& node = nodes_.get_node(path.first);
  const Time overdue_time = std::min(clock_.get_time(), get_epoch_start(node.renewed_epoch + 2));
  return std::max({paths_[path].timeout_time, node.failure_time,
                   node.map_overdue ? overdue_time : initial_time});
}

UplinkRouter::Health UplinkRouter::get_health(Path path) {
  const Time receipt_time = paths_[path].receipt_time;
  if (get_failure_time(path) >
      std::max(receipt_time, clock_.get_time() - failure_penalty_duration)) {
    return Health::failed;
  }
  return nodes_.get_node(path.first).is_announcing() ||
                 clock_.get_time() - receipt_time < receipt_lifetime
             ? Health::working
             : Health::unknown;
}

bool UplinkRouter::keeps_signal(UserId user, AccessNodeId node) const {
  const Epoch test_epoch = get_test_epoch(clock_.get_current_epoch(), answer_epochs);
  return radio_.get_cqi(user, node, all_beams, test_epoch) > 0;
}

void UplinkRouter::request_probe(Path path) {
  Time& probe_time = paths_[path].probe_time;
  if (clock_.get_time() - probe_time < probe_interval) return;
  if (!probe_tokens_.take_tokens(clock_.get_time(), 1)) return;
  probe_time = clock_.get_time();
  probes_.push_back(path);
}

/// Keeps the most promising access nodes that `user` has a signal from. That bounds
/// signal evaluations and probes.
void UplinkRouter::limit_candidates(std::vector<AccessNodeId>& nodes, UserId user,
                                    RegionId region) {
  if (nodes.size() <= max_compared_node_count) return;
  has_dense_sky_ = true;
  std::vector<std::tuple<Health, bool, std::uint64_t, AccessNodeId>> ranks;
  ranks.reserve(nodes.size());
  for (const AccessNodeId node : nodes) {
    ranks.emplace_back(get_health({node, region}), !network_.is_satellite(node),
                       mix_bits(salt_ + to_index(node)), node);
  }
  nodes.clear();
  std::ranges::make_heap(ranks, std::greater());
  for (; !ranks.empty() && nodes.size() < max_compared_node_count / 2; ranks.pop_back()) {
    std::ranges::pop_heap(ranks, std::greater());
    const auto node = std::get<AccessNodeId>(ranks.back());
    if (radio_.has_signal(user, node, clock_.get_current_epoch())) nodes.push_back(node);
  }
}

std::optional<AccessNodeId> UplinkRouter::find_best_node(
    UserId user, RegionId region, std::optional<AccessNodeId> best_satellite) {
  std::vector<AccessNodeId> nodes = radio_.find_candidate_nodes(user);
  if (!best_satellite) limit_candidates(nodes, user, region);
  std::erase_if(nodes, [&](AccessNodeId node) {
    return (network_.is_satellite(node) && node != best_satellite.value_or(node)) ||
           !radio_.has_signal(user, node, clock_.get_current_epoch());
  });
  const auto compute_rank = [&](AccessNodeId node) {
    const Health health = get_health({node, region});
    return std::tuple(health == Health::failed, !keeps_signal(user, node), health,
                      !nodes_.get_node(node).is_announcing(),
                      health == Health::failed ? get_failure_time({node, region}) : initial_time,
                      !network_.is_satellite(node), mix_bits(salt_ + to_index(node)), node);
  };
  std::optional<decltype(compute_rank({}))> best_rank;
  bool has_failure = false;
  for (const AccessNodeId node : nodes) {
    const auto rank = compute_rank(node);
    has_failure |= std::get<Health>(rank) == Health::failed;
    if (!best_rank || rank < *best_rank) best_rank = rank;
  }
  if (!best_rank) return std::nullopt;
  const auto best_node = std::get<AccessNodeId>(*best_rank);
  if (has_failure && std::get<Health>(*best_rank) != Health::working) {
    for (const AccessNodeId node : nodes) {
      if (node != best_node) request_probe({node, region});
    }
  }
  return best_node;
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

std::optional<AccessNodeId> UplinkRouter::select_node(const Terminal& terminal) {
  const UserId user = terminal.user;
  const TileId tile = terminal.report.tile;
  const RegionId region = terminal.admission.last_transmission == initial_time
                              ? network_.get_tile_region(tile)
                              : terminal.admission.region;
  const std::pair key(get_tile_group(tile), region);
  std::optional<AccessNodeId> best_satellite;
  if (const auto entry = routes_.find(key);
      entry != routes_.end() &&
      radio_.has_signal(user, entry->second.node, clock_.get_current_epoch())) {
    const Route& route = entry->second;
    if (nodes_.get_node(route.node).is_announcing() &&
        get_health({route.node, region}) == Health::working && keeps_signal(user, route.node)) {
      return route.node;
    }
    // One comparison of a tile's satellites serves all rows of a time slice.
    if (route.selection_time == clock_.get_time() && has_dense_sky_) return route.node;
    if (route.selection_time == clock_.get_time() && route.tile == tile &&
        network_.is_satellite(route.node)) {
      best_satellite = route.node;
    }
  }
  const std::optional<AccessNodeId> node = find_best_node(user, region, best_satellite);
  if (node) routes_[key] = {*node, tile, clock_.get_time()};
  return node;
}

}  // namespace skylease::terminal
