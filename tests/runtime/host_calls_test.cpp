#include "runtime/hosts/host_calls.hpp"

#include <gtest/gtest.h>
#include <netinet/in.h>

#include <list>

#include "runtime/hosts/frame_cipher.hpp"
#include "runtime/system/event_sources.hpp"

namespace skylease::runtime {
namespace {

class HostCallsTest : public testing::Test {
 protected:
  Endpoint get_endpoint() const { return {INADDR_LOOPBACK, server.get_port()}; }

  HostCallResult call_server(std::vector<Key> keys, std::string request, Duration timeout = 10s) {
    std::optional<HostCallResult> result;
    call_host(io, get_endpoint(), std::move(keys), std::move(request), timeout,
              [&](HostCallResult value) { result = std::move(value); });
    run_until(io, 30s, [&] { return result.has_value(); });
    return result.value();
  }

  asio::io_context io;
  std::vector<HostCallServer::ResponseSender> senders;
  HostCallServer server{io,
                        {INADDR_LOOPBACK},
                        [] {
                          return std::vector<Key>{{1}, {2}};
                        },
                        [this](const std::string& request, HostCallServer::ResponseSender send) {
                          if (request != "ignore") send("re: " + request);
                          senders.push_back(std::move(send));
                        }};
};

TEST_F(HostCallsTest, ExchangesLargeMessagesUnderAnySharedKey) {
  const std::string request(3 * max_frame_bytes + 1, 'x');
  EXPECT_TRUE(call_server({{3}, {2}}, request).response == "re: " + request);
  EXPECT_EQ(call_server({{1}}, "").response, "re: ");
}

TEST_F(HostCallsTest, SendsNoRequestWithoutASharedKey) {
  const HostCallResult result = call_server({{3}}, "request");
  EXPECT_FALSE(result.response || result.was_sent);
  EXPECT_EQ(result.error, "it has another key");
  EXPECT_TRUE(senders.empty());
}

TEST_F(HostCallsTest, ReportsAnUnansweredRequestAsSent) {
  const HostCallResult result = call_server({{1}}, "ignore", 200ms);
  EXPECT_TRUE(!result.response && result.was_sent);
  EXPECT_EQ(result.error, "no answer within 0.2 s");
}

TEST_F(HostCallsTest, IdleConnectionsLockNoCallerOut) {
  std::list<asio::ip::tcp::socket> sockets;
  for (int index = 0; index < 100; ++index) {
    sockets.emplace_back(io).connect(to_tcp_endpoint(get_endpoint()));
    io.poll();
  }
  EXPECT_EQ(call_server({{1}}, "request").response, "re: request");
}

}  // namespace
}  // namespace skylease::runtime
