#include "checker/promises/backhaul_checks.hpp"

#include <fmt/format.h>

namespace skylease::checker {
namespace {

/// `get_rates(epoch)` returns a rate and its limit.
void check_limit(const EpochSet& epochs, std::optional<AccessNodeId> node, std::string_view subject,
                 std::string_view limit_name, const auto& get_rates, ViolationLog& log) {
  EpochSet exceeded;
  for (const EpochSpan span : epochs) {
    for (Epoch epoch = span.start; epoch < span.end; ++epoch) {
      const auto [rate_bps, limit_bps] = get_rates(epoch);
      if (rate_bps > limit_bps) exceeded.add_span({epoch, epoch + 1});
    }
  }
  for (const auto [start, end] : exceeded) {
    const auto [rate_bps, limit_bps] = get_rates(start);
    log.add_violation(ViolationKind::overcommit,
                      {get_epoch_start(start), std::nullopt, node,
                       fmt::format("{} {} bit/s, above the {} bit/s of {}, in epochs [{}, {})",
                                   subject, rate_bps, limit_bps, limit_name, start, end)});
  }
}

}  // namespace

void check_backhaul(const RunContext& context, ViolationLog& log) {
  for (const auto& entry : context.backhaul.get_nodes()) {
    const AccessNodeId node = entry.first;
    const EpochVector<NodeTraffic::Rates>& rates = entry.second.rates;
    const std::int64_t feeder_bps = to_rate_limit(context.network.get_payload(node).feeder_bps);
    check_limit(
        context.epochs, node, "granted", "its feeder link",
        [&](Epoch epoch) { return std::pair(rates[epoch].granted_bps, feeder_bps); }, log);
    // As at a setting, a grant can outlast the coverage of a bent pipe.
    check_limit(
        EpochSet(context.epochs) - context.gateway_reach.get_blind_epochs(node), node, "granted",
        "its gateway leases",
        [&](Epoch epoch) { return std::pair(rates[epoch].granted_bps, rates[epoch].leased_bps); },
        log);
  }
  for (const auto& entry : context.backhaul.get_leased_rates()) {
    const GatewaySite& site = context.network.get_gateway(entry.first);
    check_limit(
        context.epochs, std::nullopt, fmt::format("gateway:{} leased", site.name), "its capacity",
        [&](Epoch epoch) {
          return std::pair(entry.second[epoch], to_rate_limit(site.capacity_bps));
        },
        log);
  }
}

}  // namespace skylease::checker
