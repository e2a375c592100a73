#include "api/http_module/connection_table.hpp"

namespace skylease::api {

template <typename Predicate>
bool ConnectionTable::evict_connections(const Connection& spared, std::size_t min_reserved_bytes,
                                        Predicate is_within_limit) {
  for (auto next = connections_.begin(); next != connections_.end() && !is_within_limit();) {
    Connection& candidate = **next++;
    if (&candidate != &spared && !candidate.is_handling &&
        candidate.reserved_bytes >= min_reserved_bytes) {
      close_connection(candidate);
    }
  }
  return is_within_limit();
}

bool ConnectionTable::add_connection(const std::shared_ptr<Connection>& connection) {
  connection->position = connections_.insert(connections_.end(), connection);
  return evict_connections(*connection, 0,
                           [this] { return connections_.size() <= limits_.connection_count; });
}

void ConnectionTable::close_connection(Connection& connection) {
  if (!connection.socket.is_open()) return;
  boost::system::error_code ignored;
  connection.socket.close(ignored);
  reserved_bytes_ -= connection.reserved_bytes;
  connections_.erase(connection.position);
}

bool ConnectionTable::reserve_bytes(Connection& connection, std::size_t byte_count) {
  if (!connection.socket.is_open()) return false;
  reserved_bytes_ += byte_count - std::exchange(connection.reserved_bytes, byte_count);
  return byte_count == 0 || evict_connections(connection, 1, [this] {
           return reserved_bytes_ <= limits_.total_body_bytes;
         });
}

void ConnectionTable::set_timeout(Connection& connection, Duration timeout) {
  if (!connection.socket.is_open()) return;
  connection.deadline = Connection::Clock::now() + timeout;
  connections_.splice(connections_.end(), connections_, connection.position);
}

void ConnectionTable::cancel_expired_operations() {
  const auto now = Connection::Clock::now();
  for (const auto& connection : connections_) {
    boost::system::error_code ignored;
    if (connection->deadline <= now || (is_stopping_ && connection->is_reading))
      connection->socket.cancel(ignored);
  }
}

void ConnectionTable::begin_shutdown() {
  is_stopping_ = true;
  cancel_expired_operations();
}

}  // namespace skylease::api
