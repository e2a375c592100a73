#include "registry/region_clients.hpp"

namespace skylease::registry {
namespace {

std::vector<NodeAddress> list_replicas(const Network& network, RegionId region) {
  std::vector<NodeAddress> replicas;
  if (to_index(region) >= network.regions.size()) return replicas;
  for (const ControllerId replica : network.get_region(region).replicas) {
    if (!network.get_controller(replica).is_removed) replicas.push_back(to_address(replica));
  }
  return replicas;
}

}  // namespace

std::vector<RegionId> RegionClients::list_regions() const {
  std::vector<RegionId> regions;
  for (std::size_t index = 0; index < environment_.network.regions.size(); ++index) {
    if (environment_.network.regions[index].first_epoch != Region::inactive)
      regions.push_back(to_id<RegionId>(index));
  }
  return regions;
}

void RegionClients::start_call(RegionId region, const wire::RegionCall& call,
                               ReplyHandler handler) {
  clients_.at(region).start_call(call.SerializeAsString(),
                                 [handler = std::move(handler)](const auto& reply) {
                                   handler(rpc::parse_reply<wire::RegionReply>(reply));
                                 });
}

void RegionClients::handle_timer() {
  for (const RegionId region : list_regions()) {
    clients_
        .try_emplace(region, environment_.endpoint,
                     [this, region] { return list_replicas(environment_.network, region); })
        .first->second.handle_timer();
  }
}

}  // namespace skylease::registry
