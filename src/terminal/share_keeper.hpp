#pragma once

#include "core/token_bucket.hpp"
#include "terminal/assessment.hpp"
#include "terminal/beam_survey.hpp"
#include "terminal/claim_sender.hpp"

namespace skylease::terminal {

/// Makes and ends the claims that carry no minimum: best-effort units while no plan serves the
/// demand, the first unit after a lost link, and a standby for a terminal without any link.
class ShareKeeper {
 public:
  ShareKeeper(const HostClock& clock, const NodeTable& nodes, ReviewQueue& reviews,
              const CongestionMonitor& congestion, const LinkAssessor& assessor, BeamSurvey& survey,
              ClaimSender& claims)
      : clock_(clock),
        nodes_(nodes),
        reviews_(reviews),
        congestion_(congestion),
        assessor_(assessor),
        survey_(survey),
        claims_(claims) {}

  void review_shares(Terminal& terminal, const Assessment& assessment);

 private:
  /// True if `link` is held, its node is healthy, and the beam and modulation of `terms` last.
  bool is_usable(const Link& link, Floor terms) const;
  bool needs_units(const Terminal& terminal, const Assessment& assessment) const;
  /// True if the terminal's demand should have had a plan by now. Schedules a review otherwise.
  bool is_plan_overdue(const Terminal& terminal, const Assessment& assessment) const;
  /// Keeps access nodes from granting units that the terminal could not decode.
  void revoke_failing_modulations(const Terminal& terminal, const ClaimState& claims);
  /// Returns the link that keeps its claim, if any.
  const Link* claim_units(Terminal& terminal, const Assessment& assessment,
                          const ClaimState& claims);
  /// Returns false if no unlinked beam has room.
  bool try_claim_unlinked_unit(Terminal& terminal);
  void claim_share(Terminal& terminal, bool needs_units);
  void claim_first_unit(const Terminal& terminal);
  /// A claim on a node without a gateway stays unless `is_served`, because the node can return.
  void release_claims(const Terminal& terminal, const ClaimState& claims, const Link* kept_link,
                      bool is_served);
  /// Ends the units of a terminal without an admission, also on a node that no plan reaches.
  /// Returns false while the leader has time to remove them.
  bool try_revoke_leases(const Terminal& terminal, const ClaimState& claims);

  const HostClock& clock_;
  const NodeTable& nodes_;
  ReviewQueue& reviews_;
  const CongestionMonitor& congestion_;
  const LinkAssessor& assessor_;
  BeamSurvey& survey_;
  ClaimSender& claims_;
  TokenBucket optional_claims_{congestion_.get_limits().optional_claims};
  /// While access nodes are overloaded, turns keep the deadline of the other recoveries.
  TokenBucket overload_claims_{congestion_.get_limits().loss_reports};
};

}  // namespace skylease::terminal
