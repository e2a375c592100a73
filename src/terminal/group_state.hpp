// The state that the parts of a `TerminalGroup` share.
#pragma once

#include <boost/container/static_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <cstdint>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "core/node.hpp"
#include "protocol/messages.pb.h"
#include "protocol/rows.hpp"
#include "terminal/radio.hpp"
#include "terminal/service_meter.hpp"
#include "terminal/timer_wheel.hpp"
#include "topology/network.hpp"

namespace skylease::terminal {

/// Before every event, and far enough from the limits of its type for arithmetic.
inline constexpr Epoch initial_epoch = -(Epoch{1} << 40);
inline constexpr Time initial_time = get_epoch_start(initial_epoch);

inline constexpr Duration congestion_duration = 1s;
/// Every access node sends a map within this time.
inline constexpr Duration lateness_duration = 150ms;
/// The maps of one epoch arrive together, so they can wait this long on a host that keeps up.
inline constexpr Duration max_normal_input_delay = 20ms;
/// A slice of reviews or of uplink rows ends after this time, so that maps do not wait for it.
inline constexpr Duration max_slice_duration = 2ms;
/// Reviews and uplinks cause more input, so they get a small share of a host that is behind.
inline constexpr Duration backlog_slice_pause = 10 * max_slice_duration;

/// All hosts send routine messages this long into an epoch, so that one wake-up of an access node
/// serves them all. They then precede its maps, and most reports the leader's next pass.
inline constexpr Duration uplink_offset = 40ms;

inline constexpr Duration map_window_start = 50ms;
inline constexpr Duration map_window_end = 90ms;

constexpr Time get_next_uplink_instant(Time time) {
  return get_next_multiple(time - uplink_offset, epoch_duration) + uplink_offset;
}

/// A link that an access node offers, with its latest version.
struct Link {
  Grant grant;
  Epoch version = initial_epoch;
  Term term = 0;
  Time sent{};
  Time received{};
  Time start{};                 ///< Of the open `LinkRecord`.
  Epoch start_epoch = 0;        ///< Of the open `GrantRecord`s.
  Time min_end = initial_time;  ///< The units of the previous version are in use until then.
  AccessNodeId node{};
  /// The terminal has adopted the link. Otherwise it waits for a signal or a free slot.
  bool held = false;
  bool version_recorded = false;
  /// The planned grant that a restore replaced. The CQI is 0 if there was none.
  BeamIndex planned_beam = 0;
  Cqi planned_cqi = 0;

  bool has_units() const { return !grant.ranges.empty(); }
};

enum class Phase : std::uint8_t { inactive, requesting, refused, admitted, released };

/// A grant carries nothing while its node has no gateway, which can go unnoticed for 3 epochs. Of
/// two grants this far apart, one has worked.
inline constexpr Epoch grant_confirmation_epochs = 4;

/// The state of a minimum that may not have had a working grant since its request.
struct Probation {
  Time deadline = infinite_time;
  Epoch grant_epoch = initial_epoch;  ///< When a grant of `grant_node` seems to have worked.
  AccessNodeId grant_node{};
};

struct AdmissionState {
  Time next_transmission = infinite_time;  ///< Of the request or release.
  Time first_transmission = initial_time;
  Time last_transmission = initial_time;
  std::optional<Probation> probation;
  ServiceTerms terms;
  std::uint32_t sequence = 0;
  /// Bit `i`: the first answer to `sequence - i` was a `commit_timeout`, or a committed one.
  std::uint16_t timeout_mask = 0;
  std::uint16_t committed_mask = 0;
  RegionId region{};
  Phase phase = Phase::inactive;
  AdmissionReason reason = AdmissionReason::none;  ///< Of the last acknowledgement or refusal.
  bool awaits_answer = false;                      ///< The current request has been transmitted.
  std::uint8_t transmission_count = 0;             ///< Of the current request. It saturates.
  bool repeats_early = false;  ///< A receipt does not postpone `next_transmission`.
  bool has_had_units = false;  ///< Since the current request began, so it has been committed.
  bool last_answer_refused = false;
  bool suspended = false;
};

struct LostNode {
  AccessNodeId node{};
  Time time{};
};

enum class Priority : std::uint8_t { none, routine, urgent };

/// A recovery that waits in the `RecoveryQueue`.
enum class Deferral : std::uint8_t {
  none,
  tentative,  ///< For a kept link. It lapses if the node proves to have served throughout.
  definite
};

struct ReportState {
  Vec3 position;  ///< In the last transmission.
  Time last_transmission = initial_time;
  std::uint64_t batch_id = 0;  ///< Of the last transmission.
  Time backoff_end = initial_time;
  Time loss_decrease_time = infinite_time;  ///< When to report a loss that has fallen.
  Time underserved_time = infinite_time;    ///< When to report a mismatch of grants and state.
  Time shortfall_time = infinite_time;      ///< From when a missing minimum is a shortfall.
  TileId tile{};
  std::optional<TileId> next_tile;
  float satellite_loss_db = 0;
  float cell_loss_db = 0;
  Priority pending = Priority::none;  ///< Of the changes since the last transmission.
  Priority queued = Priority::none;   ///< Of the transmission that waits in an uplink queue.
  std::uint8_t queue_mask = 0;        ///< The uplink queues that hold the terminal.
  std::uint8_t timeout_count = 0;
  std::uint8_t underserved_count = 0;
  bool underserved = false;
  bool term_changed = false;
  bool repeats_on_other_node = false;  ///< The next transmission avoids the preferred access node.
};

struct ActiveRestore {
  Restore request;
  AccessNodeId node{};
  bool replaces_failing_grant = false;  ///< The link's own planned grant does not work.
  std::uint32_t attempt_count = 0;      ///< Transmissions since the last sufficient grant.
  Time sent{};
};

struct Terminal {
  UserId user{};
  std::uint32_t demand_bps = 0;
  Time demand_change_time = initial_time;
  std::vector<Link> links;
  /// A link with units keeps its slot until they expire, so a new link starts no earlier.
  Time last_link_end = initial_time;
  Time last_review = initial_time;
  AdmissionState admission;
  /// It lost a link and has not had a working grant since the epoch `recovery_epoch` began.
  std::optional<Epoch> recovery_epoch;
  Time recovery_time = initial_time;  ///< When its last recovery started.
  bool reports_recovery = false;  ///< It asks the leader, not only access nodes, for that grant.
  bool had_recovery_grant = false;
  bool minimum_served = false;
  ServiceStatus service;
  ReportState report;
  boost::container::static_vector<LostNode, max_links_per_user> lost_nodes;
  std::optional<ActiveRestore> restore;
  Time undo_time = infinite_time;  ///< When to undo a restore other than `restore`.

