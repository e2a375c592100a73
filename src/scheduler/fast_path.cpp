#include "scheduler/fast_path.hpp"

#include <cmath>
#include <limits>

#include "scheduler/link_selection.hpp"

namespace skylease::scheduler {
namespace {

/// If this many attempts yield too few usable access nodes, the allocator searches all.
constexpr int max_standby_attempt_count = 8;
/// A setting satellite is replaced by the longest view of this many draws. See
/// journal/association.md.
constexpr int replacement_draw_count = 8;
/// A setting time is an estimate, so a nearer one is looked up again.
constexpr int min_trusted_visible_epochs = 100;
/// Up to this share, moving whole users balances beams as well as splitting their traffic does.
constexpr float max_unsplit_share_units = units_per_beam / 50.0F;
/// Up to this share, a user hardly moves the level of its beam, so present prices show whether
/// joint planning would change its links.
constexpr float max_price_taking_units = 0.03F * units_per_beam;
/// The utility that moving such a user's traffic to another beam of its links must add.
constexpr float min_switch_gain = 0.02F;
/// No new link is worth its cost below this fraction of the user's present rate per price.
constexpr float min_new_link_price_ratio = 0.7F;

/// An access node that the user can keep or get a link to, with its best beam.
struct LinkOption {
  AccessNodeId node;
  BeamIndex beam;
  Cqi cqi;
  int valid_epochs;
  int visible_epochs;
  PlannedLink* link;  ///< Null for a new link.
};

bool is_ordinary(const UserState& user) {
  return user.phase == UserPhase::admitted && !user.underserved && user.next_tile == user.tile &&
         user.links.size() <= user.terms.max_links;
}

/// True if a user on a full beam neither has to take turns nor gains from a split.
bool needs_one_beam(const WaterLevel& water, std::int64_t demand_units) {
  const float share_units = water.get_newcomer_share();
  return share_units >= 1 && (share_units <= max_unsplit_share_units ||
                              share_units >= static_cast<float>(demand_units));
}

/// True if the beam has idle units for a change of the cap of `lease` to `cap_units`.
bool fits_idle_units(const WaterLevel& water, const Lease& lease, std::int64_t cap_units) {
  return water.get_level() >= units_per_beam &&
         water.get_idle_units() + lease.cap_units >= cap_units;
}

/// Returns the share rate above which a new link raises the sum of log rates by over
/// `log(preference)`, compared with a held link that offers `held_rate_bps`. A user whose demand is
/// below its share gains nothing itself, and costs the others `demand / share`.
float get_break_even_rate_bps(float held_rate_bps, float demand_bps, float preference) {
  if (held_rate_bps * preference <= demand_bps) return held_rate_bps * preference;
  const float demand_ratio = demand_bps / held_rate_bps;
  const float held_cost = demand_ratio > 1 ? 1 + std::log(demand_ratio) : demand_ratio;
  const float max_cost = held_cost - std::log(preference);
  return max_cost > 0 ? demand_bps / max_cost : std::numeric_limits<float>::infinity();
}

}  // namespace

/// The links that one user would get. Only `commit_links` changes a lease.
class FastPath::Attempt {
 public:
  Attempt(const FastPath& path, UserState& user, Epoch epoch)
      : path_(path), user_(user), epoch_(epoch) {}

  /// Returns false if the traffic is on several links, or on a beam that it must leave.
  bool keep_links() {
    for (PlannedLink& link : user_.links) {
      if (user_.avoids_node(link.node, epoch_)) continue;
      const bool is_kept = add_option(link.node, &link);
      if (user_.demand_bps == 0 || !link.carries_traffic()) continue;
      if (!is_kept || serving_) return false;
      serving_ = &get_options().back();
      if (serving_->beam != link.lease.beam || !can_carry_traffic(*serving_)) return false;
    }
    return true;
  }

  bool draw_standbys() {
    // First links and those after a failure are drawn by many users at once, so they must spread.
    const bool follows_setting = std::ssize(user_.links) >= user_.get_required_link_count() &&
                                 epoch_ >= user_.avoid_until_epoch;
    for (int count = 0; option_count_ < user_.get_required_link_count(); ++count) {
      const int draw_count = follows_setting ? std::max(replacement_draw_count >> count, 1) : 1;
      const auto node = path_.finder_.get_sampler().draw_standby(*user_.tile_table, draw_count);
      if (!node || count == max_standby_attempt_count) return false;
      if (is_responsive(*node) && !find_option(*node) && !find_link(user_.links, *node) &&
          !user_.avoids_node(*node, epoch_)) {
        add_option(*node, nullptr);
      }
    }
    return true;
  }

