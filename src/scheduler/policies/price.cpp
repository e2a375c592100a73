#include "scheduler/candidates.hpp"
#include "scheduler/policy.hpp"

namespace skylease::scheduler::policies {

/// The rate per price. A new link is discounted if its satellite forces another link change soon.
static float score_by_price(const Candidate& candidate) {
  constexpr float link_cost_epochs = 60;
  const auto visible_epochs = static_cast<float>(candidate.visible_epochs);
  const float discount = candidate.link ? 1 : visible_epochs / (visible_epochs + link_cost_epochs);
  return candidate.get_share_rate_bps() * discount;
}

extern const Policy price{
    .score_candidate = score_by_price, .rebalances = true, .follows_load = true};

}  // namespace skylease::scheduler::policies
