#pragma once

#include <boost/container/deque.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <utility>
#include <vector>

#include "terminal/terminal.hpp"
#include "topology/network.hpp"

namespace skylease::terminal {

/// Holds one value per access node at a fixed address. Separate allocations would each be on
/// another page, and cost a TLB miss after every wake-up.
template <typename Value>
using NodeStorage =
    boost::container::deque<Value, void,
                            boost::container::deque_options_t<boost::container::block_size<32>>>;

/// A map renewed the node's links in `renewed_epoch`, and the next usable one from `start_epoch`.
struct Lapse {
  Epoch renewed_epoch = 0;
  Epoch start_epoch = 0;
};

/// What the maps of one access node say about all of its links. `LinkTable` writes the sets of
/// users, `BeaconMonitor` writes `beacon_missed`, and `MapReceiver` the rest.
struct NodeState {
  Epoch renewed_epoch = initial_epoch;  ///< Of the last complete map.
  Duration map_advance{};               ///< How much earlier than any usual one the last map left.
  /// Oldest first. A link applies them when it is next visited, so a late map costs no more than
  /// a punctual one.
  std::vector<Lapse> lapses;
  /// The `start_epoch` of the last lapse, which saves a cache miss for a link that is newer.
  Epoch last_lapse_epoch = initial_epoch;
  /// `none` while the node serves. Otherwise each held link ends at its terminal's next review.
  LinkEndReason end_reason = LinkEndReason::map_timeout;
  /// A session outlasts an interruption, so that the node's return needs no resynchronisation.
  bool has_session = false;
  bool map_overdue = false;  ///< A map is missing, or the last one said `gateway_overdue`.
  /// When maps last stopped, or an uplink through the node last had no receipt.
  Time failure_time = initial_time;
  bool probe_missed = false;
  bool has_no_gateway = false;          ///< By the last map. The node still applies claims.
  Time alert_time = initial_time;       ///< Since when `map_overdue` or `probe_missed` holds.
  Time resumption_time = initial_time;  ///< When the node last served again after a failure.
  bool beacon_missed = false;           ///< No message has arrived since a beacon was due.
  bool keeps_pausing = false;           ///< Repeatedly, while the host's other nodes are punctual.
  bool has_caused_recoveries = false;   ///< Since its last usable map.
  Time interruption_time = initial_time;  ///< When the node last stopped serving.
  /// When the host noticed the last silence through which it kept the node's links.
  Time silence_time = initial_time;
  Time return_time = initial_time;  ///< When such a silence last ended.
  /// By the last map, the node served until then. Links that ended earlier did not drop.
  Time contact_time = initial_time;
  Time lateness_end = initial_time;
  Time pause_end = initial_time;  ///< The send time of the last map that followed a pause.
  Duration min_map_transit = 1h;  ///< Written by `CongestionMonitor::add_map_delay`.
  boost::unordered_flat_set<UserId> users;
  boost::unordered_flat_set<UserId> users_with_units;
  /// The ends of recently removed links, oldest first. They can have dropped before the node
  /// noticed a cut.
  std::vector<std::pair<Time, UserId>> removals;
  /// Users that try to adopt their link at the next complete map.
  boost::unordered_flat_set<UserId> waiting_users;

  bool is_serving() const { return end_reason == LinkEndReason::none; }
  /// The node has probably failed, so its terminals restore elsewhere.
  bool is_suspected() const { return map_overdue || beacon_missed || keeps_pausing; }
  bool is_announcing() const { return is_serving() && !map_overdue && !users.empty(); }
  bool is_healthy() const { return is_serving() && !is_suspected() && !probe_missed; }
  /// True if the node has not renewed its grants for `epoch` or the one before.
  bool has_failed(Epoch epoch) const {
    return !is_serving() || (map_overdue && renewed_epoch < epoch - 1);
  }
};

/// Stores the state of each access node, at a fixed address from its first mutable access.
class NodeTable {
 public:
  explicit NodeTable(const Network& network)
      : network_(network), nodes_(network.get_access_node_count()) {}
  NodeTable(const NodeTable&) = delete;

  Bandwidth get_bandwidth(AccessNodeId node) const { return network_.get_bandwidth(node); }

  std::size_t get_node_count() const { return nodes_.size(); }
  void set_node_count(std::size_t node_count) { nodes_.resize(node_count); }
  NodeState& get_node(AccessNodeId node) {
    NodeState*& state = nodes_[to_index(node)];
    if (state == nullptr) [[unlikely]]
      state = &states_.emplace_back();
    return *state;
  }
  const NodeState& get_node(AccessNodeId node) const {
    const NodeState* const state = nodes_[to_index(node)];
    return state != nullptr ? *state : initial_state_;
  }
  /// Returns the first epoch that the renewals of `link` do not cover. They are stored once per
  /// access node, so a map costs nothing for an unchanged link.
  Epoch get_expiry_epoch(const Link& link) const {
    return std::max(link.version, get_node(link.node).renewed_epoch) + link.grant.renewal_epochs;
  }
  std::size_t count_removals() const {
    std::size_t removal_count = 0;
    for (const NodeState& node : states_) removal_count += node.removals.size();
    return removal_count;
  }

 private:
  const Network& network_;
  NodeStorage<NodeState> states_;
  std::vector<NodeState*> nodes_;  ///< Null, or an element of `states_`.
  NodeState initial_state_;
};

}  // namespace skylease::terminal
