#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <optional>
#include <set>
#include <vector>

#include "access_node/floor_rates.hpp"
#include "access_node/lookup_prefetch.hpp"
#include "access_node/placement.hpp"
#include "access_node/rate_limiter.hpp"
#include "core/floor.hpp"
#include "core/time.hpp"
#include "protocol/claim_rows.hpp"

namespace skylease::access_node {

/// The floors of all beams of one access node. Plans and claims are both requests to it.
///
/// A link has at most one *held* floor, which maps announce, and one *requested* floor, which
/// replaces it in the first map that has all of its units. After `grant_requests`, the held floors
/// of each beam fit it. A held floor shrinks without a request only if the held floors of higher
/// rank leave no room for it.
class FloorTable {
 public:
  struct Entry {
    Rank rank;
    Floor held;
    Floor requested;
    /// The first epoch in which `requested` may take the units of lower ranks.
    std::optional<Epoch> preemption_epoch;
    bool is_guaranteed = false;         ///< No later request takes its room in the next map.
    std::uint8_t waited_map_count = 0;  ///< Of `requested`.
    /// Before a demotion. A plan's request replaces `rank` even if it fails.
    std::optional<Rank> claimed_rank;
  };

  explicit FloorTable(const Payload& payload = {})
      : beams_(payload.get_beam_count()), bandwidth_(payload.bandwidth) {}

  int get_beam_count() const { return static_cast<int>(beams_.size()); }
  Bandwidth get_bandwidth() const { return bandwidth_; }
  std::int64_t get_floor_bps(Floor floor) const { return get_rate_bps(floor, bandwidth_); }

  /// Gives the link of `rank.user` that rank, and requests `floor`. Returns false, and keeps only
  /// the held floor, if the beam is full.
  bool request_floor(const Rank& rank, Floor floor, std::optional<Epoch> preemption_epoch);
  /// Makes sure that the next map has the requested floor. It is due, and needs no quarantine.
  /// A held floor on another beam ends now, so that waiters can claim its units for the same map.
  void guarantee_request(UserId user);
  /// Makes sure that the next map has the held floor of `user`. Returns false if requests need its
  /// units already.
  bool guarantee_held_floor(UserId user);
  /// Makes `floor` held now. The link has its units in the last map, so only requests can conflict
  /// with it, and `take_notices` decides between them by rank. Returns false, and keeps only the
  /// held floor, if `floor` lowers its modulation and higher ranks leave no room for that.
  bool hold_floor(const Rank& rank, Floor floor);
  void release_floor(UserId user) { write_entry(user, {}); }
  /// Ends the held and the requested floor of `user`, each only if `is_selected` holds for it.
  void release_floors(UserId user, const std::function<bool(Floor)>& is_selected);
  /// Lowers a confirmed floor to the kind `offered`.
  void demote_floor(UserId user);
  /// Undoes `demote_floor`, unless a plan has changed the floor since.
  void reinstate_floor(UserId user);

  /// Drops the requests that higher ranks have since taken the room of. Returns those as `full`,
  /// and the coming preemptions that have changed. One that keeps all units cancels a notice.
  std::vector<ClaimResult> take_notices(Epoch epoch, const Placement& placement);

  /// Makes the requests held whose units are available in the map of `epoch`, and returns the users
  /// that this preempts. It follows `take_notices`, and `placement` has all held floors.
  std::vector<UserId> grant_requests(Epoch epoch, const Placement& placement,
                                     const RateLimiter* limiter = nullptr);

  /// Limits the sum of the rates of all floors. The first call precedes all floors.
  void set_backhaul(const FloorCapacity& capacity, const RateBudget& budget);
  /// Ends the floors whose rates requests may take in the map of `epoch`, and returns their users.
  std::vector<UserId> preempt_for_backhaul(Epoch epoch, const Placement& placement);
  /// Ends the lowest held floors until the others fit `rate_bps`, and returns their users.
  std::vector<UserId> cut_floors_to_rate(std::int64_t rate_bps);
  /// Absent before `set_backhaul`.
  const std::optional<FloorRates>& get_rates() const { return rates_; }

