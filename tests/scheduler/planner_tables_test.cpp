#include <gmock/gmock.h>

#include "core/random.hpp"
#include "scheduler/review_schedule.hpp"
#include "scheduler/sorted_keys.hpp"

namespace skylease::scheduler {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST(ReviewSchedule, ReturnsOnlyTheLastReviewOfEachUserAndReturnsItOnce) {
  constexpr Epoch first_epoch = Epoch{1} << 40;
  ReviewSchedule reviews(first_epoch);
  for (const std::uint32_t user_index : {0, 31, 32, 1000}) {
    reviews.set_review(user_index, first_epoch + 2);
  }
  reviews.set_review(0, first_epoch + 5);
  reviews.cancel_review(32);
  EXPECT_THAT(reviews.take_due_reviews(first_epoch + 1), IsEmpty());
  EXPECT_THAT(reviews.take_due_reviews(first_epoch + 2), ElementsAre(31, 1000));
  EXPECT_THAT(reviews.take_due_reviews(first_epoch + 5000), ElementsAre(0));
}

TEST(SortedKeys, AgreesWithABinarySearchAtEverySize) {
  Random random(1);
  SortedKeys keys;
  std::vector<std::uint16_t> expected_keys;
  for (int next_key = 0; next_key <= UINT16_MAX; next_key += random.draw_index(3) * 500) {
    for (const int key : {0, next_key / 2, next_key, UINT16_MAX}) {
      ASSERT_EQ(keys.find_lower_bound(key),
                std::ranges::lower_bound(expected_keys, key) - expected_keys.begin());
    }
    keys.push_back(next_key);
    expected_keys.push_back(next_key);
  }
}

}  // namespace
}  // namespace skylease::scheduler
