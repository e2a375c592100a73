#pragma once

#include "customer/customer_rows.hpp"
#include "terminal/terminal_group.hpp"

namespace skylease::terminal_host {

/// Makes the radio messages of an outside host safe to send in its name. Whatever decides a rank, a
/// position or another host's timing comes from the cluster's own copy of each terminal.
class OutsideFilter {
 public:
  OutsideFilter(const customer::CustomerRows& rows, terminal::TerminalGroup& terminals,
                terminal::Radio& radio)
      : rows_(rows), terminals_(terminals), radio_(radio) {}

  /// Returns the message to send to `node`, or nothing if `payload` is malformed or not permitted.
  std::optional<wire::Message> filter_message(AccessNodeId node, std::string_view payload,
                                              Time now);

 private:
  /// Returns null unless `user` is a customer of this host that has or requests an admission.
  const terminal::Terminal* find_active_terminal(UserId user) const;
  bool has_uplink_demand(UserId user) const;
  bool filter_uplink(const wire::Uplink& uplink, Time now, wire::Uplink& filtered);
  bool filter_claims(AccessNodeId node, Time now, wire::ClaimRequest& request);

  const customer::CustomerRows& rows_;
  terminal::TerminalGroup& terminals_;
  terminal::Radio& radio_;
};

}  // namespace skylease::terminal_host