  bool place_traffic(bool may_move) {
    if (user_.demand_bps == 0) return true;
    if (!path_.policy_.follows_load) return false;
    if (!serving_) return start_on_held_link() || start_on_best_beam();
    const WaterLevel& water = get_water(*serving_);
    const std::int64_t demand_units = get_demand_units(*serving_);
    return fits_idle_units(water, serving_->link->lease, demand_units) ||
           (may_move ? has_best_links() : needs_one_beam(water, demand_units));
  }

  LeaseValidity commit_links(PassNumber pass) {
    LeaseValidity validity;
    for (const LinkOption& option : get_options()) {
      validity.visible_epochs = std::min(validity.visible_epochs, option.visible_epochs);
      commit_link(option, pass);
    }
    if (serving_) validity.valid_epochs = serving_->valid_epochs;
    for (PlannedLink* link = user_.links.begin(); std::ssize(user_.links) > option_count_;) {
      if (find_option(link->node)) {
        ++link;
        continue;
      }
      get_node(link->node).release_lease(user_.id, link->lease);
      user_.links.erase(link);
    }
    return validity;
  }

 private:
  std::span<LinkOption> get_options() { return std::span(options_).first(option_count_); }
  NodeLoad& get_node(AccessNodeId node) const { return path_.nodes_[to_index(node)]; }
  const WaterLevel& get_water(const LinkOption& option) const {
    return get_node(option.node).get_beam(option.beam).water;
  }
  std::int64_t get_demand_units(const LinkOption& option) const {
    return get_required_units(user_.demand_bps, option.cqi, get_node(option.node).bandwidth);
  }
  bool can_carry_traffic(const LinkOption& option) const {
    return option.valid_epochs > max_handover_lead_epochs && is_responsive(option.node);
  }
  bool is_responsive(AccessNodeId node) const {
    return get_node(node).status == NodeStatus::responsive &&
           !path_.finder_.is_unreachable(user_, node);
  }

  LinkOption* find_option(AccessNodeId node) {
    for (LinkOption& option : get_options()) {
      if (option.node == node) return &option;
    }
    return nullptr;
  }

  /// Returns false, and adds nothing, if the access node is unusable or about to be.
  bool add_option(AccessNodeId node, PlannedLink* link) {
    LinkOption& option = options_[option_count_];
    option = {.node = node, .link = link};
    find_best_beam(option);
    const NodeLoad& load = get_node(node);
    if (option.cqi == 0 || option.visible_epochs <= max_handover_lead_epochs ||
        load.status == NodeStatus::disconnected || load.draining) {
      return false;
    }
    ++option_count_;
    return true;
  }

  /// Prefers a beam that lasts, then the one with the user's traffic, then the strongest.
  void find_best_beam(LinkOption& option) const {
    const TileTable& tile = *user_.tile_table;
    const std::span<const TilePass> passes = tile.find_passes(option.node);
    if (passes.empty()) return find_cell_beam(option);
    const auto offset = static_cast<int>(epoch_ - tile.get_first_epoch());
    const auto rank_pass = [&](const TilePass& pass) {
      return std::tuple(
          is_plannable(pass.start_offset, pass.end_offset, offset),
          pass.end_offset - offset > max_handover_lead_epochs,
          option.link && option.link->carries_traffic() && option.link->lease.beam == pass.beam,
          pass.min_snr_db);
    };
    const TilePass& pass = *std::ranges::max_element(passes, {}, rank_pass);
    if (!is_plannable(pass.start_offset, pass.end_offset, offset)) return;
    option.beam = pass.beam;
    option.cqi = get_cqi(pass.min_snr_db - user_.satellite_loss_db);
    option.valid_epochs = pass.end_offset - offset;
    option.visible_epochs = pass.set_offset - offset;
  }

  void find_cell_beam(LinkOption& option) const {
    const Candidate* cell = path_.finder_.find_cell(user_, option.node, epoch_);
    if (cell && !cell->avoided) option = make_option(*cell);
  }

  LinkOption make_option(const Candidate& candidate) const {
    return {
        candidate.node,         candidate.beam,           candidate.cqi,
        candidate.valid_epochs, candidate.visible_epochs, find_link(user_.links, candidate.node)};
  }

  float get_share_rate_bps(const LinkOption& option) const {
    const WaterLevel& water = get_water(option);
    const float share_units = &option == serving_ ? water.get_level() : water.get_newcomer_share();
    return can_carry_traffic(option)
               ? share_units * static_cast<float>(
                                   get_unit_rate_bps(option.cqi, get_node(option.node).bandwidth))
               : 0;
  }

