#pragma once

#include <array>
#include <limits>
#include <map>
#include <optional>

#include "core/node.hpp"
#include "protocol/capacity_lease.hpp"
#include "protocol/messages.pb.h"

namespace skylease::gateway {

/// Leases the capacity of one gateway to access nodes, epoch by epoch. It is the only writer of
/// that capacity: a rate that it has sent for an epoch never falls, and the rates of an epoch fit.
///
/// It allocates all leases once per epoch. Between allocations a request takes only unleased
/// capacity, in constant time.
class CapacityPool {
 public:
  /// An absent `capacity_bps` is unlimited.
  explicit CapacityPool(std::optional<std::uint64_t> capacity_bps);

  /// Leases nothing more before `first_epoch`.
  void postpone_leases(Epoch first_epoch);
  /// `epoch` is the current one after the step. Only a step back by more than a lease discards the
  /// leases, and postpones further ones.
  void handle_clock_step(Epoch epoch);
  /// Returns nothing for a request that a later one has overtaken. `request` is valid.
  std::optional<wire::CapacityLease> handle_request(AccessNodeId node,
                                                    const wire::CapacityRequest& request,
                                                    Epoch epoch);
  /// `epoch` is the current one.
  void add_metrics(Epoch epoch, Metrics& metrics) const;

 private:
  /// Index 0 is `epoch_`.
  using Rates = std::array<std::int64_t, gateway_lease_epochs>;

  /// A requested floor is *recent* for this many allocations. The second floors that terminals
  /// claim when a gateway fails are released by then, and the held floors of that gateway have
  /// arrived.
  static constexpr std::size_t recent_epoch_count = 3;

  struct Lessee {
    std::uint64_t sequence = 0;
    Epoch request_epoch = 0;
    Epoch start_epoch = 0;
    Epoch end_epoch = 0;
    CapacityDemand demand;
    std::int64_t floor_bps = 0;  ///< The part of `demand.get_floor_bps()` that fits.
    /// `demand.get_floor_bps()` at the last allocations, the newest first.
    std::array<std::int64_t, recent_epoch_count> past_floors_bps{};
    Rates sent_bps{};
    Rates planned_bps{};  ///< At least `sent_bps`.

    /// Returns the part of `floor_bps` that is not recent.
    std::int64_t get_settled_bps() const {
      return std::min(floor_bps,
                      std::max(demand.get_held_bps(), std::ranges::min(past_floors_bps)));
    }
    /// Returns the part of `floor_bps` that precedes the minimums of `priority`.
    std::int64_t get_preceding_bps(int priority) const {
      return std::min(floor_bps, demand.get_preceding_bps(priority));
    }
  };

  void advance_epoch(Epoch epoch);
  /// Adds the floors of `lessee` to the sums if `sign` is 1, and removes them if it is -1.
  void count_floors(const Lessee& lessee, int sign);
  void allocate_floors();
  void allocate_shares();
  std::int64_t get_standby_target(const Lessee& lessee) const;
  Epoch get_share_lease_epochs() const;
  /// Raises the first `epoch_count` rates of `lessee` toward `target_bps`, while `kept_bps` remain
  /// unleased.
  void raise_rates(Lessee& lessee, std::int64_t target_bps, Epoch epoch_count,
                   std::int64_t kept_bps = 0);
  /// Leases the standby capacity of `lessee` if that of all nodes fits, and else its recent floors.
  void raise_preferred_rates(Lessee& lessee);
  /// Leases both, and `extra_bps` more. The last epochs keep room for the standby capacity of all
  /// nodes.
  void raise_remaining_rates(Lessee& lessee, std::int64_t extra_bps);
  void raise_elastic_rates(Lessee& lessee);
  wire::CapacityLease make_lease(Lessee& lessee);

  std::int64_t capacity_bps_;
  Epoch first_epoch_ = std::numeric_limits<Epoch>::min();
  std::optional<Epoch> epoch_;
  /// By access node and incarnation.
  std::map<std::pair<AccessNodeId, std::uint64_t>, Lessee> lessees_;
  Rates planned_sums_bps_{};
  std::int64_t floor_sum_bps_ = 0;
  PriorityRates preceding_sums_bps_{};
  /// No elastic rate takes it, so the floors of a failed satellite need not wait for an expiry.
  std::int64_t headroom_bps_ = 0;
  std::int64_t standby_sum_bps_ = 0;
  /// Of the standby capacity that is demanded. It is 1 if all of that fits beside settled floors.
  double standby_share_ = 1;
  std::optional<double> level_bps_;
};

bool is_valid_request(const wire::CapacityRequest& request);

}  // namespace skylease::gateway
