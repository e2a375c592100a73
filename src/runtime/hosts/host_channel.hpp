#pragma once

#include <asio/ip/udp.hpp>
#include <functional>
#include <optional>
#include <vector>

#include "runtime/hosts/clock_selection.hpp"
#include "runtime/hosts/host_bundling.hpp"
#include "runtime/launcher.pb.h"
#include "runtime/network/key_ring.hpp"
#include "runtime/network/udp_socket.hpp"
#include "runtime/system/event_sources.hpp"

namespace skylease::runtime {

/// Encrypted datagrams between the launchers of a run. All messages are idempotent, so the
/// channel needs no replay filter.
class HostChannel {
 public:
  using ObservationHandler = std::function<void(std::size_t host_index, const wire::Observation&)>;

  /// `endpoints` has one entry per host. `socket` is bound to the entry `own_index`. The channel
  /// probes the bundle sizes for `bundling`, unless that is null.
  HostChannel(asio::io_context& io, const RunClock& clock, const FileDescriptor& socket,
              std::vector<Endpoint> endpoints, std::size_t own_index, const Key& run_key,
              HostBundling* bundling);

  std::size_t get_own_index() const { return own_index_; }
  void set_observation_handler(ObservationHandler handler) { handler_ = std::move(handler); }
  void send_observation(std::size_t host_index, const wire::Observation& observation);

  void set_keys(const KeyRing& keys);

  /// `endpoints` starts with the present ones.
  void add_hosts(std::vector<Endpoint> endpoints);

  /// Probes tell the other hosts that this host's nodes were running at `time`.
  void set_heartbeat(Time time) { heartbeats_[own_index_] = time; }
  /// Includes the heartbeats of earlier launchers of this host, as returned by the other hosts.
  std::optional<Time> get_last_heartbeat() const { return heartbeats_[own_index_]; }

  /// Tells the other hosts that this host's nodes have confirmed its clock.
  void mark_clock_in_use() { is_clock_in_use_ = true; }
  /// Has one entry per host.
  ClockEstimates list_clock_estimates() const;
  /// Returns nothing if the host never answered.
  std::optional<ClockEstimate> get_clock_estimate(std::size_t host_index) const;
  /// Returns what this machine's clock must still gain once a running slew has ended.
  Duration estimate_own_clock_error() const;
  bool has_bundling() const { return bundling_ != nullptr; }
  std::uint64_t read_bundle_drop_count() const {
    return bundling_ ? bundling_->read_drop_count() : 0;
  }
  /// Returns 0 if the datagrams to that host are not bundled.
  std::size_t get_bundle_bytes(std::size_t host_index) const;

 private:
  struct ClockSample {
    RunClock::Instant origin;  ///< The other machine's time 0, on this one's monotonic clock.
    Duration round_trip{};
    bool is_in_use = false;
  };

  struct LatestSample {
    ClockSample sample;
    RunClock::Instant arrival;
    Duration min_round_trip{};
    bool has_agreed = false;  ///< With this machine's clock, at any time.
  };

  void merge_heartbeat(std::size_t host_index, const wire::ClockProbe& probe);
  void add_clock_sample(std::size_t host_index, const wire::ClockProbe& probe);
  void update_bundle_size(std::size_t host_index, const wire::ClockProbe& response);
  wire::HostMessage make_clock_probe() const;
  std::string seal_message(wire::HostMessage message, const Key& key);
  void send_message(std::size_t host_index, wire::HostMessage message);
  void send_packet(const OutgoingDatagram& packet);
  void receive_messages();
  void handle_datagram(std::string_view bytes);
  Time send_clock_probes();

  const RunClock& clock_;
  asio::ip::udp::socket socket_;
  std::vector<Endpoint> endpoints_;
  std::size_t own_index_;
  std::vector<Key> keys_;
  Cipher cipher_;
  std::optional<Key> pending_key_;  ///< The newest key, unless it signs.
  HostBundling* bundling_;
  ObservationHandler handler_;
  std::vector<char> receive_buffer_;
  std::vector<std::optional<ClockSample>> clock_samples_;
  std::map<std::size_t, LatestSample> latest_samples_;  ///< By host index, of clocks in use.
  std::vector<std::optional<Time>> heartbeats_;
  std::map<std::size_t, int> unanswered_bundle_counts_;  ///< By host index.
  std::size_t probed_index_ = 0;
  bool is_clock_in_use_ = false;
  RepeatingTimer probe_timer_;
};

}  // namespace skylease::runtime
