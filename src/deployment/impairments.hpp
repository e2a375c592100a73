#pragma once

#include <boost/container/static_vector.hpp>
#include <cstdint>

#include "core/node.hpp"
#include "core/random.hpp"
#include "deployment/control.pb.h"
#include "deployment/path_delays.hpp"

namespace skylease {

struct Network;

/// No datagram arrives sooner than this after it was sent.
inline constexpr Duration min_hop_delay = 2ms;

/// Returns the node that receives the datagram when `sender` sends `envelope`.
NodeAddress get_next_hop(const Envelope& envelope, NodeAddress sender);
/// True if `envelope` is between a terminal host and an access node.
bool is_radio_path(const Envelope& envelope);

/// The network as one node's transport sees it. All times are true times.
class Impairments {
 public:
  /// Empty for a lost datagram, two times for a duplicated one.
  using ArrivalTimes = boost::container::static_vector<Time, 2>;

  /// `mesh_cache`, if any, is shared by the nodes of this process.
  Impairments(const Network& network, NodeAddress address, std::uint64_t seed,
              topology::SatelliteMeshCache* mesh_cache = nullptr);

  void set_conditions(wire::NodeConditions conditions) { conditions_ = std::move(conditions); }
  const wire::NodeConditions& get_conditions() const { return conditions_; }

  /// Returns when a datagram that this node sends at `now` reaches its next hop. A `hold` can put
  /// that many seconds ahead, and the datagram must arrive even if this node is dead by then.
  ArrivalTimes draw_arrival_times(const Envelope& envelope, Time now);
  /// Whether a cut drops a datagram whose arrival time has come.
  bool is_cut_on_arrival(const Envelope& envelope) const;
  /// Whether the runtime must keep a datagram that it delivers at `now`, for a later replay.
  bool is_capturing(Time now) const;

 private:
  struct PathConditions;

  PathConditions get_path_conditions(const Envelope& envelope, Time now) const;
  bool is_cut_on_departure(const Envelope& envelope) const;
  ArrivalTimes draw_radio_arrivals(const Envelope& envelope, Time now);
  ArrivalTimes draw_relay_arrivals(const Envelope& envelope, Time now);
  Duration draw_path_delay(const Envelope& envelope, const PathConditions& path, Time now);
  Duration draw_duration(Duration low, Duration high);

  const Network* network_;
  NodeAddress address_;
  Random random_;
  PathDelays path_delays_;
  wire::NodeConditions conditions_;
};

}  // namespace skylease
