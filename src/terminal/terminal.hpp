#pragma once

#include <boost/container/options.hpp>
#include <boost/container/small_vector.hpp>
#include <boost/container/vector.hpp>
#include <cstdint>
#include <optional>
#include <vector>

#include "core/timing.hpp"
#include "protocol/rows.hpp"
#include "terminal/host_clock.hpp"
#include "terminal/radio.hpp"
#include "terminal/service_meter.hpp"

namespace skylease::terminal {

/// The users [first_user, first_user + user_count).
struct UserRange {
  std::uint32_t first_user = 0;
  std::uint32_t user_count = 0;

  UserId get_user(std::uint32_t index) const { return to_id<UserId>(first_user + index); }
  std::uint32_t get_index(UserId user) const { return to_index(user) - first_user; }
};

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
  std::uint32_t claimed_entry_epoch = 0;  ///< See `AdmissionState::entry_epoch`.
  AccessNodeId node{};
  /// The terminal has adopted the link. Otherwise it waits for a signal or a free slot.
  bool held = false;
  bool version_recorded = false;

  bool has_units() const { return !grant.ranges.empty(); }
};

/// Nearly all terminals have two links. Inline, they share the memory page of their `Terminal`.
using Links = boost::container::small_vector<Link, 2>;

enum class Phase : std::uint8_t { inactive, requesting, refused, admitted, released };

/// Of a newcomer's due request. See `NewcomerThrottle`.
enum class QueueStage : std::uint8_t { none, queued, permitted };

/// Written by `AdmissionClient`.
struct AdmissionState {
  Time next_transmission = infinite_time;  ///< Of the request or release.
  Time first_transmission = initial_time;  ///< Since the last answer.
  Time last_transmission = initial_time;
  Time token_renewal_time = initial_time;  ///< From when an admitted terminal asks for a token.
  AdmissionToken token;          ///< The newest of this admission. Read it with `get_token`.
  ServiceTerms terms;            ///< Those in force, or those of the request until it is admitted.
  ServiceTerms requested_terms;  ///< Valid while `is_changing`.
  /// The minimum that is owed before `change_end_epoch`, from which a higher one applies.
  std::uint32_t transitional_min_rate_bps = 0;
  std::uint32_t change_end_epoch = 0;
  std::uint32_t link_limit_epoch = 0;  ///< From when a lowered `max_links` applies.
  std::uint32_t crossing_epoch = 0;    ///< The latest `Observation::crossing_epoch`.
  /// The latest `crossing_epoch` outside the hysteresis. It ranks as an admission of that epoch.
  std::uint32_t entry_epoch = 0;
  std::uint32_t min_request_epoch = 0;  ///< If positive, no request is sent before this epoch.
  std::uint32_t sequence = 0;
  /// An acknowledgement from this sequence number on states terms that can still be in force.
  std::uint32_t min_valid_sequence = 0;
  std::uint32_t transmitted_sequence = 0;  ///< That of the last transmission.
  std::uint32_t reverted_sequence = 0;     ///< A ledger has acknowledged it with outdated terms.
  /// Bit `i`: a committed answer to `sequence - i` has arrived.
  std::uint16_t committed_mask = 0;
  RegionId region{};
  Phase phase = Phase::inactive;
  AdmissionReason reason = AdmissionReason::none;  ///< Of the last acknowledgement or refusal.
  AdmissionReason change_refusal = AdmissionReason::none;  ///< Of the last change of terms.
  /// That of the acknowledgement in force. Unlike `change_refusal`, no request resets it.
  AdmissionReason acknowledged_change_refusal = AdmissionReason::none;
  /// The current request replaced an unanswered one, and keeps its `first_transmission`.
  bool replaces_unanswered_request = false;
  bool is_changing = false;  ///< The user is admitted, and its current request is for other terms.
  bool awaits_answer = false;  ///< The current request has been transmitted.
  /// The current request has had a `commit_timeout`, and no committed answer yet.
  bool has_timed_out = false;
  /// Likewise for a change of terms, or the queued request. Unlike the above, it ends no phase.
  bool is_postponed = false;
  /// A restart can have lost an acknowledgement, and no committed answer has arrived since.
  bool may_be_admitted = false;
  /// `terms` are from a disk that can be older than the ledger, whose terms then hold.
  bool may_have_outdated_terms = false;
  /// The lowest link limit of the undecided requests that `terms` has replaced. Any can be
  /// admitted.
  std::uint8_t replaced_max_links = max_links_per_user;
  bool has_moved_since_request =
      false;  ///< Since the first transmission of the last sequence number.
  bool last_answer_refused = false;
  bool suspended = false;
  /// `region`, or one that it redirects to, can hold the user, so all rows go there. This ends with
  /// a committed refusal or release.
  bool is_bound = false;
  bool has_queued_request = false;  ///< A request starts once the release is committed.
  bool is_managed = false;          ///< See `ManagedAdmissions`.
  QueueStage queue_stage = QueueStage::none;
  /// The refusals with `overloaded` since the last transmission, up to a limit.
  std::uint8_t overload_refusal_count = 0;

