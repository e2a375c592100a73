#include "gateway/capacity_pool.hpp"

#include <algorithm>
#include <vector>

#include "core/timing.hpp"

namespace skylease::gateway {
namespace {

/// A silent node keeps its precedence for this long, which outlasts lost requests.
constexpr Epoch demand_lifetime_epochs = 5;
/// The headroom includes this fraction of the capacity, for first units.
constexpr std::int64_t first_unit_headroom_divisor = 200;
/// Exceeds the lead of a lease that an access node accepts, and the errors of both clocks.
constexpr Epoch max_clock_step_wait_epochs =
    gateway_lease_epochs + 2 * max_clock_error / epoch_duration;
constexpr float max_weight = 1e12F;

void shift_rates(auto& rates_bps, Epoch epoch_count) {
  const auto count = std::min<Epoch>(epoch_count, std::ssize(rates_bps));
  std::fill(std::shift_left(rates_bps.begin(), rates_bps.end(), count), rates_bps.end(), 0);
}

/// Returns the rate per weight at which `demands` take `rate_bps`, or nothing if they take less.
std::optional<double> find_level(std::vector<const CapacityDemand*> demands, double rate_bps) {
  const auto get_saturation = [](const CapacityDemand* demand) {
    return static_cast<double>(demand->elastic_bps) / demand->weight;
  };
  std::erase_if(demands, [](const CapacityDemand* demand) { return demand->weight == 0; });
  std::ranges::stable_sort(demands, {}, get_saturation);
  double weight_sum = 0;
  for (const CapacityDemand* demand : demands) weight_sum += demand->weight;
  for (const CapacityDemand* demand : demands) {
    const double level_bps = std::max(rate_bps, 0.0) / std::max(weight_sum, demand->weight);
    if (level_bps < get_saturation(demand)) return level_bps;
    rate_bps -= static_cast<double>(demand->elastic_bps);
    weight_sum -= demand->weight;
  }
  return std::nullopt;
}

}  // namespace

bool is_valid_request(const wire::CapacityRequest& request) {
  return std::max({request.first_unit_bps(), request.minimum_bps(), request.standby_bps(),
                   request.elastic_bps(), request.requested_bps(), request.startup_bps()}) <=
             unlimited_bps / 100 &&
         request.weight() >= 0 && request.weight() <= max_weight;
}

CapacityPool::CapacityPool(std::optional<std::uint64_t> capacity_bps)
    : capacity_bps_(static_cast<std::int64_t>(
          std::min<std::uint64_t>(capacity_bps.value_or(unlimited_bps), unlimited_bps))) {}

void CapacityPool::postpone_leases(Epoch first_epoch) {
  first_epoch_ = std::max(first_epoch_, first_epoch);
}

void CapacityPool::handle_clock_step(Epoch epoch) {
  // Leases name epochs, so they remain valid whatever the clock says.
  if (!epoch_ || epoch + gateway_lease_epochs >= *epoch_) return;
  // After a step back, the leased epochs are still to come. Access nodes ignore distant ones.
  if (capacity_bps_ != unlimited_bps)
    postpone_leases(std::min(*epoch_, epoch + max_clock_step_wait_epochs) + gateway_lease_epochs);
  epoch_.reset();
  lessees_.clear();
}

std::optional<wire::CapacityLease> CapacityPool::handle_request(
    AccessNodeId node, const wire::CapacityRequest& request, Epoch epoch) {
  if (!epoch_ || epoch > *epoch_) advance_epoch(epoch);
  Lessee& lessee = lessees_[{node, request.incarnation()}];
  if (request.sequence() < lessee.sequence) return std::nullopt;
  lessee.sequence = request.sequence();
  lessee.request_epoch = *epoch_;
  lessee.start_epoch = request.start_epoch();
  lessee.end_epoch = request.end_epoch();
  count_floors(lessee, -1);
  const std::int64_t previous_held_bps = lessee.demand.get_held_bps();
  lessee.demand = {static_cast<std::int64_t>(request.first_unit_bps()),
                   static_cast<std::int64_t>(request.minimum_bps()),
                   static_cast<std::int64_t>(request.standby_bps()),
                   static_cast<std::int64_t>(request.elastic_bps()),
                   request.weight(),
                   decode_priority_rates(request.priority_minimums_bps(), 0),
                   static_cast<std::int64_t>(request.requested_bps()),
                   static_cast<std::int64_t>(request.startup_bps())};
  lessee.floor_bps = std::min(lessee.demand.get_floor_bps(), capacity_bps_ - floor_sum_bps_);
  count_floors(lessee, 1);
  // The floors of a failed gateway cannot wait for the next allocation, which leases another epoch.
  if (lessee.demand.get_held_bps() > std::max(previous_held_bps, lessee.floor_bps))
    allocate_floors();
  raise_rates(lessee, lessee.get_settled_bps(), gateway_lease_epochs);
  raise_remaining_rates(lessee, lessee.demand.startup_bps);
  raise_elastic_rates(lessee);

  wire::CapacityLease lease = make_lease(lessee);
  lease.set_incarnation(request.incarnation());
  return lease;
}

void CapacityPool::advance_epoch(Epoch epoch) {
  const Epoch epoch_count = epoch - std::exchange(epoch_, epoch).value_or(epoch);
  std::erase_if(lessees_, [&](const auto& entry) {
    return entry.second.request_epoch + gateway_lease_epochs <= epoch;
  });
  planned_sums_bps_ = {};
  for (auto& [key, lessee] : lessees_) {
    if (lessee.request_epoch + demand_lifetime_epochs < epoch) lessee.demand = {};
    std::fill(lessee.past_floors_bps.begin(),
              std::shift_right(lessee.past_floors_bps.begin(), lessee.past_floors_bps.end(),
                               std::min<Epoch>(epoch_count, recent_epoch_count)),
              lessee.demand.get_floor_bps());
    shift_rates(lessee.sent_bps, epoch_count);
    shift_rates(lessee.planned_bps, epoch_count);
    // A node that skips a renewal must still find its standby capacity when a gateway fails.
    const std::int64_t kept_bps = get_standby_target(lessee);
    std::ranges::transform(lessee.planned_bps, lessee.sent_bps, lessee.planned_bps.begin(),
                           [&](std::int64_t planned_bps, std::int64_t sent_bps) {
                             return std::max(std::min(planned_bps, kept_bps), sent_bps);
                           });
    std::ranges::transform(planned_sums_bps_, lessee.planned_bps, planned_sums_bps_.begin(),
                           std::plus{});
  }
  allocate_floors();
  allocate_shares();
}

void CapacityPool::count_floors(const Lessee& lessee, int sign) {
  floor_sum_bps_ += sign * lessee.floor_bps;
  for (int priority = 0; priority < max_priority; ++priority)
    preceding_sums_bps_[priority] += sign * lessee.get_preceding_bps(priority);
}

// First units precede the minimums. Within a priority, held floors go first, and of those and of
// the requested ones, those that fitted before.
void CapacityPool::allocate_floors() {
  std::vector<std::int64_t> previous_bps;
  previous_bps.reserve(lessees_.size());
  for (auto& [key, lessee] : lessees_) previous_bps.push_back(std::exchange(lessee.floor_bps, 0));
  floor_sum_bps_ = 0;
  preceding_sums_bps_ = {};
  const auto raise_floor = [&](Lessee& lessee, std::int64_t floor_bps) {
    const std::int64_t added_bps =
        std::clamp<std::int64_t>(floor_bps - lessee.floor_bps, 0, capacity_bps_ - floor_sum_bps_);
    if (added_bps == 0) return;
    count_floors(lessee, -1);
    lessee.floor_bps += added_bps;
    count_floors(lessee, 1);
    raise_rates(lessee, lessee.get_settled_bps(), gateway_lease_epochs);
  };
  for (auto& [key, lessee] : lessees_) raise_floor(lessee, lessee.demand.first_unit_bps);
  for (int priority = max_priority; priority >= 0; --priority) {
    for (const bool is_held : {true, false}) {
      const auto get_target = [=](const CapacityDemand& demand) {
        return std::min(
            is_held ? demand.get_held_bps() : unlimited_bps,
            priority > 0 ? demand.get_preceding_bps(priority - 1) : demand.get_floor_bps());
      };
      for (auto previous = previous_bps.begin(); auto& [key, lessee] : lessees_)
        raise_floor(lessee, std::min(*previous++, get_target(lessee.demand)));
      for (auto& [key, lessee] : lessees_) raise_floor(lessee, get_target(lessee.demand));
    }
  }
}

void CapacityPool::allocate_shares() {
  std::vector<const CapacityDemand*> demands;
  double standby_bps = 0;
  std::int64_t max_floor_bps = 0;
  std::int64_t settled_bps = 0;
  for (const auto& [key, lessee] : lessees_) {
    demands.push_back(&lessee.demand);
    standby_bps += static_cast<double>(lessee.demand.standby_bps);
    settled_bps += lessee.get_settled_bps();
    max_floor_bps = std::max(max_floor_bps, lessee.floor_bps);
  }
  headroom_bps_ = max_floor_bps + capacity_bps_ / first_unit_headroom_divisor;
  const auto left_bps = static_cast<double>(capacity_bps_ - floor_sum_bps_);
  standby_sum_bps_ = static_cast<std::int64_t>(std::min<double>(standby_bps, unlimited_bps));
  standby_share_ = standby_sum_bps_ > capacity_bps_ - settled_bps ? left_bps / standby_bps : 1;
  level_bps_ =
      find_level(std::move(demands), left_bps - standby_bps - static_cast<double>(headroom_bps_));
  for (auto& [key, lessee] : lessees_) raise_preferred_rates(lessee);
  for (auto& [key, lessee] : lessees_) raise_remaining_rates(lessee, 0);
  for (auto& [key, lessee] : lessees_) raise_remaining_rates(lessee, lessee.demand.startup_bps);
  for (auto& [key, lessee] : lessees_) raise_elastic_rates(lessee);
}

std::int64_t CapacityPool::get_standby_target(const Lessee& lessee) const {
  return lessee.floor_bps +
         static_cast<std::int64_t>(static_cast<double>(lessee.demand.standby_bps) * standby_share_);
}

// If standby capacity is partial, the floors of a failed gateway need that of other nodes, and
// their requests must arrive before it is leased again.
Epoch CapacityPool::get_share_lease_epochs() const {
  return gateway_lease_epochs - floor_only_epochs - (standby_share_ < 1 ? 1 : 0);
}

void CapacityPool::raise_preferred_rates(Lessee& lessee) {
  raise_rates(
      lessee,
      standby_share_ < 1 ? lessee.floor_bps : lessee.get_settled_bps() + lessee.demand.standby_bps,
      get_share_lease_epochs());
}

void CapacityPool::raise_remaining_rates(Lessee& lessee, std::int64_t extra_bps) {
  raise_rates(lessee, get_standby_target(lessee) + extra_bps, get_share_lease_epochs());
  raise_rates(lessee, lessee.floor_bps + extra_bps, gateway_lease_epochs, standby_sum_bps_);
}

void CapacityPool::raise_elastic_rates(Lessee& lessee) {
  auto elastic_bps = static_cast<double>(lessee.demand.elastic_bps);
  if (level_bps_) elastic_bps = std::min(elastic_bps, *level_bps_ * lessee.demand.weight);
  raise_rates(lessee, get_standby_target(lessee) + static_cast<std::int64_t>(elastic_bps),
              get_share_lease_epochs(), headroom_bps_);
}

void CapacityPool::raise_rates(Lessee& lessee, std::int64_t target_bps, Epoch epoch_count,
                               std::int64_t kept_bps) {
  const Epoch end_epoch = std::min(lessee.end_epoch, *epoch_ + epoch_count);
  for (Epoch epoch = std::max({lessee.start_epoch, first_epoch_, *epoch_}); epoch < end_epoch;
       ++epoch) {
    std::int64_t& rate_bps = lessee.planned_bps[epoch - *epoch_];
    std::int64_t& sum_bps = planned_sums_bps_[epoch - *epoch_];
    const std::int64_t added_bps =
        std::min(target_bps - rate_bps, capacity_bps_ - kept_bps - sum_bps);
    if (added_bps <= 0) continue;
    rate_bps += added_bps;
    sum_bps += added_bps;
  }
}

wire::CapacityLease CapacityPool::make_lease(Lessee& lessee) {
  lessee.sent_bps = lessee.planned_bps;
  wire::CapacityLease lease;
  lease.set_sequence(lessee.sequence);
  lease.set_start_epoch(std::max({lessee.start_epoch, first_epoch_, *epoch_}));
  const Epoch end_epoch = std::min(lessee.end_epoch, *epoch_ + gateway_lease_epochs);
  const bool is_unlimited = capacity_bps_ == unlimited_bps;
  for (Epoch epoch = lease.start_epoch(); epoch < end_epoch; ++epoch)
    lease.add_rates_bps(is_unlimited ? unlimited_bps : lessee.sent_bps[epoch - *epoch_]);
  // Nodes move floors here only once the leases start as early as they can need them.
  if (first_epoch_ <= *epoch_ + gateway_lease_epochs / 2) {
    lease.set_floor_capacity_bps(capacity_bps_ - floor_sum_bps_ + lessee.floor_bps);
    for (int priority = 0; priority < max_priority && 2 * floor_sum_bps_ > capacity_bps_;
         ++priority) {
      lease.add_priority_capacities_bps(capacity_bps_ - preceding_sums_bps_[priority] +
                                        lessee.get_preceding_bps(priority));
    }
  }
  if (level_bps_) lease.set_level_bps(static_cast<float>(*level_bps_));
  return lease;
}

void CapacityPool::add_metrics(Epoch epoch, Metrics& metrics) const {
  if (capacity_bps_ == unlimited_bps) return;
  const Epoch age_epochs = epoch_ ? std::max<Epoch>(epoch - *epoch_, 0) : gateway_lease_epochs;
  const bool has_leases = age_epochs < gateway_lease_epochs;
  metrics["capacity_bps"] = static_cast<double>(capacity_bps_);
  metrics["leased_bps"] = has_leases ? static_cast<double>(planned_sums_bps_[age_epochs]) : 0;
  metrics["leased_floor_bps"] = has_leases ? static_cast<double>(floor_sum_bps_) : 0;
  metrics["lessees"] = has_leases ? static_cast<double>(lessees_.size()) : 0;
  metrics["full"] = has_leases && level_bps_;
}

}  // namespace skylease::gateway
