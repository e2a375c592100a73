#include "rpc/endpoint.hpp"

#include <gtest/gtest.h>

#include "support/fake_context.hpp"

namespace skylease::rpc {
namespace {

constexpr NodeAddress caller_address{Role::api_agent, 0};
constexpr NodeAddress callee_address{Role::registry, 0};

class EndpointTest : public testing::Test {
 protected:
  EndpointTest() { start_callee(); }

  void start_callee() {
    callee.emplace(context, callee_address,
                   [this](const Ticket& ticket, const std::string& request) {
                     tickets.push_back(ticket);
                     requests.push_back(request);
                   });
  }

  void start_call(const std::string& request, Execution execution = Execution::repeatable) {
    caller.start_call(
        callee_address, request, [this](const auto& reply) { replies.push_back(reply); },
        default_silence_timeout, execution);
  }

  /// Delivers each datagram up to twice, after 10 ms and in reverse order.
  void run_for(Duration duration, double loss = 0) {
    for (const Time end = context.now + duration; context.now < end;) {
      context.now += 10ms;
      const std::vector<SentMessage> messages = std::exchange(context.messages, {});
      for (auto message = messages.rbegin(); message != messages.rend(); ++message) {
        Endpoint& receiver = message->envelope.destination == caller_address ? caller : *callee;
        for (int count = 0; count < 2 && !context.random.draw_bernoulli(loss); ++count)
          ASSERT_TRUE(receiver.handle_message(message->envelope.source, message->payload));
      }
      caller.handle_timer();
      callee->handle_timer();
    }
  }

  /// Returns the datagram of the request.
  SentMessage complete_call(const std::string& request, Execution execution) {
    start_call(request, execution);
    SentMessage datagram = context.messages.back();
    run_for(20ms);
    callee->send_reply(tickets.back(), "reply");
    run_for(20ms);
    return datagram;
  }

  static std::string make_text(std::size_t byte_count, char first) {
    std::string text(byte_count, first);
    for (std::size_t index = 0; index < byte_count; ++index) text[index] += index / 1000 % 20;
    return text;
  }

  FakeContext context;
  Endpoint caller{context, caller_address};
  std::optional<Endpoint> callee;
  std::vector<Ticket> tickets;
  std::vector<std::string> requests;
  std::vector<std::optional<std::string>> replies;
};

TEST_F(EndpointTest, MessagesOfAnySizeArriveOnceDespiteLossDuplicationAndReordering) {
  for (const std::size_t byte_count :
       {0UL, fragment_bytes, fragment_bytes + 1, max_message_bytes}) {
    start_call(make_text(byte_count, 'a'));
    run_for(2s, 0.1);
    callee->send_reply(tickets.back(), make_text(byte_count, 'A'));
    run_for(2s, 0.1);
    EXPECT_EQ(std::exchange(requests, {}), std::vector{make_text(byte_count, 'a')});
    EXPECT_EQ(std::exchange(replies, {}), std::vector{std::optional(make_text(byte_count, 'A'))});
  }
  EXPECT_EQ(caller.get_next_timer(), infinite_time);
}

TEST_F(EndpointTest, CallFailsBySilenceOrRejectionButNotByASlowReply) {
  start_call("slow");
  run_for(10s);
  EXPECT_TRUE(replies.empty());
  callee->reject_unanswered_calls();
  run_for(20ms);
  start_call("lost");
  run_for(default_silence_timeout + poll_interval, /*loss=*/1);
  EXPECT_EQ(replies, std::vector<std::optional<std::string>>(2));
}

TEST_F(EndpointTest, RepliesOfTwoExecutionsAreNotMixed) {
  start_call("read");
  run_for(20ms);
  callee->send_reply(tickets.back(), make_text(3 * fragment_bytes, 'a'));
  context.messages.pop_back();
  run_for(10ms);
  start_callee();
  run_for(400ms);
  ASSERT_EQ(requests.size(), 2);
  callee->send_reply(tickets.back(), make_text(3 * fragment_bytes, 'A'));
  run_for(400ms);
  EXPECT_EQ(replies, std::vector{std::optional(make_text(3 * fragment_bytes, 'A'))});
}

TEST_F(EndpointTest, LateDuplicateOfAnAtMostOnceCallIsNotExecuted) {
  complete_call("probe", Execution::repeatable);
  const SentMessage duplicate = complete_call("first", Execution::at_most_once);
  run_for(5s);
  context.messages.push_back(duplicate);
  run_for(5s);
  complete_call("second", Execution::at_most_once);
  for (int count = 0; count < 8; ++count) {
    start_callee();
    context.messages.push_back(duplicate);
    run_for(20ms);
  }
  EXPECT_EQ(requests, (std::vector<std::string>{"probe", "first", "second"}));
}

TEST_F(EndpointTest, AtMostOnceCallNeedsAReplyOfTheCurrentIncarnation) {
  complete_call("probe", Execution::repeatable);
  for (int count = 0; count < 8; ++count) {
    start_callee();
    replies.clear();
    start_call("rejected", Execution::at_most_once);
    run_for(40ms);
    complete_call("probe", Execution::repeatable);
    complete_call("executed", Execution::at_most_once);
    EXPECT_EQ(replies, (std::vector<std::optional<std::string>>{std::nullopt, "reply", "reply"}));
  }
}

}  // namespace
}  // namespace skylease::rpc
