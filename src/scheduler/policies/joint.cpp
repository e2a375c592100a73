#include "scheduler/candidates.hpp"
#include "scheduler/policy.hpp"

namespace skylease::scheduler::policies {

extern const Policy joint{.score_candidate = score_by_price,
                          .rebalances = true,
                          .follows_load = true,
                          .joint_method = JointMethod::exact_gain};

}  // namespace skylease::scheduler::policies
