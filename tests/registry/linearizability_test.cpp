#include "registry/linearizability.hpp"

#include <gtest/gtest.h>

namespace skylease {
namespace {

constexpr std::uint32_t user = 7;

wire::HostAnswer make_answer(const std::string& name, std::uint32_t shown_user = user) {
  wire::HostAnswer answer;
  wire::UserSnapshot& snapshot = *answer.add_snapshots();
  snapshot.set_user(shown_user);
  snapshot.set_state("inactive");
  snapshot.set_name(name);
  return answer;
}

ApiCall make_renaming(const std::string& name, Time start, Time end) {
  ApiCall call{{}, start, end, make_answer(name)};
  wire::TerminalChange& change = *call.query.mutable_change_terminals()->add_changes();
  change.set_user(user);
  change.set_name(name);
  return call;
}

ApiCall make_creation(const std::string& name, Time start, std::uint32_t created_user = user) {
  ApiCall call = make_renaming(name, start, start + 1s);
  call.query.mutable_change_terminals()->mutable_changes(0)->mutable_creation();
  call.answer = make_answer(name, created_user);
  return call;
}

ApiCall make_read(const std::string& name, Time start) {
  ApiCall call{{}, start, start + 100ms, make_answer(name)};
  call.query.set_get_user(true);
  return call;
}

bool is_linearizable(const std::vector<ApiCall>& calls) {
  return find_linearizability_violation(calls).empty();
}

TEST(LinearizabilityTest, AdmissionEndsOnlyAfterARelease) {
  ApiCall admitted = make_read("", 1s);
  admitted.answer->mutable_snapshots(0)->set_state("admitted");
  ApiCall refused = make_read("", 5s);
  refused.answer->mutable_snapshots(0)->set_state("refused");
  ApiCall release = make_renaming("", 2s, 3s);
  EXPECT_NE(find_lost_admission({admitted, release, refused}), "");
  release.query.mutable_change_terminals()->mutable_changes(0)->set_releases_admission(true);
  EXPECT_EQ(find_lost_admission({admitted, release, refused}), "");
}

TEST(LinearizabilityTest, ReadDuringAChangeShowsEitherStateButNeverReverts) {
  const ApiCall creation = make_creation("old", 0s);
  const ApiCall renaming = make_renaming("new", 2s, 5s);
  EXPECT_TRUE(is_linearizable({creation, renaming, make_read("old", 3s), make_read("new", 4s)}));
  EXPECT_FALSE(is_linearizable({creation, renaming, make_read("new", 3s), make_read("old", 4s)}));
}

TEST(LinearizabilityTest, OnlyAStaleReadCanMissAConfirmedChange) {
  std::vector calls{make_creation("old", 0s), make_renaming("new", 2s, 3s), make_read("old", 4s)};
  EXPECT_FALSE(is_linearizable(calls));
  calls.back().answer->set_is_stale(true);
  EXPECT_TRUE(is_linearizable(calls));
}

TEST(LinearizabilityTest, UnconfirmedChangeTakesEffectAtMostOnce) {
  ApiCall unconfirmed = make_renaming("lost", 2s, infinite_time);
  unconfirmed.answer.reset();
  std::vector calls{make_creation("old", 0s), unconfirmed, make_read("old", 3s)};
  EXPECT_TRUE(is_linearizable(calls));
  calls.push_back(make_read("lost", 4s));
  calls.push_back(make_renaming("new", 5s, 6s));
  EXPECT_TRUE(is_linearizable(calls));
  calls.push_back(make_read("lost", 7s));
  EXPECT_FALSE(is_linearizable(calls));
}

TEST(LinearizabilityTest, NamesAndIdentifiersAreUnique) {
  EXPECT_TRUE(is_linearizable({make_creation("ferry", 0s), make_creation("tug", 0s, user + 1)}));
  EXPECT_FALSE(is_linearizable({make_creation("ferry", 0s), make_creation("ferry", 0s, user + 1)}));
  EXPECT_FALSE(is_linearizable({make_creation("ferry", 0s), make_creation("tug", 0s)}));
}

}  // namespace
}  // namespace skylease
