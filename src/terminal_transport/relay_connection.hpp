#pragma once

#include <deque>

#include "terminal_transport/enrolment.hpp"

namespace skylease::terminal {

/// An outside host's UDP socket. It finds the relay that serves, and the cluster's time.
class RelayConnection {
 public:
  /// Binds the port of `enrolment.address`. Throws `std::system_error` if that fails.
  explicit RelayConnection(Enrolment enrolment);
  RelayConnection(const RelayConnection&) = delete;
  RelayConnection& operator=(const RelayConnection&) = delete;
  ~RelayConnection();

  /// Whether a relay has answered within the last second.
  bool is_connected() const;
  /// Whether `get_time` is an estimate of the cluster's time yet. From then on it never decreases.
  bool has_cluster_time() const;
  Time get_time();

  /// The datagram can be lost.
  void send_datagram(std::uint16_t channel, std::string_view payload);
  /// Returns the next datagram of the relay, or nothing if none is waiting.
  std::optional<OutsideDatagram> receive_datagram();
  /// Sends the hellos that are due, and waits for a datagram for at most `timeout`.
  void wait_for_input(Duration timeout);

 private:
  struct ClockSample {
    Duration round_trip{};
    Duration offset{};
  };

  struct Relay {
    std::uint64_t id = 0;
    std::uint64_t assignment = 0;
    std::uint64_t last_sequence = 0;
    std::size_t endpoint_index = 0;
    Time contact_time{};  ///< By the local clock.
  };

  void send_to_endpoint(std::size_t index, std::uint16_t channel, std::string_view payload);
  void handle_hello(const OutsideDatagram& datagram);

  Enrolment enrolment_;
  ChannelKeys keys_;
  int socket_ = -1;
  std::uint64_t id_ = draw_identifier();
  std::uint64_t last_sequence_ = 0;
  std::optional<Relay> relay_;
  Time next_hello_time_{};
  std::deque<ClockSample> clock_samples_;
  Duration clock_offset_{};
  Time last_time_ = Time::min();
};

}  // namespace skylease::terminal
