#include "runtime/service/network_transfer.hpp"

#include "runtime/network/keys.hpp"
#include "runtime/system/event_sources.hpp"
#include "scenario/network_update.hpp"

namespace skylease::runtime {
namespace {

/// Leaves room for the headers in one datagram.
constexpr std::size_t chunk_bytes = 900;
constexpr std::size_t window_chunk_count = 32;
constexpr Duration window_timeout = 250ms;
constexpr int max_silent_window_count = 12;

}  // namespace

void copy_changeable_parts(const Scenario& source, Scenario& target) {
  target.revision = source.revision;
  target.satellites = source.satellites;
  target.ground_cells = source.ground_cells;
  target.gateways = source.gateways;
  target.changes = source.changes;
  target.hosts = source.hosts;
}

std::string serialize_applied_parts(const Scenario& scenario) {
  return serialize_scenario({.satellites = scenario.satellites,
                             .gateways = scenario.gateways,
                             .ground_cells = scenario.ground_cells});
}

std::string compute_comparable_digest(const Scenario& scenario, Time max_apply_time) {
  Scenario parts;
  copy_changeable_parts(scenario, parts);
  // Each `apply` discards orbits by its own time, which precedes a satellite's last update.
  for (Satellite& satellite : parts.satellites) {
    if (satellite.updates.empty()) continue;
    discard_superseded_orbits(
        satellite, std::min(max_apply_time, get_epoch_start(satellite.updates.back().first_epoch)));
  }
  return compute_digest(serialize_applied_parts(parts));
}

wire::LayoutGossip make_chunk_reply(const wire::NetworkChunk& request, std::string_view text) {
  wire::LayoutGossip reply;
  wire::NetworkChunk& chunk = *reply.mutable_network_chunk() = request;
  chunk.set_count((text.size() + chunk_bytes - 1) / chunk_bytes);
  if (request.index() < chunk.count())
    chunk.set_data(std::string(text.substr(request.index() * chunk_bytes, chunk_bytes)));
  return reply;
}

void NetworkDownload::add_chunk(const wire::NetworkChunk& chunk) {
  if (chunk.digest() != digest_ || chunk.index() >= chunk.count()) return;
  chunk_count_ = chunk.count();
  chunks_[chunk.index()] = chunk.data();
}

std::optional<std::string> NetworkDownload::download_text(asio::io_context& io,
                                                          HostChannel& channel,
                                                          const std::string& digest) {
  digest_ = digest;
  chunk_count_ = 1;
  chunks_.clear();
  wire::LayoutGossip request;
  request.mutable_network_chunk()->set_digest(digest_);
  for (int silent_window_count = 0; chunks_.size() < chunk_count_;) {
    const std::size_t previous_count = chunks_.size();
    std::size_t request_count = 0;
    for (std::uint32_t index = 0; index < chunk_count_ && request_count < window_chunk_count;
         ++index) {
      if (chunks_.contains(index)) continue;
      request.mutable_network_chunk()->set_index(index);
      channel.send_gossip_request(host_index_, request);
      ++request_count;
    }
    run_until(io, window_timeout, [&] { return chunks_.size() >= previous_count + request_count; });
    silent_window_count = chunks_.size() > previous_count ? 0 : silent_window_count + 1;
    if (silent_window_count == max_silent_window_count) return std::nullopt;
  }
  std::string text;
  for (const auto& [index, data] : chunks_) text += data;
  if (compute_digest(text) != digest_) return std::nullopt;
  return text;
}

bool NetworkDownload::update_scenario(asio::io_context& io, HostChannel& channel,
                                      Scenario& scenario) {
  const std::optional<std::string> text = download_text(io, channel, network_digest_);
  if (!text) return false;
  // The network must not depend on the catalogue, which only serves to detect edits.
  if (!catalog_digest_.empty())
    element_catalog_ = download_text(io, channel, catalog_digest_).value_or("");
  Scenario parts = deserialize_scenario(*text);
  scenario.revision = revision_;
  scenario.satellites = std::move(parts.satellites);
  scenario.gateways = std::move(parts.gateways);
  scenario.ground_cells = std::move(parts.ground_cells);
  return true;
}

}  // namespace skylease::runtime
