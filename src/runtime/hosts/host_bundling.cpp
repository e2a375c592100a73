#include "runtime/hosts/host_bundling.hpp"

#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>

namespace skylease::runtime {
namespace {

constexpr int ethernet_mtu = 1500;
constexpr int ip_and_udp_header_bytes = 28;
constexpr std::size_t ethernet_payload_bytes = ethernet_mtu - ip_and_udp_header_bytes;

/// Reads the kernel's routing table; connecting a UDP socket sends nothing.
std::size_t read_route_payload_bytes(Endpoint endpoint) {
  const FileDescriptor socket(
      check_system_call(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "socket"));
  const sockaddr_in address{AF_INET, htons(endpoint.port), {htonl(endpoint.ipv4_address)}};
  int mtu = ethernet_mtu;
  socklen_t size = sizeof mtu;
  if (::connect(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0) {
    ::getsockopt(socket.get(), IPPROTO_IP, IP_MTU, &mtu, &size);
  }
  return std::max<std::size_t>(mtu - ip_and_udp_header_bytes, max_datagram_bytes);
}

}  // namespace

HostBundling::HostBundling(Endpoint launcher, std::span<const Endpoint> launchers,
                           std::size_t max_bytes)
    : launcher_(launcher), max_bytes_(max_bytes), last_port_(launcher.port) {
  add_hosts(launchers);
  const Endpoint any_port{launcher.ipv4_address, 0};
  forwarders_.emplace_back(bind_udp_socket(get_forwarder(launcher.ipv4_address)),
                           bind_udp_socket(any_port),
                           std::bind_front(&HostBundling::find_inbound_route, this));
  FileDescriptor input = bind_udp_socket({INADDR_LOOPBACK, 0});
  outbound_port_ = get_local_endpoint(input).port;
  forwarders_.emplace_back(std::move(input), bind_udp_socket(any_port),
                           std::bind_front(&HostBundling::find_outbound_route, this));
}

void HostBundling::add_hosts(std::span<const Endpoint> launchers) {
  const std::scoped_lock lock(keys_mutex_);
  for (const Endpoint endpoint : launchers) confirmed_sizes_.try_emplace(endpoint.ipv4_address, 0);
}

std::vector<std::size_t> HostBundling::list_probe_sizes(std::uint32_t ipv4_address) const {
  std::vector sizes{std::min(max_bytes_, read_route_payload_bytes(get_forwarder(ipv4_address)))};
  if (sizes.front() > ethernet_payload_bytes) sizes.push_back(ethernet_payload_bytes);
  std::erase_if(sizes, [&](std::size_t size) { return size <= get_confirmed_size(ipv4_address); });
  return sizes;
}

OutgoingDatagram HostBundling::make_probe(const BundleEntry& entry, std::size_t size) const {
  std::string bundle;
  append_bundle_entry(entry, bundle);
  // The receiver drops the padding, because it has no route to address 0.
  const std::string padding(size - bundle.size() - sizeof(BundleEntryHeader), '\0');
  append_bundle_entry({{}, padding}, bundle);
  return {get_forwarder(entry.destination.ipv4_address), std::move(bundle)};
}

void HostBundling::confirm_size(std::uint32_t ipv4_address, std::size_t size) {
  if (size > get_confirmed_size(ipv4_address) && size <= max_bytes_) {
    confirmed_sizes_.at(ipv4_address) = size;
  }
}

std::uint64_t HostBundling::read_drop_count() const {
  std::uint64_t drop_count = 0;
  for (const BundleForwarder& forwarder : forwarders_) drop_count += forwarder.read_drop_count();
  return drop_count;
}

std::optional<BundleRoute> HostBundling::find_inbound_route(Endpoint destination) const {
  const bool is_local = destination.ipv4_address == launcher_.ipv4_address &&
                        destination.port != get_forwarder(launcher_.ipv4_address).port &&
                        destination.port >= first_port_ && destination.port <= last_port_;
  return is_local ? std::optional(BundleRoute{destination}) : std::nullopt;
}

std::optional<BundleRoute> HostBundling::find_outbound_route(Endpoint destination) const {
  const std::scoped_lock lock(keys_mutex_);
  const auto entry = confirmed_sizes_.find(destination.ipv4_address);
  if (entry == confirmed_sizes_.end()) return std::nullopt;
  const std::size_t size = entry->second;
  return size == 0 ? BundleRoute{destination} : BundleRoute{get_forwarder(entry->first), size};
}

}  // namespace skylease::runtime
