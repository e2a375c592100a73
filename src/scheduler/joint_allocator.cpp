#include "scheduler/joint_allocator.hpp"

#include <cmath>
#include <numeric>

#include "core/timing.hpp"

namespace skylease::scheduler {
namespace {

/// The utility that a further beam with traffic must add, and per `move_hysteresis` a new one.
constexpr double split_cost = 0.002;
constexpr double start_cost_per_hysteresis = 0.03;
/// The caps of a split stay while their errors sum to less than this fraction of the user's rate.
constexpr double cap_tolerance = 0.02;

bool has_required_links(const UserState& user, const LinkSet& links) {
  return std::ssize(links) >= user.get_required_link_count();
}

double get_total_rate_bps(const JointAllocation& allocation) {
  return std::reduce(allocation.rates_bps.begin(), allocation.rates_bps.end());
}

/// True if the user's present leases are close enough to those of `allocation` to stay.
bool is_within_tolerance(const UserState& user, const JointAllocation& allocation) {
  double error_bps = 0;
  double rounded_down_rate_bps = 0;
  for (std::size_t index = 0; index < allocation.links.size(); ++index) {
    const PlannedLink& link = allocation.links[index];
    const PlannedLink* before = find_link(user.links, link.node);
    if (!before) return false;
    Lease lease = link.lease;
    lease.cap_units = before->lease.cap_units;
    if (lease != before->lease) return false;
    const double unit_rate_bps = allocation.unit_rates_bps[index];
    error_bps += std::abs(lease.cap_units - link.lease.cap_units) * unit_rate_bps;
    rounded_down_rate_bps += (lease.cap_units - 1) * unit_rate_bps;
  }
  return error_bps < cap_tolerance * get_total_rate_bps(allocation) &&
         rounded_down_rate_bps < user.demand_bps;
}

JointAllocation make_allocation(const UserState& user, const LinkSet& links,
                                const LinkSet& traffic_links) {
  const RateSplit split = split_traffic(traffic_links, user);
  JointAllocation allocation;
  for (const NodeOption* option : links) {
    const Candidate& candidate = *option->candidate;
    const auto position = std::ranges::find(traffic_links, option);
    Lease lease;
    if (position != traffic_links.end()) {
      const double rate_bps = split.rates_bps[position - traffic_links.begin()];
      // The access node water-fills an only link itself. It does not know the rest of a split.
      const auto cap_bps =
          traffic_links.size() == 1 ? user.demand_bps : static_cast<std::uint32_t>(rate_bps) + 1;
      lease = {.beam = candidate.beam,
               .cqi = candidate.cqi,
               .cap_units =
                   clamp_to_beam(get_required_units(cap_bps, candidate.cqi, candidate.bandwidth)),
               .weight = user.terms.weight};
      allocation.rates_bps[allocation.links.size()] = rate_bps;
      allocation.unit_rates_bps[allocation.links.size()] =
          get_unit_rate_bps(candidate.cqi, candidate.bandwidth);
      allocation.validity.valid_epochs =
          std::min(allocation.validity.valid_epochs, candidate.valid_epochs);
    }
    allocation.validity.visible_epochs =
        std::min(allocation.validity.visible_epochs, candidate.visible_epochs);
    allocation.links.push_back({candidate.node, lease});
  }
  if (traffic_links.size() > 1 && split.is_contended() && is_within_tolerance(user, allocation)) {
    for (PlannedLink& link : allocation.links) link.lease = find_link(user.links, link.node)->lease;
  }
  return allocation;
}

/// Returns the user's rate in units of its least efficient beam.
double get_share_units(const JointAllocation& allocation) {
  double share_units = 0;
  for (std::size_t index = 0; index < allocation.links.size(); ++index) {
    if (!allocation.links[index].carries_traffic()) continue;
    share_units =
        std::max(share_units, get_total_rate_bps(allocation) / allocation.unit_rates_bps[index]);
  }
  return share_units;
}

}  // namespace

bool JointAllocator::accepts_user(const UserState& user) const {
  return policy_.joint_method != JointMethod::none && !user.has_minimum() && user.demand_bps > 0 &&
         !user.underserved;
}

std::optional<JointAllocation> JointAllocator::allocate_links(
    const UserState& user, std::span<const Candidate> candidates) {
  collect_options(user, candidates);
  LinkSet links;
  for (const PlannedLink& link : user.links) {
    const auto option = std::ranges::find_if(
        options_, [&](const NodeOption& other) { return other.candidate->link == &link; });
    if (option == options_.end()) continue;
    if (links.size() == user.terms.max_links) return std::nullopt;
    links.push_back(&*option);
  }

  const LinkSelector selector(user, options_, policy_.joint_method, tunables_);
  bool awaits_new_link = false;
  std::size_t link_count = user.links.size();
  do {
    const std::optional<LinkChange> change = selector.find_best_change(links);
    if (!change || (change->gain <= 0 && has_required_links(user, links))) break;
    links = change->kept_links;
    // Plans reach access nodes in any order. A terminal at its limit that learned of the new link
    // first would evict a link of its own choice.
    awaits_new_link = link_count++ >= user.terms.max_links && has_required_links(user, links);
    if (!awaits_new_link) links.push_back(change->new_link);
  } while (!awaits_new_link && links.size() < user.terms.max_links);
  if (!has_required_links(user, links)) return std::nullopt;

  JointAllocation allocation = make_allocation(user, links, select_traffic_links(links, user));
  const double share_units = get_share_units(allocation);
  if (share_units == 0 ||
      (share_units < 1 && get_total_rate_bps(allocation) + 1 < user.demand_bps)) {
    return std::nullopt;
  }
  allocation.review_epochs =
      std::max(static_cast<int>(beam_review_epochs * units_per_beam / std::max(share_units, 1.0)),
               min_review_epochs);
  allocation.search_epochs = static_cast<int>(tunables_.dwell_epochs) *
                             std::min(allocation.review_epochs, full_dwell_review_epochs) /
                             full_dwell_review_epochs;
  allocation.awaits_new_link = awaits_new_link;
  return allocation;
}

/// `candidates` lists the beams of one access node consecutively.
void JointAllocator::collect_options(const UserState& user, std::span<const Candidate> candidates) {
  options_.clear();
  supplies_.clear();
  supplies_.reserve(candidates.size());
  for (const Candidate& candidate : candidates) {
    const bool keeps_working = candidate.is_serving() && !candidate.link->unconfirmed;
    const bool is_usable = candidate.is_durable() && (candidate.responsive || keeps_working);
    if (!candidate.can_hold_link() || (!is_usable && !candidate.link)) continue;
    NodeOption option{.candidate = &candidate};
    if (is_usable) {
      const BeamLoad& beam = nodes_[to_index(candidate.node)].get_beam(candidate.beam);
      option.supply = &supplies_.emplace_back(beam, candidate, user);
      option.traffic_cost =
          split_cost +
          (candidate.is_serving() ? 0 : start_cost_per_hysteresis * tunables_.move_hysteresis);
    }
    if (options_.empty() || options_.back().candidate->node != candidate.node) {
      options_.push_back(option);
    } else if (is_better_beam(option, options_.back(), user)) {
      options_.back() = option;
    }
  }
}

void JointAllocator::record_split(const UserState& user, const JointAllocation& allocation) {
  for (std::size_t index = 0; index < allocation.links.size(); ++index) {
    const PlannedLink& link = allocation.links[index];
    if (!link.carries_traffic()) continue;
    const auto to_units = [&](double rate_bps) {
      return static_cast<float>(std::max(rate_bps, 0.0) / allocation.unit_rates_bps[index]);
    };
    const double other_rate_bps = get_total_rate_bps(allocation) - allocation.rates_bps[index];
    nodes_[to_index(link.node)].set_split(
        link.lease.beam, {.user = user.id,
                          .weight = static_cast<float>(link.lease.weight),
                          .cap_units = static_cast<float>(link.lease.cap_units),
                          .other_units = to_units(other_rate_bps),
                          .max_units = to_units(user.demand_bps - other_rate_bps)});
  }
}

}  // namespace skylease::scheduler
