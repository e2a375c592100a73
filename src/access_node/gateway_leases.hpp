#pragma once

#include <boost/container/flat_map.hpp>
#include <map>
#include <optional>
#include <vector>

#include "access_node/gateway_contact.hpp"
#include "access_node/identity.hpp"
#include "access_node/rate_budget.hpp"
#include "protocol/messages.pb.h"

namespace skylease::access_node {

/// Leases capacity from gateways, and derives the budget of each map from the leases and the feeder
/// link. Leases name epochs, so no clock of this node affects their safety.
///
/// A bent pipe uses every gateway that it sees. Any other node uses its two nearest, and asks
/// further ones in turn while those are full.
class GatewayLeases {
 public:
  /// Grants are renewed for at most `renewal_epochs`.
  GatewayLeases(const Identity& self, Epoch renewal_epochs);

  /// Called once per epoch while the node is awake. `epoch` is that of the last map. With
  /// `has_waiters`, the node looks for more capacity for floors.
  void renew_leases(Epoch epoch, const CapacityDemand& demand, bool has_waiters);
  /// Asks for floors that the last requests did not include, without waiting for the next epoch.
  void request_floors(Epoch epoch, const CapacityDemand& demand);
  /// Returns false if `lease` is malformed.
  bool handle_lease(GatewayId gateway, const wire::CapacityLease& lease);
  /// Discards what would be outdated after a sleep. Leases stay until they expire.
  void suspend_renewals();

  RateBudget compute_budget(Epoch epoch);
  /// True if no gateway has answered for one of the epochs that the map of `epoch` can renew.
  bool lacks_leases(Epoch epoch);
  /// True if the leases of suspected gateways are needed for `held_bps` in `epoch`.
  bool needs_suspected_gateways(Epoch epoch, std::int64_t held_bps);
  FloorCapacity get_floor_capacity() const;

 private:
  using Contact = GatewayContact;

  /// Why a node with inter-satellite links could use another gateway.
  struct Shortage {
    std::optional<double> level_bps;  ///< Absent unless one of its gateways is full.
    std::int64_t spare_bps = 0;       ///< Negative if they lack capacity for floors.
    bool has_failure = false;         ///< A preferred gateway is suspected or draining.
    bool lacks_standby = false;       ///< After a failure, no gateways of two zones answer.
  };

  using Demands = boost::container::flat_map<GatewayId, CapacityDemand>;

  /// Returns the gateways that can carry traffic in `epoch`, in order of preference.
  const std::vector<GatewayId>& get_reachable_gateways(Epoch epoch);
  bool is_reachable(GatewayId gateway, Epoch epoch);
  /// Which leases count.
  enum class Basis : std::uint8_t {
    held,
    expected,  ///< The rate of a member that is not suspected continues beyond its last answer.
    secured,   ///< Likewise, but only of the gateways that answer in time.
  };

  bool is_suspected(const Contact& contact) const;
  /// True if one missing answer of `contact` already counts as its failure.
  bool is_urgent(const Contact& contact) const;
  std::int64_t get_capacity_bps(GatewayId gateway) const;
  std::int64_t get_rate_bps(GatewayId gateway, const Contact& contact, Epoch epoch,
                            Basis basis) const;
  std::int64_t sum_rates(Epoch epoch, Basis basis);
  /// Returns the members that answer and can carry traffic in `epoch`, or else the best others.
  std::vector<GatewayId> list_usable_gateways(Epoch epoch);
  std::optional<double> compute_mean_level(std::span<const GatewayId> gateways) const;
  void update_portions(std::span<const GatewayId> gateways);
  void add_member(GatewayId gateway);
  void update_members(bool has_waiters);
  void follow_visibility();
  Shortage assess_members(std::span<const GatewayId> preferred, bool has_waiters);
  /// Makes an answered probe a member, or lets a member that is not preferred fade out.
  void review_contact(Contact& contact, Shortage& shortage) const;
  void start_probes(const Shortage& shortage);
  /// True if no gateway of the node is half full of floors, or lacks standby capacity for them.
  bool has_ample_room() const;
  void add_demands(Epoch epoch, Demands& demands);
  /// Keeps floors in the `demands` of the gateways that carry them until others have leased them.
  void retain_floors(Demands& demands) const;
  /// True in the first epochs after an urgent gateway with floors has missed an answer.
  bool is_failing_over() const;
  /// True if room is scarce, and the node uses at most `max_scarce_gateway_count` gateways with
  /// `added_count` more.
  bool needs_more_gateways(std::size_t added_count) const;
  void set_demand(const CapacityDemand& demand);
  bool is_request_due(const Contact& contact, const CapacityDemand& demand, bool is_round) const;
  void send_requests(bool is_round);
  void send_request(GatewayId gateway, const Contact& contact, int copy_count);

  Identity self_;
  Epoch renewal_epochs_;
  bool is_bent_pipe_;
  bool shares_gateways_with_bent_pipes_ = false;  ///< As of the newest interval.
  std::int64_t feeder_bps_;
  std::map<Epoch, std::vector<GatewayId>> reachable_gateways_;  ///< By the start of the interval.
  std::map<GatewayId, Contact> contacts_;
  Epoch epoch_ = 0;
  CapacityDemand demand_;
  std::uint64_t sequence_ = 0;
  std::uint64_t round_count_ = 0;
  std::size_t probe_rank_ = 0;
  /// `!has_ample_room()` at the last map. The node then renews in every epoch.
  bool is_room_scarce_ = false;
  Time next_request_time_ = Time::min();
};

}  // namespace skylease::access_node