  void prefetch_users(std::span<const UserId> users) const { prefetch_entries(entries_, users); }
  /// Returns an empty entry for a link without floors.
  Entry get_entry(UserId user) const;
  /// Returns the users whose entries were written since the last call.
  std::vector<UserId> take_updated_users() { return std::exchange(updated_users_, {}); }

  /// Returns the units that no floor holds or requests. Negative while a preemption is pending.
  int get_free_units(BeamIndex beam) const { return units_per_beam - beams_[beam].unit_count; }
  /// Returns the units that requests wait for.
  int get_awaited_units(BeamIndex beam) const {
    return std::min(beams_[beam].unit_count, units_per_beam) - beams_[beam].held_unit_count;
  }
  /// Returns the cumulative units that a claim could preempt, in ascending order of rank: exact for
  /// the lowest ranks, then sampled. Guarantees protect ranks only if `is_for_next_map`.
  std::vector<RankedUnits> list_lowest_ranks(BeamIndex beam, bool is_for_next_map = true) const;
  /// Returns the claimed floors of the beams on which the last `grant_requests` preempted.
  std::vector<Entry> list_prevailing_floors() const;
  std::size_t get_request_count() const { return requesting_users_.size(); }

 private:
  struct Beam {
    /// Held or requested, whichever is more. Contiguous, because each query for room reads all.
    boost::container::flat_map<Rank, int> units_by_rank;
    int unit_count = 0;  ///< The sum of those.
    int held_unit_count = 0;
    std::set<Rank> guaranteed_ranks;
    bool has_preemption = false;

    /// Only the floors below it can be preempted, because preemption goes by rank.
    auto find_lowest_guarantee() const {
      return guaranteed_ranks.empty() ? units_by_rank.end()
                                      : units_by_rank.find(*guaranteed_ranks.begin());
    }
  };

  /// A floor that does not fit its beam.
  struct Cut {
    UserId user{};
    int kept_units = 0;
  };

  void grant_request(UserId user);
  void end_guarantees();
  void count_entry(const Entry& entry, int sign, bool updates_ranks);
  void write_entry(UserId user, const Entry& entry);
  std::vector<Cut> list_cuts(BeamIndex beam, bool includes_requests) const;
  /// Returns false if no request is among `cuts`.
  bool drop_cut_requests(BeamIndex beam, std::span<const Cut> cuts,
                         std::vector<ClaimResult>& notices);
  Epoch find_first_preemption_epoch(BeamIndex beam, Epoch epoch) const;
  std::vector<UserId> cut_held_floors();

  bool has_backhaul_for(const Rank& rank, const Entry& entry, Floor floor, bool may_preempt) const;
  std::optional<Epoch> find_backhaul_preemption_epoch() const;
  /// True if the secured budget lacks the rate of the requests even without `cut_users`.
  bool awaits_leases(std::span<const UserId> cut_users) const;
  /// True if requests or a falling budget are about to end the held floor of `user`.
  bool is_cut_for_backhaul(UserId user) const;
  void drop_requests_beyond_backhaul(std::vector<ClaimResult>& notices);
  std::vector<ClaimResult> list_backhaul_preemptions(Epoch epoch, const Placement& placement) const;
  /// Also lists the floors that a falling budget is about to end.
  std::vector<ClaimResult> list_backhaul_notices(Epoch epoch, const Placement& placement) const;
  /// Returns the copies whose secured leases would let the claimed minimums start.
  std::vector<UserId> list_copies_needed_by_claims() const;
  void end_held_floor(UserId user);

  boost::unordered_flat_map<UserId, Entry> entries_;
  std::vector<Beam> beams_;
  Bandwidth bandwidth_;
  std::optional<FloorRates> rates_;
  std::set<UserId> requesting_users_;
  std::map<UserId, ClaimResult> sent_notices_;
  std::vector<UserId> updated_users_;
};

}  // namespace skylease::access_node
