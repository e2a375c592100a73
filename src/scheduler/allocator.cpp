#include "scheduler/allocator.hpp"

#include <utility>

#include "radio/link_budget.hpp"
#include "scheduler/minimum_split.hpp"

namespace skylease::scheduler {
namespace {

/// A fade margin needs room for this many equal floors, because taking it back costs a quarantine.
constexpr int margin_floor_count = 3;
/// Traffic is split onto a further link only for this relative gain in rate.
constexpr double min_split_gain = 0.2;
constexpr Epoch underserved_dwell_epochs = 10;
/// A factor that outweighs any difference between the scores of a policy.
constexpr float tier_factor = 1e7F;

/// Returns the units that carry `rate_bps`, or one more than a beam has.
int get_units(std::uint32_t rate_bps, Cqi cqi) {
  return static_cast<int>(
      std::min<std::uint32_t>(get_required_units(rate_bps, cqi), units_per_beam + 1));
}

/// Spreads minimums over beams, so that each has room for those of a failed access node.
float get_floor_weight(const Candidate& candidate) {
  const float free_fraction =
      static_cast<float>(std::max(candidate.free_floor_units, 100)) / units_per_beam;
  return free_fraction * free_fraction * free_fraction * free_fraction;
}

/// Spreads minimums over access nodes, so that one failure hits few of them.
float get_node_weight(const Candidate& candidate) {
  constexpr float reference_count = 200;
  // The limit keeps the range of the weight far below `tier_factor`.
  const float ratio = std::max(
      reference_count / (reference_count + static_cast<float>(candidate.node_minimum_count)), 0.1F);
  return ratio * ratio * ratio * ratio;
}

class Allocator {
 public:
  Allocator(const UserState& user, std::span<Candidate> candidates, const Tunables& tunables)
      : user_(user),
        candidates_(candidates),
        tunables_(tunables),
        tentative_(user.phase != UserPhase::admitted) {}

  Allocation allocate_links(const Policy& policy, Epoch epoch) {
    if (user_.get_offered_rate_bps() > 0) {
      score_candidates(policy, epoch);
      if (user_.has_minimum()) {
        result_.minimum_met = place_minimum_in_shortage() || place_minimum() ||
                              add_split(find_split(user_, candidates_));
      }
      if (!result_.minimum_met && !tentative_) place_suspended_minimum();
      if (result_.links.empty()) place_best_effort();
      result_.robust &= result_.minimum_met && !result_.links.empty();
      // A link that is chosen for its best-effort rate may have no room for the minimum.
      if (user_.has_minimum()) add_required_standbys();
      if (!tentative_) split_demand();
    }
    keep_existing_links();
    add_required_standbys();
    if (needs_redundant_units(user_, tunables_, epoch) && result_.minimum_met)
      add_redundant_units();
    for (PlannedLink& link : result_.links) {
      link.lease.tentative = tentative_;
      // A restore takes a floor that no plan accounts for, and hides the planned grant.
      link.lease.restorable = tunables_.restore_leases && !tentative_ && result_.minimum_met &&
                              !user_.shortfall && !is_scarce_floor(link);
    }
    return result_;
  }

 private:
  /// True for a floor on a node in a shortage, and for each part of a split minimum.
  bool is_scarce_floor(const PlannedLink& link) const {
    const Lease& lease = link.lease;
    return lease.floor_units > 0 &&
           (lease.floor_units < get_units(user_.terms.min_rate_bps, lease.cqi) ||
            std::ranges::find(candidates_, link.node, &Candidate::node)->shortage);
  }

