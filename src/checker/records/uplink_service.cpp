#include "checker/records/uplink_service.hpp"

#include <map>
#include <utility>

#include "checker/containers/epoch_vector.hpp"

namespace skylease::checker {
namespace {

/// Splits service spans where the channel changes, and appends their uplink rates.
class UplinkMeter {
 public:
  explicit UplinkMeter(const UserTimeline& user) : user_(user) {}

  /// `epochs` are a part of `span` with one fade and one uplink minimum.
  void add_epochs(const ServiceSpan& span, EpochSpan epochs, std::int64_t min_rate_bps) {
    grants_.clear();
    ranges_.clear();
    delivered_share_ = 1;
    min_rate_bps_ = min_rate_bps;
    for (const GrantRecord* grant : span.grants) {
      if (!span.carries_traffic(*grant)) continue;
      const Cqi cqi = find_modulation(user_.context.network, *grant).value();
      grants_.push_back(grant);
      ranges_.push_back(
          {user_.channel.get_uplink(grant->access_node, cqi, epochs.start), cqi, grant->units});
      if (const NodeTraffic* traffic = user_.context.backhaul.find_traffic(grant->access_node))
        delivered_share_ = std::min(delivered_share_, traffic->get_delivered_share(epochs.start));
    }
    // A working grant's modulation is a lower bound on its channel, which usually suffices.
    std::int64_t needed_bps = min_rate_bps;
    for (const DemandSpan& demand : find_overlapping(user_.uplink_demand, epochs))
      needed_bps = std::max(needed_bps, demand.rate_bps);
    if (const std::int64_t rate_bps = compute_rate_bps(); rate_bps >= needed_bps)
      return spans_.push_back({epochs, rate_bps});
    add_exact_rates(epochs);
  }

  std::vector<UplinkSpan> take_spans() { return std::move(spans_); }

 private:
  /// A node that lacks leases drops the same share of the excess in both directions.
  std::int64_t compute_rate_bps() const {
    const auto rate_bps = static_cast<std::int64_t>(compute_uplink_rate_bps(ranges_));
    const std::int64_t excess_bps = std::max<std::int64_t>(rate_bps - min_rate_bps_, 0);
    return rate_bps -
           static_cast<std::int64_t>(static_cast<double>(excess_bps) * (1 - delivered_share_));
  }

  void add_exact_rates(EpochSpan epochs) {
    std::map<BeamId, EpochVector<Cqi>> cqis_by_beam;
    for (const GrantRecord* grant : grants_) {
      const auto [entry, is_new] = cqis_by_beam.try_emplace(get_beam(*grant), epochs);
      if (!is_new) continue;
      EpochVector<Cqi>& cqis = entry->second;
      user_.channel.visit_coverage(grant->access_node, epochs, max_cqi,
                                   [&](BeamIndex beam, EpochSpan covered, Cqi cqi) {
                                     if (beam == grant->beam) cqis.add_value(covered, cqi);
                                   });
    }
    for (Epoch epoch = epochs.start; epoch < epochs.end; ++epoch) {
      bool has_changed = epoch == epochs.start;
      for (std::size_t index = 0; index < grants_.size(); ++index) {
        const Cqi cqi = cqis_by_beam.at(get_beam(*grants_[index]))[epoch];
        has_changed |= std::exchange(ranges_[index].channel.downlink_cqi, cqi) != cqi;
      }
      if (has_changed) spans_.push_back({{epoch, epoch}, compute_rate_bps()});
      ++spans_.back().epochs.end;
    }
  }

  const UserTimeline& user_;
  std::vector<const GrantRecord*> grants_;
  std::vector<UplinkRange> ranges_;  ///< One for each of `grants_`.
  std::int64_t min_rate_bps_ = 0;
  double delivered_share_ = 1;
  std::vector<UplinkSpan> spans_;
};

}  // namespace

std::vector<UplinkSpan> compute_uplink_service(const UserTimeline& user) {
  const TermsHistory& terms = user.admission.terms;
  if (!terms.had_uplink_minimum && user.uplink_demand.empty()) return {};
  UplinkMeter meter(user);
  for (const ServiceSpan& span : user.service) {
    for (const PathSegment& segment :
         find_overlapping(user.channel.get_path().segments, span.epochs)) {
      const EpochSpan epochs = segment.epochs.clip_to(span.epochs);
      for (const auto& step : terms.owed_duplex_rates.find_steps(epochs))
        meter.add_epochs(span, step.epochs.clip_to(epochs), step.value.uplink_bps);
    }
  }
  return meter.take_spans();
}

bool carries_uplink_minimum(const UserTimeline& user, const ServiceSpan& span, Epoch epoch) {
  const std::uint32_t min_rate_bps =
      user.admission.terms.owed_duplex_rates.get_value(epoch).uplink_bps;
  if (min_rate_bps == 0) return true;
  UplinkMeter meter(user);
  meter.add_epochs(span, {epoch, epoch + 1}, min_rate_bps);
  return meter.take_spans().front().rate_bps >= min_rate_bps;
}

EpochSet find_served_uplink_epochs(const UserTimeline& user) {
  EpochSet served;
  for (const auto& [epochs, rate_bps] : user.uplink_service) {
    if (rate_bps >= user.admission.terms.owed_duplex_rates.get_value(epochs.start).uplink_bps)
      served.add_span(epochs);
  }
  return served;
}

}  // namespace skylease::checker
