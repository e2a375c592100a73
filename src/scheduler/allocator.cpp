#include "scheduler/allocator.hpp"

#include <utility>

#include "core/timing.hpp"
#include "radio/link_budget.hpp"
#include "scheduler/minimum_split.hpp"

namespace skylease::scheduler {
namespace {

/// A fade margin needs room for this many equal floors, because taking it back costs a quarantine.
constexpr int margin_floor_count = 3;
/// A copy gets a wide fade margin if this many units stay idle, and keeps it down to a quarter.
constexpr int min_wide_margin_idle_units = 200;
/// Traffic is split onto a further link only for this relative gain in rate.
constexpr double min_split_gain = 0.2;
/// A factor that outweighs any difference between the scores of a policy.
constexpr float tier_factor = 1e7F;

/// Returns the units that carry `rate_bps`, or one more than a beam has.
int get_units(std::uint32_t rate_bps, Cqi cqi, Bandwidth bandwidth) {
  return static_cast<int>(
      std::min<std::uint32_t>(get_required_units(rate_bps, cqi, bandwidth), units_per_beam + 1));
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

/// Under a dense sky, many satellites have room for a minimum, and most are avoided within minutes.
float get_view_weight(const Candidate& candidate) {
  constexpr float half_weight_epochs = 1500;
  const auto visible_epochs = static_cast<float>(candidate.visible_epochs);
  return visible_epochs / (visible_epochs + half_weight_epochs);
}

class Allocator {
 public:
  Allocator(const UserState& user, std::span<Candidate> candidates, std::span<const NodeLoad> nodes,
            const Tunables& tunables, Epoch epoch)
      : user_(user),
        candidates_(candidates),
        nodes_(nodes),
        tunables_(tunables),
        epoch_(epoch),
        tentative_(user.phase != UserPhase::admitted) {}

  Allocation allocate_links(const Policy& policy) {
    if (user_.get_offered_rate_bps() > 0) {
      score_candidates(policy);
      if (user_.has_minimum()) {
        result_.minimum_met = place_minimum() || place_minimum_in_reserved_room() ||
                              (tentative_ ? place_split() : keep_floors());
      }
      if (!user_.has_minimum()) place_best_effort();
      result_.robust &= result_.minimum_met && !result_.links.empty();
      // A link that is chosen for its best-effort rate may have no room for the minimum.
      if (user_.has_minimum()) add_required_standbys();
      if (!tentative_) split_demand();
    }
    keep_existing_links();
    add_required_standbys();
    for (PlannedLink& link : result_.links) link.lease.tentative = tentative_;
    return result_;
  }

 private:
  /// Sets each score, to 0 where the candidate cannot carry traffic.
  void score_candidates(const Policy& policy) {
    const auto hysteresis = static_cast<float>(1 + tunables_.move_hysteresis);
    const Epoch resident_epochs = epoch_ - user_.last_move_epoch;
    const bool may_move = (user_.underserved && !user_.has_minimum()) ||
                          (policy.rebalances && resident_epochs >= tunables_.dwell_epochs);
    for (Candidate& candidate : candidates_) {
      const PlannedLink* link = candidate.link;
      const bool serving = candidate.is_serving();
      float score = policy.score_candidate(candidate);
      if (user_.has_minimum()) score *= get_floor_weight(candidate) * get_node_weight(candidate);
      if (user_.has_minimum() && policy.follows_load) score *= get_margin_efficiency(candidate);
      if (link) score *= get_link_preference(user_, tunables_);
      if (!link && user_.has_minimum() && user_.tile_table->is_partial())
        score *= get_view_weight(candidate);
      if (!candidate.is_durable()) {
        score *= static_cast<float>(candidate.valid_epochs) / tier_factor;
      } else if (link && link->carries_minimum() && user_.blocks_minimum &&
                 candidate.cell_role == CellRole::none) {
        // A terminal changes a contended beam only by changing its access node.
        score /= serving ? tier_factor : tier_factor * tier_factor;
      } else if (serving && !candidate.avoided) {
        score *= may_move ? hysteresis : tier_factor;
      }
      if (candidate.avoided) score /= tier_factor * tier_factor;
      const bool keeps_working =
          serving && !link->unconfirmed && !user_.underserved && !candidate.avoided;
      if (!candidate.responsive && !keeps_working) score = 0;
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

  float get_share_units(const Candidate& candidate) const {
    return std::min(candidate.share_units * static_cast<float>(user_.terms.weight),
                    float{units_per_beam});
  }

  void add_traffic_link(const Candidate& candidate, Cqi cqi, int floor_units, int cap_units) {
    Lease lease{candidate.beam, cqi, clamp_to_beam(floor_units), clamp_to_beam(cap_units)};
    lease.weight = user_.terms.weight;
    cap_rate_bps_ += lease.cap_units * get_unit_rate_bps(cqi, candidate.bandwidth);
    add_link(candidate, lease);
    result_.uncontended &= candidate.idle_units >= cap_units;
    expected_rate_bps_ +=
        std::clamp<double>(get_share_units(candidate), lease.floor_units, lease.cap_units) *
        get_unit_rate_bps(cqi, candidate.bandwidth);
  }

  bool fits_minimum(const Candidate& candidate) const {
    return std::int64_t{candidate.free_floor_units} *
               get_unit_rate_bps(candidate.cqi, candidate.bandwidth) >=
           user_.terms.min_rate_bps;
  }

  bool fits_minimum_with_margin(const Candidate& candidate) const {
    return std::int64_t{candidate.free_floor_units - floor_slack_units} *
               get_unit_rate_bps(candidate.margin_cqi, candidate.bandwidth) >=
           user_.terms.min_rate_bps;
  }

  /// True if a shared copy would get units, or the user needs none. A new link needs ample room.
  bool can_carry_copy(const Candidate& candidate) const {
    // A copy also gets units above the copy level. Among sampled candidates one nearly always has
    // idle units, and following those would change the link about once per minute.
    if (candidate.link && SatelliteSampler::is_sampled(*user_.tile_table, tunables_.load_limits) &&
        candidate.share_units >= static_cast<float>(2 * tunables_.copy_level_units)) {
      return true;
    }
    const int free_units = candidate.free_copy_units - (candidate.link ? 0 : floor_slack_units);
    return !tunables_.protection_grants || user_.terms.protection == Protection::dedicated ||
           std::int64_t{free_units} *
                   get_unit_rate_bps(candidate.margin_cqi, candidate.bandwidth) >=
               user_.terms.min_rate_bps;
  }

  bool fits_copy_share(const Candidate& candidate) const {
    return get_units(user_.terms.min_rate_bps, candidate.cqi, candidate.bandwidth) <=
           candidate.free_copy_share_units;
  }

  Cqi choose_minimum_cqi(const Candidate& candidate) const {
    const bool has_room =
        fits_minimum_with_margin(candidate) &&
        candidate.free_floor_units >=
            margin_floor_count *
                get_units(user_.terms.min_rate_bps, candidate.margin_cqi, candidate.bandwidth);
    return has_room ? candidate.margin_cqi : candidate.cqi;
  }

  /// Returns the fraction of the candidate's rate that the fade margin leaves.
  float get_margin_efficiency(const Candidate& candidate) const {
    return static_cast<float>(
               get_unit_rate_bps(choose_minimum_cqi(candidate), candidate.bandwidth)) /
           static_cast<float>(get_unit_rate_bps(candidate.cqi, candidate.bandwidth));
  }

  bool can_place_minimum(const Candidate& candidate) const {
    const bool holds_floor = candidate.is_serving() && candidate.link->carries_minimum();
    const std::int64_t units =
        tentative_ || holds_floor
            ? get_units(user_.terms.min_rate_bps, candidate.cqi, candidate.bandwidth)
            : get_placement_units(user_, candidate);
    return !candidate.avoided && (candidate.is_durable() || tentative_) &&
           units <= candidate.free_floor_units;
  }

  /// Returns the nearest cell if it can take the minimum instead of `backup`, and else `backup`.
  const Candidate& prefer_nearest_cell(const Candidate& backup) const {
    const auto nearest = std::ranges::find(candidates_, CellRole::nearest, &Candidate::cell_role);
    if (nearest == candidates_.end() || nearest->score == 0 || !nearest->is_durable() ||
        !can_place_minimum(*nearest)) {
      return backup;
    }
    const auto has_margin = [&](const Candidate& cell) {
      return choose_minimum_cqi(cell) == cell.margin_cqi;
    };
    // Both cells serve during a handover. `dwell_epochs` limits the returns to a cell that
    // fails repeatedly.
    const bool may_move = !backup.is_serving() || nearest->is_serving() || user_.blocks_minimum ||
                          epoch_ - user_.last_move_epoch >= tunables_.dwell_epochs;
    return may_move && (has_margin(*nearest) || !has_margin(backup)) ? *nearest : backup;
  }

  int get_minimum_units(const Candidate& candidate) const {
    return get_units(user_.terms.min_rate_bps, choose_minimum_cqi(candidate), candidate.bandwidth);
  }

  /// True if the access node of `standby` would reserve the headroom for a floor on `node`.
  bool has_headroom(const Candidate& standby, AccessNodeId node) const {
    return standby.node != node && standby.is_available() &&
           standby.load->get_headroom_units(node, get_minimum_units(standby)) <=
               standby.free_floor_units;
  }

  /// True if access nodes would reserve both a floor on `candidate` and its headroom.
  bool can_reserve_floor(const Candidate& candidate) const {
    return get_minimum_units(candidate) + candidate.load->get_headroom_units() <=
               candidate.free_floor_units &&
           std::ranges::any_of(candidates_, [&](const Candidate& standby) {
             return has_headroom(standby, candidate.node);
           });
  }

  bool place_minimum() {
    const auto get_score = [&](const Candidate& candidate) {
      return can_place_minimum(candidate) ? candidate.score : 0;
    };
    const Candidate* best = find_best(get_score);
    if (!best) return false;
    // A request is refused after a few rejections, so none may be spent on a full beam.
    if (tentative_ && !can_reserve_floor(*best)) {
      const Candidate* other = find_best([&](const Candidate& candidate) {
        return can_reserve_floor(candidate) ? get_score(candidate) : 0;
      });
      if (other) best = other;
    }
    if (best->cell_role == CellRole::backup) best = &prefer_nearest_cell(*best);
    result_.uses_backup_cell = best->cell_role == CellRole::backup;
    const Cqi cqi = choose_minimum_cqi(*best);
    add_traffic_link(*best, cqi, get_units(user_.terms.min_rate_bps, cqi, best->bandwidth),
                     get_units(user_.get_offered_rate_bps(), cqi, best->bandwidth));
    return true;
  }

  /// A reservation for a larger floor must not cost this minimum its own.
  bool place_minimum_in_reserved_room() {
    if (std::ranges::none_of(candidates_, &Candidate::reserved_units)) return false;
    for (Candidate& candidate : candidates_)
      candidate.free_floor_units += std::exchange(candidate.reserved_units, 0);
    result_.robust = false;
    return place_minimum();
  }

  bool place_split() {
    const std::optional<MinimumSplit> split = find_split(user_, candidates_);
    if (!split) return false;
    for (const auto& [candidate, floor_units] : *split) {
      add_traffic_link(*candidate, candidate->cqi, floor_units, floor_units);
    }
    return true;
  }

  /// Without room for a whole floor, the terminal's claims decide where the minimum is. The plan
  /// only raises their modulation. Returns true if they carry the minimum.
  bool keep_floors() {
    std::int64_t rate_sum_bps = 0;
    for (const PlannedLink& link : user_.links) {
      if (!link.carries_minimum() || user_.avoids_node(link.node, epoch_)) continue;
      Lease lease = link.lease;
      const Bandwidth bandwidth = nodes_[to_index(link.node)].bandwidth;
      const std::uint32_t rate_bps = std::min(
          lease.floor_units * get_unit_rate_bps(lease.cqi, bandwidth), user_.terms.min_rate_bps);
      for (const Candidate& candidate : candidates_) {
        if (candidate.link != &link || !candidate.is_serving() || candidate.cqi <= lease.cqi)
          continue;
        lease.cqi = candidate.cqi;
        lease.floor_units = get_units(rate_bps, lease.cqi, bandwidth);
      }
      const bool is_whole = rate_bps == user_.terms.min_rate_bps;
      lease.cap_units = std::max(
          lease.floor_units,
          clamp_to_beam(is_whole ? get_units(user_.get_offered_rate_bps(), lease.cqi, bandwidth)
                                 : 0));
      result_.links.push_back({link.node, lease});
      rate_sum_bps += rate_bps;
    }
    result_.robust = false;
    result_.validity.valid_epochs = kept_floor_valid_epochs;
    result_.lacks_room = true;
    return rate_sum_bps >= user_.terms.min_rate_bps;
  }

  void place_best_effort() {
    // A beam that floors fill has no turn to give, whatever the policy thinks of it.
    const Candidate* best = find_best([](const Candidate& candidate) {
      return candidate.free_floor_units > 0 ? candidate.score
                                            : candidate.score / (tier_factor * tier_factor);
    });
    if (best)
      add_traffic_link(*best, best->cqi, 0,
                       get_units(user_.get_offered_rate_bps(), best->cqi, best->bandwidth));
  }

  /// Returns the rate that a further link may take without lowering the sum of log rates: idle
  /// units, or what raises the user's total to the level of that beam.
  double get_split_rate_bps(const Candidate& candidate) const {
    const double unit_rate_bps = get_unit_rate_bps(candidate.cqi, candidate.bandwidth);
    // A share can grow to its cap, so the caps together must stay within `max_rate_bps`.
    const double unused_rate_bps = user_.terms.limit_rate(UINT32_MAX) - cap_rate_bps_;
    return std::min({user_.get_offered_rate_bps() - expected_rate_bps_, unused_rate_bps,
                     std::max(candidate.idle_units * unit_rate_bps,
                              get_share_units(candidate) * unit_rate_bps - expected_rate_bps_)});
  }

  /// Returns by how much a split onto `candidate` exceeds the least gain that justifies it.
  float get_split_surplus_bps(const Candidate& candidate) const {
    if (candidate.score == 0 || candidate.avoided || !candidate.is_durable()) return 0;
    if (result_.lacks_room) return 0;
    const double gain = min_split_gain + (candidate.link ? 0 : tunables_.move_hysteresis / 2);
    return static_cast<float>(get_split_rate_bps(candidate) - expected_rate_bps_ * gain);
  }

  int get_split_units(const Candidate& candidate, Cqi cqi) const {
    return get_units(static_cast<std::uint32_t>(std::ceil(get_split_rate_bps(candidate))), cqi,
                     candidate.bandwidth);
  }

  void split_demand() {
    while (!result_.links.empty() && result_.links.size() < user_.terms.max_links &&
           user_.get_offered_rate_bps() > expected_rate_bps_ * (1 + min_split_gain)) {
      const Candidate* best =
          find_best([&](const Candidate& candidate) { return get_split_surplus_bps(candidate); });
      if (!best) return;
      add_traffic_link(*best, best->cqi, 0, get_split_units(*best, best->cqi));
      if (user_.has_minimum() && result_.minimum_met)
        reserve_minimum(result_.links.back().lease, best->bandwidth);
    }
  }

  /// Prefers a link that exists. Among new ones it draws in proportion to a weight, which spreads
  /// the standbys of a tile over the access nodes that stay in view for long.
  float rank_standby(const Candidate& candidate, bool reserves) const {
    if (!candidate.responsive && (!candidate.link || tentative_)) return 0;
    // A standby must not keep a node from draining.
    if (nodes_[to_index(candidate.node)].draining && !tentative_ && !result_.links.empty())
      return 0;
    float weight = get_standby_weight(candidate.visible_epochs);
    if (reserves) weight *= get_floor_weight(candidate);
    // For small values a uniform variate approximates an exponential one, whose minimum samples
    // exactly.
    const double variate =
        Random(to_index(user_.id), to_index(candidate.node)).draw_uniform(1e-3, 1);
    float rank = 1 + weight / (weight + static_cast<float>(variate));
    // Each condition outweighs all that follow it.
    const PlannedLink* link = candidate.link;
    if (!candidate.avoided) rank += 512;
    if (reserves && tentative_ && has_headroom(candidate, result_.links.front().node)) rank += 256;
    if (candidate.visible_epochs > max_handover_lead_epochs) rank += 128;
    if (reserves && candidate.is_durable()) rank += 64;
    if (reserves && (link ? fits_minimum(candidate) : fits_minimum_with_margin(candidate)))
      rank += 32;
    if (reserves && fits_minimum_with_margin(candidate)) rank += 16;
    if (reserves && can_carry_copy(candidate)) {
      rank += 8;
    } else if (reserves && !tentative_ && fits_copy_share(candidate)) {
      rank += 4;
    }
    if (link) rank += 2;
    if (reserves && link && link->lease.cqi > 0 && link->lease.beam == candidate.beam) rank += 1;
    return rank;
  }

  void reserve_minimum(Lease& lease, Bandwidth bandwidth) const {
    lease.reserve_units = clamp_to_beam(get_units(user_.terms.min_rate_bps, lease.cqi, bandwidth));
    lease.protected_node = result_.links.front().node;
  }

  bool fits_wide_margin(const Candidate& candidate, int reserve_units) const {
    const PlannedLink* link = candidate.link;
    const bool has_wide_margin = link && link->lease.beam == candidate.beam &&
                                 is_shared_copy(link->lease) &&
                                 CopyOptions::from_lease(link->lease).has_wide_margin;
    const double max_units = max_copy_unit_factor * reserve_units;
    return max_units <= floor_slack_units &&
           max_units + min_wide_margin_idle_units / (has_wide_margin ? 4.0 : 1.0) <=
               candidate.free_copy_units;
  }

  /// A copy has a wide fade margin in idle units, and none on a full beam, where other users would
  /// pay for it. A cell has many minimums on its one beam, and all its failures hit the same ones.
  void add_shared_copy(const Candidate& candidate) {
    add_link(candidate, {candidate.beam, can_carry_copy(candidate) ? choose_minimum_cqi(candidate)
                                                                   : candidate.cqi});
    Lease& lease = result_.links.back().lease;
    reserve_minimum(lease, candidate.bandwidth);
    const CopyOptions options{.has_wide_margin = fits_wide_margin(candidate, lease.reserve_units),
                              .has_priority = user_.tile_table->has_cell(lease.protected_node)};
    lease.protection = true;
    lease.weight = options.to_weight();
  }

  void add_reserving_standby(const Candidate& candidate) {
    const Cqi cqi = choose_minimum_cqi(candidate);
    const int minimum_units = get_units(user_.terms.min_rate_bps, cqi, candidate.bandwidth);
    const bool protects = tunables_.protection_grants && !tentative_;
    const bool is_dedicated = protects && user_.terms.protection == Protection::dedicated &&
                              fits_minimum_with_margin(candidate);
    const int floor_units = is_dedicated ? minimum_units : 0;
    const int split_units =
        !tentative_ && get_split_surplus_bps(candidate) > 0 ? get_split_units(candidate, cqi) : 0;
    if (split_units > minimum_units) {
      add_traffic_link(candidate, cqi, floor_units, split_units);
    } else if (protects && user_.terms.protection == Protection::shared) {
      return add_shared_copy(candidate);
    } else {
      add_link(candidate,
               {candidate.beam, cqi, clamp_to_beam(floor_units), clamp_to_beam(floor_units)});
    }
    result_.links.back().lease.protection = protects;
    if (!is_dedicated) reserve_minimum(result_.links.back().lease, candidate.bandwidth);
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
  std::span<const NodeLoad> nodes_;
  const Tunables& tunables_;
  Epoch epoch_;
  bool tentative_;
  double expected_rate_bps_ = 0;
  double cap_rate_bps_ = 0;
  Allocation result_;
};

}  // namespace

Allocation allocate_links(const UserState& user, std::span<Candidate> candidates,
                          std::span<const NodeLoad> nodes, const Policy& policy,
                          const Tunables& tunables, Epoch epoch) {
  return Allocator(user, candidates, nodes, tunables, epoch).allocate_links(policy);
}

}  // namespace skylease::scheduler
