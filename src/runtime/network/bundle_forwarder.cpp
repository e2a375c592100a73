#include "runtime/network/bundle_forwarder.hpp"

#include <poll.h>
#include <sys/resource.h>

#include <boost/unordered/unordered_flat_map.hpp>

#include "core/time.hpp"

namespace skylease::runtime {
namespace {

constexpr Duration forwarding_interval = 1ms;
constexpr int stop_check_interval_ms = 50;
/// The datagrams of all nodes wait for this thread, and it needs over half a CPU while 25 nodes are
/// runnable on each. The scheduler gives it the weight of 87 nodes.
constexpr int forwarder_niceness = -20;
/// The forwarder discards older bulk datagrams, so that maps, plans and probes do not wait longer.
constexpr Duration max_bulk_age = epoch_duration;

/// The incomplete bundle of each next hop.
class OpenBundles {
 public:
  explicit OpenBundles(FileDescriptor output) : socket_(std::move(output)) {}

  void add_entry(const BundleRoute& route, const BundleEntry& entry) {
    OpenBundle& bundle = bundles_[{route.next_hop.ipv4_address, route.next_hop.port}];
    const bool is_deferrable = is_deferrable_datagram(entry.bytes);
    const bool would_defer =
        route.next_hop == entry.destination && bundle.is_deferrable && !is_deferrable;
    if (would_defer || !fits_bundle(entry, bundle.packet.bytes, route.max_packet_bytes))
      send_bundle(bundle);
    bundle.packet.destination = route.next_hop;
    append_bundle_entry(entry, bundle.packet.bytes);
    if (bundle.entry_count++ == 0) bundle.is_deferrable = is_deferrable;
  }

  void send_bundles() {
    for (auto& [next_hop, bundle] : bundles_) send_bundle(bundle);
    bundles_.clear();
    socket_.flush_datagrams();
  }

 private:
  struct OpenBundle {
    OutgoingDatagram packet;
    std::size_t entry_count = 0;
    bool is_deferrable = false;  ///< Its first entry is.
  };

  /// A single datagram goes directly to its node, so one of the largest size still fits a packet.
  void send_bundle(OpenBundle& bundle) {
    if (bundle.entry_count > 1) {
      socket_.queue_datagram(std::move(bundle.packet));
    } else {
      visit_bundle_entries(bundle.packet.bytes, [&](const BundleEntry& entry) {
        socket_.queue_datagram({entry.destination, std::string(entry.bytes)});
      });
    }
    bundle = {};
  }

  UdpSocket socket_;
  boost::unordered_flat_map<std::pair<std::uint32_t, std::uint16_t>, OpenBundle> bundles_;
};

void forward_bundles(const std::stop_token& stop, UdpSocket& input,
                     std::atomic<std::uint64_t>& expired_count, OpenBundles bundles,
                     const BundleForwarder::RouteFunction& find_route) {
  // Fails without the privilege, which only costs latency under load.
  ::setpriority(PRIO_PROCESS, ::gettid(), forwarder_niceness);
  while (!stop.stop_requested()) {
    pollfd descriptor{input.get_descriptor(), POLLIN};
    ::poll(&descriptor, 1, stop_check_interval_ms);
    const auto start = std::chrono::steady_clock::now();
    for (bool may_have_more = true;
         may_have_more && std::chrono::steady_clock::now() < start + forwarding_interval;) {
      const UdpSocket::DeferredBatch batch = input.receive_timed_batch();
      for (const UdpSocket::DeferredPacket& packet : batch) {
        visit_bundle_entries(packet.bytes, [&](const BundleEntry& entry) {
          if (packet.age > max_bulk_age && is_bulk_datagram(entry.bytes)) {
            expired_count.fetch_add(1, std::memory_order_relaxed);
            return;
          }
          const std::optional<BundleRoute> route = find_route(entry.destination);
          if (route && entry.bytes.size() <= max_datagram_bytes) bundles.add_entry(*route, entry);
        });
      }
      may_have_more = batch.size() == UdpSocket::batch_size;
    }
    bundles.send_bundles();
    std::this_thread::sleep_until(start + forwarding_interval);
  }
}

}  // namespace

BundleForwarder::BundleForwarder(FileDescriptor input, FileDescriptor output,
                                 RouteFunction find_route)
    : input_(std::make_unique<Input>(UdpSocket(std::move(input), max_bundle_bytes))) {
  input_->socket.enable_timestamps();
  thread_ = std::jthread(forward_bundles, std::ref(input_->socket), std::ref(input_->expired_count),
                         OpenBundles(std::move(output)), std::move(find_route));
}

}  // namespace skylease::runtime
