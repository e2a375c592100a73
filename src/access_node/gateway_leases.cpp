#include "access_node/gateway_leases.hpp"

#include <cmath>

#include "access_node/lease_splitter.hpp"
#include "radio/link_budget.hpp"
#include "topology/avoidance.hpp"
#include "topology/backhaul.hpp"
#include "topology/relay_paths.hpp"

namespace skylease::access_node {
namespace {

/// A gateway is suspected once the requests of this many whole epochs had no answer.
constexpr int suspicion_round_count = 2;
/// Until this many silent epochs, a node with scarce room asks only for the floors that it holds.
constexpr int failover_round_count = 4;
/// After an answer that took over an epoch, one silent epoch means nothing for this long.
constexpr std::uint64_t slow_round_count = 50;
/// A lease must outlast the loss of several requests in a row, so one loss adds copies.
constexpr int lossy_copy_count = 4;
/// A renewal is due once a lease outlasts the node's grants by fewer epochs.
constexpr Epoch min_reserve_epochs = 4;
/// It is also due once the demand on a gateway that is not full has grown by this fraction.
constexpr std::int64_t growth_divisor = 20;
constexpr Duration min_request_interval = 10ms;
/// A share counts for new floors up to this fraction of its gateway. A larger one shows that few
/// nodes use the gateway, so it can fall sharply when another starts.
constexpr std::int64_t share_credit_divisor = 16;
/// A lease can reach this far beyond the last map: the clocks of both ends can be wrong.
constexpr Epoch horizon_epochs = gateway_lease_epochs + 5;

constexpr std::size_t preferred_gateway_count = 2;
/// Scarce room alone makes a node use no more gateways than this.
constexpr std::size_t max_scarce_gateway_count = 6;
/// A node whose gateways are full asks one more after this many epochs.
constexpr std::uint64_t probe_interval_rounds = 10;
/// A node that lacks capacity for floors asks this many more in each epoch.
constexpr int urgent_probe_count = 3;
/// A further gateway is used if its level is higher by this factor.
constexpr double min_level_gain = 1.2;
constexpr double preferred_portion = 0.5;
constexpr double initial_portion = 0.1;
constexpr double min_portion = 0.02;
/// Per epoch, so that a node returns to its preferred gateways where that costs nothing.
constexpr double distant_portion_decay = 0.99;

std::int64_t to_rate_limit(std::optional<std::uint64_t> limit_bps) {
  return static_cast<std::int64_t>(
      std::min<std::uint64_t>(limit_bps.value_or(unlimited_bps), unlimited_bps));
}

std::int64_t get_max_beam_rate_bps(const Identity& self) {
  return get_rate_bps({.cqi = max_cqi, .unit_count = units_per_beam},
                      self.network.get_bandwidth(self.id));
}

/// A network can define a payload that no satellite has.
bool has_bent_pipe_satellites(const Network& network) {
  if (!has_bent_pipes(network)) return false;
  for (std::size_t index = 0; index < network.get_access_node_count(); ++index) {
    if (is_bent_pipe(network, to_id<AccessNodeId>(index))) return true;
  }
  return false;
}

}  // namespace

// One epoch later, other gateways would have leased the epoch after this one's lease as shares.
bool GatewayLeases::is_urgent(const Contact& contact) const {
  return is_room_scarce_ && contact.sequence > 0 && round_count_ >= contact.slow_end_round;
}

bool GatewayLeases::is_suspected(const Contact& contact) const {
  return contact.silent_round_count > (is_urgent(contact) ? 1 : suspicion_round_count);
}

GatewayLeases::GatewayLeases(const Identity& self, Epoch renewal_epochs)
    : self_(self),
      renewal_epochs_(renewal_epochs),
      is_bent_pipe_(is_bent_pipe(self.network, self.id)),
      feeder_bps_(to_rate_limit(get_feeder_bps(self.network, self.id))) {}

const std::vector<GatewayId>& GatewayLeases::get_reachable_gateways(Epoch epoch) {
  const Epoch start_epoch = get_interval_start(epoch);
  const auto [entry, is_new] = reachable_gateways_.try_emplace(start_epoch);
  if (is_new) {
    shares_gateways_with_bent_pipes_ = has_bent_pipe_satellites(self_.network);
    entry->second = is_bent_pipe_
                        ? list_reachable_gateways(self_.network, self_.id, start_epoch)
                        : rank_gateways(self_.network, self_.id, get_epoch_start(start_epoch));
  }
  return entry->second;
}

bool GatewayLeases::is_reachable(GatewayId gateway, Epoch epoch) {
  return !is_bent_pipe_ || std::ranges::binary_search(get_reachable_gateways(epoch), gateway);
}

std::int64_t GatewayLeases::get_capacity_bps(GatewayId gateway) const {
  return to_rate_limit(self_.network.get_gateway(gateway).capacity_bps);
}

std::int64_t GatewayLeases::get_rate_bps(GatewayId gateway, const Contact& contact, Epoch epoch,
                                         Basis basis) const {
  const bool is_slow = round_count_ < contact.slow_end_round;
  if (basis == Basis::secured && contact.silent_round_count > (is_slow ? suspicion_round_count : 0))
    return 0;
  if (basis == Basis::held || !contact.is_member() || is_suspected(contact) ||
      contact.rates_bps.empty() || contact.rates_bps.rbegin()->first < epoch_)
    return contact.get_rate_bps(epoch);
  return contact.predict_rate_bps(
      epoch, is_room_scarce_ ? 0 : get_capacity_bps(gateway) / share_credit_divisor);
}

std::int64_t GatewayLeases::sum_rates(Epoch epoch, Basis basis) {
  // A bent pipe without a gateway covers no user, so its grants carry nothing.
  if (!has_gateway_limits(self_.network) || get_reachable_gateways(epoch).empty())
    return feeder_bps_;
  std::int64_t sum_bps = 0;
  for (const auto& [gateway, contact] : contacts_) {
    if (is_reachable(gateway, epoch)) sum_bps += get_rate_bps(gateway, contact, epoch, basis);
  }
  return std::min(sum_bps, feeder_bps_);
}

bool GatewayLeases::has_ample_room() const {
  return std::ranges::all_of(contacts_, [&](const auto& entry) {
    const auto& [gateway, contact] = entry;
    const std::int64_t room_bps = contact.floor_capacity_bps - contact.demand.get_floor_bps();
    if (contact.has_partial_standby && contact.is_member() && demand_.get_floor_bps() > 0)
      return false;
    return contact.demand.get_floor_bps() == 0 ||
           2 * room_bps >= static_cast<std::int64_t>(
                               self_.network.get_gateway(gateway).capacity_bps.value_or(0));
  });
}

RateBudget GatewayLeases::compute_budget(Epoch epoch) {
  is_room_scarce_ = !has_ample_room();
  RateBudget budget{.next_bps = unlimited_bps, .expected_bps = unlimited_bps};
  budget.rates_bps.fill(unlimited_bps);
  for (Epoch offset = 0; offset < renewal_epochs_; ++offset)
    budget.rates_bps[offset] = sum_rates(epoch + offset, Basis::held);
  for (Epoch offset = 1; offset <= std::max(renewal_epochs_, 1 + budget_notice_epochs); ++offset) {
    const std::int64_t rate_bps = sum_rates(epoch + offset, Basis::expected);
    if (offset <= 1 + budget_notice_epochs)
      budget.expected_bps = std::min(budget.expected_bps, rate_bps);
    if (offset <= renewal_epochs_) budget.next_bps = std::min(budget.next_bps, rate_bps);
  }
  budget.secured_bps =
      std::min(budget.expected_bps, get_floor_capacity().compute_rate_bps(demand_));
  for (Epoch offset = 0; offset <= gateway_lease_epochs; ++offset)
    budget.secured_bps = std::min(budget.secured_bps, sum_rates(epoch + offset, Basis::secured));
  budget.has_silent_gateway = std::ranges::any_of(contacts_, [&](const auto& entry) {
    const Contact& contact = entry.second;
    return contact.silent_round_count > 0 && contact.demand.get_floor_bps() > 0 &&
           round_count_ >= contact.slow_end_round;
  });
  budget.is_scarce = budget.get_min_bps() == feeder_bps_ ||
                     compute_mean_level(list_usable_gateways(epoch)).has_value();
  return budget;
}

bool GatewayLeases::lacks_leases(Epoch epoch) {
  if (!has_gateway_limits(self_.network)) return false;
  for (const Epoch end_epoch = epoch + renewal_epochs_; epoch < end_epoch; ++epoch) {
    const auto has_answer = [&](const auto& entry) {
      return entry.second.rates_bps.contains(epoch) && is_reachable(entry.first, epoch);
    };
    if (!get_reachable_gateways(epoch).empty() && std::ranges::none_of(contacts_, has_answer))
      return true;
  }
  return false;
}

bool GatewayLeases::needs_suspected_gateways(Epoch epoch, std::int64_t held_bps) {
  std::int64_t suspected_bps = 0;
  for (const auto& [gateway, contact] : contacts_) {
    if (!is_reachable(gateway, epoch)) continue;
    if (is_suspected(contact)) {
      suspected_bps += contact.get_rate_bps(epoch);
    } else {
      held_bps -= contact.get_rate_bps(epoch);
    }
  }
  return held_bps > 0 && suspected_bps > 0;
}

FloorCapacity GatewayLeases::get_floor_capacity() const {
  PriorityRates preempting_bps{};
  std::optional<std::int64_t> sum_bps;
  for (const auto& [gateway, contact] : contacts_) {
    if (!contact.is_member() || contact.sequence == 0) continue;
    const bool has_lease =
        !contact.rates_bps.empty() && contact.rates_bps.rbegin()->first > epoch_ + renewal_epochs_;
    // A gateway that sets or fails counts while it carries the node's floors.
    sum_bps = sum_bps.value_or(0) + (has_lease ? contact.floor_capacity_bps : 0);
    for (int index = 0; has_lease && index < max_priority; ++index)
      preempting_bps[index] =
          std::min(preempting_bps[index] + contact.preempting_bps[index], feeder_bps_);
  }
  return {std::min(sum_bps.value_or(unlimited_bps), feeder_bps_), preempting_bps};
}

bool GatewayLeases::handle_lease(GatewayId gateway, const wire::CapacityLease& lease) {
  const auto is_too_high = [](std::uint64_t rate_bps) { return rate_bps > unlimited_bps; };
  if (lease.rates_bps_size() > gateway_lease_epochs || is_too_high(lease.floor_capacity_bps()) ||
      std::ranges::any_of(lease.rates_bps(), is_too_high) || !std::isfinite(lease.level_bps()) ||
      lease.level_bps() < 0) {
    return false;
  }
  const auto entry = contacts_.find(gateway);
  if (lease.incarnation() != self_.incarnation || entry == contacts_.end()) return true;
  Contact& contact = entry->second;
  if (lease.sequence() >= contact.sequence) {
    if (lease.sequence() > contact.sequence && std::exchange(contact.silent_round_count, 0) > 1)
      contact.slow_end_round = round_count_ + slow_round_count;
    contact.sequence = lease.sequence();
    contact.floor_capacity_bps = static_cast<std::int64_t>(lease.floor_capacity_bps());
    contact.preempting_bps =
        decode_priority_rates(lease.priority_capacities_bps(), contact.floor_capacity_bps);
    contact.level_bps = lease.has_level_bps() ? std::optional(lease.level_bps()) : std::nullopt;
    contact.is_draining = lease.draining();
    contact.has_partial_standby =
        lease.rates_bps_size() > floor_only_epochs &&
        static_cast<std::int64_t>(lease.rates_bps().rbegin()[floor_only_epochs]) <
            contact.demand.get_floor_bps() + contact.demand.standby_bps;
  }
  std::vector<GatewayLeaseRecord> records;
  for (int index = 0; index < lease.rates_bps_size(); ++index) {
    if (lease.start_epoch() > epoch_ + horizon_epochs - index) break;
    const Epoch epoch = lease.start_epoch() + index;
    if (epoch <= epoch_ || !is_reachable(gateway, epoch)) continue;
    const std::uint64_t rate_bps = lease.rates_bps(index);
    std::int64_t& held_bps = contact.rates_bps[epoch];
    if (static_cast<std::int64_t>(rate_bps) <= held_bps) continue;
    held_bps = static_cast<std::int64_t>(rate_bps);
    if (records.empty() || records.back().end_epoch != epoch || records.back().rate_bps != rate_bps)
      records.push_back({epoch, epoch, rate_bps, self_.id, gateway});
    ++records.back().end_epoch;
  }
  for (const GatewayLeaseRecord& record : records) self_.context.get_history().add_record(record);
  return true;
}

void GatewayLeases::suspend_renewals() {
  for (auto& [gateway, contact] : contacts_) contact = {.rates_bps = std::move(contact.rates_bps)};
  demand_ = {};
}

std::vector<GatewayId> GatewayLeases::list_usable_gateways(Epoch epoch) {
  const auto get_penalty = [this](const Contact& contact) {
    return 4 * is_suspected(contact) + 2 * contact.is_draining + (contact.sequence == 0);
  };
  std::vector<GatewayId> gateways;
  int min_penalty = INT_MAX;
  for (const auto& [gateway, contact] : contacts_) {
    if (!contact.is_member() || !is_reachable(gateway, epoch)) continue;
    if (get_penalty(contact) < min_penalty) gateways.clear();
    min_penalty = std::min(min_penalty, get_penalty(contact));
    if (get_penalty(contact) == min_penalty) gateways.push_back(gateway);
  }
  return gateways;
}

// A gateway that is not full counts with twice the highest level.
std::optional<double> GatewayLeases::compute_mean_level(std::span<const GatewayId> gateways) const {
  std::optional<double> max_level_bps;
  for (const GatewayId gateway : gateways)
    max_level_bps = std::max(max_level_bps, contacts_.at(gateway).level_bps);
  if (!max_level_bps) return std::nullopt;
  double level_sum = 0;
  double portion_sum = 0;
  for (const GatewayId gateway : gateways) {
    const Contact& contact = contacts_.at(gateway);
    level_sum += contact.portion * contact.level_bps.value_or(2 * *max_level_bps + 1);
    portion_sum += contact.portion;
  }
  return level_sum / portion_sum;
}

void GatewayLeases::update_portions(std::span<const GatewayId> gateways) {
  const std::optional<double> mean_level_bps = compute_mean_level(gateways);
  double portion_sum = 0;
  for (const GatewayId gateway : gateways) {
    Contact& contact = contacts_.at(gateway);
    contact.portion *= get_portion_factor(contact.level_bps, mean_level_bps);
    portion_sum += contact.portion;
  }
  for (const GatewayId gateway : gateways) contacts_.at(gateway).portion /= portion_sum;
}

void GatewayLeases::add_member(GatewayId gateway) {
  Contact& contact = contacts_[gateway];
  contact.portion =
      contact.is_member() ? std::max(contact.portion, min_portion) : preferred_portion;
  contact.is_probe = false;
}

void GatewayLeases::follow_visibility() {
  for (auto& [gateway, contact] : contacts_) {
    if (!is_reachable(gateway, epoch_ + 1) && !is_reachable(gateway, epoch_ + horizon_epochs))
      contact.portion = 0;
  }
  for (const Epoch epoch : {epoch_ + 1, epoch_ + horizon_epochs}) {
    for (const GatewayId gateway : get_reachable_gateways(epoch)) add_member(gateway);
  }
}

GatewayLeases::Shortage GatewayLeases::assess_members(std::span<const GatewayId> preferred,
                                                      bool has_waiters) {
  const std::vector<GatewayId> usable = list_usable_gateways(epoch_);
  // Twice the floors leave room for their standby capacity.
  Shortage shortage{compute_mean_level(usable),
                    -2 * demand_.get_floor_bps() - demand_.standby_bps -
                        (has_waiters ? get_max_beam_rate_bps(self_) : 0)};
  for (const GatewayId gateway : usable)
    shortage.spare_bps += contacts_.at(gateway).floor_capacity_bps;
  shortage.has_failure = std::ranges::any_of(preferred, [&](GatewayId gateway) {
    const Contact& contact = contacts_.at(gateway);
    return is_suspected(contact) || contact.is_draining || contact.floor_capacity_bps == 0;
  });
  const auto is_in_other_zone = [&](GatewayId gateway) {
    return self_.network.get_gateway(gateway).zone !=
           self_.network.get_gateway(usable.front()).zone;
  };
  shortage.lacks_standby = shortage.has_failure && (is_suspected(contacts_.at(usable.front())) ||
                                                    std::ranges::none_of(usable, is_in_other_zone));
  return shortage;
}

bool GatewayLeases::needs_more_gateways(std::size_t added_count) const {
  return is_room_scarce_ && contacts_.size() + added_count <= max_scarce_gateway_count;
}

void GatewayLeases::review_contact(Contact& contact, Shortage& shortage) const {
  if (contact.is_probe && contact.sequence > 0) {
    contact.is_probe = false;
    const bool has_gain =
        shortage.level_bps &&
        (!contact.level_bps || *contact.level_bps > min_level_gain * *shortage.level_bps);
    // A gateway that is full of floors can still carry those of a higher priority.
    const bool has_room = contact.floor_capacity_bps > 0 || contact.preempting_bps.back() > 0;
    if (has_room && !contact.is_draining &&
        (has_gain || needs_more_gateways(0) || shortage.spare_bps < 0 || shortage.lacks_standby)) {
      contact.portion = initial_portion;
    }
  } else if (is_suspected(contact)) {
    // A probe over a slow relay needs longer than a suspicion.
    contact.is_probe &= contact.silent_round_count <= gateway_lease_epochs;
    if (contact.rates_bps.empty()) contact.portion = 0;
  } else if (contact.is_member()) {
    contact.portion *= distant_portion_decay;
    if (contact.portion >= min_portion) return;
    const bool is_needed = shortage.has_failure || needs_more_gateways(0) ||
                           shortage.spare_bps < contact.floor_capacity_bps;
    contact.portion = is_needed ? min_portion : 0;
    if (!is_needed) shortage.spare_bps -= contact.floor_capacity_bps;
  }
}

void GatewayLeases::start_probes(const Shortage& shortage) {
  const std::vector<GatewayId>& ranking = get_reachable_gateways(epoch_ + 1);
  int probe_count =
      (shortage.level_bps || needs_more_gateways(1)) && round_count_ % probe_interval_rounds == 0;
  if (shortage.spare_bps < 0 || shortage.lacks_standby) probe_count = urgent_probe_count;
  for (std::size_t count = 0; probe_count > 0 && count < ranking.size(); ++count) {
    const GatewayId gateway = ranking[probe_rank_++ % ranking.size()];
    if (contacts_.try_emplace(gateway, Contact{.is_probe = true}).second) --probe_count;
  }
}

void GatewayLeases::update_members(bool has_waiters) {
  if (is_bent_pipe_) return follow_visibility();
  const std::span ranking = get_reachable_gateways(epoch_ + 1);
  const auto preferred = ranking.first(std::min(preferred_gateway_count, ranking.size()));
  for (const GatewayId gateway : preferred) add_member(gateway);
  Shortage shortage = assess_members(preferred, has_waiters);
  for (auto& [gateway, contact] : contacts_) {
    if (std::ranges::count(preferred, gateway) == 0) review_contact(contact, shortage);
  }
  start_probes(shortage);
}

// Terminals claim second floors when a node misses a probe. Those would take the leases that the
// held floors of all nodes are about to need.
bool GatewayLeases::is_failing_over() const {
  return std::ranges::any_of(contacts_, [&](const auto& entry) {
    const Contact& contact = entry.second;
    return contact.demand.get_floor_bps() > 0 && is_urgent(contact) && is_suspected(contact) &&
           contact.silent_round_count <= failover_round_count;
  });
}

void GatewayLeases::set_demand(const CapacityDemand& demand) {
  demand_ = demand;
  if (is_failing_over()) {
    demand_.minimum_bps = demand.get_held_bps() - demand.first_unit_bps;
    demand_.requested_bps = 0;
  }
  demand_.elastic_bps =
      std::clamp<std::int64_t>(feeder_bps_ - demand.get_floor_bps(), 0, demand.elastic_bps);
}

void GatewayLeases::renew_leases(Epoch epoch, const CapacityDemand& demand, bool has_waiters) {
  if (!has_gateway_limits(self_.network)) return;
  epoch_ = epoch;
  ++round_count_;
  std::erase_if(reachable_gateways_, [&](const auto& entry) {
    return std::abs(entry.first - epoch) > 2 * avoidance_interval_epochs;
  });
  for (auto& [gateway, contact] : contacts_) {
    contact.rates_bps.erase(contact.rates_bps.begin(), contact.rates_bps.lower_bound(epoch));
    ++contact.silent_round_count;
  }
  set_demand(demand);
  update_portions(list_usable_gateways(epoch + gateway_lease_epochs));
  update_members(has_waiters);
  send_requests(/*is_round=*/true);
  std::erase_if(contacts_, [](const auto& entry) {
    const Contact& contact = entry.second;
    return !contact.is_member() && !contact.is_probe &&
           std::ranges::all_of(contact.rates_bps,
                               [](const auto& rate) { return rate.second == 0; });
  });
}

void GatewayLeases::request_floors(Epoch epoch, const CapacityDemand& demand) {
  if (!has_gateway_limits(self_.network) || self_.context.get_time() < next_request_time_) return;
  const bool is_asleep = round_count_ == 0 || epoch > epoch_ + 1;
  if (is_asleep) {
    epoch_ = epoch;
    update_members(/*has_waiters=*/false);
  } else if (demand.get_floor_bps() <= demand_.get_floor_bps() || is_failing_over()) {
    return;
  }
  set_demand(demand);
  next_request_time_ = self_.context.get_time() + min_request_interval;
  send_requests(/*is_round=*/false);
}

void GatewayLeases::add_demands(Epoch epoch, Demands& demands) {
  const std::vector<GatewayId> gateways = list_usable_gateways(epoch);
  std::vector<GatewayOffer> offers;
  for (const GatewayId gateway : gateways) {
    const Contact& contact = contacts_.at(gateway);
    offers.push_back({self_.network.get_gateway(gateway).zone,
                      std::min(contact.floor_capacity_bps, get_capacity_bps(gateway)),
                      contact.demand.get_floor_bps(), contact.portion, contact.preempting_bps,
                      contact.demand.get_held_bps(), contact.has_partial_standby});
  }
  add_preempted_capacity(demand_, offers);
  for (auto gateway = gateways.begin(); const CapacityDemand& part : split_demand(
                                            demand_, offers, shares_gateways_with_bent_pipes_)) {
    CapacityDemand& demand = demands[*gateway++];
    PriorityRates priority_bps;
    std::ranges::transform(demand.priority_bps, part.priority_bps, priority_bps.begin(),
                           std::ranges::max);
    const std::int64_t held_bps = std::max(demand.get_held_bps(), part.get_held_bps());
    demand = {std::max(demand.first_unit_bps, part.first_unit_bps),
              std::max(demand.minimum_bps, part.minimum_bps),
              std::max(demand.standby_bps, part.standby_bps),
              std::max(demand.elastic_bps, part.elastic_bps),
              std::max(demand.weight, part.weight),
              priority_bps,
              0,
              std::max(demand.startup_bps, part.startup_bps)};
    demand.requested_bps = demand.get_floor_bps() - held_bps;
  }
}

// The other gateways can refuse the floors that move, and this one would give their rate away.
void GatewayLeases::retain_floors(Demands& demands) const {
  std::int64_t missing_bps = demand_.get_floor_bps();
  for (const auto& [gateway, demand] : demands)
    missing_bps -= std::min(demand.get_floor_bps(), contacts_.at(gateway).get_leased_floor_bps());
  for (auto& [gateway, demand] : demands) {
    const std::int64_t retained_bps = std::min(
        contacts_.at(gateway).get_leased_floor_bps() - demand.get_floor_bps(), missing_bps);
    if (retained_bps <= 0) continue;
    demand.minimum_bps += retained_bps;
    missing_bps -= retained_bps;
  }
}

// Most of a request's cost is that of waking two processes, so a fresh lease skips one renewal.
bool GatewayLeases::is_request_due(const Contact& contact, const CapacityDemand& demand,
                                   bool is_round) const {
  const CapacityDemand& previous = contact.demand;
  if (demand.get_floor_bps() > previous.get_floor_bps() ||
      demand.get_held_bps() > previous.get_held_bps() ||
      demand.first_unit_bps > previous.first_unit_bps)
    return true;
  if (!contact.is_member() && !contact.is_probe && previous.get_floor_bps() == 0) return false;
  if (!is_round) return contact.is_member() && contact.sequence == 0;
  const bool is_fresh =
      !is_room_scarce_ && contact.silent_round_count == 1 && !contact.rates_bps.empty() &&
      contact.rates_bps.rbegin()->first >= epoch_ + renewal_epochs_ + min_reserve_epochs;
  const std::int64_t added_bps =
      demand.standby_bps + demand.elastic_bps - previous.standby_bps - previous.elastic_bps;
  return !is_fresh || (!contact.level_bps && added_bps > previous.elastic_bps / growth_divisor);
}

void GatewayLeases::send_requests(bool is_round) {
  Demands demands;
  add_demands(epoch_ + 1, demands);
  if (is_bent_pipe_) add_demands(epoch_ + gateway_lease_epochs + 2, demands);
  retain_floors(demands);
  ++sequence_;
  for (auto& [gateway, contact] : contacts_) {
    if (demands.contains(gateway)) contact.usable_round = round_count_;
    CapacityDemand demand = demands[gateway];
    // Floors leave a gateway that sets, drains or is silent only after others have had the time to
    // lease them.
    const bool is_leaving = contact.usable_round < round_count_ ||
                            !is_reachable(gateway, epoch_ + gateway_lease_epochs + 2);
    if (is_leaving && round_count_ <= contact.usable_round + gateway_lease_epochs) {
      demand.minimum_bps =
          std::max(demand.minimum_bps, std::min(contact.demand.minimum_bps, demand_.minimum_bps));
      std::ranges::transform(demand.priority_bps, contact.demand.priority_bps,
                             demand.priority_bps.begin(), std::ranges::max);
    }
    if (!is_request_due(contact, demand, is_round)) {
      contact.silent_round_count -= is_round && contact.silent_round_count == 1;
      continue;
    }
    contact.demand = demand;
    const bool is_lossy = contact.silent_round_count > 1 && !contact.rates_bps.empty();
    send_request(gateway, contact, is_lossy ? lossy_copy_count : 1);
  }
}

void GatewayLeases::send_request(GatewayId gateway, const Contact& contact, int copy_count) {
  const Epoch end_epoch = epoch_ + horizon_epochs;
  const Epoch boundary = std::max(get_interval_start(end_epoch), epoch_ + 1);
  wire::Message message;
  wire::CapacityRequest& request = *message.mutable_capacity_request();
  request.set_incarnation(self_.incarnation);
  request.set_sequence(sequence_);
  request.set_start_epoch(is_reachable(gateway, epoch_ + 1) ? epoch_ + 1 : boundary);
  request.set_end_epoch(is_reachable(gateway, end_epoch) ? end_epoch : boundary);
  request.set_first_unit_bps(contact.demand.first_unit_bps);
  request.set_minimum_bps(contact.demand.minimum_bps);
  request.set_standby_bps(contact.demand.standby_bps);
  request.set_elastic_bps(contact.demand.elastic_bps);
  request.set_requested_bps(contact.demand.requested_bps);
  request.set_startup_bps(contact.demand.startup_bps);
  request.set_weight(static_cast<float>(contact.demand.weight));
  for (const std::int64_t rate_bps : contact.demand.priority_bps) {
    if (rate_bps > 0) request.add_priority_minimums_bps(rate_bps);
  }
  const std::string payload = message.SerializeAsString();
  for (int index = 0; index < copy_count; ++index)
    self_.context.send_message({to_address(self_.id), to_address(gateway)}, payload);
}

}  // namespace skylease::access_node
