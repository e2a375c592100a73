#include "checker/promises/spare_backhaul.hpp"

#include "checker/promises/needed_units.hpp"

namespace skylease::checker {
namespace {

/// A gateway reuses a rate only after its lease of 1 s, and after the errors of two clocks.
constexpr Epoch lease_turnover_epochs = 15;
constexpr std::size_t max_window_count = 16;

/// Returns the highest of `rates_bps` within `lease_turnover_epochs` of each epoch.
EpochVector<std::int64_t> dilate_rates(const EpochVector<std::int64_t>& rates_bps) {
  const EpochSpan window = rates_bps.get_epochs();
  EpochVector<std::int64_t> dilated_bps(window);
  for (Epoch epoch = window.start; epoch < window.end; ++epoch) {
    const auto [start, end] =
        window.clip_to({epoch - lease_turnover_epochs, epoch + lease_turnover_epochs});
    dilated_bps[epoch] = *std::max_element(&rates_bps[start], &rates_bps[end - 1] + 1);
  }
  return dilated_bps;
}

}  // namespace

SpareBackhaul::Window& SpareBackhaul::load_window(Epoch epoch, int priority) {
  const EpochSpan epochs = get_window(epoch).clip_to(context_.epochs);
  if (const auto entry = windows_.find({epochs.start, priority}); entry != windows_.end())
    return entry->second;
  if (windows_.size() == max_window_count) windows_.clear();
  Window& window = windows_[{epochs.start, priority}];
  window.other_sums_bps = EpochVector<std::int64_t>(epochs);
  for (const auto& [node, traffic] : context_.backhaul.get_nodes()) {
    const std::vector<HeldUnits> rows = held_units_.read_rows(get_window_key(node, epoch));
    if (rows.empty()) continue;
    EpochVector<std::int64_t> rates_bps(epochs);
    for (const HeldUnits& row : rows) {
      if (row.rank.priority >= priority) rates_bps.add_value(row.epochs, row.get_rate_bps());
    }
    rates_bps = dilate_rates(rates_bps);
    if (context_.gateway_reach.is_bent_pipe(node)) {
      window.bent_pipe_rates_bps[node] = std::move(rates_bps);
      continue;
    }
    std::ranges::transform(window.other_sums_bps, rates_bps, window.other_sums_bps.begin(),
                           std::plus{});
    window.other_rates_bps[node] = std::move(rates_bps);
  }
  return window;
}

const EpochSet& SpareBackhaul::get_settled_epochs(AccessNodeId node, GatewayId gateway) {
  const auto [entry, is_new] = settled_epochs_.try_emplace({node, gateway});
  if (!is_new) return entry->second;
  for (auto [start, end] : context_.gateway_reach.get_working_epochs(node, gateway)) {
    if (start > 0) start += lease_turnover_epochs;
    if (end < context_.epochs.end) end -= reuse_epochs;
    if (start < end) entry->second.add_span({start, end});
  }
  return entry->second;
}

const EpochSet& SpareBackhaul::get_shared_epochs(AccessNodeId node, AccessNodeId other) {
  const auto [entry, is_new] = shared_epochs_.try_emplace({node, other});
  for (std::size_t index = 0; is_new && index < context_.network.gateways.size(); ++index) {
    const auto gateway = to_id<GatewayId>(index);
    const EpochSet own = context_.gateway_reach.get_visible_epochs(node, gateway);
    if (!own.is_empty())
      entry->second |= own & context_.gateway_reach.get_visible_epochs(other, gateway);
  }
  return entry->second;
}

const EpochSet& SpareBackhaul::get_common_epochs(Window& window, GatewayId gateway) {
  const EpochSpan epochs = window.other_sums_bps.get_epochs();
  const auto [entry, is_new] = window.common_epochs.try_emplace(gateway, epochs);
  if (!is_new) return entry->second;
  for (const auto& [node, rates_bps] : window.other_rates_bps) {
    for (const EpochSpan unusable : EpochSet(epochs) - get_settled_epochs(node, gateway)) {
      for (Epoch epoch = unusable.start; epoch < unusable.end; ++epoch) {
        if (rates_bps[epoch] > 0) entry->second = entry->second - EpochSpan{epoch, epoch + 1};
      }
    }
  }
  return entry->second;
}

EpochVector<std::int64_t> SpareBackhaul::compute_remote_rates(Window& window, AccessNodeId node,
                                                              EpochSpan epochs) {
  EpochVector<std::int64_t> rates_bps(epochs);
  if (!context_.gateway_reach.is_bent_pipe(node)) return rates_bps;
  for (std::size_t index = 0; index < context_.network.gateways.size(); ++index) {
    const auto gateway = to_id<GatewayId>(index);
    for (const EpochSpan remote :
         get_common_epochs(window, gateway) - get_settled_epochs(node, gateway))
      rates_bps.add_value(remote, to_rate_limit(context_.network.gateways[index].capacity_bps));
  }
  return rates_bps;
}

EpochVector<std::int64_t> SpareBackhaul::compute_gateway_rates(AccessNodeId node, EpochSpan epochs,
                                                               int priority) {
  EpochVector<std::int64_t> rates_bps(epochs);
  if (context_.backhaul.get_leased_rates().empty()) {
    rates_bps.add_value(epochs, no_limit_bps);
    return rates_bps;
  }
  for (std::size_t index = 0; index < context_.network.gateways.size(); ++index) {
    for (const EpochSpan settled : get_settled_epochs(node, to_id<GatewayId>(index)))
      rates_bps.add_value(settled, to_rate_limit(context_.network.gateways[index].capacity_bps));
  }
  Window& window = load_window(epochs.start, priority);
  EpochVector<std::int64_t> remote_rates_bps = compute_remote_rates(window, node, epochs);
  for (const auto& [other, held_bps] : window.bent_pipe_rates_bps) {
    if (other == node) continue;
    const EpochSet& shared = get_shared_epochs(node, other);
    for (Epoch epoch = epochs.start; epoch < epochs.end; ++epoch)
      (shared.contains(epoch) ? rates_bps : remote_rates_bps)[epoch] -= held_bps[epoch];
  }
  const auto own = window.other_rates_bps.find(node);
  for (Epoch epoch = epochs.start; epoch < epochs.end; ++epoch) {
    std::int64_t other_bps = window.other_sums_bps[epoch];
    if (own != window.other_rates_bps.end()) other_bps -= own->second[epoch];
    rates_bps[epoch] -= other_bps - std::clamp<std::int64_t>(remote_rates_bps[epoch], 0, other_bps);
  }
  return rates_bps;
}

}  // namespace skylease::checker
