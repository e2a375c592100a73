#pragma once

#include <map>

#include "customer/customer_rows.hpp"
#include "terminal/terminal_group.hpp"

namespace skylease::terminal_host {

/// Makes the radio messages of an outside host safe to send in its name. Whatever decides a rank, a
/// position, the units of a rate or another host's timing comes from the cluster's own copy of each
/// terminal.
class OutsideFilter {
 public:
  OutsideFilter(const Network& network, const customer::CustomerRows& rows,
                terminal::TerminalGroup& terminals, terminal::Radio& radio)
      : network_(network), rows_(rows), terminals_(terminals), radio_(radio) {}

  /// Returns the message to send to `node`, or nothing if `payload` is malformed or not permitted.
  std::optional<wire::Message> filter_message(AccessNodeId node, std::string_view payload,
                                              Time now);
  /// Has no effect unless `user` is an active terminal of this host.
  void state_demand(UserId user, DuplexRate demand);
  /// Call after a row of `user` has reset its copy's demand. The demand that the program has stated
  /// lasts until the row's demand changes, or the admission ends.
  void restore_stated_demand(UserId user);

 private:
  struct StatedDemand {
    DuplexRate demand;
    DuplexRate row_demand;  ///< At the time of the statement.
  };

  /// Returns null unless `user` is a customer of this host that has or requests an admission.
  const terminal::Terminal* find_active_terminal(UserId user) const;
  DuplexRate get_row_demand(UserId user) const;
  void infer_demand(const terminal::Terminal& terminal, std::uint32_t paired_bps);
  bool filter_uplink(const wire::Uplink& uplink, Time now, wire::Uplink& filtered);
  /// Returns the lowest CQI that `terminal` has a reason to claim on `beam`, or 0 without a signal.
  Cqi find_min_cqi(const terminal::Terminal& terminal, AccessNodeId node, BeamIndex beam,
                   Epoch epoch);
  /// Keeps the rates of `claim`, within the terms, at a CQI that the modelled channel justifies.
  /// Returns false if there is none.
  bool limit_units(const terminal::Terminal& terminal, AccessNodeId node, Epoch epoch,
                   Claim& claim);
  bool filter_claims(AccessNodeId node, Time now, wire::ClaimRequest& request);

  const Network& network_;
  const customer::CustomerRows& rows_;
  terminal::TerminalGroup& terminals_;
  terminal::Radio& radio_;
  std::map<UserId, StatedDemand> stated_demands_;
};

}  // namespace skylease::terminal_host
