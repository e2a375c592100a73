// The cost of encrypting datagrams, and of exchanging them over loopback with and without UDP
// segmentation offload.
#include <benchmark/benchmark.h>
#include <netinet/in.h>
#include <netinet/udp.h>

#include "runtime/network/udp_socket.hpp"

namespace skylease::runtime {
namespace {

constexpr int datagram_bytes = 600;

/// The argument is the number of datagrams that go to one destination at once.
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

/// The arguments are the payload's size, and the number of keys that are used in turn.
void seal_and_open_datagrams(benchmark::State& state) {
  std::vector<Key> keys(state.range(1));
  std::ranges::generate(keys, generate_key);
  Cipher sender;
  Cipher receiver;
  std::string bytes;
  for (std::size_t index = 0; state.KeepRunning(); ++index) {
    const Key& key = keys[index % keys.size()];
    bytes.resize(header_bytes + state.range(0));
    sender.seal_message(key, bytes, header_bytes);
    benchmark::DoNotOptimize(receiver.open_message(key, bytes, header_bytes));
  }
}

BENCHMARK(seal_and_open_datagrams)->ArgsProduct({{100, 600, max_payload_bytes}, {1, 2}});
BENCHMARK_CAPTURE(exchange_datagrams, separate, false)->RangeMultiplier(2)->Range(1, 32);
BENCHMARK_CAPTURE(exchange_datagrams, offloaded, true)->RangeMultiplier(2)->Range(1, 32);

}  // namespace
}  // namespace skylease::runtime

BENCHMARK_MAIN();
