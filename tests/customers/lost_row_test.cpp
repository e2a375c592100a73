// Customers whose rows `recover --registry` or `restore` has made the registry lose.
#include "customers/customer_cluster.hpp"

namespace skylease {
namespace {

using testing::ElementsAre;
using wire::HostAnswer;

class LostRowTest : public CustomerClusterTest {
 protected:
  registry::RegistryNode& get_replica(NodeAddress member) {
    return dynamic_cast<registry::RegistryNode&>(get_node(member));
  }

  /// Restores `backup`, and raises the term as both commands do.
  void roll_back_nodes(const std::map<NodeAddress, DiskImage>& backup) {
    restore_nodes(backup);
    for (const NodeAddress member : list_nodes(Role::registry)) {
      cluster.call_node(member,
                        [&] { get_replica(member).raise_term(cluster.get_time().count()); });
    }
  }

  double count_users_without_row() {
    double count = 0;
    for (const NodeAddress member : list_nodes(Role::registry))
      count += get_replica(member).get_metrics().at("users_without_row");
    return count;
  }

  void expect_deletion_to_end_service(std::uint32_t user) {
    EXPECT_THAT(list_serving_regions(user), ElementsAre(get_region(west)));
    change_terminal(user, {make_deletion()});
    run_for(4s);
    EXPECT_THAT(list_serving_regions(user), testing::IsEmpty());
    EXPECT_THAT(get_terminal(user).links(), testing::IsEmpty());
  }
};

TEST_F(LostRowTest, ImportedCustomerKeepsItsNameAndMinimumAndCanBeChanged) {
  const auto backup = back_up_nodes(list_nodes(Role::registry));
  const std::uint32_t user = admit_terminal(west);
  change_terminal(user, {make_naming("ferry")});
  roll_back_nodes(backup);
  // Each of these arrives before the import.
  EXPECT_EQ(try_change(0, {make_creation(west), make_naming("ferry")}).error(),
            HostAnswer::CONFLICT);
  EXPECT_EQ(try_change(user, {make_request(50'000)}).error(), HostAnswer::NONE);
  run_for(5s);
  const wire::UserSnapshot snapshot = read_terminal(user).snapshots(0);
  EXPECT_FALSE(snapshot.is_stale());
  EXPECT_EQ(snapshot.name(), "ferry");
  EXPECT_EQ(snapshot.state(), "admitted");
  EXPECT_EQ(snapshot.terms().min_rate_bps(), 50'000);
  EXPECT_TRUE(std::ranges::any_of(snapshot.links(), &wire::LinkSnapshot::unit_counts_size));
  EXPECT_EQ(count_users_without_row(), 0);
  EXPECT_GT(create_terminal(west), user);
  expect_deletion_to_end_service(user);
}

TEST_F(LostRowTest, RestoredOwnerOfANameKeepsIt) {
  const std::uint32_t owner = create_terminal(west, {make_naming("ferry")});
  const auto backup = back_up_nodes(list_nodes(Role::registry));
  change_terminal(owner, {make_naming("tug")});
  const std::uint32_t user = create_terminal(west, {make_naming("ferry")});
  roll_back_nodes(backup);
  run_for(5s);
  EXPECT_EQ(read_terminal(owner).snapshots(0).name(), "ferry");
  EXPECT_EQ(change_terminal(user, {make_request()}).name(), "");
}

TEST_F(LostRowTest, RowsOfManyPollsAreImportedAcrossARestartOfTheirHost) {
  create_terminals(3000, uncovered);
  const auto backup = back_up_nodes(list_nodes(Role::registry));
  const std::vector<std::uint32_t> users = create_terminals(6000, uncovered);
  roll_back_nodes(backup);
  const auto count_customers = [this] {
    return get_replica(list_nodes(Role::registry).front()).get_metrics().at("customers");
  };
  for (const Time end = cluster.get_time() + 5s; count_customers() <= 3000;) {
    ASSERT_LT(cluster.get_time(), end);
    run_for(1ms);
  }
  ASSERT_LT(count_customers(), 9000);
  restart_nodes({customer_host});
  run_for(5s);
  EXPECT_EQ(count_customers(), 9000);
  EXPECT_FALSE(read_terminal(users.back()).is_stale());
}

TEST_F(LostRowTest, LostEnrolmentIsImportedAndItsHostIsNotIssuedAgain) {
  const auto backup = back_up_nodes(list_nodes(Role::registry));
  wire::TerminalChange enrolment = make_creation(west);
  enrolment.set_deletes_terminal(true);
  enrolment.mutable_enrolment()->set_key(std::string(33, 'k'));
  change_terminal(0, {enrolment});
  roll_back_nodes(backup);
  EXPECT_EQ(try_change(0, {enrolment}).error(), HostAnswer::CONFLICT);
  EXPECT_EQ(try_change(0, {make_creation(west)}).error(), HostAnswer::CONFLICT);
  wire::TerminalChange creation = make_creation(west);
  creation.mutable_creation()->set_is_outside(true);
  EXPECT_EQ(try_change(0, {creation}).error(), HostAnswer::NONE);
}

TEST_F(LostRowTest, UserThatOnlyALedgerHasIsListedAndCanBeDeleted) {
  std::vector<NodeAddress> nodes = list_nodes(Role::registry);
  nodes.push_back(customer_host);
  const auto backup = back_up_nodes(nodes);
  const std::uint32_t user = admit_terminal(west);
  roll_back_nodes(backup);
  run_for(5s);
  EXPECT_EQ(count_users_without_row(), 1);
  EXPECT_GT(create_terminal(west), user);
  expect_deletion_to_end_service(user);
}

}  // namespace
}  // namespace skylease
