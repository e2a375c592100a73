#pragma once

#include <cstdint>

#include "core/node.hpp"

namespace skylease::runtime {

/// Counts of datagrams. journal/encryption.md describes those of rejected ones.
struct TransportCounters {
  std::uint64_t sent = 0;
  std::uint64_t sent_bytes = 0;      ///< Of UDP payload.
  std::uint64_t held = 0;            ///< Sent through the launcher, for a delay over 500 ms.
  std::uint64_t unroutable = 0;      ///< To a node outside the run, or with a stopped forwarder.
  std::uint64_t send_errors = 0;     ///< Refused by the kernel.
  std::uint64_t received = 0;        ///< Read from the socket.
  std::uint64_t delivered = 0;       ///< Passed to the node.
  std::uint64_t injected_drops = 0;  ///< By the scenario's loss or cuts.
  std::uint64_t socket_drops = 0;    ///< At a full socket buffer: the node lacks CPU time.
  std::uint64_t queue_drops = 0;     ///< Likewise, at a full queue.
  std::uint64_t malformed = 0;
  std::uint64_t forged = 0;
  std::uint64_t replayed = 0;
  std::uint64_t out_of_window = 0;
  std::uint64_t rate_limited = 0;

  Metrics to_metrics() const {
    return {{"transport_sent_total", sent},
            {"transport_sent_bytes_total", sent_bytes},
            {"transport_held_total", held},
            {"transport_unroutable_total", unroutable},
            {"transport_send_errors_total", send_errors},
            {"transport_received_total", received},
            {"transport_delivered_total", delivered},
            {"transport_injected_drops_total", injected_drops},
            {"transport_socket_drops_total", socket_drops},
            {"transport_queue_drops_total", queue_drops},
            {"transport_malformed_total", malformed},
            {"transport_forged_total", forged},
            {"transport_replayed_total", replayed},
            {"transport_out_of_window_total", out_of_window},
            {"transport_rate_limited_total", rate_limited}};
  }
};

}  // namespace skylease::runtime
