// The HTTP module over loopback connections, with a handler whose responses the test completes.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <netinet/in.h>

#include <condition_variable>
#include <filesystem>
#include <queue>
#include <thread>

#include "api/http_module.hpp"
#include "runtime/system/child_process.hpp"
#include "runtime/system/posix.hpp"

namespace skylease::api {
namespace {

using testing::AllOf;
using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;

constexpr std::string_view immediate_request = "GET /now HTTP/1.1\r\nConnection: close\r\n\r\n";
constexpr std::string_view deferred_request = "GET /deferred HTTP/1.1\r\nConnection: close\r\n\r\n";

class Client {
 public:
  Client(std::uint16_t port, std::string_view text) {
    const sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
    const timeval timeout{30};
    ::setsockopt(socket_.get(), SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof timeout);
    runtime::check_system_call(
        ::connect(socket_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address),
        "connect");
    send_text(text);
  }

  void send_text(std::string_view text) const {
    EXPECT_EQ(::send(socket_.get(), text.data(), text.size(), MSG_NOSIGNAL), std::ssize(text));
  }

  /// Returns an empty string at the end of the input.
  std::string read_some() const {
    std::string text(4096, 0);
    const ssize_t count = ::recv(socket_.get(), text.data(), text.size(), 0);
    EXPECT_TRUE(count >= 0 || errno == ECONNRESET) << "errno " << errno;
    return text.substr(0, std::max<ssize_t>(count, 0));
  }

  std::string read_to_end() const {
    std::string text;
    for (std::string part; !(part = read_some()).empty();) text += part;
    return text;
  }

 private:
  runtime::FileDescriptor socket_{::socket(AF_INET, SOCK_STREAM, 0)};
};

class HttpServerTest : public testing::Test {
 protected:
  using PendingRequest = std::pair<HttpRequest, HttpResponder>;

  void start_server(const HttpLimits& limits = {}) {
    server_->start_serving(
        [this](HttpRequest request, HttpResponder respond) {
          if (request.path == "/now") return respond({.body = "immediate" + request.body});
          if (request.path == "/large") return respond({.body = std::string(64 << 20, 'x')});
          const std::lock_guard lock(mutex_);
          pending_requests_.emplace(std::move(request), std::move(respond));
          request_added_.notify_one();
        },
        limits);
  }

  Client open_client(std::string_view text = "") const { return {port_, text}; }

  PendingRequest take_request() {
    std::unique_lock lock(mutex_);
    if (!request_added_.wait_for(lock, 30s, [this] { return !pending_requests_.empty(); }))
      throw std::runtime_error("the handler has received no request");
    PendingRequest request = std::move(pending_requests_.front());
    pending_requests_.pop();
    return request;
  }

