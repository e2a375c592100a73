#include "checker/measures/direction_measures.hpp"

namespace skylease::checker {
namespace {

/// `spans` have the rates of one direction, and `owed_bps` selects its minimum.
void count_epochs(const UserTimeline& user, const auto& spans, std::uint32_t DuplexRate::*owed_bps,
                  DirectionEpochs& counts) {
  const EpochSet entitled = user.admitted & user.usable & user.context.measured_epochs;
  for (const auto& [epochs, owed] : user.admission.terms.owed_duplex_rates.get_steps()) {
    if (owed.*owed_bps == 0) continue;
    EpochSet served;
    for (const auto& span : find_overlapping(spans, epochs)) {
      if (span.rate_bps >= owed.*owed_bps) served.add_span(span.epochs);
    }
    const EpochSet counted = entitled & epochs;
    counts.total_count += counted.get_length();
    counts.lost_count += (counted - served).get_length();
  }
}

void merge_epochs(const DirectionEpochs& part, DirectionEpochs& total) {
  total.total_count += part.total_count;
  total.lost_count += part.lost_count;
}

}  // namespace

void DirectionMeasures::add_user(const UserTimeline& user) {
  has_uplink |= user.admission.terms.had_uplink_minimum || !user.uplink_demand.empty();
  if (user.has_minimum()) {
    count_epochs(user, user.service, &DuplexRate::downlink_bps, downlink_minimums);
    count_epochs(user, user.uplink_service, &DuplexRate::uplink_bps, uplink_minimums);
  }
  for (const DemandSpan& demand : user.uplink_demand) {
    offered_uplink_bps.add_value(demand.epochs, demand.rate_bps);
    for (const UplinkSpan& span : find_overlapping(user.uplink_service, demand.epochs)) {
      delivered_uplink_bps.add_value(span.epochs.clip_to(demand.epochs),
                                     std::min(span.rate_bps, demand.rate_bps));
    }
  }
}

void DirectionMeasures::merge_measures(const DirectionMeasures& other) {
  has_uplink |= other.has_uplink;
  merge_epochs(other.downlink_minimums, downlink_minimums);
  merge_epochs(other.uplink_minimums, uplink_minimums);
  offered_uplink_bps.merge_series(other.offered_uplink_bps);
  delivered_uplink_bps.merge_series(other.delivered_uplink_bps);
}

}  // namespace skylease::checker
