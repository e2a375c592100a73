#include "controller/peer_router.hpp"

#include "core/timing.hpp"

namespace skylease::controller {
namespace {

constexpr std::size_t min_relaying_member_count = 3;
/// The tags, lengths and fields of a RelayedMessage, and of the Messages inside and around it.
constexpr std::size_t relay_overhead_bytes = 16;
static_assert(raft::max_message_bytes + relay_overhead_bytes <= max_payload_bytes);

}  // namespace

void PeerRouter::send_message(std::size_t member_index, const wire::Message& message,
                              bool is_deferrable) {
  send_directly(member_index, message, is_deferrable);
  const std::optional<std::size_t> relay_index = select_relay(member_index);
  if (!relay_index) return;
  wire::Message copy;
  wire::RelayedMessage& relayed = *copy.mutable_relayed_message();
  relayed.set_source(own_index_);
  relayed.set_destination(member_index);
  relayed.set_hears_destination(environment_.get_time() < peers_[member_index].direct_expiry);
  relayed.set_payload(message.SerializeAsString());
  send_directly(*relay_index, copy);
}

const std::vector<ControllerId>& PeerRouter::get_replicas() const {
  return environment_.network.get_region(environment_.region).replicas;
}

void PeerRouter::send_directly(std::size_t member_index, const wire::Message& message,
                               bool is_deferrable) const {
  if (member_index >= get_replicas().size()) return;
  const ControllerId member = get_replicas()[member_index];
  const raft::Replica& replica = environment_.replica;
  // A recovered group needs a member that the layout has removed, until it has repeated the move.
  if (replica.is_voting() && replica.get_membership().contains(member_index)) {
    environment_.context.send_message(
        {environment_.options.address, to_address(member), std::nullopt, is_deferrable},
        message.SerializeAsString());
  } else {
    environment_.send_to_controller(member, message);
  }
}

std::optional<std::size_t> PeerRouter::select_relay(std::size_t member_index) {
  Peer& peer = peers_[member_index];
  if (environment_.get_time() < peer.detour_expiry) return peer.relay_index;
  const raft::Membership& membership = environment_.replica.get_membership();
  if (environment_.replica.get_leader() || membership.slots.size() < min_relaying_member_count) {
    return std::nullopt;
  }
  std::size_t slot = membership.find_slot(peer.relay_index).value_or(0);
  do {
    peer.relay_index = membership.slots[++slot % membership.slots.size()];
  } while (peer.relay_index == own_index_ || peer.relay_index == member_index);
  return peer.relay_index;
}

bool PeerRouter::handle_message(std::size_t sender_index, const wire::Message& message,
                                const Handler& handler) {
  const Time now = environment_.get_time();
  peers_[sender_index].direct_expiry = now + direct_path_lifetime;
  if (!message.has_relayed_message()) return handler(sender_index, message);
  const wire::RelayedMessage& relayed = message.relayed_message();
  if (relayed.source() >= get_replicas().size() || relayed.destination() >= get_replicas().size() ||
      relayed.source() == own_index_ || relayed.source() == relayed.destination()) {
    return false;
  }
  const bool is_first_hop = relayed.source() == sender_index;
  if (is_first_hop == (relayed.destination() == own_index_)) return false;
  if (is_first_hop) {
    send_directly(relayed.destination(), message);
    return true;
  }
  if (Peer& peer = peers_[relayed.source()];
      !relayed.hears_destination() || now >= peer.direct_expiry) {
    peer.detour_expiry = now + peer_detour_lifetime;
    peer.relay_index = sender_index;
  }
  wire::Message payload;
  return payload.ParseFromString(relayed.payload()) && handler(relayed.source(), payload);
}

}  // namespace skylease::controller