  std::uint32_t get_rank_epoch() const { return std::max(token.admission_epoch, entry_epoch); }
  std::uint32_t get_owed_rate_bps(Epoch epoch) const {
    return change_end_epoch > 0 && epoch < change_end_epoch ? transitional_min_rate_bps
                                                            : terms.min_rate_bps;
  }
  const ServiceTerms& get_requested_terms() const { return is_changing ? requested_terms : terms; }
  /// Returns the newest token, which can have expired, or nothing if this admission has none.
  std::optional<AdmissionToken> get_token() const {
    return token.sequence > 0 ? std::optional(token) : std::nullopt;
  }
};

struct LostNode {
  AccessNodeId node{};
  Time time{};
};

/// At most `max_links_per_user`. Nearly all terminals have none, so they are not stored inline.
using LostNodes = boost::container::vector<
    LostNode, void,
    boost::container::vector_options_t<boost::container::stored_size<std::uint8_t>>>;

enum class Priority : std::uint8_t { none, routine, urgent };

/// Written by `Reporter` and `UplinkSender`. Others only call `Terminal::mark_changed`.
struct ReportState {
  Vec3 position;  ///< In the last transmission.
  Time last_transmission = initial_time;
  std::uint64_t batch_id = 0;  ///< Of the last transmission.
  Time backoff_end = initial_time;
  Time loss_decrease_time = infinite_time;  ///< When to report a loss that has fallen.
  Time underserved_time = infinite_time;    ///< When to report a mismatch of grants and state.
  TileId tile{};
  std::optional<TileId> next_tile;
  float satellite_loss_db = 0;
  float cell_loss_db = 0;
  std::uint32_t cell_set_hash = 0;    ///< In the last observation.
  Priority pending = Priority::none;  ///< Of the changes since the last transmission.
  Priority queued = Priority::none;   ///< Of the transmission that waits in an uplink queue.
  std::uint8_t queue_mask = 0;        ///< The uplink queues that hold the terminal.
  std::uint8_t timeout_count = 0;
  std::uint8_t underserved_count = 0;
  bool underserved = false;
  bool term_changed = false;
  bool repeats_on_other_node = false;  ///< The next report avoids the preferred access node.
};

/// The state of one user. It is contiguous, so that a review costs few cache misses.
struct Terminal {
  UserId user{};
  std::uint32_t demand_bps = 0;  ///< A paired rate, which `DemandTable` writes.
  Time demand_change_time = initial_time;
  Links links;  ///< Written by `LinkTable`.
  /// A link with units keeps its slot until they expire, so a new link starts no earlier.
  Time last_link_end = initial_time;
  Time last_review = initial_time;
  AdmissionState admission;
  /// It lost a link and has not had a working grant since the epoch `recovery_epoch` began.
  std::optional<Epoch> recovery_epoch;
  Time recovery_time = initial_time;          ///< When its last recovery started.
  Time first_unit_wait_start = initial_time;  ///< When the first unfinished recovery started.
  /// The demand that the caps of its claims are for. A restart loses it.
  std::optional<std::uint32_t> claimed_demand_bps = 0;
  std::optional<std::uint32_t> offered_bps;  ///< Absent until the application sets a demand.
  /// If positive, the position can be outdated, and no report or request precedes this epoch.
  std::uint32_t min_report_epoch = 0;
  bool has_new_priority = false;  ///< Its floors were claimed with a token of another priority.
  bool had_recovery_grant = false;
  /// Its present recovery began with a request for a turn that its linked beam did not grant.
  bool was_denied_turn = false;
  bool minimum_served = false;
  ServiceStatus service;
  ReportState report;
  LostNodes lost_nodes;

  bool is_admitted() const { return admission.phase == Phase::admitted; }
  /// True from a refusal until the next transmission.
  bool is_refused() const {
    return admission.phase == Phase::refused || admission.overload_refusal_count > 0 ||
           (admission.has_timed_out && !admission.awaits_answer);
  }
  bool is_active() const {
    return admission.phase != Phase::inactive && admission.phase != Phase::released;
  }
  /// True if the user wants an admission, and no region can hold it or a request of it.
  bool is_newcomer() const {
    return is_active() && !is_admitted() && !admission.is_bound && !admission.may_be_admitted &&
           !admission.is_managed;
  }
  /// Such a terminal has nothing to review, and `NewcomerThrottle` starts its next step.
  bool is_held_back() const {
    return (admission.queue_stage == QueueStage::queued ||
            (admission.queue_stage == QueueStage::none && admission.overload_refusal_count > 0)) &&
           is_newcomer() && links.empty();
  }
  bool has_contended_floor() const {
    return std::ranges::any_of(links, [](const Link& link) {
      return link.grant.floor.contended && link.grant.floor.unit_count > 0;
    });
  }
  const Link* find_link(AccessNodeId node) const {
    const auto link = std::ranges::find(links, node, &Link::node);
    return link == links.end() ? nullptr : &*link;
  }
  std::optional<AdmissionToken> get_token() const { return admission.get_token(); }
  Rank get_rank(FloorKind kind) const {
    return {kind, admission.token.priority, admission.get_rank_epoch(), user};
  }
  /// Returns the lowest rate at which the terminal counts as served.
  std::uint32_t get_required_rate_bps() const {
    return std::max(admission.terms.min_rate_bps, demand_bps > 0 || recovery_epoch ? 1U : 0U);
  }
  void mark_changed(Priority priority) { report.pending = std::max(report.pending, priority); }
};

}  // namespace skylease::terminal
