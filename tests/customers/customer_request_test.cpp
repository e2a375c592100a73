#include "customers/customer_cluster.hpp"

namespace skylease {
namespace {

using CustomerRequestTest = CustomerClusterTest;

TEST_F(CustomerRequestTest, RequestWithAMoveIsDecidedAtTheNewPosition) {
  for (Duration offset = 0ms; offset < epoch_duration; offset += 10ms) {
    const std::uint32_t user = create_terminal(west);
    run_for(get_epoch_start(get_epoch(cluster.get_time()) + 2) + offset - cluster.get_time());
    change_terminal(user, {make_move(east), make_request()});
    run_for(2s);
    EXPECT_EQ(find_entry(get_region(west), user), nullptr);
    ASSERT_THAT(list_serving_regions(user), testing::ElementsAre(get_region(east)));
    EXPECT_EQ(find_entry(get_region(east), user)->tile, get_tile(to_position(east)));
  }
}

TEST_F(CustomerRequestTest, MovesInEveryEpochDoNotStarveAFirstRequest) {
  for (Duration offset = 0ms; offset < 12ms; offset += 3ms) {
    const std::uint32_t user = create_terminal(west);
    change_terminal(user, {make_move({0, 1e-5}), make_request()});
    for (int step = 2; step < 22; ++step) {
      run_for(get_epoch_start(get_epoch(cluster.get_time()) + 1) - 1ms - cluster.get_time());
      // Requests that follow another one wait for the next uplink instant.
      cluster.call_node(customer_host, [this] {
        dynamic_cast<TerminalHost&>(get_node(customer_host)).repeat_requests(2);
      });
      run_for(1ms + offset);
      change_terminal(user, {make_move({0, step * 1e-5})});
    }
    EXPECT_EQ(get_terminal(user).state(), "admitted") << offset / 1ms << " ms";
  }
}

TEST_F(CustomerRequestTest, CellAdmitsStationaryCustomers) {
  const std::uint32_t created = admit_terminal(cell);
  const std::uint32_t moved = admit_terminal(west);
  change_terminal(moved, {make_move(east), make_release()});
  change_terminal(moved, {make_move(cell), make_request()});
  run_for(3s);
  EXPECT_EQ(get_terminal(moved).state(), "admitted");
  change_terminal(created, {make_move(get_region(cell) == get_region(west) ? east : west)});
  run_for(3s);
  EXPECT_THAT(list_serving_regions(created), testing::ElementsAre(testing::Ne(get_region(cell))));
}

TEST_F(CustomerRequestTest, RepeatOfARefusedRequestIsDecidedAgain) {
  const wire::TerminalChange request = make_request(3'000'000'000);
  const std::uint32_t user = create_terminal(west, {request});
  run_for(1s);
  ASSERT_EQ(get_terminal(user).state(), "refused");
  EXPECT_EQ(change_terminal(user, {request}).state(), "requesting");
  run_for(1s);
  EXPECT_EQ(find_entry(get_region(west), user)->sequence, 2);
}

TEST_F(CustomerRequestTest, ChangesAndRequestsAfterAReleaseTimeOutWithoutAQuorum) {
  const std::uint32_t changed = admit_terminal(west);
  const std::uint32_t released = admit_terminal(west);
  const auto command_followers = [&](Operation operation) {
    for (const NodeAddress replica : list_replicas(get_region(west)) | std::views::drop(1))
      cluster.execute_command({operation, replica});
  };
  command_followers(Operation::kill);
  change_terminal(changed, {make_request(200'000)});
  change_terminal(released, {make_release(), make_request(200'000)});
  run_for(3s);
  const std::uint32_t timeout = to_index(AdmissionReason::commit_timeout);
  EXPECT_EQ(get_terminal(changed).change_refusal(), timeout);
  EXPECT_TRUE(get_terminal(changed).is_changing());
  EXPECT_EQ(get_terminal(released).state(), "refused");
  EXPECT_EQ(get_terminal(released).reason(), timeout);
  EXPECT_EQ(change_terminal(changed, {make_request(200'000)}).change_refusal(), 0);

  command_followers(Operation::restart);
  run_for(6s);
  for (const std::uint32_t user : {changed, released}) {
    const wire::UserSnapshot snapshot = get_terminal(user);
    EXPECT_EQ(snapshot.state(), "admitted");
    EXPECT_EQ(snapshot.terms().min_rate_bps(), 200'000);
    EXPECT_NE(snapshot.reason(), timeout);
    EXPECT_EQ(snapshot.change_refusal(), 0);
  }
}

TEST_F(CustomerRequestTest, CommitsOfMovesOnSlowDisksDoNotStarveAChange) {
  std::vector<std::uint32_t> users(10);
  for (std::uint32_t& user : users) user = create_terminal(west, {make_request()});
  run_for(2s);
  FaultCommand command{Operation::control};
  command.control.mutable_set_conditions()->set_sync_us(Duration(400ms).count());
  for (const NodeAddress replica : list_replicas(get_region(west))) {
    command.node = replica;
    cluster.execute_command(command);
  }
  for (int step = 1; step <= 20; ++step) {
    for (const std::uint32_t user : users) {
      change_terminal(user, {make_move({0, -0.4 * step})});
      if (step == 5) change_terminal(user, {make_request(200'000)});
    }
    run_for(270ms);
  }
  for (const std::uint32_t user : users)
    EXPECT_EQ(get_terminal(user).terms().min_rate_bps(), 200'000);
}

TEST_F(CustomerRequestTest, RequestsThatReplaceEachOtherBecomeOverdue) {
  const std::uint32_t user = create_terminal(west);
  for (const NodeAddress replica : list_replicas(get_region(west))) {
    if (get_node(replica).get_metrics().at("leader") == 0)
      cluster.execute_command({Operation::pause, replica});
  }
  const Time deadline = cluster.get_time() + 5s;
  for (std::uint32_t rate_bps = 1000;
       cluster.get_time() < deadline && get_terminal(user).state() != "refused"; ++rate_bps) {
    change_terminal(user, {make_request(rate_bps)});
    run_for(1s);
  }
  EXPECT_EQ(get_terminal(user).reason(), to_index(AdmissionReason::commit_timeout));
}

TEST_F(CustomerRequestTest, MoveThatIsReplacedWithinItsEpochSuspendsNothing) {
  const std::uint32_t user = admit_terminal(west);
  const Epoch epoch = get_epoch(cluster.get_time()) + 1;
  run_for(get_epoch_start(epoch) + 10ms - cluster.get_time());
  // A satellite that covers both positions would take over the minimum, and hide the prediction.
  change_terminal(user, {make_move(uncovered)});
  ASSERT_LT(cluster.get_time(), get_epoch_start(epoch) + 85ms);
  run_for(get_epoch_start(epoch) + 85ms - cluster.get_time());
  change_terminal(user, {make_move(west)});
  run_for(1s);
  EXPECT_EQ(get_node(customer_host).get_metrics().at("suspensions_total"), 0);
}

class CustomerEventTest : public CustomerClusterTest {
 protected:
  /// Reads the changes since the previous call into `last_event`, as `/v1/events` does.
  void read_events(const std::string& fleet = "") {
    wire::HostQuery query;
    query.set_user(deployment.network.get_first_user(customer_host.index));
    query.mutable_list_terminals()->set_max_count(10);
    query.mutable_list_terminals()->set_fleet(fleet);
    query.mutable_list_terminals()->set_changed_after(change_number);
    wire::HostAnswer answer;
    dynamic_cast<TerminalHost&>(get_node(customer_host)).handle_query(query, [&](auto result) {
      answer = std::move(result);
    });
    ASSERT_TRUE(answer.has_page());
    change_number = answer.page().change_number();
    if (!answer.snapshots().empty()) last_event = answer.snapshots(0);
  }

  std::int64_t change_number = 0;
  wire::UserSnapshot last_event;
};

TEST_F(CustomerEventTest, LastEventFollowsSuspensionAndResumption) {
  const std::uint32_t user = admit_terminal(west);
  change_terminal(user, {make_move({0, -100})});
  for (int step = 0; step < 3000; ++step) {
    run_for(1ms);
    const std::string state = get_terminal(user).state();
    read_events();
    ASSERT_EQ(last_event.state(), state);
  }
  EXPECT_GT(get_node(customer_host).get_metrics().at("suspensions_total"), 0);
}

TEST_F(CustomerEventTest, DepartureFromAFleetIsListedAfterARestart) {
  wire::TerminalChange command;
  command.set_fleet("north");
  const std::uint32_t user = create_terminal(west, {command});
  read_events("north");
  command.set_fleet("south");
  change_terminal(user, {command});
  restart_nodes({customer_host});
  run_for(1s);  // Until the host has a read lease.
  read_events("north");
  EXPECT_EQ(last_event.fleet(), "south");
}

TEST_F(CustomerEventTest, OtherFleetsDoNotCountAgainstTheWorkOfAPage) {
  wire::TerminalChange command;
  command.set_fleet("north");
  const std::uint32_t first_user = create_terminal(west);
  for (int batch = 0; batch < 10; ++batch) create_terminals(500, west);
  const std::uint32_t last_user = create_terminal(west, {command});
  const auto list_first_page = [&] {
    change_number = 0;
    last_event.Clear();
    read_events("north");
    return last_event.user();
  };
  run_for(1s);
  list_first_page();
  EXPECT_EQ(list_first_page(), last_user);
  change_terminal(first_user, {command});
  EXPECT_EQ(list_first_page(), first_user);
}

}  // namespace
}  // namespace skylease
