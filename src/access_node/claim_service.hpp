#pragma once

#include <boost/container/flat_set.hpp>
#include <deque>
#include <functional>
#include <map>
#include <span>
#include <utility>

#include "access_node/host_router.hpp"
#include "access_node/link_table.hpp"
#include "protocol/messages.pb.h"
#include "protocol/token.hpp"

namespace skylease::access_node {

/// Authorizes and answers the claims of terminal hosts.
class ClaimService {
 public:
  /// What replies say about the node.
  struct NodeStatus {
    bool is_serving = false;  ///< Otherwise no reply is sent.
    bool is_draining = false;
    Epoch next_map_epoch = 0;
    std::vector<RegionId> fenced_regions;      ///< See `RegionSession::may_grant_claims`.
    Time time{};                               ///< In cluster time.
    std::vector<RegionId> leaderless_regions;  ///< See `RegionSession::lacks_leader`.
  };

  ClaimService(const Identity& self, const HostRouter& router, const TokenKey& token_key,
               LinkTable& links)
      : self_(self), router_(router), token_key_(token_key), links_(links) {}

  void set_token_keys(const TokenKey& key, std::span<const SecondaryTokenKey> secondary_keys) {
    token_key_ = key;
    secondary_keys_.assign(secondary_keys.begin(), secondary_keys.end());
  }

  /// Returns false, and changes nothing, if `request` is malformed.
  bool handle_request(TerminalHostId host, const wire::ClaimRequest& request,
                      const NodeStatus& status);
  /// Returns the regions of the claims with expired tokens since the last call.
  boost::container::flat_set<RegionId> take_expired_token_regions() {
    return std::exchange(expired_token_regions_, {});
  }
  /// Discards the waiting requests of the previous instance of `host`.
  void switch_instance(TerminalHostId host) {
    std::erase_if(early_requests_, [host](const auto& entry) { return entry.first == host; });
    request_times_.erase(host);
  }
  /// Applies the requests that waited for the last map, and repeats the notices.
  void handle_map(const NodeStatus& status);
  void add_metrics(Metrics& metrics) const;

 private:
  /// Tells hosts of coming preemptions, and of requests that higher ranks have displaced.
  void send_notices(const NodeStatus& status);
  /// Returns nothing if the claim is not authorized.
  std::optional<Rank> authorize_claim(const Claim& claim, std::span<const AdmissionToken> tokens,
                                      const NodeStatus& status);
  void send_reply(TerminalHostId host, std::span<const ClaimResult> results, BeamMask beam_mask,
                  const NodeStatus& status);

  Identity self_;
  const HostRouter& router_;
  TokenKey token_key_;
  boost::container::flat_set<RegionId> expired_token_regions_;
  std::vector<SecondaryTokenKey> secondary_keys_;
  LinkTable& links_;
  std::map<TerminalHostId, Time> request_times_;  ///< The highest of each host.
  /// Requests whose sender assumes a map that this node has not sent yet.
  std::deque<std::pair<TerminalHostId, wire::ClaimRequest>> early_requests_;
  std::uint64_t granted_count_ = 0;
  std::uint64_t refused_count_ = 0;
};

}  // namespace skylease::access_node
