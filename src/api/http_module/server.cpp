#include "api/http_module/server.hpp"

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <csignal>
#include <thread>

#include "api/http_module/session.hpp"
#include "api/http_module/tls_context.hpp"

namespace skylease::api {
namespace {

namespace asio = boost::asio;

using asio::ip::tcp;
using boost::system::error_code;

/// Lets a shortage of descriptors or memory end before the next `accept`.
constexpr Duration accept_retry_delay = 10ms;
/// The resolution of timeouts. One scan costs less than a timer for each read and write.
constexpr Duration timeout_scan_interval = 250ms;
/// How long a stopping server still writes responses.
constexpr Duration shutdown_timeout = 1s;

class AsyncServer final : public HttpServer {
 public:
  ~AsyncServer() override;

  std::optional<std::uint16_t> bind_port(const std::string& address, std::uint16_t port) override;
  void enable_tls(TlsFiles files) override { tls_.emplace(std::move(files)); }
  void start_serving(HttpHandler handler, const HttpLimits& limits) override;

 private:
  void run_io_thread();
  void accept_connection();
  void scan_timeouts();

  std::optional<TlsContext> tls_;
  asio::io_context io_{1};
  tcp::acceptor acceptor_{io_};
  asio::steady_timer accept_timer_{io_};
  asio::steady_timer scan_timer_{io_};
  std::optional<SessionContext> context_;
  std::thread thread_;
};

AsyncServer::~AsyncServer() {
  if (!thread_.joinable()) return;
  io_.stop();
  thread_.join();
}

std::optional<std::uint16_t> AsyncServer::bind_port(const std::string& address,
                                                    std::uint16_t port) {
  error_code error;
  const auto entries =
      tcp::resolver(io_).resolve(address, std::to_string(port), tcp::resolver::passive, error);
  for (const auto& entry : entries) {
    try {
      acceptor_ = tcp::acceptor(io_, entry.endpoint());
      // Otherwise Asio waits for the next new connection after that error, despite a backlog.
      acceptor_.set_option(tcp::acceptor::enable_connection_aborted(true));
      return acceptor_.local_endpoint().port();
    } catch (const boost::system::system_error&) {
      continue;  // A name can have further addresses.
    }
  }
  return std::nullopt;
}

void AsyncServer::start_serving(HttpHandler handler, const HttpLimits& limits) {
  context_.emplace(std::move(handler), ConnectionTable(limits));
  context_->completions->executor = io_.get_executor();
  thread_ = std::thread(&AsyncServer::run_io_thread, this);
}

void AsyncServer::run_io_thread() {
  // Signals are for the launcher's thread. Worker threads inherit the mask.
  sigset_t signals;
  sigfillset(&signals);
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  accept_connection();
  scan_timeouts();
  io_.run();

  io_.restart();
  acceptor_.close();
  context_->connections.begin_shutdown();
  const auto deadline = std::chrono::steady_clock::now() + shutdown_timeout;
  while (!context_->connections.is_empty() && io_.run_one_until(deadline) > 0) continue;
  const std::lock_guard lock(context_->completions->mutex);
  context_->completions->executor.reset();
}

void AsyncServer::accept_connection() {
  if (!acceptor_.is_open()) return;
  acceptor_.async_accept([this](error_code error, tcp::socket socket) {
    if (error) {
      accept_timer_.expires_after(accept_retry_delay);
      return accept_timer_.async_wait([this](error_code) { accept_connection(); });
    }
    socket.set_option(tcp::no_delay(true), error);
    start_session(*context_, std::move(socket), tls_ ? tls_->get_context() : nullptr);
    accept_connection();
  });
}

void AsyncServer::scan_timeouts() {
  context_->connections.cancel_expired_operations();
  scan_timer_.expires_after(timeout_scan_interval);
  scan_timer_.async_wait([this](error_code) { scan_timeouts(); });
}

}  // namespace

std::unique_ptr<HttpServer> make_server() { return std::make_unique<AsyncServer>(); }

}  // namespace skylease::api
