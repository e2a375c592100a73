// How a starting machine that has missed an `apply` gets the network from another launcher.
#pragma once

#include "runtime/hosts/host_channel.hpp"
#include "scenario/scenario.hpp"

namespace skylease::runtime {

/// Copies what `apply` and layout changes modify.
void copy_changeable_parts(const Scenario& source, Scenario& target);

/// Serializes what `apply` changes: the satellites, cells and gateways.
std::string serialize_applied_parts(const Scenario& scenario);

/// Returns a digest of these parts that is equal after the same `apply` commands, whenever they
/// ran up to `max_apply_time`.
std::string compute_comparable_digest(const Scenario& scenario, Time max_apply_time);

/// Answers `request` from `text`, whose digest it names.
wire::LayoutGossip make_chunk_reply(const wire::NetworkChunk& request, std::string_view text);

class NetworkDownload {
 public:
  /// `gossip` is from host `host_index`, and names its network.
  NetworkDownload(std::size_t host_index, const wire::LayoutGossip& gossip)
      : host_index_(host_index),
        revision_(gossip.network_revision()),
        network_digest_(gossip.network_digest()),
        catalog_digest_(gossip.element_catalog_digest()) {}

  std::size_t get_host_index() const { return host_index_; }
  void add_chunk(const wire::NetworkChunk& chunk);
  /// Runs `io`, whose gossip handler must call `add_chunk`, and updates `scenario`. Returns false,
  /// without an effect, if the host stops answering or changes its network.
  bool update_scenario(asio::io_context& io, HostChannel& channel, Scenario& scenario);
  /// Returns the host's element catalogue after `update_scenario`. It is empty if there is none.
  const std::string& get_element_catalog() const { return element_catalog_; }

 private:
  std::optional<std::string> download_text(asio::io_context& io, HostChannel& channel,
                                           const std::string& digest);

  std::size_t host_index_;
  std::uint32_t revision_;
  std::string network_digest_;
  std::string catalog_digest_;
  std::string element_catalog_;
  std::string digest_;             ///< Of the text that `chunks_` is a part of.
  std::uint32_t chunk_count_ = 1;  ///< Until the first chunk arrives.
  std::map<std::uint32_t, std::string> chunks_;
};

}  // namespace skylease::runtime