  bool is_admitted() const { return admission.phase == Phase::admitted; }
  bool is_active() const {
    return admission.phase != Phase::inactive && admission.phase != Phase::released;
  }
  std::uint32_t get_reported_demand_bps() const {
    return std::max(demand_bps, reports_recovery ? 1U : 0U);
  }
  /// Returns the lowest rate at which the terminal counts as served.
  std::uint32_t get_required_rate_bps() const {
    return std::max(admission.terms.min_rate_bps, demand_bps > 0 || recovery_epoch ? 1U : 0U);
  }
  void mark_changed(Priority priority) { report.pending = std::max(report.pending, priority); }
};

/// A map renewed the node's links in `renewed_epoch`, and the next usable one from `start_epoch`.
struct Lapse {
  Epoch renewed_epoch = 0;
  Epoch start_epoch = 0;
};

/// What the maps of one access node say about all of its links.
struct NodeState {
  Epoch renewed_epoch = initial_epoch;  ///< Of the last complete map.
  /// Oldest first. A link applies them when it is next visited, so a late map costs no more than
  /// a punctual one.
  std::vector<Lapse> lapses;
  /// `none` while the node serves. Otherwise each held link ends at its terminal's next review.
  LinkEndReason end_reason = LinkEndReason::map_timeout;
  /// A session outlasts an interruption, so that the node's return needs no resynchronisation.
  bool has_session = false;
  bool map_overdue = false;  ///< A map is missing, or the last one said `gateway_overdue`.
  /// When maps last stopped, or an uplink through the node last had no receipt.
  Time failure_time = initial_time;
  bool probe_missed = false;
  Time alert_time = initial_time;  ///< Since when `map_overdue` or `probe_missed` holds.
  bool beacon_missed = false;      ///< No message has arrived since a beacon was due.
  bool shortage = false;
  bool has_caused_recoveries = false;     ///< Since its last usable map.
  Time interruption_time = initial_time;  ///< When the node last stopped serving.
  /// When the host noticed the last silence through which it kept the node's links.
  Time silence_time = initial_time;
  Time return_time = initial_time;  ///< When such a silence last ended.
  Time lateness_end = initial_time;
  boost::unordered_flat_set<UserId> users;
  boost::unordered_flat_set<UserId> users_with_units;
  /// Recently removed links, oldest first. They can have dropped before the node noticed a cut.
  std::vector<std::pair<Time, UserId>> removals;
  /// Users that try to adopt their link at the next complete map.
  boost::unordered_flat_set<UserId> waiting_users;
  boost::unordered_flat_map<UserId, UnusedLink> unused_links;  ///< Empty unless `shortage`.

  std::vector<UserId> faded_users;       ///< Of the map that is being applied.
  std::vector<UserId> recovering_users;  ///< For the answer to the next map.