  /// Sets each score, to 0 where the candidate cannot carry traffic.
  void score_candidates(const Policy& policy, Epoch epoch) {
    const auto hysteresis = static_cast<float>(1 + tunables_.move_hysteresis);
    // A minimum that moves keeps its old units for some epochs. If being underserved moved it at
    // once, the moves on a full beam would keep one another underserved.
    const Epoch resident_epochs = epoch - user_.last_move_epoch;
    const bool may_move =
        (user_.underserved && (!user_.suspended || user_.shortfall) &&
         resident_epochs >= (user_.has_minimum() ? underserved_dwell_epochs : 0)) ||
        (policy.rebalances && resident_epochs >= tunables_.dwell_epochs);
    for (Candidate& candidate : candidates_) {
      const PlannedLink* link = candidate.link;
      const bool serving = candidate.is_serving();
      float score = policy.score_candidate(candidate);
      if (user_.has_minimum()) score *= get_floor_weight(candidate) * get_node_weight(candidate);
      if (user_.has_minimum() && policy.follows_load) score *= get_margin_efficiency(candidate);
      if (link) score *= get_link_preference(user_, tunables_);
      if (!candidate.is_durable()) {
        score *= static_cast<float>(candidate.valid_epochs) / tier_factor;
      } else if (serving && !candidate.avoided) {
        score *= may_move ? hysteresis : tier_factor;
      }
      if (candidate.avoided) score /= tier_factor * tier_factor;
      const bool keeps_working = serving && !link->unconfirmed && !user_.underserved &&
                                 !user_.suspended && !candidate.avoided;
      if ((!candidate.responsive && !keeps_working) || (tentative_ && candidate.shortage))
        score = 0;
      candidate.score = score;
    }
  }

  /// Returns the candidate on an unused access node with the highest positive `rank(candidate)`.
  template <typename Rank>
  const Candidate* find_best(Rank rank) const {
    const Candidate* best = nullptr;
    float best_rank = 0;
    for (const Candidate& candidate : candidates_) {
      const float candidate_rank = rank(candidate);
      if (candidate_rank > best_rank && !find_link(result_.links, candidate.node)) {
        best = &candidate;
        best_rank = candidate_rank;
      }
    }
    return best;
  }

  void add_link(const Candidate& candidate, const Lease& lease) {
    result_.links.push_back({candidate.node, lease});
    result_.robust &=
        candidate.can_hold_link() && (lease.cqi == 0 || candidate.is_durable()) &&
        (lease.floor_units + lease.reserve_units == 0 || fits_minimum_with_margin(candidate));
    result_.validity.visible_epochs =
        std::min(result_.validity.visible_epochs, candidate.visible_epochs);
    if (lease.cqi > 0)
      result_.validity.valid_epochs =
          std::min(result_.validity.valid_epochs, candidate.valid_epochs);
  }

  void add_traffic_link(const Candidate& candidate, Cqi cqi, int floor_units, int cap_units) {
    const Lease lease{candidate.beam, cqi, clamp_to_beam(floor_units), clamp_to_beam(cap_units)};
    add_link(candidate, lease);
    result_.marginal |= candidate.marginal;
    result_.uncontended &= candidate.idle_units >= cap_units;
    expected_rate_bps_ +=
        std::clamp<double>(candidate.share_units, lease.floor_units, lease.cap_units) *
        get_unit_rate_bps(cqi);
  }

  bool fits_minimum(const Candidate& candidate) const {
    return std::int64_t{candidate.free_floor_units} * get_unit_rate_bps(candidate.cqi) >=
           user_.terms.min_rate_bps;
  }

  bool fits_minimum_with_margin(const Candidate& candidate) const {
    return !candidate.shortage && std::int64_t{candidate.free_floor_units - floor_slack_units} *
                                          get_unit_rate_bps(candidate.margin_cqi) >=
                                      user_.terms.min_rate_bps;
  }

  /// True if a shared copy would get units, or the user needs none. A new link needs ample room.
  bool can_carry_copy(const Candidate& candidate) const {
    // A copy also gets units above the copy level. Among sampled candidates one nearly always has
    // idle units, and following those would change the link about once per minute.
    if (candidate.link && SatelliteSampler::is_sampled(*user_.tile_table) &&
        candidate.share_units >= static_cast<float>(2 * tunables_.copy_level_units)) {
      return true;
    }
    const int free_units = candidate.free_copy_units - (candidate.link ? 0 : floor_slack_units);
    return !tunables_.protection_grants || user_.terms.protection == Protection::dedicated ||
           std::int64_t{free_units} * get_unit_rate_bps(candidate.margin_cqi) >=
               user_.terms.min_rate_bps;
  }

