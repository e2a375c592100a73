#include "access_node/node_fixture.hpp"

namespace skylease {
namespace {

using AnnouncerTest = AccessNodeTest;

TEST_F(AnnouncerTest, SendsEachHostItsOwnLinksShortlyBeforeEveryEpoch) {
  open_session(leader);
  send_plan(leader, {make_lease(0, 0, 10), make_lease(5000, 0, 20)});
  run_for(1s);
  for (const auto& [index, host] : hosts) {
    EXPECT_EQ(host.grants.size(), 1);
    EXPECT_EQ(host.maps.back().epoch(), 10);
    EXPECT_EQ(host.maps.back().grants_size(), 0);
  }
  const std::vector<ObservedMessage> maps = select_messages(wire::Message::kMapSegment);
  EXPECT_EQ(maps.size(), 20);
  for (const ObservedMessage& map : maps) {
    EXPECT_GE(map.time % epoch_duration, 55ms);
    EXPECT_LE(map.time % epoch_duration, 70ms);
  }
}

TEST_F(AnnouncerTest, SendsBeaconsOnlyWithManyLinksAndMarksTheLastOne) {
  open_session(leader);
  std::vector<UserLease> leases;
  for (int user = 1; user < Tunables().beacon_link_count; ++user) {
    leases.push_back(make_lease(user, 0, 0));
  }
  send_plan(leader, leases);
  run_for(500ms);
  EXPECT_THAT(select_messages(wire::Message::kBeacon), testing::IsEmpty());
  send_plan(leader, {make_lease(0, 0, 0)});
  run_for(500ms);
  send_plan(leader, {}, {0});
  run_for(500ms);
  const std::vector<ObservedMessage> beacons = select_messages(wire::Message::kBeacon);
  EXPECT_EQ(beacons.size(), 6);
  for (const ObservedMessage& beacon : beacons) {
    EXPECT_EQ(beacon.time % epoch_duration, 15ms);
    EXPECT_EQ(beacon.message.beacon().last(), &beacon == &beacons.back());
  }
}

TEST_F(AnnouncerTest, RestartsASessionWithTheFullState) {
  open_session(leader);
  for (int user = 0; user < 600; ++user) send_plan(leader, {make_lease(user, 0, 10)});
  run_for(300ms);
  wire::Message request;
  request.mutable_map_segment()->set_incarnation(hosts[0].incarnation);
  request.mutable_map_segment()->set_session(hosts[0].session);
  request.mutable_map_segment()->set_restart_session(true);
  for (int copy = 0; copy < 2; ++copy) {
    deliver_message({Role::terminal_host, 0}, request);
    run_for(100ms);
  }
  EXPECT_EQ(hosts[0].session, 4);
  EXPECT_EQ(hosts[0].grants.size(), 600);
  for (const wire::GrantMap& part : hosts[0].maps) EXPECT_EQ(part.terms_size(), 1);
}

TEST_F(AnnouncerTest, SendsAFloorOfHundredsOfRangesInSeveralParts) {
  constexpr int large_user = 0;
  constexpr int small_count = 1980;
  open_session(leader);
  for (int user = 1; user <= small_count; ++user) send_claim(make_claim(user, 5, 5));
  run_for(100ms);
  for (int user = 1; user <= small_count; user += 2) send_claim(make_release(user));
  run_for(500ms);
  hosts[0].maps.clear();
  send_claim(make_claim(large_user, 5000, 5000));
  run_for(100ms);
  EXPECT_EQ(get_units(large_user), 5000);
  EXPECT_GT(get_grant(large_user).ranges.size(), 900);
  EXPECT_GT(hosts[0].maps.size(), 2);
  for (const ObservedMessage& sent : messages)
    ASSERT_LE(sent.message.ByteSizeLong(), max_payload_bytes);
}

TEST_F(AnnouncerTest, RepeatsALostMapWhenTheHostReportsItOverdue) {
  open_session(leader);
  send_plan(leader, {make_lease(0, 0, 10)});
  run_for(300ms);
  radio_loss = 1;
  run_for(100ms);
  radio_loss = 0;
  wire::Message request;
  request.mutable_map_segment()->set_incarnation(hosts[0].incarnation);
  request.mutable_map_segment()->set_session(hosts[0].session);
  request.mutable_map_segment()->set_map_overdue(true);
  deliver_message({Role::terminal_host, 0}, request);
  run_for(20ms);
  EXPECT_EQ(hosts[0].maps.back().epoch(), 4);
}

TEST_F(AnnouncerTest, DiscardsTheBacklogOfASilentHost) {
  open_session(leader);
  send_plan(leader, {make_lease(0, 0, 10)});
  radio_loss = 1;
  run_for(10s);
  radio_loss = 0;
  run_for(300ms);
  EXPECT_EQ(get_units(0), 10);
  EXPECT_LE(hosts[0].maps.size(), 25);
}

TEST_F(AnnouncerTest, MergesTheChangesForASilentHostAndKeepsItsSession) {
  open_session(leader);
  send_plan(leader, {make_lease(0, 0, 10), make_lease(1, 0, 10), make_lease(2, 0, 10)});
  run_for(300ms);
  const Epoch session = hosts[0].session;
  radio_loss = 1;
  run_for(2s);
  send_plan(leader, {}, {1});
  for (int index = 0; index < 30; ++index) {
    send_plan(leader, {make_lease(0, 0, index % 2 == 0 ? 20 : 40)});
    run_for(100ms);
  }
  radio_loss = 0;
  run_for(400ms);
  EXPECT_EQ(hosts[0].session, session);
  EXPECT_EQ(get_units(0), 40);
  EXPECT_EQ(hosts[0].grants.size(), 2);
  EXPECT_EQ(get_metric("announced_grants_total"), 4);
}

TEST_F(AnnouncerTest, SkipsTheEpochsOfAPause) {
  open_session(leader);
  send_plan(leader, {make_lease(0, 0, 10)});
  run_for(200ms);
  true_time += 5s;
  run_for(1s);
  EXPECT_EQ(hosts[0].maps.at(2).epoch(), 52);
  EXPECT_EQ(get_metric("no_gateway_maps_total"), 0);
}

TEST_F(AnnouncerTest, AnnouncesEarlierOnlyWhileStallsRecur) {
  const auto get_last_lead = [&] {
    return get_epoch_start(hosts[0].maps.back().epoch()) - Time{hosts[0].maps.back().sent_us()};
  };
  open_session(leader);
  send_plan(leader, {make_lease(0, 0, 10)});
  run_for(1s);
  true_time += 150ms;
  run_for(850ms);
  EXPECT_LE(get_last_lead(), 45ms);
  true_time += 150ms;
  run_for(850ms);
  EXPECT_GT(get_last_lead(), 100ms);
  run_for(6s);
  EXPECT_LE(get_last_lead(), 45ms);
}

// The fixture also requires ascending epochs.
TEST_F(AnnouncerTest, AnnouncesEachEpochOnceWhileItsAdvanceChanges) {
  open_session(leader);
  for (int step = 0; step < 3000; ++step) {
    send_plan(leader, {make_lease(step % 7, 0, 1 + step)});
    if (step % 100 < 5) true_time += 120ms;
    run_for(100ms);
  }
  EXPECT_GT(hosts[0].maps.size(), 3000);
}

// The fixture audits every renewal that a host applies.
TEST_F(AnnouncerTest, NoUnitHasTwoUsersUnderRandomPlansLossesAndRestarts) {
  radio_loss = 0.3;
  open_session(leader);
  open_session(neighbour);
  for (int step = 0; step < 20'000; ++step) {
    ScriptedLeader& sender = random.draw_bernoulli(0.5) ? leader : neighbour;
    const int user = 4980 + random.draw_index(40);
    const int cap_units = random.draw_index(3000);
    const int floor_units = random.draw_bernoulli(0.4) ? random.draw_index(cap_units + 1) : 0;
    UserLease row = make_lease(user, floor_units, cap_units, random.draw_index(2));
    row.lease.tentative = random.draw_bernoulli(0.1);
    if (random.draw_bernoulli(0.002)) {
      restart_node(from_seconds(random.draw_uniform(-1, 1)));
      open_session(leader);
      open_session(neighbour);
    } else if (random.draw_bernoulli(0.01) && sender.leases_complete) {
      ++sender.term;
      open_session(sender);
    } else if (random.draw_bernoulli(0.2)) {
      Claim claim = make_claim(user, floor_units, cap_units, row.lease.beam);
      if (random.draw_bernoulli(0.5)) claim.preemption_delay_epochs = random.draw_index(4);
      send_claim(random.draw_bernoulli(0.2) ? make_release(user) : claim);
    } else if (random.draw_bernoulli(0.3)) {
      send_plan(sender, {}, {user});
    } else {
      send_plan(sender, {row});
    }
    ASSERT_THAT(sender.rejections, testing::IsEmpty());
    run_for(20ms);
  }
  EXPECT_GT(hosts[0].maps.size(), 3000);
}

}  // namespace
}  // namespace skylease
