// Local search over one user's set of links.
#pragma once

#include <optional>
#include <span>

#include "scheduler/beam_supply.hpp"
#include "scheduler/policy.hpp"

namespace skylease::scheduler {

/// An access node that the user can keep or get a link to, with its best beam.
struct NodeOption {
  const Candidate* candidate = nullptr;
  const BeamSupply* supply = nullptr;  ///< Null if the link can only be a standby.
  double traffic_cost = 0;             ///< The utility that traffic on the beam must add.
};

using LinkSet = InlineVector<const NodeOption*, max_links_per_user>;

/// The rates of the result are in the order of the `links` that have a supply.
RateSplit split_traffic(const LinkSet& links, const UserState& user);
/// Returns the `links` whose traffic is worth its cost. Empty if none has rate to give.
LinkSet select_traffic_links(const LinkSet& links, const UserState& user);
/// Compares two beams as the user's only one.
bool is_better_beam(const NodeOption& option, const NodeOption& other, const UserState& user);

/// Returns the utility of a link apart from its traffic. `price_ratio` is the level of its beam
/// over the user's present one.
double get_holding_value(double price_ratio, int visible_epochs, const Tunables& tunables);
/// Returns the utility that a new link of `user` must add, if the user has `link_count` links.
double get_link_cost(const UserState& user, std::size_t link_count, const Tunables& tunables);

struct LinkChange {
  LinkSet kept_links;
  const NodeOption* new_link = nullptr;
  double gain = 0;  ///< In utility, less the cost of the change.
};

class LinkSelector {
 public:
  LinkSelector(const UserState& user, std::span<const NodeOption> options, JointMethod method,
               const Tunables& tunables)
      : user_(user), options_(options), method_(method), tunables_(tunables) {}

  /// Returns the best addition to `links`, or at `max_links` the best replacement, even at a loss.
  /// Returns nothing if `links` has all options.
  std::optional<LinkChange> find_best_change(const LinkSet& links) const;

 private:
  double evaluate_holding(const NodeOption& option, const RateSplit& present) const;

  const UserState& user_;
  std::span<const NodeOption> options_;
  JointMethod method_;
  const Tunables& tunables_;
};

}  // namespace skylease::scheduler
