// A scripted outside host, which has the key and breaks the rules.
#include "terminal_host/outside_relay.hpp"

#include <set>

#include "core/outside_datagrams.hpp"
#include "terminal/group_fixture.hpp"
#include "terminal_transport/outside_channel.pb.h"

namespace skylease::terminal {
namespace {

constexpr std::uint16_t node_channel = 1;
constexpr EnrolmentKey key{1, 2, 3};

class OutsideRelayTest : public GroupFixture {
 protected:
  explicit OutsideRelayTest(std::uint8_t max_links = 1) {
    context.now = 10s;
    wire::Customer row;
    row.mutable_position();
    rows.store_row(row);
    radio.observation.crossing_epoch = 70;
    group.manage_admission(user);
    group.set_request_forwarder([](const ForwardedRequest&) {});
    group.assign_decision(RegionId{0}, {.user = user,
                                        .sequence = 2,
                                        .terms = {.min_rate_bps = 64'000, .max_links = max_links},
                                        .token = token});
    run_until(context.now + epoch_duration);
    start_relay(encode_stored_key(keys.hello_key));
  }

  void start_relay(const std::string& stored_key) {
    wire::HostEnrolment enrolment;
    enrolment.set_key(stored_key);
    relay.emplace(
        terminal_host::OutsideRelay::Environment{
            network, relay_context, to_address(TerminalHostId{0}), 0, rows, group, radio},
        enrolment);
    connect_program(/*id=*/77);
  }

  std::string seal_message(std::uint16_t channel, const std::string& payload) {
    return seal_datagram(keys, inbound_marker,
                         {program_id, relay_id, ++sequence, channel, payload});
  }

  void connect_program(std::uint64_t id) {
    program_id = id;
    relay_context.now = context.now;
    relay->handle_datagram(seal_message(hello_channel, ""));
    const OutsideDatagram answer =
        open_datagram(keys, outbound_marker,
                      relay_context.messages.back().payload.substr(sizeof(OutsideEndpoint)))
            .value();
    relay_id = answer.sender_id;
    wire::OutsideHello hello;
    hello.ParseFromString(answer.payload);
    keys.session_key = compute_session_key(key, hello.relay_public_key()).value_or(keys.hello_key);
    send_poll();
  }

  void send_poll(wire::OutsidePoll poll = {}) {
    MemoryContext calls([this] { return context.now; },
                        [this](const Envelope&, std::string_view payload) {
                          relay->handle_datagram(seal_message(call_channel, std::string(payload)));
                        });
    poll.set_runs_terminals(true);
    rpc::Endpoint(calls, outside_address).start_call({}, poll.SerializeAsString(), {});
  }

  /// Returns what reaches the access node.
  std::optional<wire::Message> relay_bytes(const std::string& bytes) {
    context.messages.clear();
    relay->handle_datagram(bytes);
    if (context.messages.empty()) return std::nullopt;
    wire::Message message;
    message.ParseFromString(context.messages.back().payload);
    return message;
  }

  std::optional<wire::Message> relay_message(const wire::Message& message) {
    return relay_bytes(seal_message(node_channel, message.SerializeAsString()));
  }

  wire::Message make_claim(const Claim& claim, Duration clock_error = {}) const {
    wire::Message message;
    message.mutable_claim_request()->set_sent_us((context.now + clock_error).count());
    append_row(*message.mutable_claim_request()->mutable_claims(), claim);
    AdmissionToken earlier_token = token;
    earlier_token.priority = max_priority;
    append_row(*message.mutable_claim_request()->mutable_tokens(), earlier_token);
    return message;
  }

  /// Sends `claims`, each to its node, and applies all that the relay sends to `floor_nodes`.
  void relay_claims(const std::vector<std::pair<int, Claim>>& claims) {
    relay_context.now = context.now;
    context.messages.clear();
    for (const auto& [node_index, each] : claims)
      relay->handle_datagram(seal_message(node_index, make_claim(each).SerializeAsString()));
    apply_sent_claims();
  }

  void apply_sent_claims() {
    for (const SentMessage& sent : std::exchange(context.messages, {})) {
      const DecodedMessage decoded = decode_message(sent);
      for (const Claim& each : decoded.claims) {
        if (each.is_release()) floor_nodes.erase(to_index(decoded.node));
        if (each.cap_units == 0) continue;
        floor_nodes.insert(to_index(decoded.node));
        granted_claims[to_index(decoded.node)] = each;
      }
    }
  }

  /// Sends maps that show `floor_nodes`, and runs the relay's timer.
  void run_epoch() {
    const Epoch epoch = get_last_mapped_epoch(context.now) + 1;
    for (int node_index = 0; node_index < node_count; ++node_index) {
      if (node_index == failed_node) continue;
      MapContent content;
      const auto granted = floor_nodes.contains(node_index)
                               ? std::optional(granted_claims[node_index])
                               : std::nullopt;
      if (std::exchange(mapped_claims[node_index], granted) != granted) {
        if (granted) content.grants = {make_claimed_grant(*granted)};
        if (!granted) content.removed_users = {user};
      }
      send_map(node_index, epoch, content);
    }
    run_until(get_epoch_start(epoch) + 1ms);
    relay_context.now = context.now;
    send_poll();
    relay->handle_timer();
    apply_sent_claims();
  }

  TerminalReport relay_report(const TerminalReport& report) {
    wire::UplinkBatch batch;
    batch.set_batch_id(context.now.count());
    append_row(*batch.mutable_reports(), report);
    wire::Message message;
    message.mutable_uplink()->set_batch(batch.SerializeAsString());
    batch.ParseFromString(relay_message(message).value().uplink().batch());
    return decode_rows<TerminalReport>(batch.reports()).value().at(0);
  }

  int count_floor_units() const {
    int unit_count = 0;
    for (const int node_index : floor_nodes)
      unit_count += granted_claims[node_index].floor.unit_count;
    return unit_count;
  }

  Claim make_part(int unit_count) const {
    Claim part = claim;
    part.floor.unit_count = unit_count;
    return part;
  }

  std::set<int> floor_nodes;  ///< Also those with a share or a first unit.
  std::array<Claim, node_count> granted_claims;
  std::array<std::optional<Claim>, node_count> mapped_claims;
  std::optional<int> failed_node;
  const AdmissionToken token{user, 2, 64'000, 5, 9000, 0, 42};
  const Claim claim{.user = user,
                    .kind = ClaimKind::minimum,
                    .floor = make_floor(64'000),
                    .cap_units = 100,
                    .weight = 8};
  customer::CustomerRows rows;
  /// Its datagrams have a header and a tag beyond `max_payload_bytes`.
  struct RelayContext : FakeContext {
    void send_message(const Envelope& envelope, std::string_view payload) override {
      messages.push_back({envelope, std::string(payload)});
    }
  } relay_context;
  std::optional<terminal_host::OutsideRelay> relay;
  ChannelKeys keys{compute_public_key(key)};
  std::uint64_t program_id = 0;
  std::uint64_t relay_id = 0;
  std::uint64_t sequence = 0;
};

TEST_F(OutsideRelayTest, ClaimGetsTheRankAndWeightThatTheClusterKnows) {
  const wire::ClaimRequest request = relay_message(make_claim(claim)).value().claim_request();
  const Claim relayed = decode_rows<Claim>(request.claims()).value().at(0);
  EXPECT_EQ(relayed.entry_epoch, 70);
  EXPECT_EQ(relayed.weight, 1);
  EXPECT_THAT(decode_rows<AdmissionToken>(request.tokens()).value(), testing::ElementsAre(token));
}

TEST_F(OutsideRelayTest, ClaimsOfOtherUsersAndAtDistantNodesAreRemoved) {
  Claim foreign = claim;
  foreign.user = other_user;
  EXPECT_TRUE(relay_message(make_claim(foreign)).value().claim_request().claims().empty());
  radio.candidates = {AccessNodeId{0}};
  EXPECT_TRUE(relay_message(make_claim(claim)).value().claim_request().claims().empty());
}

TEST_F(OutsideRelayTest, FloorsBeyondTheLinkLimitAreReleased) {
  int excess_epoch_count = 0;
  for (int count = 0; count < 200; ++count) {
    relay_claims({{0, claim}, {1, claim}, {2, claim}, {3, claim}});
    ASSERT_LE(floor_nodes.size(), 2) << count;
    run_epoch();
    excess_epoch_count += floor_nodes.size() > 1;
    ASSERT_TRUE(floor_nodes.contains(3)) << count;
  }
  EXPECT_LE(excess_epoch_count, 20 + 200 / 5);
}

TEST_F(OutsideRelayTest, SecondFloorThatTheProgramKeepsEndsAfterTwoSeconds) {
  relay_claims({{0, claim}});
  for (int count = 0; count < 50; ++count) run_epoch();
  relay_claims({{1, claim}});
  for (int count = 0; count < 15; ++count) run_epoch();
  EXPECT_THAT(floor_nodes, testing::ElementsAre(0, 1));
  for (int count = 0; count < 7; ++count) run_epoch();
  EXPECT_THAT(floor_nodes, testing::ElementsAre(1));
}

TEST_F(OutsideRelayTest, HandoversRefusedClaimsAndAFailedNodeCostNoWorkingFloor) {
  relay_claims({{0, claim}});
  run_epoch();
  failed_node = 0;
  int node_index = 1;
  relay_claims({{node_index, claim}});
  for (int handover = 0; handover < 10; ++handover) {
    for (int count = 0; count < 30; ++count) run_epoch();
    const int next_index = node_index == 1 ? 2 : 1;
    relay_claims({{3, claim}});
    floor_nodes.erase(3);  // The node has refused the claim.
    relay_claims({{next_index, claim}});
    for (int count = 0; count < 4; ++count) run_epoch();
    ASSERT_THAT(floor_nodes, testing::IsSupersetOf({1, 2})) << handover;
    relay_claims({{std::exchange(node_index, next_index), {.user = user}}});
  }
}

class OutsideRelayWithTwoLinksTest : public OutsideRelayTest {
 protected:
  OutsideRelayWithTwoLinksTest() : OutsideRelayTest(/*max_links=*/2) {}
};

TEST_F(OutsideRelayWithTwoLinksTest, SecondWholeFloorEnds) {
  relay_claims({{0, claim}, {1, claim}});
  for (int count = 0; count < 50; ++count) run_epoch();
  EXPECT_EQ(floor_nodes.size(), 1);
}

TEST_F(OutsideRelayWithTwoLinksTest, RepeatedPartsExceedTheMinimumOnlyWithinTheBudget) {
  const Claim part = make_part(claim.floor.unit_count - 1);
  int excess_epoch_count = 0;
  for (int count = 0; count < 200; ++count) {
    relay_claims({{0, part}, {1, part}, {2, part}, {3, part}});
    ASSERT_LE(count_floor_units(), 2 * claim.floor.unit_count + 3) << count;
    run_epoch();
    excess_epoch_count += count_floor_units() > claim.floor.unit_count;
  }
  EXPECT_LE(excess_epoch_count, 20 + 200 / 5);
}

TEST_F(OutsideRelayWithTwoLinksTest, LastingPartsShrinkToTheMinimum) {
  const Claim part = make_part(claim.floor.unit_count - 1);
  relay_claims({{0, part}, {1, part}});
  for (int count = 0; count < 50; ++count) run_epoch();
  EXPECT_EQ(count_floor_units(), claim.floor.unit_count);
}

TEST_F(OutsideRelayWithTwoLinksTest, SplitMinimumAndItsHandoversLoseNoUnit) {
  const Claim first = make_part(claim.floor.unit_count / 2);
  const Claim second = make_part(claim.floor.unit_count - first.floor.unit_count);
  int node_index = 0;
  relay_claims({{0, first}, {1, second}});
  for (int handover = 0; handover < 10; ++handover) {
    for (int count = 0; count < 30; ++count) run_epoch();
    ASSERT_EQ(count_floor_units(), claim.floor.unit_count) << handover;
    const int next_index = 2 - node_index;
    relay_claims({{next_index, first}, {next_index + 1, second}});
    for (int count = 0; count < 4; ++count) run_epoch();
    ASSERT_EQ(count_floor_units(), 2 * claim.floor.unit_count) << handover;
    relay_claims({{node_index, {.user = user}}, {node_index + 1, {.user = user}}});
    node_index = next_index;
  }
}

TEST_F(OutsideRelayWithTwoLinksTest, FailingFloorIsReplacedWithoutBudget) {
  for (int count = 0; count < 100; ++count) {
    relay_claims({{0, claim}, {1, claim}});
    run_epoch();
  }
  radio.cqis = {granted_cqi - 1, granted_cqi - 1, 10, 10};
  relay_claims({{2, claim}});
  for (int count = 0; count < 30; ++count) {
    run_epoch();
    ASSERT_TRUE(floor_nodes.contains(2)) << count;
    ASSERT_EQ(granted_claims[2].floor, claim.floor) << count;
  }
}

TEST_F(OutsideRelayTest, SharesAndFirstUnitsThatTheProgramKeepsEndBeyondTheLinkLimit) {
  const Claim first_unit{
      .user = user, .kind = ClaimKind::first_unit, .floor = {0, granted_cqi, 1}, .cap_units = 1};
  const Claim share{
      .user = user, .kind = ClaimKind::share, .floor = {0, granted_cqi}, .cap_units = 100};
  relay_claims({{0, claim}});
  for (const Claim& extra : {first_unit, share}) {
    for (int count = 0; count < 100; ++count) run_epoch();
    relay_claims({{1, extra}});
    ASSERT_THAT(floor_nodes, testing::ElementsAre(0, 1));
    for (int count = 0; count < 25; ++count) run_epoch();
    EXPECT_THAT(floor_nodes, testing::ElementsAre(0));
  }
}

TEST_F(OutsideRelayTest, ClaimGetsOnlyTheUnitsThatTheModelledChannelNeeds) {
  Claim wasteful = claim;
  wasteful.floor = make_floor(64'000, /*cqi=*/1);
  wasteful.cap_units = wasteful.floor.unit_count;
  radio.cqis = {10, 3, 0, 10};
  relay_claims({{0, wasteful}, {1, wasteful}, {2, wasteful}});
  EXPECT_THAT(floor_nodes, testing::ElementsAre(0, 1));
  EXPECT_EQ(granted_claims[0].floor, make_floor(64'000, /*cqi=*/8));
  EXPECT_EQ(granted_claims[1].floor, wasteful.floor);
}

TEST_F(OutsideRelayTest, MaximumRateLimitsTheStatedDemandAndTheCapOfAClaim) {
  group.assign_decision(RegionId{0}, {.user = user,
                                      .sequence = 3,
                                      .terms = {.min_rate_bps = 64'000, .max_rate_bps = 128'000},
                                      .token = token});
  Claim unlimited = claim;
  unlimited.cap_units = units_per_beam;
  relay_claims({{0, unlimited}});
  EXPECT_EQ(granted_claims[0].cap_units, make_floor(128'000).unit_count);
  EXPECT_EQ(relay_report({.user = user, .demand_bps = UINT32_MAX}).demand_bps, 128'000);
}

TEST_F(OutsideRelayTest, StatedDemandOutlastsARowThatKeepsItsDemand) {
  relay_report({.user = user, .demand_bps = 2'000'000});
  const auto apply_row = [this](std::uint32_t demand_bps) {
    wire::Customer row = rows.find_row(user).value();
    row.set_demand_bps(demand_bps);
    rows.store_row(row);
    group.set_demand(user, demand_bps);
    relay->mark_changed(user);
    return group.get_demand(user).downlink_bps;
  };
  EXPECT_EQ(apply_row(0), 2'000'000);
  EXPECT_EQ(apply_row(100'000), 100'000);
}

TEST_F(OutsideRelayTest, ReportOfAnUplinkMinimumIsNoDownlinkDemand) {
  ServiceTerms terms;
  terms.set_rates({.min_uplink_bps = 100'000}, /*uplink_ratio=*/2);
  group.assign_decision(RegionId{0}, {.user = user, .sequence = 3, .terms = terms, .token = token});
  relay_report({.user = user, .demand_bps = 1'000'000});
  relay_report({.user = user, .demand_bps = terms.min_rate_bps});
  EXPECT_EQ(group.get_demand(user).downlink_bps, 0);
  wire::OutsidePoll poll;
  wire::OutsideDemand& demand = *poll.add_demands();
  demand.set_user(to_index(user));
  demand.set_downlink_bps(terms.min_rate_bps);
  poll.add_demands()->set_user(UINT32_MAX);
  send_poll(poll);
  relay_report({.user = user, .demand_bps = terms.min_rate_bps});
  EXPECT_EQ(group.get_demand(user).downlink_bps, terms.min_rate_bps);
}

TEST_F(OutsideRelayTest, ProgramThatReturnsGetsNewMapSessions) {
  relay_claims({{1, claim}});
  run_epoch();
  relay_context.now = context.now + 1s;
  relay->handle_timer();
  context.messages.clear();
  send_poll();
  EXPECT_TRUE(std::ranges::any_of(context.messages, [](const SentMessage& sent) {
    wire::Message message;
    return message.ParseFromString(sent.payload) && message.map_segment().restart_session() &&
           sent.envelope.destination == to_address(AccessNodeId{1});
  }));
}

TEST_F(OutsideRelayTest, BestEffortClaimsKeepTheLinkLimit) {
  const Claim share{
      .user = user, .kind = ClaimKind::share, .floor = {.cqi = claim.floor.cqi}, .cap_units = 100};
  std::set<AccessNodeId> share_nodes;
  for (int count = 0; count < 50; ++count) {
    context.messages.clear();
    for (int node_index = 0; node_index < node_count; ++node_index)
      relay->handle_datagram(seal_message(node_index, make_claim(share).SerializeAsString()));
    for (const SentMessage& sent : context.messages) {
      const DecodedMessage decoded = decode_message(sent);
      for (const Claim& each : decoded.claims) {
        if (each.is_release()) share_nodes.erase(decoded.node);
        if (each.is_share()) share_nodes.insert(decoded.node);
      }
    }
    run_epoch();
  }
  ASSERT_FALSE(share_nodes.empty());
  // A handover may use twice `max_links`.
  EXPECT_LE(share_nodes.size(), 2);
}

TEST_F(OutsideRelayTest, ClockOfTheProgramReachesNoAccessNode) {
  EXPECT_FALSE(relay_message(make_claim(claim, 50ms)));
  EXPECT_FALSE(relay_message(make_claim(claim, -200ms)));
  wire::Message message;
  message.mutable_time_response()->set_time_us(1);
  EXPECT_FALSE(relay_message(message));
  message.mutable_map_segment()->set_delay_ms(90);
  message.set_assignment(1000);
  const wire::Message relayed = relay_message(message).value();
  EXPECT_EQ(relayed.map_segment().delay_ms(), 0);
  EXPECT_EQ(relayed.assignment(), 0);
}

TEST_F(OutsideRelayTest, UplinkLosesItsRequestsAndGetsTheKnownPosition) {
  wire::UplinkBatch batch;
  batch.set_batch_id(context.now.count());
  append_row(*batch.mutable_reports(),
             TerminalReport{.user = user, .tile = TileId{9}, .lat_deg = 50});
  append_row(*batch.mutable_reports(), TerminalReport{.user = other_user});
  append_row(*batch.mutable_requests(), AdmissionRequest{{.user = user}, 9});
  wire::Message message;
  message.mutable_uplink()->set_batch(batch.SerializeAsString());
  ASSERT_TRUE(batch.ParseFromString(relay_message(message).value().uplink().batch()));
  EXPECT_TRUE(batch.requests().empty());
  const std::vector<TerminalReport> relayed = decode_rows<TerminalReport>(batch.reports()).value();
  ASSERT_EQ(relayed.size(), 1);
  EXPECT_EQ(relayed[0].tile, TileId{0});
  EXPECT_NEAR(relayed[0].lat_deg, 0, 1e-3);

  batch.set_batch_id(Time(1h).count());
  message.mutable_uplink()->set_batch(batch.SerializeAsString());
  EXPECT_FALSE(relay_message(message));
}

TEST_F(OutsideRelayTest, StatedLossIsAtMostTheModelledOne) {
  radio.observation.satellite_loss_db = 4;
  const TerminalReport relayed = relay_report({.user = user,
                                               .satellite_loss_db = 10,
                                               .cell_loss_db = 10,
                                               .uplink_loss = UplinkLoss::from_db(10)});
  EXPECT_EQ(relayed.satellite_loss_db, radio.observation.satellite_loss_db);
  EXPECT_EQ(relayed.cell_loss_db, 0);
  EXPECT_EQ(relayed.uplink_loss.to_db(), 0);
}

TEST_F(OutsideRelayTest, BestEffortMayStateAMarginOfFourDecibels) {
  group.assign_decision(RegionId{0}, {.user = user, .sequence = 3});
  EXPECT_EQ(relay_report({.user = user, .satellite_loss_db = 3}).satellite_loss_db, 3);
  EXPECT_EQ(relay_report({.user = user, .satellite_loss_db = 10}).satellite_loss_db, 4);
}

TEST_F(OutsideRelayTest, ChangedAndReplayedDatagramsAreRejected) {
  const std::string bytes = seal_message(node_channel, make_claim(claim).SerializeAsString());
  for (std::size_t index = 0; index < bytes.size(); ++index) {
    std::string changed = bytes;
    changed[index] ^= 1;
    EXPECT_FALSE(relay_bytes(changed) || relay_bytes(bytes.substr(0, index))) << index;
  }
  EXPECT_TRUE(relay_bytes(bytes));
  EXPECT_FALSE(relay_bytes(bytes));

  const std::string unsent = seal_message(node_channel, make_claim(claim).SerializeAsString());
  sequence = 0;
  connect_program(/*id=*/78);
  EXPECT_FALSE(relay_bytes(unsent));
  EXPECT_TRUE(relay_message(make_claim(claim)));
}

TEST_F(OutsideRelayTest, StoredKeyRunsNoTerminal) {
  EXPECT_TRUE(relay_message(make_claim(claim)));
  keys.session_key = keys.hello_key;
  EXPECT_FALSE(relay_message(make_claim(claim)));
}

TEST_F(OutsideRelayTest, EnrolmentWithASharedKeyStillConnects) {
  keys = {key, key};
  start_relay({key.begin(), key.end()});
  EXPECT_EQ(keys.session_key, key);
  EXPECT_TRUE(relay_message(make_claim(claim)));
}

TEST_F(OutsideRelayTest, OwnTerminalsTransmitOnlyWhileTheProgramIsSilent) {
  const auto count_messages = [this] {
    context.messages.clear();
    run_node_until(group, context, context.now + 2s);
    return context.messages.size();
  };
  EXPECT_EQ(count_messages(), 0);
  relay_context.now = context.now;
  relay->handle_timer();
  EXPECT_GT(count_messages(), 0);
  EXPECT_FALSE(relay_message(make_claim(claim)));
}

}  // namespace
}  // namespace skylease::terminal
