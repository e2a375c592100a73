// One access node in virtual time, with scripted leaders, gateways and terminal hosts.
#pragma once

#include <gmock/gmock.h>

#include <map>
#include <memory>
#include <set>

#include "access_node/grant_audit.hpp"
#include "protocol/reliable_stream.hpp"
#include "support/fake_context.hpp"
#include "topology/network.hpp"

namespace skylease {

UserLease make_lease(int user, int floor_units, int cap_units, int beam = 0);
/// Returns the claim of a minimum, or of a share if `floor_units` is 0, in the terms of
/// `make_lease`.
Claim make_claim(int user, int floor_units, int cap_units, int beam = 0);
inline Claim make_release(int user) { return {.user = to_id<UserId>(user)}; }

struct ScriptedLeader {
  RegionId region{};
  Term term = 1;
  std::size_t replica_rank = 0;
  std::uint64_t session = 1;
  std::uint64_t incarnation = 0;
  std::uint64_t sent_sequence = 0;
  std::map<UserId, Lease> leases;

  ReliableStream stream{relay_stream_timeouts};
  bool leases_complete = false;
  wire::LeaseReport last_report;
  std::vector<UserLease> claim_reports;
  std::vector<ForeignLoad> foreign_loads;
  std::vector<std::uint32_t> unreachable_hosts;
  std::vector<wire::Rejection> rejections;
};

struct ScriptedHost {
  std::uint64_t incarnation = 0;
  Epoch session = 0;
  ReliableStream stream{radio_stream_timeouts};
  GrantAssembler assembler;
  std::map<UserId, Grant> grants;
  std::vector<wire::GrantMap> maps;
};

struct ObservedMessage {
  Time time{};
  Envelope envelope;
  wire::Message message;
};

class AccessNodeTest : public testing::Test {
 protected:
  static constexpr AccessNodeId node_id{0};
  static constexpr TokenKey token_key{1, 2, 3};

  /// Starts the node and runs it until true time 0.
  AccessNodeTest();

  void restart_node(Duration wall_clock_error = 0us);
  void run_for(Duration duration);
  void deliver_message(NodeAddress source, const wire::Message& message);

  NodeAddress get_address(const ScriptedLeader& sender) const;
  void send_fence(ScriptedLeader& sender, bool provisional = false);
  /// Fences, and again with the incarnation from the reply if the node requires that.
  void open_session(ScriptedLeader& sender);
  wire::Message make_plan(ScriptedLeader& sender, const std::vector<UserLease>& leases,
                          const std::vector<int>& removed_users = {});
  void send_plan(ScriptedLeader& sender, const std::vector<UserLease>& leases,
                 const std::vector<int>& removed_users = {});
  /// Returns a token for any floor. All have one admission epoch, so a lower user ranks higher.
  static AdmissionToken make_token(UserId user);
  wire::Message make_claim_request(const Claim& claim,
                                   const std::optional<AdmissionToken>& token) const;
  /// Sends `claim` from the host of its user.
  void send_claim(const Claim& claim, const std::optional<AdmissionToken>& token);
  void send_claim(const Claim& claim) { send_claim(claim, make_token(claim.user)); }
  /// Returns the results and notices since the last call.
  std::vector<ClaimResult> take_results() { return std::exchange(results_, {}); }

  const Grant& get_grant(int user);
  int get_units(int user) { return count_units(get_grant(user)); }
  double get_metric(const std::string& name) const { return node->get_metrics().at(name); }
  std::vector<ObservedMessage> select_messages(wire::Message::BodyCase body) const;

  Network network;
  Tunables tunables;  ///< Those of the next `restart_node`.
  FakeContext context;
  std::unique_ptr<Node> node;
  Time true_time = -1500ms;
  Random random{7};

  ScriptedLeader leader;
  ScriptedLeader successor{.term = 2, .replica_rank = 1};
  ScriptedLeader neighbour{.region = RegionId{1}};
  GatewayId leader_gateway{};
  std::set<GatewayId> dead_gateways;
  Duration gateway_clock_error{};
  double max_gateway_delay_s = 0.08;
  Duration extra_reply_delay{};  ///< Of the gateways' time responses.
  double probe_loss = 0;         ///< Of the round trips to gateways.
  double probe_reorder = 0;      ///< The share of replies that are up to `max_reorder_delay` late.
  std::uint32_t gateway_extension_ms = 0;  ///< The gateways' responses announce it.
  bool gateways_calibrating = false;
  double radio_loss = 0;
  std::map<std::uint32_t, ScriptedHost> hosts;
  std::vector<ObservedMessage> messages;

 private:
  void route_output();
  void answer_probe(NodeAddress gateway, const wire::TimeRequest& request);
  void receive_at_leader(ScriptedLeader& receiver, const wire::Message& message);
  void receive_at_host(NodeAddress address, const wire::Message& message);
  void apply_map(ScriptedHost& host, const wire::GrantMap& map);

  Duration clock_error_{};
  std::vector<ClaimResult> results_;
  std::multimap<Time, std::pair<NodeAddress, wire::Message>> arrivals_;
  /// Renewals in the order of their epochs, which retransmissions do not keep across hosts.
  std::multimap<Epoch, Grant> renewals_;

  void TearDown() override;
};

}  // namespace skylease
