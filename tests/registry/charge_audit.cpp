#include "registry/charge_audit.hpp"

#include <fmt/format.h>

#include "controller/controller.hpp"
#include "controller/ledger.hpp"
#include "registry/api_workload.hpp"
#include "registry/registry_node.hpp"

namespace skylease {
namespace {

using Charges = std::map<registry::ChargeKey, LedgerEntry>;

const Node* find_current_leader(const SearchCluster& cluster, std::optional<RegionId> region) {
  const std::optional<NodeAddress> address = cluster.find_leader(region);
  if (!address) return nullptr;
  const Node* const leader = cluster.find_node(*address);
  const bool is_current =
      std::ranges::all_of(cluster.list_members(region), [&](NodeAddress member) {
        const Node* const node = cluster.find_node(member);
        return node && node->get_metrics().at("term") == leader->get_metrics().at("term");
      });
  return is_current ? leader : nullptr;
}

Charges list_charges(const Node& replica) {
  Charges charges;
  for (const auto& shard :
       dynamic_cast<const registry::RegistryNode&>(replica).get_charges().get_shards()) {
    charges.insert(shard.begin(), shard.end());
  }
  return charges;
}

void add_minimums(const Node& leader, RegionId region, Charges& minimums) {
  for (const LedgerEntry& entry : get_replica_ledger(leader).get_entries()) {
    if (entry.is_served() && entry.terms.min_rate_bps > 0) minimums[{region, entry.user}] = entry;
  }
}

std::string describe_entry(const Charges& charges, const registry::ChargeKey& key) {
  const auto found = charges.find(key);
  if (found == charges.end()) return "nothing";
  const LedgerEntry& entry = found->second;
  return fmt::format("{} bit/s in tile {} with state {}", entry.terms.min_rate_bps,
                     to_index(entry.tile), to_index(entry.state));
}

}  // namespace

std::string find_uncharged_minimum(const SearchCluster& cluster) {
  const Node* const registry = find_current_leader(cluster, std::nullopt);
  if (!registry) return "";
  std::map<UserId, std::uint32_t> charged_rates_bps;
  for (const auto& [key, entry] : list_charges(*registry)) {
    if (entry.terms.min_rate_bps >= unavailable_rate_bps)
      return fmt::format("user {} is charged a minimum that never fits", to_index(entry.user));
    std::uint32_t& rate_bps = charged_rates_bps[entry.user];
    rate_bps = std::max(rate_bps, entry.terms.min_rate_bps);
  }
  Charges minimums;
  for (std::size_t index = 0; index < cluster.get_deployment().network.regions.size(); ++index) {
    if (const Node* const leader = find_current_leader(cluster, to_id<RegionId>(index)))
      add_minimums(*leader, to_id<RegionId>(index), minimums);
  }
  for (const auto& [key, entry] : minimums) {
    if (charged_rates_bps[entry.user] >= entry.terms.min_rate_bps) continue;
    return fmt::format("at {} ms, region {} has {} for user {}, who is charged {} bit/s",
                       cluster.get_time() / 1ms, to_index(key.first), describe_entry(minimums, key),
                       to_index(entry.user), charged_rates_bps[entry.user]);
  }
  return "";
}

std::string find_charge_difference(const SearchCluster& cluster) {
  const auto get_leader = [&](std::optional<RegionId> region) -> const Node& {
    return *cluster.find_node(cluster.find_leader(region).value());
  };
  const Charges charges = list_charges(get_leader(std::nullopt));
  Charges minimums;
  for (std::size_t index = 0; index < cluster.get_deployment().network.regions.size(); ++index)
    add_minimums(get_leader(to_id<RegionId>(index)), to_id<RegionId>(index), minimums);
  double rate_bps = 0;
  for (const auto& [key, entry] : minimums) rate_bps += entry.terms.min_rate_bps;
  for (const Charges& side : {charges, minimums}) {
    for (const auto& [key, entry] : side) {
      if (describe_entry(charges, key) == describe_entry(minimums, key)) continue;
      return fmt::format("region {} has {} for user {}, and the registry has {}",
                         to_index(key.first), describe_entry(minimums, key), to_index(entry.user),
                         describe_entry(charges, key));
    }
  }
  const double forecast_bps = get_leader(std::nullopt).get_metrics().at("charged_minimum_bps");
  return forecast_bps == rate_bps
             ? ""
             : fmt::format("the ledgers have {} bit/s, the forecast {}", rate_bps, forecast_bps);
}

}  // namespace skylease