  Cqi choose_minimum_cqi(const Candidate& candidate) const {
    const bool has_room =
        fits_minimum_with_margin(candidate) &&
        candidate.free_floor_units >=
            margin_floor_count * get_units(user_.terms.min_rate_bps, candidate.margin_cqi);
    return has_room ? candidate.margin_cqi : candidate.cqi;
  }

  /// Returns the fraction of the candidate's rate that the fade margin leaves.
  float get_margin_efficiency(const Candidate& candidate) const {
    return static_cast<float>(get_unit_rate_bps(choose_minimum_cqi(candidate))) /
           static_cast<float>(get_unit_rate_bps(candidate.cqi));
  }

  /// Moves a minimum from a full beam to one with ample room, which a suspended user may not see.
  bool vacate_scarce_beam() {
    const auto is_scarce = [](const Candidate& candidate) {
      return candidate.shortage && holds_floor(candidate) &&
             candidate.free_floor_units - candidate.link->lease.floor_units < floor_slack_units;
    };
    if (std::ranges::none_of(candidates_, is_scarce)) return false;
    const Candidate* best = find_best([&](const Candidate& candidate) {
      return has_ample_room(candidate) ? candidate.score : 0;
    });
    return add_minimum_link(best);
  }

  bool has_ample_room(const Candidate& candidate) const {
    const int remaining_units =
        candidate.free_floor_units - get_units(user_.terms.min_rate_bps, candidate.cqi);
    return candidate.is_available() && candidate.is_durable() &&
           (fits_minimum_with_margin(candidate) || remaining_units >= units_per_beam / 2);
  }

  bool place_minimum() {
    return add_minimum_link(find_best(
        [&](const Candidate& candidate) { return fits_minimum(candidate) ? candidate.score : 0; }));
  }

  /// Returns false if `best` is null.
  bool add_minimum_link(const Candidate* best) {
    if (!best) return false;
    const Cqi cqi = choose_minimum_cqi(*best);
    add_traffic_link(*best, cqi, get_units(user_.terms.min_rate_bps, cqi),
                     get_units(user_.get_offered_rate_bps(), cqi));
    return true;
  }

  bool place_minimum_in_shortage() {
    return std::ranges::any_of(candidates_, &Candidate::shortage) &&
           (vacate_scarce_beam() || add_split(find_split_in_place(user_, candidates_)));
  }

  /// Returns false if `split` is absent. Several parts are scarce floors, so each is also a cap.
  bool add_split(const std::optional<MinimumSplit>& split) {
    if (!split) return false;
    const std::uint32_t excess_bps =
        split->size() > 1 ? 0 : user_.get_offered_rate_bps() - user_.terms.min_rate_bps;
    for (const auto& [candidate, floor_units] : *split) {
      add_traffic_link(*candidate, candidate->cqi, floor_units,
                       floor_units + get_units(excess_bps, candidate->cqi));
    }
    return true;
  }

  /// Every link of a suspended minimum carries traffic. Units that become free on its beams then
  /// serve it from the next map, without a plan.
  void place_suspended_minimum() {
    if (!add_link_with_most_room()) place_best_effort();
    keep_unresponsive_floors();
    while (result_.links.size() < user_.terms.max_links) {
      if (!add_link_with_most_room()) break;
    }
  }

  /// Returns false if floors fill every beam of the unused access nodes.
  bool add_link_with_most_room() {
    const Candidate* best = find_best([](const Candidate& candidate) {
      const float free_rate_bps = static_cast<float>(candidate.free_floor_units) *
                                  static_cast<float>(get_unit_rate_bps(candidate.cqi));
      if (candidate.score == 0) return 0.0F;
      if (candidate.avoided || !candidate.is_durable()) return free_rate_bps / tier_factor;
      return candidate.is_serving() ? 2 * free_rate_bps : free_rate_bps;
    });
    if (best) add_best_effort_link(*best);
    return best != nullptr;
  }

