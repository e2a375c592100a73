#pragma once

#include <map>

#include "customer/registry_calls.pb.h"
#include "registry/environment.hpp"
#include "rpc/leader_client.hpp"

namespace skylease::registry {

/// Calls the leaders of the regions.
class RegionClients {
 public:
  using ReplyHandler = std::function<void(const std::optional<wire::RegionReply>&)>;

  explicit RegionClients(const Environment& environment) : environment_(environment) {}

  /// Returns the regions that can have users.
  std::vector<RegionId> list_regions() const;
  bool has_leader(RegionId region) const {
    const auto found = clients_.find(region);
    return found != clients_.end() && found->second.has_leader();
  }
  /// Requires `has_leader(region)`.
  void start_call(RegionId region, const wire::RegionCall& call, ReplyHandler handler);
  void handle_timer();

 private:
  const Environment& environment_;
  std::map<RegionId, rpc::LeaderClient> clients_;
};

}  // namespace skylease::registry
