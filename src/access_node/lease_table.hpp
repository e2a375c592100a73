#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>
#include <span>
#include <vector>

#include "access_node/floor_table.hpp"
#include "access_node/validation.hpp"
#include "core/lease.hpp"

namespace skylease::access_node {

struct RegionLease {
  RegionId region{};
  Lease lease;
};

/// The leases of all regions at one access node, exactly as their leaders planned them, and the
/// reservations by which it arbitrates between the regions' admissions.
class LeaseTable {
 public:
  explicit LeaseTable(const Payload& payload = {}) : reservations_(payload.get_beam_count()) {}

  /// Returns false, and changes nothing, if the leases would not have the digest of `plan`.
  bool apply_plan(RegionId region, const DecodedPlan& plan, bool starts_session);
  /// Reserves the floor and headroom of a stored tentative lease. Returns false if they do not fit
  /// beside `floors` and the earlier reservations.
  bool reserve_admission(RegionId region, UserId user, const FloorTable& floors);
  void remove_region(RegionId region);

  /// During a transfer two regions lease one link. The lease in force is the one with `held_floor`,
  /// or else one with a floor, one with units, or the one written last. It is never tentative.
  std::optional<RegionLease> find_lease_in_force(UserId user, Floor held_floor) const;
  void prefetch_users(std::span<const UserId> users) const;
  /// Returns null if `region` has no lease for `user`.
  const Lease* find_lease(RegionId region, UserId user) const;
  /// Returns the leases in ascending order of users.
  std::vector<UserLease> list_leases(RegionId region) const;
  bool has_leases(RegionId region) const { return !get_region(region).leases.empty(); }
  int get_level(RegionId region, BeamIndex beam) const {
    const auto& levels = get_region(region).levels;
    return beam < levels.size() ? levels[beam] : units_per_beam;
  }
  std::size_t count_leases() const;

 private:
  struct Entry {
    Lease lease;
    bool is_reserved = false;   ///< The lease counts in `reservations_`.
    bool written_last = false;  ///< No other region has written a lease for this user since.
  };

  struct RegionLeases {
    boost::unordered_flat_map<UserId, Entry> leases;
    std::vector<std::uint16_t> levels;  ///< By beam; empty before the first plan.
    std::uint64_t digest = 0;
  };

  struct BeamReservations {
    int tentative_floor_units = 0;
    boost::container::flat_map<AccessNodeId, std::int64_t> headroom_by_protected_node;
  };

  const RegionLeases& get_region(RegionId region) const;
  std::uint64_t compute_digest(RegionId region, const DecodedPlan& plan) const;
  void write_lease(RegionLeases& table, const UserLease& row);
  void set_reserved(Entry& entry, bool is_reserved);

  boost::container::flat_map<RegionId, RegionLeases> regions_;
  std::vector<BeamReservations> reservations_;
};

}  // namespace skylease::access_node
