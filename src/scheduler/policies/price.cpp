#include "scheduler/candidates.hpp"
#include "scheduler/policy.hpp"

namespace skylease::scheduler::policies {

extern const Policy price{
    .score_candidate = score_by_price, .rebalances = true, .follows_load = true};

}  // namespace skylease::scheduler::policies