  /// Returns the user's log rate less its cost to others, on a beam that gives `share_rate_bps` per
  /// weight.
  float get_utility(float share_rate_bps) const {
    const float fair_rate_bps =
        std::max(share_rate_bps, 1.0F) * static_cast<float>(user_.terms.weight);
    const float rate_bps = std::min(fair_rate_bps, static_cast<float>(user_.demand_bps));
    return std::log(rate_bps) - rate_bps / fair_rate_bps;
  }

  /// True if joint planning would leave the traffic and the links of a user with a small share as
  /// they are. It makes a due search.
  bool has_best_links() {
    const float level = get_water(*serving_).get_level();
    if (path_.policy_.joint_method == JointMethod::none || level < 1 ||
        level * static_cast<float>(user_.terms.weight) > max_price_taking_units ||
        option_count_ != std::ssize(user_.links) || !get_options().back().link) {
      return false;
    }
    const float rate_bps = get_share_rate_bps(*serving_);
    float standby_rate_bps = 0;
    for (const LinkOption& option : get_options()) {
      if (&option != serving_)
        standby_rate_bps = std::max(standby_rate_bps, get_share_rate_bps(option));
    }
    if (standby_rate_bps > rate_bps &&
        get_utility(standby_rate_bps) > get_utility(rate_bps) + min_switch_gain) {
      return false;
    }
    if (user_.get_search_age(epoch_) < path_.tunables_.dwell_epochs) return true;
    if (has_better_new_link(rate_bps, standby_rate_bps)) return false;
    user_.last_search_epoch = epoch_;
    return true;
  }

  /// Evaluates `LinkSelector::find_best_change` at constant prices.
  bool has_better_new_link(float rate_bps, float standby_rate_bps) {
    const Tunables& tunables = path_.tunables_;
    // The holding value that a new link displaces, if it replaces a standby or the serving link.
    double standby_value = 0;
    double serving_value = std::numeric_limits<double>::infinity();
    if (option_count_ == user_.terms.max_links) {
      standby_value = serving_value;
      for (const LinkOption& option : get_options()) {
        double& value = &option == serving_ ? serving_value : standby_value;
        value = std::min(value, get_holding_value(get_share_rate_bps(option) / rate_bps,
                                                  option.visible_epochs, tunables));
      }
    }
    const float utility = get_utility(rate_bps);
    const float standby_gain = get_utility(standby_rate_bps) - utility;
    const double cost = get_link_cost(user_, option_count_, tunables);
    const auto is_better = [&](const Candidate& candidate) {
      if (!candidate.is_available() || !candidate.is_durable()) return false;
      const float gain = get_utility(candidate.get_share_rate_bps()) - utility;
      if (candidate.link) return gain > min_switch_gain;
      return get_holding_value(candidate.get_share_rate_bps() / rate_bps, candidate.visible_epochs,
                               tunables) +
                 std::max(std::max(gain, 0.0F) - standby_value,
                          std::max(gain, standby_gain) - serving_value) >
             cost;
    };
    return std::ranges::any_of(
        path_.finder_.find_faster_beams(user_, min_new_link_price_ratio * rate_bps, epoch_),
        is_better);
  }

  /// No other beam is better if idle units carry the demand, or if it takes a single unit.
  bool start_on_held_link() {
    std::uint32_t best_rate_bps = user_.demand_bps - 1;
    for (LinkOption& option : get_options()) {
      const WaterLevel& water = get_water(option);
      const int units = std::max<int>(water.get_idle_units(), water.get_level() >= 2);
      const std::uint32_t rate_bps =
          can_carry_traffic(option)
              ? units * get_unit_rate_bps(option.cqi, get_node(option.node).bandwidth)
              : 0;
      serving_ = rate_bps > best_rate_bps ? &option : serving_;
      best_rate_bps = std::max(best_rate_bps, rate_bps);
    }
    return serving_ != nullptr;
  }

  bool start_on_best_beam() {
    float best_score = 0;
    for (LinkOption& option : get_options()) {
      const float score = get_share_rate_bps(option);
      serving_ = score > best_score ? &option : serving_;
      best_score = std::max(best_score, score);
    }
    const float min_score = get_break_even_rate_bps(
        best_score, static_cast<float>(user_.demand_bps) / static_cast<float>(user_.terms.weight),
        get_link_preference(user_, path_.tunables_));
    if (const Candidate* best = std::isinf(min_score) ? nullptr : find_new_link(min_score)) {
      serving_ = find_option(best->node);
      if (!serving_) serving_ = &choose_option_slot();
      *serving_ = make_option(*best);
    }
    if (!serving_ || !needs_one_beam(get_water(*serving_), get_demand_units(*serving_))) {
      return false;
    }
    user_.last_search_epoch = epoch_;
    return true;
  }