  std::mutex mutex_;
  std::condition_variable request_added_;
  std::queue<PendingRequest> pending_requests_;
  std::unique_ptr<HttpServer> server_ = get_http_module().make_server();
  std::uint16_t port_ = server_->bind_port("127.0.0.1", 0).value();
};

TEST_F(HttpServerTest, ThousandsOfPendingRequestsHoldNoThread) {
  constexpr int request_count = 2000;
  const auto count_threads = [] {
    return std::distance(std::filesystem::directory_iterator("/proc/self/task"), {});
  };
  runtime::require_open_file_limit(2 * request_count + 90);
  start_server();
  const auto initial_thread_count = count_threads();
  std::vector<Client> clients;
  std::vector<PendingRequest> requests;
  for (int index = 0; index < request_count; ++index) {
    clients.push_back(open_client(fmt::format("GET /{} HTTP/1.0\r\n\r\n", index)));
    requests.push_back(take_request());
  }
  EXPECT_EQ(count_threads(), initial_thread_count);
  for (const auto& [request, respond] : requests) respond({.body = request.path});
  for (int index = 0; index < request_count; ++index)
    EXPECT_THAT(clients[index].read_to_end(), EndsWith(fmt::format("\r\n/{}", index)));
}

TEST_F(HttpServerTest, IdleAndSlowConnectionsAreEvictedAtTheLimit) {
  start_server({.connection_count = 4, .transfer_timeout = 60s});
  const Client waiting_client = open_client(deferred_request);
  const HttpResponder respond = take_request().second;
  std::vector<Client> clients;
  for (const char* text : {"", "GET / HT", "PUT / HTTP/1.1\r\nContent-Length: 9\r\n\r\n1",
                           "GET /large HTTP/1.1\r\n\r\n"}) {
    for (int index = 0; index < 5; ++index) {
      clients.push_back(open_client(text));
      if (std::string_view(text).starts_with("GET /large")) clients.back().read_some();
    }
    EXPECT_THAT(open_client(immediate_request).read_to_end(), EndsWith("immediate")) << text;
  }
  EXPECT_EQ(clients.front().read_to_end(), "");
  respond({.body = "deferred"});
  EXPECT_THAT(waiting_client.read_to_end(), EndsWith("deferred"));
}

TEST_F(HttpServerTest, RequestWithBodyGets503WhileAllConnectionsHaveRequests) {
  start_server({.connection_count = 1});
  const Client waiting_client = open_client(deferred_request);
  take_request();
  const Client client = open_client("POST /now HTTP/1.1\r\nContent-Length: 1000000\r\n\r\n");
  for (int index = 0; index < 10; ++index) client.send_text(std::string(100'000, ' '));
  EXPECT_THAT(client.read_to_end(),
              AllOf(StartsWith("HTTP/1.1 503"), HasSubstr("\r\nRetry-After: 1\r\n")));
}

TEST_F(HttpServerTest, SlowBodyIsEvictedAtTheByteLimit) {
  start_server({.total_body_bytes = 1000, .transfer_timeout = 60s});
  const Client idle_client = open_client();
  const Client slow_client =
      open_client("PUT /now HTTP/1.1\r\nContent-Length: 1000\r\nExpect: 100-continue\r\n\r\n");
  EXPECT_THAT(slow_client.read_some(), StartsWith("HTTP/1.1 100"));
  EXPECT_THAT(open_client("PUT /now HTTP/1.0\r\nContent-Length: 1\r\n\r\n1").read_to_end(),
              EndsWith("immediate1"));
  EXPECT_EQ(slow_client.read_to_end(), "");
  idle_client.send_text(immediate_request);
  EXPECT_THAT(idle_client.read_to_end(), EndsWith("immediate"));
}

TEST_F(HttpServerTest, ChunkedBodyCountsWithItsOwnSize) {
  start_server({.total_body_bytes = 100'000});
  const std::string header = "PUT /deferred HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n";
  std::vector<Client> clients;
  for (int index = 0; index < 10; ++index) {
    clients.push_back(open_client(header + "2\r\n{}\r\n0\r\n\r\n"));
    EXPECT_EQ(take_request().first.body, "{}");
  }
  EXPECT_THAT(open_client(header + "20000\r\n" + std::string(0x20000, ' ')).read_to_end(),
              AllOf(StartsWith("HTTP/1.1 503"), HasSubstr(R"("may_take_effect":false)")));
}

TEST_F(HttpServerTest, EachWaitHasATimeout) {
  start_server({.idle_timeout = 1s, .transfer_timeout = 1s, .handler_timeout = 1s});
  const Client idle_client = open_client();
  const Client slow_client = open_client("GET / HT");
  const Client unanswered_client = open_client(deferred_request);
  EXPECT_EQ(idle_client.read_to_end(), "");
  EXPECT_THAT(slow_client.read_to_end(), HasSubstr("incomplete after 1 s"));
  EXPECT_THAT(unanswered_client.read_to_end(),
              AllOf(StartsWith("HTTP/1.1 503"), HasSubstr(R"("may_take_effect":true)")));
}

TEST_F(HttpServerTest, SecondCallOfResponderDoesNotAnswerNextRequest) {
  start_server();
  const Client client = open_client("GET /first HTTP/1.1\r\n\r\n" + std::string(deferred_request));
  const HttpResponder respond_first = take_request().second;
  respond_first({.body = "first"});
  const HttpResponder respond_second = take_request().second;
  respond_first({.body = "repeated"});
  respond_second({.body = "second"});
  EXPECT_THAT(client.read_to_end(), AllOf(HasSubstr("firstHTTP/1.1 200"), EndsWith("second")));
}

TEST_F(HttpServerTest, ResponderOutlivesServer) {
  start_server();
  const Client client = open_client(deferred_request);
  const HttpResponder respond = take_request().second;
  server_.reset();
  respond({});
  EXPECT_EQ(client.read_to_end(), "");
}

TEST_F(HttpServerTest, TargetAndHeadersAreDecodedExactly) {
  start_server();
  const Client client = open_client(
      "GET /a%2Fb/c+d?fleet=owner=acme&name=A?&text=a+b%2B%26&flag&same=1&same=1 HTTP/1.1\r\n"
      "X-Key: 1\r\nx-key: %41\r\n\r\n");
  const HttpRequest request = take_request().first;
  EXPECT_THAT(request.path_segments, testing::ElementsAre("a/b", "c+d"));
  const std::multimap<std::string, std::string> expected_parameters{
      {"fleet", "owner=acme"}, {"name", "A?"}, {"text", "a b+&"}, {"flag", ""},
      {"same", "1"},           {"same", "1"}};
  EXPECT_EQ(request.query_parameters, expected_parameters);
  EXPECT_EQ(request.get_header("x-key"), "1, %41");
}

TEST_F(HttpServerTest, UnsupportedRequestGets400) {
  start_server();
  for (const char* header :
       {"GET /now?name=%4 HTTP/1.0", "GET /now?name=a#b HTTP/1.0", "GET now HTTP/1.0", "GET /now",
        "PUT /now HTTP/1.1\r\nTransfer-Encoding: gzip", "PUT /now HTTP/1.1\r\nExpect: 200-ok",
        "PUT /now HTTP/1.1\r\nTransfer-Encoding: gzip, chunked",
        "PUT /now HTTP/1.1\r\nContent-Encoding: gzip",
        "PUT /now HTTP/1.1\r\nContent-Length: 0\r\nContent-Length: 1"}) {
    EXPECT_THAT(open_client(std::string(header) + "\r\n\r\n").read_to_end(),
                HasSubstr(R"({"error":{"status":400)"))
        << header;
  }
}

TEST_F(HttpServerTest, TrailerIsNotAddedToHeaders) {
  start_server();
  const Client client = open_client(
      "PUT /deferred HTTP/1.1\r\nTransfer-Encoding: chunked\r\nX-Key: 1\r\n\r\n"
      "2\r\n{}\r\n0\r\nX-Key: 2\r\nAuthorization: Bearer token\r\n\r\n");
  const HttpRequest request = take_request().first;
  EXPECT_EQ(request.body, "{}");
  EXPECT_EQ(request.get_header("x-key"), "1");
  EXPECT_EQ(request.get_header("authorization"), "");
}

TEST_F(HttpServerTest, NoLengthOfAnyPartOfRequestEndsServer) {
  start_server();
  const std::string chunked =
      "PUT /now HTTP/1.1\r\nTransfer-Encoding: chunked\r\nConnection: close";
  const std::vector<std::pair<std::string, std::string>> prefixes_and_suffixes{
      {"", " /now HTTP/1.0\r\n\r\n"},
      {"GET /now?key=", " HTTP/1.0\r\n\r\n"},
      {"GET /now HTTP/1.0\r\n", ":\r\n\r\n"},
      {"GET /now HTTP/1.0\r\nX:", "\r\n\r\n"},
      {"GET /now HTTP/1.0\r\nX: 1\r\n ", "\r\n\r\n"},
      {chunked + "\r\n\r\n1;", "\r\n1\r\n0\r\n\r\n"},
      {chunked + "\r\n\r\n0\r\n", ":\r\n\r\n"},
      {chunked + "\r\n\r\n0\r\nX:", "\r\n\r\n"}};
  for (const auto& [prefix, suffix] : prefixes_and_suffixes) {
    for (const std::size_t length : {65'500, 65'531, 65'533, 65'534, 65'536, 70'000, 140'000}) {
      EXPECT_THAT(open_client(std::string(prefix).append(length, 'a') + suffix).read_to_end(),
                  testing::ContainsRegex("^HTTP/1.[01] [24]00"))
          << prefix << length;
    }
  }
}

TEST_F(HttpServerTest, ResponseToHeadHasNoBody) {
  start_server();
  EXPECT_THAT(open_client("HEAD /now HTTP/1.0\r\n\r\n").read_to_end(),
              EndsWith("Content-Length: 9\r\n\r\n"));
}

TEST_F(HttpServerTest, StreamIsChunkedOnlyForHttp11) {
  start_server();
  for (const auto& [version, expected_end] :
       {std::pair("1.1", "\r\n\r\n4\r\nline\r\n0\r\n\r\n"), std::pair("1.0", "\r\n\r\nline")}) {
    const Client client = open_client(fmt::format("GET /stream HTTP/{}\r\n\r\n", version));
    take_request().second(
        {.read_chunk = [chunk = std::optional<std::string>("line")](const auto&) mutable {
          return std::exchange(chunk, std::nullopt);
        }});
    EXPECT_THAT(client.read_to_end(), EndsWith(expected_end));
  }
}

TEST_F(HttpServerTest, StalledStreamEndsWithAWholeLineAndAnError) {
  start_server({.idle_timeout = 200ms});
  const Client client = open_client("GET /stream HTTP/1.0\r\n\r\n");
  std::string lines;
  for (int index = 0; index < 10'000; ++index) lines += std::string(99, 'x') + "\n";
  auto chunk = std::make_shared<std::string>(std::move(lines));
  const std::weak_ptr observer = chunk;
  take_request().second({.read_chunk = [chunk = std::move(chunk)](const auto&) { return *chunk; }});
  while (!observer.expired()) std::this_thread::sleep_for(10ms);
  EXPECT_THAT(
      client.read_to_end(),
      EndsWith("x\n"
               R"({"error":{"status":503,"message":"the client has not read the stream for )"
               "0.2 s\"}}\n"));
}

TEST_F(HttpServerTest, PipelinedRequestStartsAtTheTimelyResponseToItsPredecessor) {
  for (const bool is_timely : {true, false}) {
    server_ = get_http_module().make_server();
    port_ = server_->bind_port("127.0.0.1", 0).value();
    start_server({.transfer_timeout = is_timely ? 60'000ms : 100ms});
    const Client client = open_client("PUT /first HTTP/1.1\r\n\r\nPUT /second HTTP/1.1\r\n\r\n");
    const HttpResponder respond = take_request().second;
    std::this_thread::sleep_for(200ms);
    const auto response_instant = std::chrono::steady_clock::now();
    respond({});
    EXPECT_EQ(take_request().first.arrival_instant >= response_instant, is_timely);
  }
}

}  // namespace
}  // namespace skylease::api
