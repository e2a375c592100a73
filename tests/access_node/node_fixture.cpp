#include "access_node/node_fixture.hpp"

#include "access_node/access_node.hpp"
#include "protocol/user_group.hpp"
#include "support/test_network.hpp"

namespace skylease {

UserLease make_lease(int user, int floor_units, int cap_units, int beam) {
  return {to_id<UserId>(user),
          {.beam = static_cast<BeamIndex>(beam),
           .cqi = 10,
           .floor_units = static_cast<std::uint16_t>(floor_units),
           .cap_units = static_cast<std::uint16_t>(cap_units)}};
}

Claim make_claim(int user, int floor_units, int cap_units, int beam) {
  const auto [id, lease] = make_lease(user, floor_units, cap_units, beam);
  return {.user = id,
          .kind = floor_units > 0 ? ClaimKind::minimum : ClaimKind::share,
          .floor = {lease.beam, lease.cqi, lease.floor_units},
          .cap_units = lease.cap_units};
}

AccessNodeTest::AccessNodeTest()
    : network(make_test_network({.towns = {{41, -8}, {50, 20}},
                                 .users_per_town = 5000,
                                 .region_count = 2,
                                 .gateway_count = 10,
                                 .max_users_per_host = 5000})) {
  restart_node();
  run_for(-true_time);
  messages.clear();
}

void AccessNodeTest::TearDown() {
  GrantAudit audit;
  for (const auto& [epoch, grant] : renewals_) {
    ASSERT_NO_FATAL_FAILURE(audit.add_renewal(grant, epoch));
  }
}

void AccessNodeTest::restart_node(Duration wall_clock_error) {
  clock_error_ = wall_clock_error;
  context.now = true_time + clock_error_;
  node = make_access_node(
      network, {.address = to_address(node_id), .tunables = tunables, .token_key = token_key},
      context);
}

void AccessNodeTest::run_for(Duration duration) {
  for (const Time end = true_time + duration; true_time < end;) {
    const Time timer = std::min(node->get_next_timer(), end + clock_error_) - clock_error_;
    const Time arrival = arrivals_.empty() ? infinite_time : arrivals_.begin()->first;
    true_time = std::max(true_time, std::min(timer, arrival));
    context.now = true_time + clock_error_;
    if (arrival <= true_time) {
      const auto entry = arrivals_.extract(arrivals_.begin());
      context.input_delay = true_time - arrival;
      deliver_message(entry.mapped().first, entry.mapped().second);
      context.input_delay = {};
    } else if (node->get_next_timer() <= context.now) {
      node->handle_timer();
      ASSERT_GT(node->get_next_timer(), context.now);
      route_output();
    }
  }
}

void AccessNodeTest::deliver_message(NodeAddress source, const wire::Message& message) {
  Envelope envelope{source, to_address(node_id)};
  if (source.role == Role::controller) envelope.gateway = leader_gateway;
  node->handle_message(envelope, message.SerializeAsString());
  route_output();
}

void AccessNodeTest::route_output() {
  for (const auto& [envelope, payload] : std::exchange(context.messages, {})) {
    wire::Message message;
    ASSERT_TRUE(message.ParseFromString(payload));
    ASSERT_EQ(envelope.gateway.has_value(), envelope.destination.role == Role::controller);
    messages.push_back({true_time, envelope, message});
    if (message.has_time_request()) answer_probe(envelope.destination, message.time_request());
    std::ranges::copy(decode_rows<ClaimResult>(message.claim_reply().results()).value(),
                      std::back_inserter(results_));
    if (message.has_map_segment() && !random.draw_bernoulli(radio_loss)) {
      receive_at_host(envelope.destination, message);
    }
    for (ScriptedLeader* receiver : {&leader, &successor, &neighbour}) {
      if (get_address(*receiver) == envelope.destination) receive_at_leader(*receiver, message);
    }
  }
}

void AccessNodeTest::answer_probe(NodeAddress gateway, const wire::TimeRequest& request) {
  if (gateway.role != Role::gateway) return;
  if (dead_gateways.contains(to_id<GatewayId>(gateway.index))) return;
  if (probe_loss > 0 && random.draw_bernoulli(probe_loss)) return;
  const auto draw_delay = [&] {
    return from_seconds(random.draw_uniform(0.02, max_gateway_delay_s));
  };
  const Time reply_time = true_time + draw_delay();
  wire::Message reply;
  reply.mutable_time_response()->set_nonce(request.nonce());
  reply.mutable_time_response()->set_time_us((reply_time + gateway_clock_error).count());
  reply.mutable_time_response()->set_synchronized(true);
  reply.mutable_time_response()->set_calibrating(gateways_calibrating);
  reply.mutable_time_response()->set_timeout_extension_ms(gateway_extension_ms);
  Duration extra_delay = extra_reply_delay;
  if (probe_reorder > 0 && random.draw_bernoulli(probe_reorder))
    extra_delay += from_seconds(random.draw_uniform(0, to_seconds(max_reorder_delay)));
  arrivals_.emplace(reply_time + draw_delay() + extra_delay, std::pair(gateway, reply));
}

void AccessNodeTest::receive_at_leader(ScriptedLeader& receiver, const wire::Message& message) {
  if (message.has_rejection()) receiver.rejections.push_back(message.rejection());
  if (!message.has_session_segment()) return;
  const wire::SessionSegment& segment = message.session_segment();
  receiver.incarnation = segment.incarnation();
  receiver.foreign_loads = decode_rows<ForeignLoad>(segment.foreign_loads()).value();
  if (segment.segment().sequence() == 0)
    receiver.unreachable_hosts.assign(segment.unreachable_hosts().begin(),
                                      segment.unreachable_hosts().end());
  for (const std::string& payload : receiver.stream.receive_segment(segment.segment())) {
    ASSERT_TRUE(receiver.last_report.ParseFromString(payload));
    const auto rows = decode_rows<UserLease>(receiver.last_report.leases());
    for (const auto& [user, lease] : rows.value()) receiver.leases[user] = lease;
    std::ranges::copy(decode_rows<UserLease>(receiver.last_report.claims()).value(),
                      std::back_inserter(receiver.claim_reports));
    receiver.leases_complete |= receiver.last_report.leases_complete();
  }
}

void AccessNodeTest::receive_at_host(NodeAddress address, const wire::Message& message) {
  const wire::MapSegment& segment = message.map_segment();
  ScriptedHost& host = hosts[address.index];
  if (host.incarnation != segment.incarnation() || host.session != segment.session()) {
    host = {.incarnation = segment.incarnation(), .session = segment.session(), .maps = host.maps};
  }
  for (const std::string& payload : host.stream.receive_segment(segment.segment())) {
    wire::GrantMap map;
    ASSERT_TRUE(map.ParseFromString(payload));
    apply_map(host, map);
  }
  wire::Message reply;
  reply.set_assignment(message.assignment());
  *reply.mutable_map_segment() = segment;
  *reply.mutable_map_segment()->mutable_segment() = host.stream.make_acknowledgement();
  arrivals_.emplace(true_time + 10ms, std::pair(address, reply));
}

void AccessNodeTest::apply_map(ScriptedHost& host, const wire::GrantMap& map) {
  if (!host.maps.empty()) {
    const wire::GrantMap& previous = host.maps.back();
    EXPECT_GE(map.epoch(), previous.epoch() + (previous.complete() ? 1 : 0)) << "a version fell";
  }
  host.maps.push_back(map);
  for (const std::uint32_t user : map.removed_users()) host.grants.erase(to_id<UserId>(user));
  const auto grants = decode_grants(map.grants());
  for (const Grant& row : grants.value()) {
    if (const std::optional<Grant> grant = host.assembler.add_row(row))
      host.grants[row.user] = *grant;
  }
  for (const wire::GroupGrant& row : map.group_grants()) {
    const std::vector<UserId> users = decode_group(row.group()).value();
    Grant turn{.beam = static_cast<BeamIndex>(row.group().beam()),
               .ranges = {{static_cast<std::uint16_t>(row.first_unit()), 1}}};
    for (const UserId user : users) {
      turn.user = user;
      renewals_.emplace(map.epoch(), turn);
      ++turn.ranges[0].first_unit;
    }
  }
  if (!map.complete() || map.no_gateway()) return;
  for (const auto& [user, grant] : host.grants) renewals_.emplace(map.epoch(), grant);
}

NodeAddress AccessNodeTest::get_address(const ScriptedLeader& sender) const {
  return to_address(network.get_region(sender.region).replicas.at(sender.replica_rank));
}

void AccessNodeTest::send_fence(ScriptedLeader& sender, bool provisional) {
  wire::Message message;
  wire::Fence& fence = *message.mutable_fence();
  fence.set_region(to_index(sender.region));
  fence.set_term(sender.term);
  fence.set_session(sender.session);
  fence.set_provisional(provisional);
  fence.set_confirmed_incarnation(sender.incarnation);
  deliver_message(get_address(sender), message);
}

void AccessNodeTest::open_session(ScriptedLeader& sender) {
  sender = {sender.region, sender.term, sender.replica_rank, sender.session + 1,
            sender.incarnation};
  send_fence(sender);
  if (sender.rejections.empty()) return;
  sender.incarnation = std::exchange(sender.rejections, {}).back().incarnation();
  send_fence(sender);
}

wire::Message AccessNodeTest::make_plan(ScriptedLeader& sender,
                                        const std::vector<UserLease>& leases,
                                        const std::vector<int>& removed_users) {
  wire::Plan plan;
  for (const int user : removed_users) {
    plan.add_removed_users(user);
    sender.leases.erase(to_id<UserId>(user));
  }
  for (const UserLease& row : leases) {
    append_row(*plan.mutable_leases(), row);
    sender.leases[row.user] = row.lease;
  }
  for (const auto& [user, lease] : sender.leases) {
    plan.set_digest(plan.digest() + hash_lease({user, lease}));
  }
  wire::Message message;
  wire::SessionSegment& body = *message.mutable_session_segment();
  body.set_region(to_index(sender.region));
  body.set_term(sender.term);
  body.set_session(sender.session);
  body.set_incarnation(sender.incarnation);
  *body.mutable_segment() = sender.stream.make_acknowledgement();
  body.mutable_segment()->set_sequence(++sender.sent_sequence);
  body.mutable_segment()->set_payload(plan.SerializeAsString());
  return message;
}

void AccessNodeTest::send_plan(ScriptedLeader& sender, const std::vector<UserLease>& leases,
                               const std::vector<int>& removed_users) {
  deliver_message(get_address(sender), make_plan(sender, leases, removed_users));
}

AdmissionToken AccessNodeTest::make_token(UserId user) {
  return sign_token(token_key, {.user = user,
                                .sequence = 1,
                                .min_rate_bps = 1'000'000'000,
                                .admission_epoch = 5,
                                .expiry_epoch = 100'000});
}

wire::Message AccessNodeTest::make_claim_request(const Claim& claim,
                                                 const std::optional<AdmissionToken>& token) const {
  wire::Message message;
  wire::ClaimRequest& request = *message.mutable_claim_request();
  request.set_sent_us(true_time.count());
  append_row(*request.mutable_claims(), claim);
  if (token) append_row(*request.mutable_tokens(), *token);
  return message;
}

void AccessNodeTest::send_claim(const Claim& claim, const std::optional<AdmissionToken>& token) {
  deliver_message(to_address(network.get_terminal_host(claim.user)),
                  make_claim_request(claim, token));
}

const Grant& AccessNodeTest::get_grant(int user) {
  return hosts.at(user / network.users_per_host).grants.at(to_id<UserId>(user));
}

std::vector<ObservedMessage> AccessNodeTest::select_messages(wire::Message::BodyCase body) const {
  std::vector<ObservedMessage> selected = messages;
  std::erase_if(selected, [&](const auto& entry) { return entry.message.body_case() != body; });
  return selected;
}

}  // namespace skylease
