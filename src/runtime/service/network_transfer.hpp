// How a starting machine that has missed an `apply` gets the network from another launcher.
#pragma once

#include "runtime/hosts/host_channel.hpp"
#include "scenario/scenario.hpp"

namespace skylease::runtime {

/// Copies what `apply` and layout changes modify.
void copy_changeable_parts(const Scenario& source, Scenario& target);

/// Serializes what `apply` changes: the satellites, cells and gateways.
std::string serialize_applied_parts(const Scenario& scenario);

/// Answers `request` from `applied_parts`, a result of `serialize_applied_parts`.
wire::LayoutGossip make_chunk_reply(const wire::NetworkChunk& request,
                                    std::string_view applied_parts);

class NetworkDownload {
 public:
  /// `gossip` is from host `host_index`, and names its network.
  NetworkDownload(std::size_t host_index, const wire::LayoutGossip& gossip)
      : host_index_(host_index),
        revision_(gossip.network_revision()),
        digest_(gossip.network_digest()) {}

  std::size_t get_host_index() const { return host_index_; }
  void add_chunk(const wire::NetworkChunk& chunk);
  /// Runs `io`, whose gossip handler must call `add_chunk`, and updates `scenario`. Returns false,
  /// without an effect, if the host stops answering or changes its network.
  bool update_scenario(asio::io_context& io, HostChannel& channel, Scenario& scenario);

 private:
  std::size_t host_index_;
  std::uint32_t revision_;
  std::string digest_;
  std::uint32_t chunk_count_ = 1;  ///< Until the first chunk arrives.
  std::map<std::uint32_t, std::string> chunks_;
};

}  // namespace skylease::runtime