  void add_best_effort_link(const Candidate& candidate) {
    add_traffic_link(candidate, candidate.cqi, 0,
                     get_units(user_.get_offered_rate_bps(), candidate.cqi));
  }

  /// An access node is often unresponsive for one lost datagram, and its floors then work on.
  void keep_unresponsive_floors() {
    for (const Candidate& candidate : candidates_) {
      const PlannedLink* link = candidate.link;
      if (!candidate.responsive && link && link->carries_traffic() && link->lease.floor_units > 0 &&
          link->lease.beam == candidate.beam && result_.links.size() < user_.terms.max_links &&
          !find_link(result_.links, candidate.node)) {
        add_link(candidate, link->lease);
      }
    }
  }

  void place_best_effort() {
    // A beam that floors fill has no turn to give, whatever the policy thinks of it.
    const Candidate* best = find_best([](const Candidate& candidate) {
      return candidate.free_floor_units > 0 ? candidate.score
                                            : candidate.score / (tier_factor * tier_factor);
    });
    if (best) add_best_effort_link(*best);
  }

  /// Returns the rate that a further link may take without lowering the sum of log rates: idle
  /// units, or what raises the user's total to the level of that beam.
  double get_split_rate_bps(const Candidate& candidate) const {
    const double unit_rate_bps = get_unit_rate_bps(candidate.cqi);
    return std::min(user_.get_offered_rate_bps() - expected_rate_bps_,
                    std::max(candidate.idle_units * unit_rate_bps,
                             candidate.share_units * unit_rate_bps - expected_rate_bps_));
  }

  /// Units above a floor on another beam would carry part of the minimum, and leave units of the
  /// scarce floor unneeded while a suspended user waits for them.
  bool holds_scarce_floor() const {
    return result_.minimum_met &&
           std::ranges::any_of(result_.links,
                               [this](const PlannedLink& link) { return is_scarce_floor(link); });
  }

  /// Returns by how much a split onto `candidate` exceeds the least gain that justifies it.
  float get_split_surplus_bps(const Candidate& candidate) const {
    if (candidate.score == 0 || candidate.avoided || !candidate.is_durable()) return 0;
    if (holds_scarce_floor()) return 0;
    const double gain = min_split_gain + (candidate.link ? 0 : tunables_.move_hysteresis / 2);
    return static_cast<float>(get_split_rate_bps(candidate) - expected_rate_bps_ * gain);
  }

  int get_split_units(const Candidate& candidate, Cqi cqi) const {
    return get_units(static_cast<std::uint32_t>(std::ceil(get_split_rate_bps(candidate))), cqi);
  }

  void split_demand() {
    while (!result_.links.empty() && result_.links.size() < user_.terms.max_links &&
           user_.get_offered_rate_bps() > expected_rate_bps_ * (1 + min_split_gain)) {
      const Candidate* best =
          find_best([&](const Candidate& candidate) { return get_split_surplus_bps(candidate); });
      if (!best) return;
      add_traffic_link(*best, best->cqi, 0, get_split_units(*best, best->cqi));
      if (user_.has_minimum() && result_.minimum_met) reserve_minimum(result_.links.back().lease);
    }
  }

  /// Prefers a link that exists. Among new ones it draws in proportion to a weight, which spreads
  /// the standbys of a tile over the access nodes that stay in view for long.
  float rank_standby(const Candidate& candidate, bool reserves) const {
    if (!candidate.responsive && (!candidate.link || tentative_)) return 0;
    float weight = get_standby_weight(candidate.visible_epochs);
    if (reserves) weight *= get_floor_weight(candidate);
    // For small values a uniform variate approximates an exponential one, whose minimum samples
    // exactly.
    const double variate =
        Random(to_index(user_.id), to_index(candidate.node)).draw_uniform(1e-3, 1);
    float rank = 1 + weight / (weight + static_cast<float>(variate));
    // Each condition outweighs all that follow it.
    const PlannedLink* link = candidate.link;
    if (!candidate.avoided) rank += 128;
    if (candidate.visible_epochs > max_handover_lead_epochs) rank += 64;
    if (reserves && candidate.is_durable()) rank += 32;
    if (reserves && fits_minimum(candidate)) rank += 16;
    if (reserves && fits_minimum_with_margin(candidate)) rank += 8;
    if (reserves && can_carry_copy(candidate)) rank += 4;
    if (link) rank += 2;
    if (reserves && link && link->lease.cqi > 0 && link->lease.beam == candidate.beam) rank += 1;
    return rank;
  }