  bool is_serving() const { return end_reason == LinkEndReason::none; }
  /// The node has probably failed, so its terminals restore elsewhere.
  bool is_suspected() const { return map_overdue || beacon_missed; }
  bool is_announcing() const { return is_serving() && !map_overdue && !users.empty(); }
};

struct Counters {
  std::uint64_t review_count = 0;
  std::uint64_t request_count = 0;
  std::uint64_t report_count = 0;
  std::uint64_t restore_count = 0;
  std::uint64_t batch_count = 0;
  std::uint64_t receipt_timeout_count = 0;
  std::uint64_t lost_link_count = 0;
  std::uint64_t late_map_count = 0;
  std::uint64_t missed_beacon_count = 0;
  std::uint64_t rejected_message_count = 0;
};

struct GroupState {
  const Network& network;
  Radio& radio;
  NodeContext& context;
  NodeAddress address;
  Tunables tunables;
  std::uint32_t first_user;
  Time now;
  std::vector<Terminal> terminals;
  std::vector<std::unique_ptr<NodeState>> nodes;  ///< Null until first used.
  TimerWheel review_timers;
  Counters counters;
  /// By region: how much longer than usual its leader takes for answers and first links.
  std::vector<Duration> leader_backlogs = std::vector<Duration>(network.regions.size());
  Epoch restart_epoch = initial_epoch;  ///< When this host took over from an earlier incarnation.
  Duration stall_duration{};  ///< The total time for which the host has been behind its timer.
  Time congestion_end = initial_time;
  Time lateness_end = initial_time;
  Duration input_delay{};
  std::vector<Deferral> deferrals = std::vector<Deferral>(terminals.size());
  std::size_t deferral_count = 0;  ///< Of the elements of `deferrals` other than `none`.

  /// All datagrams that arrived before this time have been handled.
  Time get_input_time() const { return now - input_delay; }
  bool has_input_backlog() const { return input_delay > max_normal_input_delay; }
  /// Returns when the next slice of work may start, which is normally after `pause`.
  Time get_next_slice(Duration pause) const {
    return context.get_time() + (has_input_backlog() ? backlog_slice_pause : pause);
  }
  Deferral get_deferral(UserId user) const { return deferrals[get_index(user)]; }
  void defer_recovery(UserId user, Deferral deferral) {
    Deferral& current = deferrals[get_index(user)];
    deferral_count += current == Deferral::none;
    current = std::max(current, deferral);
  }
  void clear_deferral(UserId user) {
    deferral_count -= std::exchange(deferrals[get_index(user)], Deferral::none) != Deferral::none;
  }
  /// The terminal has started no recovery since the last silence through which it kept `link`.
  bool is_unrecovered(const Terminal& terminal, const Link& link) {
    return link.held &&
           get_node(link.node).silence_time > std::max(terminal.recovery_time, link.start);
  }

  /// The host was far behind, or many access nodes were silent together. The cause is probably a
  /// shared lack of CPU time, which a reaction of every terminal would prolong.
  bool is_congested() const { return now < congestion_end; }
  void note_congestion() { congestion_end = now + congestion_duration; }
  /// The node keeps returning from short silences.
  bool is_late(const NodeState& node) const { return now < node.lateness_end; }
  /// A missing map of the node is more probably late than the sign of a failure.
  bool expects_lateness(const NodeState& node) const { return is_congested() || is_late(node); }
  /// After any lateness, the host leaves the CPUs to the access nodes while they send their maps.
  /// Nothing that it sends then could change those maps.
  bool yields_to_maps() const {
    const Duration offset = now - get_epoch_start(get_current_epoch());
    return now < lateness_end + congestion_duration && offset >= map_window_start &&
           offset < map_window_end;
  }
  /// A map or the host's timer was late.
  void note_lateness() { lateness_end = now + lateness_duration; }
  /// Timeouts use this clock, so that a host does not attribute its own lateness to its peers.
  Time get_running_time() const { return now - stall_duration; }
  Epoch get_current_epoch() const { return get_epoch(now); }
  NodeState& get_node(AccessNodeId node) {
    std::unique_ptr<NodeState>& state = nodes[to_index(node)];
    if (!state) [[unlikely]]
      state = std::make_unique<NodeState>();
    return *state;
  }
  std::uint32_t get_index(UserId user) const { return to_index(user) - first_user; }
  bool contains_user(UserId user) const { return get_index(user) < terminals.size(); }
  Terminal& get_terminal(UserId user) { return terminals[get_index(user)]; }

  /// Renewals are stored once per access node, so a map costs nothing for an unchanged link.
  Epoch get_expiry_epoch(const Link& link) {
    return std::max(link.version, get_node(link.node).renewed_epoch) + link.grant.renewal_epochs;
  }
  /// Only a grant with a floor has the longer renewal.
  bool has_floor(const Grant& grant) const {
    return grant.renewal_epochs > tunables.best_effort_grant_epochs;
  }
  bool has_signal(UserId user, AccessNodeId node) const {
    return radio.get_cqi(user, node, all_beams, get_current_epoch()) > 0;
  }
  void schedule_review(UserId user, Time time) {
    review_timers.schedule_timer(get_index(user), time);
  }
  /// An urgent review does not wait for the next tick.
  void request_review(UserId user, Priority priority) {
    if (priority == Priority::urgent) {
      review_timers.expire_timer(get_index(user));
    } else {
      schedule_review(user, review_timers.get_next_tick());
    }
  }
  void send_message(AccessNodeId node, const wire::Message& message) const {
    context.send_message({address, to_address(node)}, message.SerializeAsString());
  }
};

}  // namespace skylease::terminal
