#include "registry/change_queue.hpp"

#include <gmock/gmock.h>

#include "support/fake_context.hpp"

namespace skylease::registry {
namespace {

using testing::ElementsAre;

class ChangeQueueTest : public testing::Test {
 protected:
  void add_batch(int change_count) {
    wire::TerminalBatch batch;
    while (batch.changes_size() < change_count) batch.add_changes();
    queue.add_batch({}, batch);
  }

  FakeContext context;
  std::size_t uncommitted_count = ChangeQueue::max_uncommitted_count;
  std::vector<int> handled_sizes;
  ChangeQueue queue{context, [this] { return uncommitted_count; },
                    [this](const rpc::Ticket&, const wire::TerminalBatch& batch) {
                      handled_sizes.push_back(batch.changes_size());
                    }};
};

TEST_F(ChangeQueueTest, LargeBatchesWaitInOrderAndLeaveOnePerTimer) {
  for (const int change_count : {1, 500, 2, 400, 300}) add_batch(change_count);
  queue.handle_timer();
  EXPECT_THAT(handled_sizes, ElementsAre(1));
  EXPECT_EQ(queue.get_change_count(), 1202);

  uncommitted_count = 0;
  queue.handle_timer();
  EXPECT_THAT(handled_sizes, ElementsAre(1, 500));
  queue.handle_timer();
  EXPECT_THAT(handled_sizes, ElementsAre(1, 500, 2, 400));
}

TEST_F(ChangeQueueTest, WaitIsBounded) {
  add_batch(500);
  context.now += ChangeQueue::max_wait;
  queue.handle_timer();
  EXPECT_THAT(handled_sizes, ElementsAre(500));
  EXPECT_EQ(queue.get_change_count(), 0);
}

}  // namespace
}  // namespace skylease::registry
