#include "protocol/epoch_clock.hpp"

#include <gtest/gtest.h>

#include "support/fake_context.hpp"

namespace skylease {
namespace {

constexpr NodeAddress self{Role::controller, 0};

/// A clock whose wall clock was wrong by `wall_clock_error` at the start.
struct ClockHarness {
  explicit ClockHarness(Duration error, std::uint64_t seed = 0)
      : wall_clock_error(error), random(seed) {}

  Time get_true_time() const { return context.now - wall_clock_error; }
  Duration get_error() const { return std::chrono::abs(clock.get_time() - get_true_time()); }
  void wait_for_relay() { context.now += from_seconds(random.draw_uniform(0.02, 0.08)); }

  wire::Message request_response(std::uint32_t peer, Duration peer_error) {
    clock.request_time({Role::gateway, peer});
    wire::Message request;
    request.ParseFromString(context.messages.back().payload);
    wait_for_relay();
    wire::Message reply;
    reply.mutable_time_response()->set_nonce(request.time_request().nonce());
    reply.mutable_time_response()->set_time_us((get_true_time() + peer_error).count());
    reply.mutable_time_response()->set_synchronized(true);
    return reply;
  }

  void deliver_response(std::uint32_t peer, const wire::Message& response) {
    const bool was_synchronized = clock.is_synchronized();
    const Time before = clock.get_time();
    EXPECT_TRUE(clock.handle_message({{Role::gateway, peer}, self}, response));
    EXPECT_TRUE(!was_synchronized || clock.get_time() == before) << "the clock stepped";
  }

  /// Asks the peers in turn. Peer i is wrong by `peer_errors[i]`.
  void run_round_trips(int count, const std::vector<Duration>& peer_errors) {
    for (int index = 0; index < count; ++index) {
      const std::uint32_t peer = index % peer_errors.size();
      const wire::Message response = request_response(peer, peer_errors[peer]);
      wait_for_relay();
      deliver_response(peer, response);
    }
  }

  Duration wall_clock_error;
  Random random;
  FakeContext context;
  EpochClock clock{context, self};
};

TEST(EpochClockTest, CorrectClockIgnoresJitterAndAMinorityOfWrongPeers) {
  for (const Duration error : std::vector<Duration>{0ms, 25ms, -60ms, 550ms, -1h}) {
    for (std::uint64_t seed = 0; seed < 20; ++seed) {
      ClockHarness harness(0us, seed);
      harness.run_round_trips(500, {0us, error, 0us, 0us, error});
      EXPECT_TRUE(harness.clock.is_synchronized());
      EXPECT_EQ(harness.get_error(), 0us);
    }
  }
}

TEST(EpochClockTest, MaxLagBoundsTheTrueLagWithinOneRoundTrip) {
  for (Duration error = -300ms; error <= 300ms; error += 10ms) {
    ClockHarness harness(error);
    EXPECT_EQ(harness.clock.get_max_lag(), max_clock_error);
    for (int round = 0; round < 20; ++round) {
      harness.run_round_trips(3, {0us, 0us, 0us});
      if (!harness.clock.is_synchronized()) continue;
      EXPECT_GE(harness.clock.get_max_lag(), harness.get_true_time() - harness.clock.get_time());
    }
    EXPECT_LE(harness.clock.get_max_lag(), 160ms);
  }
}

TEST(EpochClockTest, CorrectsALargeErrorBeforeItIsSynchronized) {
  for (const Duration error : std::vector<Duration>{-550ms, 550ms, -1h, 1h}) {
    ClockHarness harness(error);
    for (int count = 0; count < 10 && !harness.clock.is_synchronized(); ++count) {
      harness.run_round_trips(1, {0us});
    }
    ASSERT_TRUE(harness.clock.is_synchronized());
    EXPECT_LT(harness.get_error(), 20ms);
    harness.run_round_trips(100, {0us, 0us, 1h});
    EXPECT_LT(harness.get_error(), 5ms);
  }
}

TEST(EpochClockTest, SlewsAwayAnErrorBelowTheOneWayDelay) {
  ClockHarness harness(-19ms);
  harness.run_round_trips(300, {0us, 0us, 0us});
  EXPECT_LT(harness.get_error(), 5ms);
}

TEST(EpochClockTest, HeldResponsesDoNotMoveACorrectClock) {
  ClockHarness harness(0us);
  harness.run_round_trips(10, {0us});
  for (const Duration hold : {300ms, 700ms, 5000ms}) {
    for (int count = 0; count < 50; ++count) {
      const wire::Message response = harness.request_response(0, 0us);
      harness.context.now += hold;
      harness.deliver_response(0, response);
    }
    EXPECT_EQ(harness.get_error(), 0us) << hold.count();
    EXPECT_TRUE(harness.clock.is_synchronized()) << hold.count();
  }
}

TEST(EpochClockTest, IgnoresReplayedResponsesAndThoseOfAnotherPeer) {
  ClockHarness harness(0us);
  const wire::Message response = harness.request_response(0, 0us);
  for (int count = 0; count < 10; ++count) {
    harness.deliver_response(0, response);
    harness.deliver_response(2, harness.request_response(1, 0us));
  }
  EXPECT_FALSE(harness.clock.is_synchronized());
}

TEST(EpochClockTest, LocalTimeIsTheExactInverseDuringASlew) {
  for (const Duration error : {150ms, -150ms}) {
    ClockHarness harness(0us);
    harness.run_round_trips(10, {0us});
    harness.run_round_trips(3, {error});
    for (int count = 0; count < 50; ++count) {
      const Time cluster_time = harness.clock.get_time() + 99'991us;
      harness.context.now = harness.clock.to_local_time(cluster_time) - 1us;
      EXPECT_LT(harness.clock.get_time(), cluster_time);
      ++harness.context.now;
      EXPECT_GE(harness.clock.get_time(), cluster_time);
    }
    EXPECT_GT(harness.get_error(), 100ms);
  }
}

TEST(EpochClockTest, LeavesOtherBodiesToTheCaller) {
  ClockHarness harness(0us);
  wire::Message message;
  message.mutable_hello();
  EXPECT_FALSE(harness.clock.handle_message({{Role::gateway, 0}, self}, message));
}

TEST(EpochClockTest, ResponsesThatWaitedInTheInputQueueDoNotMoveTheClock) {
  ClockHarness harness(0ms);
  harness.run_round_trips(60, {0ms});
  harness.context.input_delay = 50ms;
  for (int index = 0; index < 100; ++index) {
    const Time start = harness.context.now;
    wire::Message response = harness.request_response(0, 0ms);
    response.mutable_time_response()->set_time_us((start + 20ms).count());
    harness.context.now = start + 40ms + harness.context.input_delay;
    harness.deliver_response(0, response);
  }
  EXPECT_EQ(harness.get_error(), 0ms);
}

}  // namespace
}  // namespace skylease
