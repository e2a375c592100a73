// A replica's part in moving the leadership to one that reaches gateways and access nodes, or
// that has a better machine.
#pragma once

#include "controller/gateway_monitor.hpp"
#include "controller/leader_balancer.hpp"
#include "controller/peer_router.hpp"
#include "core/token_bucket.hpp"

namespace skylease::controller {

class Succession {
 public:
  Succession(Environment& environment, PeerRouter& peers, const GatewayMonitor& gateways)
      : environment_(environment), peers_(peers), gateways_(gateways) {}

  /// Ranks an isolated replica last, and makes an isolated leader search for a successor.
  void check_gateway_contact();
  /// Measures the machine's load if that is due. A follower reports it, and a leader can hand over.
  void balance_load(bool is_leader_busy);
  /// Returns false unless `message` is a SuccessorQuery, a SuccessorOffer or a SuccessorLoad.
  bool handle_message(std::size_t member_index, const wire::Message& message);
  /// On a follower, offers to serve `node`, and tells the leader that `node` does not hear it.
  void handle_hello(AccessNodeId node, GatewayId gateway, const wire::Hello& hello);
  /// Passes on the last Hello that arrived during an election, once the leader is known.
  void send_deferred_notice();

  void set_draining(bool is_draining) { is_draining_ = is_draining; }
  bool is_draining() const { return is_draining_; }

 private:
  struct DeferredNotice {
    wire::Message message;
    Time expiry{};
  };

  const std::vector<ControllerId>& get_members() const {
    return environment_.network.get_region(environment_.region).replicas;
  }

  Environment& environment_;
  PeerRouter& peers_;
  const GatewayMonitor& gateways_;
  LeaderBalancer balancer_{environment_.options.address.index};
  Time next_load_sample_time_ = Time::min();
  bool is_draining_ = false;
  std::optional<DeferredNotice> deferred_notice_;
  Time last_leader_time_ = Time::min();
  TokenBucket hello_replies_{environment_.get_limits().hello_replies};
};

}  // namespace skylease::controller
