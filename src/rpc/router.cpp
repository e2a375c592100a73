#include "rpc/router.hpp"

#include <algorithm>
#include <array>

namespace skylease::rpc {
namespace {

/// No protobuf message starts with this byte.
constexpr char relay_marker = '\0';
/// Both exceed the interval of an idle caller's probes.
constexpr Duration detour_duration = 1500ms;
constexpr Duration direct_path_duration = 600ms;
constexpr std::array relayed_roles{Role::controller, Role::registry, Role::terminal_host,
                                   Role::api_agent};

void send_relayed(NodeContext& context, const Envelope& envelope, NodeAddress peer,
                  wire::RelayedRpcDatagram& datagram) {
  datagram.set_peer_role(to_index(peer.role));
  datagram.set_peer_index(peer.index);
  const std::string payload = relay_marker + datagram.SerializeAsString();
  // Only a malformed datagram can outgrow the limit on its second hop.
  if (payload.size() <= max_payload_bytes) context.send_message(envelope, payload);
}

}  // namespace

bool is_relayed(std::string_view payload) { return payload.starts_with(relay_marker); }

std::optional<wire::RelayedRpcDatagram> parse_relayed(std::string_view payload) {
  wire::RelayedRpcDatagram datagram;
  if (!is_relayed(payload) ||
      !datagram.ParseFromArray(payload.data() + 1, static_cast<int>(payload.size()) - 1) ||
      std::ranges::find(relayed_roles, datagram.peer_role(), [](Role role) -> std::uint32_t {
        return to_index(role);
      }) == relayed_roles.end()) {
    return std::nullopt;
  }
  return datagram;
}

void forward_datagram(NodeContext& context, NodeAddress relay, NodeAddress source,
                      wire::RelayedRpcDatagram datagram) {
  datagram.set_is_second_hop(true);
  send_relayed(context, {relay, get_peer(datagram)}, source, datagram);
}

void Router::start_detour(NodeAddress peer, NodeAddress relay) {
  Path& path = paths_[peer];
  path.relay = relay;
  path.detour_end = context_.get_time() + detour_duration;
}

bool Router::has_detour(NodeAddress peer) const {
  const auto found = paths_.find(peer);
  return found != paths_.end() && context_.get_time() < found->second.detour_end;
}

void Router::send_datagram(NodeAddress peer, std::string_view payload) {
  context_.send_message({address_, peer}, payload);
  if (!has_detour(peer)) return;
  const Path& path = paths_.at(peer);
  wire::RelayedRpcDatagram datagram;
  datagram.set_hears_destination(context_.get_time() < path.direct_end);
  datagram.set_payload(payload.data(), payload.size());
  send_relayed(context_, {address_, path.relay}, peer, datagram);
}

void Router::handle_direct_datagram(NodeAddress peer) {
  if (const auto found = paths_.find(peer); found != paths_.end())
    found->second.direct_end = context_.get_time() + direct_path_duration;
}

void Router::handle_relayed_datagram(NodeAddress relay, const wire::RelayedRpcDatagram& datagram) {
  const NodeAddress peer = get_peer(datagram);
  if (!datagram.hears_destination() || context_.get_time() >= paths_[peer].direct_end)
    start_detour(peer, relay);
}

}  // namespace skylease::rpc
