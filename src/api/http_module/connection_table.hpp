#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <chrono>
#include <list>
#include <memory>

#include "api/http_module.hpp"

namespace skylease::api {

struct Connection {
  using Clock = std::chrono::steady_clock;

  boost::asio::ip::tcp::socket socket;
  /// Pending reads and writes fail with `operation_aborted` from then on.
  Clock::time_point deadline = Clock::time_point::max();
  bool is_reading = true;
  /// Set while the server, not the client, must act next.
  bool is_handling = false;
  /// Of the request's or the response's body.
  std::size_t reserved_bytes = 0;
  std::list<std::shared_ptr<Connection>>::iterator position;
};

/// Enforces `HttpLimits`. At a limit it closes the connections that have waited longest for their
/// clients, so idle and slow ones lock nobody out. Belongs to the I/O thread.
class ConnectionTable {
 public:
  explicit ConnectionTable(const HttpLimits& limits) : limits_(limits) {}

  const HttpLimits& get_limits() const { return limits_; }
  bool is_empty() const { return connections_.empty(); }
  bool is_stopping() const { return is_stopping_; }

  /// Adds `connection` in any case. Returns false if it exceeds the limit, because all others have
  /// a request in progress.
  bool add_connection(const std::shared_ptr<Connection>& connection);
  /// Does nothing if `connection` is already closed.
  void close_connection(Connection& connection);
  /// Replaces the reservation of `connection` in any case. Returns false if it exceeds the limit.
  bool reserve_bytes(Connection& connection, std::size_t byte_count);
  /// Starts a wait for the client. `connection` becomes the last candidate for eviction.
  void set_timeout(Connection& connection, Duration timeout);
  void cancel_expired_operations();
  /// Cancels all reads, also later ones. Responses are still written.
  void begin_shutdown();

 private:
  /// Closes candidates other than `spared` until `is_within_limit` holds, and returns its result.
  template <typename Predicate>
  bool evict_connections(const Connection& spared, std::size_t min_reserved_bytes,
                         Predicate is_within_limit);

  HttpLimits limits_;
  std::list<std::shared_ptr<Connection>> connections_;  ///< By the last call of `set_timeout`.
  std::size_t reserved_bytes_ = 0;
  bool is_stopping_ = false;
};

}  // namespace skylease::api
