#include "terminal/service_meter.hpp"

#include <algorithm>

namespace skylease::terminal {
namespace {

using ServicePhase = ServiceStatus::Phase;

ServicePhase get_next_phase(ServicePhase phase, const ServiceReview& review) {
  if (!review.needs_service) return ServicePhase::idle;
  const bool is_interrupted =
      phase == ServicePhase::interrupted || phase == ServicePhase::uncovered ||
      (phase == ServicePhase::served && (review.has_minimum || review.has_link_failure));
  if (!review.is_covered) return is_interrupted ? ServicePhase::uncovered : ServicePhase::idle;
  if (review.is_served) return ServicePhase::served;
  return is_interrupted ? ServicePhase::interrupted : ServicePhase::waiting;
}

}  // namespace

void ServiceMeter::update_status(ServiceStatus& status, Epoch epoch, const ServiceReview& review) {
  const ServicePhase phase = get_next_phase(status.phase, review);
  if (phase == status.phase && review.has_minimum == status.has_minimum) return;
  totals_ = get_totals(epoch);
  epoch_ = epoch;
  const bool was_served = status.phase == ServicePhase::served;
  const Epoch lost_epochs =
      status.earlier_lost_epochs +
      (status.phase == ServicePhase::interrupted ? epoch - status.start_epoch : 0);
  if (phase == ServicePhase::served && lost_epochs > 0) {
    totals_.restore_epochs += lost_epochs;
    ++totals_.restore_counts[std::ranges::lower_bound(restore_bucket_epochs, lost_epochs) -
                             restore_bucket_epochs.begin()];
  }
  count_status(status, -1);
  const bool is_interrupted =
      phase == ServicePhase::interrupted || phase == ServicePhase::uncovered;
  status = {epoch, static_cast<std::uint32_t>(is_interrupted ? lost_epochs : 0), phase,
            review.has_minimum};
  count_status(status, 1);
  if (was_served && phase == ServicePhase::interrupted && review.has_failed_grant) {
    --status.start_epoch;
    if (status.has_minimum) ++totals_.unserved_user_epochs;
  }
}

ServiceTotals ServiceMeter::get_totals(Epoch epoch) const {
  ServiceTotals totals = totals_;
  totals.min_rate_user_epochs += min_rate_user_count_ * (epoch - epoch_);
  totals.unserved_user_epochs += unserved_user_count_ * (epoch - epoch_);
  return totals;
}

void ServiceMeter::count_status(const ServiceStatus& status, int increment) {
  if (!status.has_minimum || status.phase == ServicePhase::idle ||
      status.phase == ServicePhase::uncovered)
    return;
  min_rate_user_count_ += increment;
  if (status.phase != ServicePhase::served) unserved_user_count_ += increment;
}

}  // namespace skylease::terminal
