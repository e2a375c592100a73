#include "api/worker_pool.hpp"

#include <gmock/gmock.h>

#include <future>
#include <latch>

namespace skylease::api {
namespace {

TEST(WorkerPoolTest, TasksBeyondAQuotaWaitInOrderAndDelayNoOtherClient) {
  constexpr int task_count = 5;
  std::promise<void> other_task_end;
  std::vector<int> order;
  std::latch completions(task_count);
  WorkerPool pool(2);
  for (int index = 0; index < task_count; ++index) {
    pool.post_task(
        [&, index] {
          if (index == 0) other_task_end.get_future().wait();
          order.push_back(index);
          completions.count_down();
        },
        {"busy", 1});
  }
  pool.post_task([&] { other_task_end.set_value(); }, {"other", 1});
  completions.wait();
  EXPECT_THAT(order, testing::ElementsAre(0, 1, 2, 3, 4));
}

}  // namespace
}  // namespace skylease::api
