// Carries border loads and locks around a cut between two regions' replicas, through an access
// node. See docs/admission-control.md.
#pragma once

#include <map>

#include "controller/session_table.hpp"

namespace skylease::controller {

/// Leaders that can admit users to the same access node can both reach it.
class BorderRouter {
 public:
  BorderRouter(const Environment& environment, SessionTable& sessions)
      : environment_(environment), sessions_(sessions) {}

  /// Sends `message`, which has `border_loads`, directly and on the detour to `region`, if any.
  void send_message(RegionId region, const wire::Message& message) const;
  /// Sends `message` directly and, if `is_overdue` or only relayed requests arrive from `region`,
  /// through the next few responsive access nodes.
  void send_request(RegionId region, const wire::Message& message, bool is_overdue);
  /// `node` has relayed a request of `region`, so the direct path is in doubt.
  void add_detour(RegionId region, AccessNodeId node, GatewayId gateway);
  void note_direct_message(RegionId region);
  /// Returns false if an access node that covers `tile` does not respond. Opens missing sessions.
  /// Returns nothing until the view of `tile` is computed.
  std::optional<bool> reaches_covering_nodes(TileId tile, Epoch epoch);

 private:
  struct Detour {
    AccessNodeId node{};
    GatewayId gateway{};
    Time expiry{};
  };

  const Detour* find_detour(RegionId region) const;
  wire::Message make_relayed_message(RegionId region, const wire::Message& message) const;

  const Environment& environment_;
  SessionTable& sessions_;
  std::map<RegionId, Detour> detours_;
  std::map<RegionId, Time> direct_path_expiries_;
  std::map<RegionId, AccessNodeId> last_relay_nodes_;
};

}  // namespace skylease::controller
