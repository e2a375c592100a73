#pragma once

#include <map>
#include <optional>
#include <string_view>

#include "core/node.hpp"
#include "rpc/rpc.pb.h"

namespace skylease::rpc {

/// True if `payload` is a `wire::RelayedRpcDatagram`, which no other message can be mistaken for.
bool is_relayed(std::string_view payload);
/// Returns nothing if `payload` is no such datagram, or is malformed.
std::optional<wire::RelayedRpcDatagram> parse_relayed(std::string_view payload);
/// Forwards the first hop `datagram` from `source`. `relay` is a replica of the registry.
void forward_datagram(NodeContext& context, NodeAddress relay, NodeAddress source,
                      wire::RelayedRpcDatagram datagram);
inline NodeAddress get_peer(const wire::RelayedRpcDatagram& datagram) {
  return {to_id<Role>(datagram.peer_role()), datagram.peer_index()};
}

/// Sends each datagram directly. During a *detour* it also sends a copy through a replica of the
/// registry. The peer follows a detour, and it lasts while either direction of the direct path
/// fails.
class Router {
 public:
  Router(NodeContext& context, NodeAddress address) : context_(context), address_(address) {}

  void start_detour(NodeAddress peer, NodeAddress relay);
  bool has_detour(NodeAddress peer) const;
  void send_datagram(NodeAddress peer, std::string_view payload);
  void handle_direct_datagram(NodeAddress peer);
  /// `datagram` is on its second hop.
  void handle_relayed_datagram(NodeAddress relay, const wire::RelayedRpcDatagram& datagram);

 private:
  struct Path {
    NodeAddress relay;
    Time detour_end = Time::min();
    Time direct_end = Time::min();  ///< Until then, the peer counts as heard directly.
  };

  NodeContext& context_;
  NodeAddress address_;
  std::map<NodeAddress, Path> paths_;  ///< Only those that have had a detour.
};

}  // namespace skylease::rpc
