// Packs the datagrams between two machines into few packets. See docs/machines.md.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <thread>

#include "runtime/network/bundle.hpp"

namespace skylease::runtime {

struct BundleRoute {
  Endpoint next_hop;
  std::size_t max_packet_bytes = max_datagram_bytes;  ///< A node accepts no more than the default.
};

/// A thread that receives bundles and regroups their entries by next hop, once per millisecond. It
/// holds no keys: datagrams stay authenticated between their nodes.
class BundleForwarder {
 public:
  /// Returns nothing for a destination that the forwarder must not send to.
  using RouteFunction = std::function<std::optional<BundleRoute>(Endpoint destination)>;

  BundleForwarder(FileDescriptor input, FileDescriptor output, RouteFunction find_route);

  /// Returns the packets that the kernel dropped because the thread was too far behind, plus the
  /// bulk datagrams that the thread discarded for their age.
  std::uint64_t read_drop_count() const {
    return input_->socket.read_drop_count() + input_->expired_count;
  }

 private:
  struct Input {
    explicit Input(UdpSocket input_socket) : socket(std::move(input_socket)) {}

    UdpSocket socket;
    std::atomic<std::uint64_t> expired_count = 0;
  };

  std::unique_ptr<Input> input_;
  std::jthread thread_;
};

}  // namespace skylease::runtime
