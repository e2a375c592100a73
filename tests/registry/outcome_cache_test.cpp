#include "registry/outcome_cache.hpp"

#include <gtest/gtest.h>

namespace skylease::registry {
namespace {

using wire::RegistryEntry;

class OutcomeCacheTest : public testing::Test {
 protected:
  /// The keys count from 1, and each is also the user of its outcome.
  void add_outcomes(std::uint32_t count, Time time,
                    RegistryEntry::TimeSource source = RegistryEntry::CONFIRMED) {
    cache.set_time(time, source);
    for (; count > 0; --count) {
      ++last_key;
      cache.add_outcome(last_key, {Outcome::Kind::applied, UserId{last_key}});
    }
  }

  OutcomeCache cache;
  std::uint32_t last_key = 0;
};

TEST_F(OutcomeCacheTest, KeyLastsTenMinutesWhateverFollows) {
  add_outcomes(1, 0s);
  add_outcomes(1'100'000, 10min);
  EXPECT_EQ(cache.find_outcome(1).value().user, UserId{1});
  add_outcomes(1, OutcomeCache::retention);
  EXPECT_FALSE(cache.find_outcome(1));
  EXPECT_TRUE(cache.find_outcome(2));
}

TEST_F(OutcomeCacheTest, EntriesOfEarlierReleasesAreReplayedWithTheirLimits) {
  add_outcomes(1'000'001, 0s, RegistryEntry::WALL_CLOCK);
  EXPECT_FALSE(cache.find_outcome(1));
  EXPECT_TRUE(cache.find_outcome(2));
  add_outcomes(1, 10min, RegistryEntry::WALL_CLOCK);
  EXPECT_FALSE(cache.find_outcome(3));
  EXPECT_TRUE(cache.find_outcome(4));
}

TEST_F(OutcomeCacheTest, StoredTimeOfAFastClockKeepsNoLaterKeyForever) {
  add_outcomes(1, 1000h, RegistryEntry::WALL_CLOCK);
  add_outcomes(1, 0s);
  add_outcomes(1, OutcomeCache::retention);
  EXPECT_EQ(cache.size(), 1);
}

TEST_F(OutcomeCacheTest, SnapshotHasTheStateAtItsEndDespiteChangesBetweenItsSteps) {
  add_outcomes(40'000, 0s);
  std::string snapshot;
  wire::KeyedOutcomes part;
  EXPECT_FALSE(cache.continue_encoding(part));
  snapshot += std::exchange(part, {}).SerializeAsString();
  add_outcomes(10'000, OutcomeCache::retention);
  add_outcomes(5, -5h, RegistryEntry::UNCONFIRMED);
  while (!cache.continue_encoding(part)) snapshot += std::exchange(part, {}).SerializeAsString();
  cache.finish_encoding(part);
  ASSERT_TRUE(part.ParseFromString(snapshot + part.SerializeAsString()));

  cache = {};
  cache.decode_outcomes(part);
  EXPECT_EQ(cache.size(), 30'005);
  EXPECT_FALSE(cache.find_outcome(20'000));
  EXPECT_EQ(cache.find_outcome(20'001).value().user, UserId{20'001});
  // The retention of the unconfirmed keys starts now.
  add_outcomes(20'000, 2 * OutcomeCache::retention);
  EXPECT_EQ(cache.size(), 20'005);
  EXPECT_TRUE(cache.find_outcome(50'001));
}

}  // namespace
}  // namespace skylease::registry
