// What BeamAllocator does when floors leave no unit for a user that may have lost its other links.
// That user is owed a grant within 2 s, whereas a minimum may have a shorter gap.
#include "access_node/beam_allocator.hpp"

namespace skylease::access_node {
namespace {

/// Also the least time for which a lender has its floor between two loans.
constexpr int first_unit_timeout_epochs = 3;
/// With up to this many waiting claims per unit, turns reach every new claim in time.
constexpr int max_claims_per_turn_unit = 5;

}  // namespace

void BeamAllocator::allow_loan(ClaimIndex index) {
  auto& wait_epochs = allocations_[index].first_unit_wait_epochs;
  if (wait_epochs || get_unit_count(index) > 0) return;
  wait_epochs = 0;
  // An idle user asks again only if it has had no usable grant.
  if (get_claim(index).cap_units == 1) balancer_.repeat_turn(index);
}

void BeamAllocator::update_loan() {
  if (loan_) {
    const Loan loan = *loan_;
    if (epoch_ >= loan.end_epoch) update_claim(loan.lender_index, loan.original_claim);
    return;
  }
  const std::int64_t excess_count = balancer_.get_excess_claim_count();
  const std::int64_t turn_units = units_per_beam - balancer_.get_floor_units();
  if (!is_overfull() && excess_count > turn_units * max_claims_per_turn_unit &&
      age_first_unit_waits()) {
    start_loan(static_cast<int>(excess_count));
  }
}

/// Returns true, and restarts all waits, if a claim has reached `first_unit_timeout_epochs`.
bool BeamAllocator::age_first_unit_waits() {
  bool is_overdue = false;
  for (ClaimIndex index = 0; index < allocations_.size(); ++index) {
    const Claim& claim = get_claim(index);
    auto& wait_epochs = allocations_[index].first_unit_wait_epochs;
    if (!wait_epochs || claim.cap_units == 0 || claim.floor_units > 0 || claim.is_copy) continue;
    is_overdue |= ++*wait_epochs >= first_unit_timeout_epochs;
  }
  for (Allocation& allocation : allocations_) {
    if (is_overdue && allocation.first_unit_wait_epochs) allocation.first_unit_wait_epochs = 0;
  }
  return is_overdue;
}

/// Lowers the largest floor by `unit_count`, if it is larger, until one epoch after the quarantine.
void BeamAllocator::start_loan(int unit_count) {
  ClaimIndex lender_index = 0;
  for (ClaimIndex index = 0; index < allocations_.size(); ++index) {
    if (get_claim(index).floor_units > get_claim(lender_index).floor_units) lender_index = index;
  }
  const Claim original_claim = get_claim(lender_index);
  if (original_claim.floor_units <= unit_count) return;
  Claim lowered_claim = original_claim;
  lowered_claim.floor_units -= unit_count;
  lowered_claim.cap_units = lowered_claim.floor_units;
  update_claim(lender_index, lowered_claim);
  loan_ = {lender_index, original_claim, get_free_epoch(lender_index) + 1};
}

}  // namespace skylease::access_node