  const Candidate* find_new_link(float min_score) const {
    const Candidate* best = nullptr;
    for (const Candidate& candidate : path_.finder_.find_faster_beams(user_, min_score, epoch_)) {
      if (!candidate.is_available() || !candidate.is_durable()) continue;
      const float score = path_.policy_.score_candidate(candidate);
      best = score > min_score ? &candidate : best;
      min_score = std::max(min_score, score);
    }
    return best;
  }

  /// A new link replaces a drawn standby, or at the link limit the link that would end first.
  LinkOption& choose_option_slot() {
    if (!get_options().back().link) return get_options().back();
    if (option_count_ < user_.terms.max_links) return options_[option_count_++];
    return *std::ranges::min_element(get_options(), {}, &LinkOption::visible_epochs);
  }

  void commit_link(const LinkOption& option, PassNumber pass) {
    const bool is_serving = &option == serving_;
    const Lease lease = is_serving ? Lease{.beam = option.beam,
                                           .cqi = option.cqi,
                                           .cap_units = clamp_to_beam(get_demand_units(option)),
                                           .weight = user_.terms.weight}
                                   : Lease{};
    NodeLoad& node = get_node(option.node);
    PlannedLink* link = option.link;
    const bool starts_traffic = is_serving && !(link && link->carries_traffic());
    if (!link) {
      node.add_lease(user_.id, lease);
      user_.links.push_back({option.node, lease});
      link = &user_.links.back();
    } else if (link->lease != lease) {
      node.replace_lease(user_.id, link->lease, lease);
      link->lease = lease;
    }
    link->unconfirmed = starts_traffic || (is_serving && !node.is_confirmed(*link));
    if (starts_traffic) {
      link->pass = static_cast<std::uint16_t>(pass);
      user_.last_move_epoch = epoch_;
    }
  }

  const FastPath& path_;
  UserState& user_;
  Epoch epoch_;
  std::array<LinkOption, max_links_per_user> options_;
  int option_count_ = 0;
  LinkOption* serving_ = nullptr;
};

[[gnu::flatten]] bool FastPath::try_plan_user(UserState& user, bool may_move, Epoch epoch,
                                              PassNumber pass) {
  if (user.terms.min_rate_bps > 0 || !is_ordinary(user)) return false;
  if (user.demand_bps == 0 && try_stop_traffic(user, epoch)) return true;
  Attempt attempt(*this, user, epoch);
  if (!attempt.keep_links() || !attempt.draw_standbys() || !attempt.place_traffic(may_move)) {
    return false;
  }
  validity_ = attempt.commit_links(pass);
  user.first_set_epoch = static_cast<std::uint32_t>(epoch + validity_.visible_epochs);
  return true;
}

bool FastPath::try_stop_traffic(UserState& user, Epoch epoch) {
  validity_ = {.visible_epochs = static_cast<std::int32_t>(user.first_set_epoch - epoch)};
  if (!user.only_demand_changed || validity_.visible_epochs < min_trusted_visible_epochs) {
    return false;
  }
  const Lease standby;
  for (PlannedLink& link : user.links) {
    if (link.lease.cap_units == 0) continue;
    nodes_[to_index(link.node)].replace_lease(user.id, link.lease, standby);
    link = {link.node, standby};
  }
  return true;
}

bool FastPath::try_change_cap(UserState& user) {
  const auto is_elastic = [](const PlannedLink& link) {
    return link.carries_traffic() || link.lease.cap_units > link.lease.floor_units;
  };
  if (!user.has_minimum() || !user.only_demand_changed || user.inherited || !is_ordinary(user) ||
      std::ranges::count_if(user.links, is_elastic) != 1) {
    return false;
  }
  PlannedLink& link = *std::ranges::find_if(user.links, is_elastic);
  NodeLoad& node = nodes_[to_index(link.node)];
  if (!link.carries_traffic() || node.status != NodeStatus::responsive) {
    return false;
  }
  const WaterLevel& water = node.get_beam(link.lease.beam).water;
  const std::int64_t demand_units =
      get_required_units(user.get_offered_rate_bps(), link.lease.cqi, node.bandwidth);
  if (!fits_idle_units(water, link.lease, demand_units) && !needs_one_beam(water, demand_units)) {
    return false;
  }
  const Lease before = link.lease;
  link.lease.cap_units = std::max(before.floor_units, clamp_to_beam(demand_units));
  if (link.lease != before) node.replace_lease(user.id, before, link.lease);
  return true;
}

}  // namespace skylease::scheduler