  void reserve_minimum(Lease& lease) const {
    lease.reserve_units = clamp_to_beam(get_units(user_.terms.min_rate_bps, lease.cqi));
    lease.protected_node = result_.links.front().node;
  }

  void add_reserving_standby(const Candidate& candidate) {
    const Cqi cqi = choose_minimum_cqi(candidate);
    const int minimum_units = get_units(user_.terms.min_rate_bps, cqi);
    const bool protects = tunables_.protection_grants && !tentative_;
    const bool is_dedicated = protects && user_.terms.protection == Protection::dedicated &&
                              fits_minimum_with_margin(candidate);
    const int floor_units = is_dedicated ? minimum_units : 0;
    const int split_units =
        !tentative_ && get_split_surplus_bps(candidate) > 0 ? get_split_units(candidate, cqi) : 0;
    if (split_units > minimum_units) {
      add_traffic_link(candidate, cqi, floor_units, split_units);
    } else {
      add_link(candidate,
               {candidate.beam, cqi, clamp_to_beam(floor_units), clamp_to_beam(floor_units)});
    }
    result_.links.back().lease.protection = protects;
    if (!is_dedicated) reserve_minimum(result_.links.back().lease);
  }

  void add_required_standbys() {
    // A tentative lease is not a link, so even a user limited to one link reserves its headroom.
    const std::size_t required_count = tentative_ ? 2 : user_.get_required_link_count();
    while (result_.links.size() < required_count) {
      const bool reserves = user_.has_minimum() && result_.minimum_met;
      const Candidate* best =
          find_best([&](const Candidate& candidate) { return rank_standby(candidate, reserves); });
      result_.robust &= best != nullptr;
      if (!best) break;
      if (reserves) {
        result_.uncontended &= can_carry_copy(*best);
        add_reserving_standby(*best);
      } else {
        add_link(*best, Lease{});
      }
    }
  }

  /// Gives each standby best-effort units: enough for the minimum that it reserves, or else one.
  void add_redundant_units() {
    for (const Candidate& candidate : candidates_) {
      PlannedLink* link = find_link(result_.links, candidate.node);
      if (!link || link->lease.cap_units > 0 || link->lease.protection || candidate.shortage ||
          !candidate.is_available() || !candidate.is_durable()) {
        continue;
      }
      if (link->lease.cqi == 0) link->lease = {candidate.beam, candidate.margin_cqi};
      link->lease.cap_units =
          holds_scarce_floor() ? 1 : std::max<std::uint16_t>(link->lease.reserve_units, 1);
    }
  }

  /// A link that exists costs nothing, and can save a link change later.
  void keep_existing_links() {
    for (const Candidate& candidate : candidates_) {
      if (candidate.link && candidate.can_hold_link() && !tentative_ &&
          result_.links.size() < user_.terms.max_links &&
          !find_link(result_.links, candidate.node)) {
        add_link(candidate, Lease{});
      }
    }
  }

  const UserState& user_;
  std::span<Candidate> candidates_;
  const Tunables& tunables_;
  bool tentative_;
  double expected_rate_bps_ = 0;
  Allocation result_;
};

}  // namespace

Allocation allocate_links(const UserState& user, std::span<Candidate> candidates,
                          const Policy& policy, const Tunables& tunables, Epoch epoch) {
  return Allocator(user, candidates, tunables).allocate_links(policy, epoch);
}

}  // namespace skylease::scheduler
