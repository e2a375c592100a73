// Routes the datagrams between this machine and the others through bundles. See docs/machines.md.
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <span>
#include <vector>

#include "runtime/network/bundle_forwarder.hpp"

namespace skylease::runtime {

/// Owns the inbound and the outbound forwarder. Another machine gets bundles only of a size that a
/// probe has shown to arrive, so a firewall or a smaller MTU on the path costs no datagram.
class HostBundling {
 public:
  /// `launcher` is one of `launchers` and the only one with its address. Throws InputError if the
  /// port below it cannot be bound.
  HostBundling(Endpoint launcher, std::span<const Endpoint> launchers, std::size_t max_bytes);

  /// Returns the loopback port to which nodes send their datagrams for other machines.
  std::uint16_t get_outbound_port() const { return outbound_port_; }
  /// Inbound entries may go to the launcher's port and to the next `node_count` ports.
  void set_node_count(std::size_t node_count) { last_port_ = launcher_.port + node_count; }

  /// They may also go to the ports from `port` on, which added replicas have below the launcher's.
  void extend_port_range(std::size_t port) { first_port_ = std::min(first_port_.load(), port); }
  void add_hosts(std::span<const Endpoint> launchers);

  /// Returns the sizes that would improve on the confirmed one: the route's MTU, and Ethernet's.
  std::vector<std::size_t> list_probe_sizes(std::uint32_t ipv4_address) const;
  /// Returns a bundle of exactly `size` bytes, addressed to the forwarder of `entry.destination`.
  OutgoingDatagram make_probe(const BundleEntry& entry, std::size_t size) const;
  void confirm_size(std::uint32_t ipv4_address, std::size_t size);
  void reset_size(std::uint32_t ipv4_address) { confirmed_sizes_.at(ipv4_address) = 0; }
  /// Returns 0 while datagrams go directly to that machine's nodes.
  std::size_t get_confirmed_size(std::uint32_t ipv4_address) const {
    return confirmed_sizes_.at(ipv4_address);
  }
  /// Returns the sum of both forwarders' `read_drop_count`.
  std::uint64_t read_drop_count() const;

 private:
  Endpoint get_forwarder(std::uint32_t ipv4_address) const {
    return {ipv4_address, static_cast<std::uint16_t>(launcher_.port - 1)};
  }
  std::optional<BundleRoute> find_inbound_route(Endpoint destination) const;
  std::optional<BundleRoute> find_outbound_route(Endpoint destination) const;

  Endpoint launcher_;
  std::size_t max_bytes_;
  std::uint16_t outbound_port_ = 0;
  // The forwarders' threads read these three.
  std::atomic<std::size_t> first_port_ = launcher_.port;
  std::atomic<std::size_t> last_port_;
  std::map<std::uint32_t, std::atomic<std::size_t>> confirmed_sizes_;
  mutable std::mutex keys_mutex_;  ///< Guards the keys of that map against the forwarders.
  std::vector<BundleForwarder> forwarders_;
};

}  // namespace skylease::runtime
