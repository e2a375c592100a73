#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "core/node.hpp"
#include "terminal/terminal.hpp"
#include "topology/network.hpp"

namespace skylease::terminal {

/// Derives `Terminal::demand_bps`, a paired rate, from what applications offer, and records each
/// direction's demand. Only terminals with uplink traffic have an entry.
class DemandTable {
 public:
  DemandTable(const Network& network, const HostClock& clock, NodeContext& context)
      : network_(network), clock_(clock), context_(context) {}

  void set_offered_rate(Terminal& terminal, DuplexRate offered);
  /// Call when the terminal's terms or phase can have changed.
  void update_demand(Terminal& terminal);
  /// Returns the offered rates within the limits of the terms.
  DuplexRate get_demand(const Terminal& terminal) const;
  void record_demand(const Terminal& terminal) const;

 private:
  struct Entry {
    std::uint32_t offered_uplink_bps = 0;
    DuplexRate demand;
  };

  const Entry* find_entry(UserId user) const;
  void update_demand(Terminal& terminal, std::uint32_t offered_uplink_bps);

  const Network& network_;
  const HostClock& clock_;
  NodeContext& context_;
  boost::unordered_flat_map<UserId, Entry> entries_;
};

}  // namespace skylease::terminal
