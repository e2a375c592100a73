#include "checker/reports/backhaul_report.hpp"

namespace skylease::checker {
namespace {

constexpr double bps_per_gbps = 1e9;

/// Headroom and rounding keep a full link below its limit.
bool is_full(std::int64_t rate_bps, std::int64_t limit_bps) {
  return 10 * rate_bps >= 9 * limit_bps;
}

}  // namespace

Report make_backhaul_report(const RunContext& context) {
  if (context.network.payloads.empty() && context.backhaul.get_leased_rates().empty()) return {};
  const EpochSpan measured = context.measured_epochs;
  const auto epoch_count = static_cast<double>(std::max<Epoch>(measured.get_length(), 1));
  Report gateways = Report::array();
  int full_gateway_count = 0;
  for (const auto& [gateway, rates_bps] : context.backhaul.get_leased_rates()) {
    const GatewaySite& site = context.network.get_gateway(gateway);
    const std::int64_t capacity_bps = to_rate_limit(site.capacity_bps);
    double sum_bps = 0;
    Epoch full_epochs = 0;
    for (Epoch epoch = measured.start; epoch < measured.end; ++epoch) {
      sum_bps += static_cast<double>(rates_bps[epoch]);
      full_epochs += is_full(rates_bps[epoch], capacity_bps);
    }
    full_gateway_count += full_epochs >= epochs_per_second;
    gateways.push_back({{"name", site.name},
                        {"capacity_gbps", static_cast<double>(capacity_bps) / bps_per_gbps},
                        {"leased_gbps", sum_bps / epoch_count / bps_per_gbps},
                        {"full_share", static_cast<double>(full_epochs) / epoch_count}});
  }
  int full_feeder_count = 0;
  double granted_bps = 0;
  double dropped_bps = 0;
  for (const auto& [node, traffic] : context.backhaul.get_nodes()) {
    const std::int64_t feeder_bps = to_rate_limit(context.network.get_payload(node).feeder_bps);
    Epoch full_epochs = 0;
    for (Epoch epoch = measured.start; epoch < measured.end; ++epoch) {
      const NodeTraffic::Rates& rates = traffic.rates[epoch];
      full_epochs += is_full(rates.granted_bps, feeder_bps);
      granted_bps += static_cast<double>(rates.granted_bps);
      dropped_bps += std::max(static_cast<double>(rates.granted_bps - rates.carried_bps), 0.0);
    }
    full_feeder_count += full_epochs >= epochs_per_second;
  }
  return {{"full_gateway_count", full_gateway_count},
          {"full_feeder_count", full_feeder_count},
          {"granted_gbps", granted_bps / epoch_count / bps_per_gbps},
          {"dropped_gbps", dropped_bps / epoch_count / bps_per_gbps},
          {"gateways", std::move(gateways)}};
}

}  // namespace skylease::checker
