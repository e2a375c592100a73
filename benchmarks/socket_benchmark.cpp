// The cost of sending and receiving loopback datagrams, with and without UDP segmentation offload.
// The argument of each benchmark is the number of datagrams that go to one destination at once.
#include <benchmark/benchmark.h>
#include <netinet/in.h>
#include <netinet/udp.h>

#include "runtime/network/udp_socket.hpp"

namespace skylease::runtime {
namespace {

constexpr int datagram_bytes = 600;

void exchange_datagrams(benchmark::State& state, bool uses_offload) {
  const auto datagram_count = static_cast<std::size_t>(state.range(0));
  FileDescriptor sending_socket = bind_udp_socket({INADDR_LOOPBACK});
  FileDescriptor receiving_socket = bind_udp_socket({INADDR_LOOPBACK});
  if (uses_offload && ::setsockopt(sending_socket.get(), SOL_UDP, UDP_SEGMENT, &datagram_bytes,
                                   sizeof datagram_bytes) != 0) {
    return state.SkipWithError("the kernel does not support UDP_SEGMENT");
  }
  const Endpoint destination = get_local_endpoint(receiving_socket);
  UdpSocket sender(std::move(sending_socket));
  UdpSocket receiver(std::move(receiving_socket));
  const std::size_t segment_count = uses_offload ? datagram_count : 1;
  const std::string bytes(segment_count * datagram_bytes, '\0');
  std::size_t received_count = 0;
  while (state.KeepRunning()) {
    for (std::size_t count = 0; count < datagram_count; count += segment_count) {
      sender.queue_datagram({destination, bytes});
    }
    sender.flush_datagrams();
    received_count += receiver.receive_batch().size();
  }
  state.counters["per_datagram"] = {static_cast<double>(received_count),
                                    benchmark::Counter::kIsRate | benchmark::Counter::kInvert};
}

BENCHMARK_CAPTURE(exchange_datagrams, separate, false)->RangeMultiplier(2)->Range(1, 32);
BENCHMARK_CAPTURE(exchange_datagrams, offloaded, true)->RangeMultiplier(2)->Range(1, 32);

}  // namespace
}  // namespace skylease::runtime

BENCHMARK_MAIN();
