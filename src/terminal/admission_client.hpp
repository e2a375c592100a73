#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <vector>

#include "core/timing.hpp"
#include "terminal/change_tracker.hpp"
#include "terminal/radio.hpp"
#include "terminal/review_queue.hpp"
#include "terminal/terminal.hpp"
#include "topology/network.hpp"

namespace skylease::terminal {

/// A request becomes overdue earlier by its wait in the host's queue, up to this limit. The rest
/// leaves time for the usual answer.
inline constexpr Duration max_counted_queue_wait = 1250ms;

/// Runs each terminal's requests and releases, applies the answers, and writes the `admissions`
/// history. Sequence numbers only rise, and a request is repeated until it has a committed answer.
class AdmissionClient {
 public:
  AdmissionClient(const Network& network, Radio& radio, NodeContext& context,
                  const HostClock& clock, ReviewQueue& reviews, ChangeTracker& changes)
      : network_(network),
        radio_(radio),
        context_(context),
        clock_(clock),
        reviews_(reviews),
        changes_(changes),
        leader_backlogs_(network.regions.size()) {}

  /// Makes a request due now: the same one again, or a new one if the last was refused or released.
  /// After a release, that waits until no region holds the user.
  void start_request(Terminal& terminal);
  /// Makes the active terminal request `terms`, unless it has them or awaits their answer for its
  /// present area. An admitted one keeps its terms until the answer.
  void change_terms(Terminal& terminal, const ServiceTerms& terms);
  /// Makes the active terminal request `terms` under the next sequence number.
  void start_change(Terminal& terminal, ServiceTerms terms);
  void start_release(Terminal& terminal);
  /// Makes a terminal whose state was restored send what can have been lost with its host.
  void resume_terminal(Terminal& terminal);
  /// Records that the request of a newcomer is due. Returns the region that it would go to now.
  RegionId queue_request(Terminal& terminal);
  void permit_request(Terminal& terminal);
  /// Refuses the queued request with `overloaded`, and sets `next_transmission`. It was never sent,
  /// so it keeps its sequence number, and nothing needs to be saved.
  void refuse_queued_request(Terminal& terminal);
  /// Gives the due request its sequence number and region. Returns false if those must be saved
  /// before `transmit_request`.
  bool prepare_request(Terminal& terminal);
  /// Returns the request that is due, records its transmission and sets `next_transmission`.
  AdmissionRequest transmit_request(Terminal& terminal, const TerminalReport& report);
  void handle_answer(Terminal& terminal, RegionId sender, Answer answer);
  /// Ranks the terminal as an admission of the epoch in which it entered its tile or cell, so that
  /// it displaces nobody who was there before.
  void update_entry_epoch(Terminal& terminal, const Observation& observation);
  /// Records that access nodes have no room for the minimum, or that it is served again.
  void set_suspended(Terminal& terminal, bool is_suspended);
  void record_event(const Terminal& terminal, AdmissionEvent event);
  /// Records the rows from which a reader derives the current state without the earlier rows.
  void record_admission_state(const Terminal& terminal);
  /// True if a replica must answer the transmitted request without waiting for a commit.
  bool is_request_overdue(const Terminal& terminal) const;

  /// True if the terminal's reports ask for a new token.
  bool needs_token(const Terminal& terminal) const {
    return terminal.is_admitted() && clock_.get_time() >= terminal.admission.token_renewal_time;
  }
  /// Makes a report due while the terminal needs a token, with exponential backoff.
  void schedule_token_renewal(Terminal& terminal);

  /// Returns how much longer than usual the leader of `region` takes for first links.
  void handle_network_change() { leader_backlogs_.resize(network_.regions.size()); }
  Duration get_leader_backlog(RegionId region) const { return leader_backlogs_[to_index(region)]; }
  void set_leader_backlog(RegionId region, Duration backlog) {
    leader_backlogs_[to_index(region)] = std::min(backlog, max_leader_backlog);
  }

 private:
  void record_answer(const Answer& answer, AdmissionEvent event);
  /// Makes the admitted terminal request the terms in force as a change.
  void restate_terms(Terminal& terminal);
  void start_sequence(Terminal& terminal, Phase phase);
  /// Returns true if `user` has stayed within `entry_hysteresis_km` of its last entry.
  bool update_hysteresis(UserId user, const Observation& observation);
  void apply_booked_rank(Terminal& terminal, const Observation& observation);
  void finish_release(Terminal& terminal);
  void follow_redirect(Terminal& terminal, RegionId region);

  const Network& network_;
  Radio& radio_;
  NodeContext& context_;
  const HostClock& clock_;
  ReviewQueue& reviews_;
  ChangeTracker& changes_;
  std::vector<Duration> leader_backlogs_;
  /// Of the customers that are within `entry_hysteresis_km` of their last entry.
  boost::unordered_flat_map<UserId, Vec3> entry_positions_;
};

}  // namespace skylease::terminal
