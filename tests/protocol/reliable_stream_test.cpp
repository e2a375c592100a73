#include "protocol/reliable_stream.hpp"

#include <gmock/gmock.h>

#include "core/random.hpp"

namespace skylease {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

std::vector<std::uint64_t> poll_sequences(ReliableStream& stream, Time now) {
  std::vector<std::uint64_t> sequences;
  while (const auto segment = stream.poll_segment(now)) sequences.push_back(segment->sequence());
  return sequences;
}

TEST(ReliableStream, WithholdsPayloadsBehindAGapAndRepeatsOnlyTheMissingSegment) {
  ReliableStream sender(relay_stream_timeouts);
  ReliableStream receiver(relay_stream_timeouts);
  sender.enqueue_payload("first");
  sender.enqueue_payload("second");
  ASSERT_TRUE(sender.poll_segment(0ms));
  EXPECT_THAT(receiver.receive_segment(*sender.poll_segment(0ms)), IsEmpty());
  EXPECT_TRUE(receiver.owes_urgent_acknowledgement());

  sender.receive_segment(receiver.make_acknowledgement());
  EXPECT_FALSE(sender.poll_segment(159ms));
  const auto repeated = sender.poll_segment(160ms);
  ASSERT_TRUE(repeated);
  EXPECT_FALSE(sender.poll_segment(160ms));
  EXPECT_THAT(receiver.receive_segment(*repeated), ElementsAre("first", "second"));
  EXPECT_THAT(receiver.receive_segment(*repeated), IsEmpty());
}

TEST(ReliableStream, SendsAtMostOneWindowAndIgnoresAnAcknowledgementOfUnsentSegments) {
  ReliableStream sender(relay_stream_timeouts);
  for (int index = 0; index < 1000; ++index) sender.enqueue_payload("payload");
  std::size_t sent_count = 0;
  while (sender.poll_segment(0ms)) ++sent_count;
  EXPECT_EQ(sent_count, ReliableStream::window_segments);

  wire::StreamSegment acknowledgement;
  acknowledgement.set_acknowledged(sent_count + 1);
  sender.receive_segment(acknowledgement);
  EXPECT_EQ(sender.get_backlog(), 1000);
}

TEST(ReliableStream, BacksOffWhenOutdatedAcknowledgementsKeepShowingAGap) {
  ReliableStream sender(radio_stream_timeouts);
  ReliableStream receiver(radio_stream_timeouts);
  sender.enqueue_payload("first");
  sender.enqueue_payload("second");
  ASSERT_TRUE(sender.poll_segment(0ms));
  receiver.receive_segment(sender.poll_segment(0ms).value());
  int repetition_count = 0;
  for (Time now = 2ms; now <= 500ms; now += 2ms) {
    sender.receive_segment(receiver.make_acknowledgement());
    sender.expire_segments(now);
    while (sender.poll_segment(now)) ++repetition_count;
  }
  EXPECT_THAT(repetition_count, testing::AllOf(testing::Ge(5), testing::Le(12)));
}

TEST(ReliableStream, TimeoutRepeatsOnlyTheOldestSegmentsAndTheNewest) {
  ReliableStream sender(relay_stream_timeouts);
  for (int index = 0; index < 100; ++index) sender.enqueue_payload("payload");
  EXPECT_EQ(poll_sequences(sender, 0ms).size(), 100);
  EXPECT_THAT(poll_sequences(sender, 300ms), ElementsAre(1, 2, 100));
}

TEST(ReliableStream, StopsRepeatingToAPeerThatAcknowledgesLate) {
  constexpr int delay_epochs = 7;
  ReliableStream sender(relay_stream_timeouts);
  for (int epoch = 1; epoch < 40; ++epoch) {
    wire::StreamSegment acknowledgement;
    acknowledgement.set_acknowledged(std::max(epoch - delay_epochs, 0));
    sender.receive_segment(acknowledgement);
    sender.enqueue_payload("payload");
    const std::vector<std::uint64_t> sequences = poll_sequences(sender, get_epoch_start(epoch));
    if (epoch > delay_epochs + 1) {
      EXPECT_THAT(sequences, ElementsAre(epoch));
    }
  }
}

TEST(ReliableStream, DeliversInOrderDespiteLossDuplicationAndReordering) {
  Random random(7);
  std::array ends{ReliableStream(relay_stream_timeouts), ReliableStream(relay_stream_timeouts)};
  std::vector<std::string> expected;
  for (int index = 0; index < 2000; ++index) {
    expected.push_back(std::to_string(index));
    for (ReliableStream& end : ends) end.enqueue_payload(expected.back());
  }
  std::array<std::vector<std::string>, 2> delivered;
  std::multimap<Time, std::pair<int, wire::StreamSegment>> in_flight;
  for (Time now = 0ms; now < 60s; now += 10ms) {
    for (int side = 0; side < 2; ++side) {
      const auto send_segment = [&](const wire::StreamSegment& segment) {
        for (auto copy_count = random.draw_index(3); copy_count > 0; --copy_count) {
          in_flight.emplace(now + from_seconds(random.draw_uniform(0.02, 0.08)),
                            std::pair(1 - side, segment));
        }
      };
      while (const auto segment = ends[side].poll_segment(now)) send_segment(*segment);
      if (ends[side].owes_acknowledgement()) send_segment(ends[side].make_acknowledgement());
    }
    for (; !in_flight.empty() && in_flight.begin()->first <= now;
         in_flight.erase(in_flight.begin())) {
      const auto& [side, segment] = in_flight.begin()->second;
      std::ranges::copy(ends[side].receive_segment(segment), std::back_inserter(delivered[side]));
    }
  }
  EXPECT_THAT(delivered, ElementsAre(expected, expected));
  EXPECT_EQ(ends[0].get_backlog() + ends[1].get_backlog(), 0);
}

}  // namespace
}  // namespace skylease
