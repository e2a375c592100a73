#include "scheduler/link_selection.hpp"

namespace skylease::scheduler {
namespace {

/// These are utilities per `move_hysteresis`. See journal/joint-planning.md.
constexpr double link_cost = 0.9;
/// A link that stays in view saves a later change, and can carry traffic once prices have moved.
constexpr double view_value = 0.6;
constexpr double price_value = 0.7;
/// The remaining view at which a link has half of those values.
constexpr int half_value_epochs = 1500;

double evaluate_traffic(const LinkSet& links, const UserState& user) {
  double value = split_traffic(links, user).utility;
  for (const NodeOption* option : links) value -= option->traffic_cost;
  return value;
}

}  // namespace

RateSplit split_traffic(const LinkSet& links, const UserState& user) {
  InlineVector<const BeamSupply*, max_links_per_user> supplies;
  for (const NodeOption* option : links) {
    if (option->supply) supplies.push_back(option->supply);
  }
  return split_rate(supplies, user);
}

LinkSet select_traffic_links(const LinkSet& links, const UserState& user) {
  const double level_bps = split_traffic(links, user).level_bps;
  LinkSet useful_links;
  std::ranges::copy_if(links, std::back_inserter(useful_links), [&](const NodeOption* option) {
    return option->supply &&
           (option->candidate->is_serving() || option->supply->get_rate_bps(level_bps) > 0);
  });
  if (useful_links.size() == 1) return useful_links;
  LinkSet best;
  double best_value = 0;
  for (unsigned mask = 1; mask < 1U << useful_links.size(); ++mask) {
    LinkSet subset;
    for (std::size_t index = 0; index < useful_links.size(); ++index) {
      if ((mask >> index & 1) != 0) subset.push_back(useful_links[index]);
    }
    const double value = evaluate_traffic(subset, user);
    if (value > best_value) best = subset;
    best_value = std::max(best_value, value);
  }
  return best;
}

bool is_better_beam(const NodeOption& option, const NodeOption& other, const UserState& user) {
  const auto evaluate_beam = [&](const NodeOption& beam) {
    LinkSet links;
    links.push_back(&beam);
    return evaluate_traffic(links, user);
  };
  return evaluate_beam(option) > evaluate_beam(other);
}

double get_holding_value(double price_ratio, int visible_epochs, const Tunables& tunables) {
  price_ratio = std::min(price_ratio, 1.0);
  return tunables.move_hysteresis * (view_value + price_value * price_ratio * price_ratio) *
         visible_epochs / (visible_epochs + static_cast<double>(half_value_epochs));
}

double get_link_cost(const UserState& user, std::size_t link_count, const Tunables& tunables) {
  const double cost = link_cost * tunables.move_hysteresis;
  // The fewer links remain, the more of the user's traffic a replacement puts at risk.
  return link_count < user.terms.max_links ? cost
                                           : cost * max_links_per_user / user.terms.max_links;
}

double LinkSelector::evaluate_holding(const NodeOption& option, const RateSplit& present) const {
  const double price_ratio =
      option.supply ? option.supply->get_entry_level_bps() / std::max(present.level_bps, 1.0) : 0;
  return get_holding_value(price_ratio, option.candidate->visible_epochs, tunables_);
}

std::optional<LinkChange> LinkSelector::find_best_change(const LinkSet& links) const {
  if (links.size() == options_.size()) return std::nullopt;
  const RateSplit present = split_traffic(links, user_);
  const auto get_surplus = [&](const NodeOption& option, const RateSplit& split) {
    return option.supply ? option.supply->get_surplus(split.level_bps) / user_.terms.weight : 0;
  };
  std::optional<LinkChange> best;
  const auto try_new_links = [&](const LinkSet& kept_links, const RateSplit& kept, double cost) {
    for (const NodeOption& option : options_) {
      if (std::ranges::count(links, &option) > 0) continue;
      const double fixed_gain = evaluate_holding(option, present) - cost - present.utility;
      // By duality, the surplus at a fixed price is an upper bound of the exact gain.
      const double surplus = get_surplus(option, kept);
      double gain = fixed_gain + kept.utility + surplus;
      if (method_ == JointMethod::exact_gain && surplus > 0 && (!best || gain > best->gain)) {
        LinkSet changed_links = kept_links;
        changed_links.push_back(&option);
        gain = fixed_gain + split_traffic(changed_links, user_).utility;
      }
      if (!best || gain > best->gain) best = {kept_links, &option, gain};
    }
  };

  const double cost = get_link_cost(user_, links.size(), tunables_);
  if (links.size() < user_.terms.max_links) {
    try_new_links(links, present, cost);
    return best;
  }
  for (const NodeOption* removed : links) {
    LinkSet kept_links;
    std::ranges::remove_copy(links, std::back_inserter(kept_links), removed);
    RateSplit kept = present;
    if (method_ == JointMethod::exact_gain) {
      kept = split_traffic(kept_links, user_);
    } else {
      kept.utility -= get_surplus(*removed, present);
    }
    try_new_links(kept_links, kept, cost + evaluate_holding(*removed, present));
  }
  return best;
}

}  // namespace skylease::scheduler
