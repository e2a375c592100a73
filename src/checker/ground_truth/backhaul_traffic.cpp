#include "checker/ground_truth/backhaul_traffic.hpp"

#include <boost/unordered/unordered_flat_map.hpp>

#include "history/history_reader.hpp"
#include "history/history_writer.hpp"

namespace skylease::checker {
namespace {

/// A lease row arrives at most this long before the last epoch that it names.
constexpr Duration max_lease_lead = 1500ms;
/// A grant outlasts its node by less than this.
constexpr Duration max_grant_length = 600ms;

using MinimumRates = boost::unordered_flat_map<UserId, std::uint32_t>;

MinimumRates read_minimum_rates(const HistoryReader& reader) {
  MinimumRates rates_bps;
  reader.visit_rows<AdmissionRecord>([&](const AdmissionRecord& row) {
    if (row.event == AdmissionEvent::admitted && row.min_rate_bps > 0)
      rates_bps[row.user] = std::max(rates_bps[row.user], row.min_rate_bps);
  });
  return rates_bps;
}

bool is_same_version(const GrantRecord& first, const GrantRecord& second) {
  return std::tie(first.user, first.access_node, first.version, first.start_epoch) ==
         std::tie(second.user, second.access_node, second.version, second.start_epoch);
}

}  // namespace

std::int64_t to_rate_limit(std::optional<std::uint64_t> limit_bps) {
  return static_cast<std::int64_t>(
      std::min<std::uint64_t>(limit_bps.value_or(no_limit_bps), no_limit_bps));
}

double NodeTraffic::get_delivered_share(Epoch epoch) const {
  if (!reduced_epochs.contains(epoch)) return 1;
  const auto& [granted_bps, minimum_bps, leased_bps, carried_bps] = rates[epoch];
  return static_cast<double>(carried_bps - minimum_bps) /
         static_cast<double>(granted_bps - minimum_bps);
}

BackhaulTraffic::BackhaulTraffic(const Network& network, const RunHistory& history,
                                 std::span<const RecordFile* const> host_files,
                                 const Connectivity& connectivity, const GatewayReach& reach,
                                 EpochSpan epochs)
    : network_(network),
      history_(history),
      connectivity_(connectivity),
      reach_(reach),
      epochs_(epochs) {
  for (std::size_t index = 0; index < network.gateways.size(); ++index) {
    if (network.gateways[index].capacity_bps)
      leased_rates_bps_.try_emplace(to_id<GatewayId>(index), epochs);
  }
  if (leased_rates_bps_.empty() && network.payloads.empty()) return;
  for (const RecordFile* file : host_files) add_grants(*file);
  std::map<NodeAddress, std::vector<const RecordFile*>> files;
  for (const RecordFile& file : history.files) files[file.node].push_back(&file);
  for (std::uint32_t index = 0; index < network.get_access_node_count(); ++index) {
    const auto node = to_id<AccessNodeId>(index);
    const std::vector<const RecordFile*>& node_files = files[to_address(node)];
    if (!leased_rates_bps_.empty()) add_leases(node, node_files);
    if (!nodes_.contains(node)) continue;
    classify_epochs(node, leased_rates_bps_.empty()
                              ? EpochSet(epochs)
                              : find_unrecorded_epochs(node, !node_files.empty()));
  }
}

NodeTraffic& BackhaulTraffic::modify_traffic(AccessNodeId node) {
  const auto [entry, is_new] = nodes_.try_emplace(node);
  if (is_new) entry->second.rates = EpochVector<NodeTraffic::Rates>(epochs_);
  return entry->second;
}

void BackhaulTraffic::add_grants(const RecordFile& file) {
  const HistoryReader reader(file);
  const MinimumRates min_rates_bps = read_minimum_rates(reader);
  GrantRecord previous;
  std::int64_t missing_bps = 0;  // Of the minimum, after the earlier ranges of the same version.
  reader.visit_rows<GrantRecord>([&](const GrantRecord& row) {
    // No bits are sent for a discarded version, whose rows can also repeat adopted ones.
    if (!row.adopted || row.rate_bps == 0 ||
        to_index(row.access_node) >= network_.get_access_node_count())
      return;
    if (!is_same_version(std::exchange(previous, row), row)) {
      const auto entry = min_rates_bps.find(row.user);
      const bool has_minimum =
          entry != min_rates_bps.end() && row.origin != GrantOrigin::protection;
      missing_bps = has_minimum ? entry->second : 0;
    }
    const std::int64_t minimum_bps = std::min<std::int64_t>(missing_bps, row.rate_bps);
    missing_bps -= minimum_bps;
    // A late map replaces no grant in the epoch that has begun.
    const auto [start, end] = epochs_.clip_to(
        {std::max(row.start_epoch, round_up_to_epoch(row.received)), row.end_epoch});
    EpochVector<NodeTraffic::Rates>& rates = modify_traffic(row.access_node).rates;
    for (Epoch epoch = start; epoch < end; ++epoch) {
      rates[epoch].granted_bps += row.rate_bps;
      rates[epoch].minimum_bps += minimum_bps;
    }
  });
}

void BackhaulTraffic::add_leases(AccessNodeId node, std::span<const RecordFile* const> files) {
  std::map<GatewayId, EpochVector<std::int64_t>> total_rates_bps;
  for (const RecordFile* file : files) {
    HistoryReader(*file).visit_rows<GatewayLeaseRecord>([&](const GatewayLeaseRecord& row) {
      if (to_index(row.gateway) >= network_.gateways.size()) return;
      auto& rates_bps = total_rates_bps.try_emplace(row.gateway, epochs_).first->second;
      const auto [start, end] = epochs_.clip_to({row.start_epoch, row.end_epoch});
      for (Epoch epoch = start; epoch < end; ++epoch)
        rates_bps[epoch] = std::max(rates_bps[epoch], to_rate_limit(row.rate_bps));
    });
  }
  for (const auto& [gateway, rates_bps] : total_rates_bps) {
    NodeTraffic& traffic = modify_traffic(node);
    const EpochSet visible = reach_.get_visible_epochs(node, gateway);
    const EpochSet working = reach_.get_working_epochs(node, gateway);
    const auto sums = leased_rates_bps_.find(gateway);
    for (Epoch epoch = epochs_.start; epoch < epochs_.end; ++epoch) {
      if (sums != leased_rates_bps_.end()) sums->second[epoch] += rates_bps[epoch];
      if (visible.contains(epoch)) traffic.rates[epoch].leased_bps += rates_bps[epoch];
      if (working.contains(epoch)) traffic.rates[epoch].carried_bps += rates_bps[epoch];
    }
    for (const FaultRecord* fault : connectivity_.get_faults(to_address(gateway))) {
      const Epoch epoch = get_epoch(fault->start);
      if (epochs_.contains(epoch) && rates_bps[epoch] > 0 && working.contains(epoch - 1) &&
          !working.contains(epoch)) {
        traffic.lease_losses.push_back(fault->start);
      }
    }
  }
}

EpochSet BackhaulTraffic::find_unrecorded_epochs(AccessNodeId node, bool has_files) const {
  if (!has_files) return epochs_;
  TimeSet times;
  // The rows for the first epochs of a later window are in the previous one.
  if (epochs_.start > 0) times.add_span({Time(0), get_epoch_start(epochs_.start) + max_lease_lead});
  const auto add_lost_buffer = [&](Time time) {
    times.add_span({time - 2 * access_node_flush_interval, time + max_grant_length});
  };
  for (const FaultRecord* fault : connectivity_.get_faults(to_address(node))) {
    if (fault->action != "kill") continue;
    add_lost_buffer(fault->start);
    // A node writes nothing between a pause and its death.
    for (const TimeSpan pause : connectivity_.get_fault_times(to_address(node), "pause")) {
      if (pause.start < fault->start && fault->start <= pause.end + access_node_flush_interval)
        add_lost_buffer(pause.start);
    }
  }
  const auto periods = history_.missing_file_periods.find(to_address(node));
  if (periods != history_.missing_file_periods.end()) {
    for (const auto& [start, end] : periods->second) times.add_span({start, end + max_lease_lead});
  }
  return get_overlapped_epochs(times);
}

void BackhaulTraffic::classify_epochs(AccessNodeId node, const EpochSet& unrecorded) {
  NodeTraffic& traffic = nodes_.at(node);
  const std::int64_t feeder_bps = to_rate_limit(network_.get_payload(node).feeder_bps);
  for (Epoch epoch = epochs_.start; epoch < epochs_.end; ++epoch) {
    auto& [granted_bps, minimum_bps, leased_bps, carried_bps] = traffic.rates[epoch];
    if (unrecorded.contains(epoch)) leased_bps = carried_bps = no_limit_bps;
    carried_bps = std::min(carried_bps, feeder_bps);
    if (granted_bps <= carried_bps) continue;
    const bool has_failed = minimum_bps > carried_bps || carried_bps == 0;
    (has_failed ? traffic.failed_epochs : traffic.reduced_epochs).add_span({epoch, epoch + 1});
  }
  traffic.failed_epochs |= reach_.get_blind_epochs(node);
}

}  // namespace skylease::checker
