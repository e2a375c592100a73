// The datagrams between an outside terminal host and its relay. See journal/outside-hosts.md.
#pragma once

#include <array>
#include <functional>
#include <optional>
#include <string>

#include "core/node.hpp"

namespace skylease::terminal {

using EnrolmentKey = std::array<unsigned char, 32>;

/// Any lower channel is the index of an access node.
inline constexpr std::uint16_t call_channel = 0xfffe;
inline constexpr std::uint16_t hello_channel = 0xffff;

struct OutsideDatagram {
  /// Each end draws its identifier when it starts, so an old datagram is for nobody.
  std::uint64_t sender_id = 0;
  std::uint64_t receiver_id = 0;
  std::uint64_t sequence = 0;  ///< Rises with each datagram of the sender.
  std::uint16_t channel = 0;
  std::string payload;  ///< At most `max_payload_bytes`.
};

struct ChannelKeys {
  /// Of `hello_channel`: the program's public key, which the cluster stores.
  EnrolmentKey hello_key{};
  /// Of all other channels. It needs the private key of the program or of the relay's process.
  EnrolmentKey session_key{};
};

/// Returns a random private key.
EnrolmentKey draw_private_key();
EnrolmentKey compute_public_key(const EnrolmentKey& private_key);
/// Returns nothing unless `peer_public_key` is a valid X25519 key.
std::optional<EnrolmentKey> compute_session_key(const EnrolmentKey& private_key,
                                                std::string_view peer_public_key);

/// Returns the `HostEnrolment.key` of a program's `public_key`. It has one more byte than the
/// shared secret of an enrolment of version 1.
std::string encode_stored_key(const EnrolmentKey& public_key);
/// Returns the keys of a relay with `private_key` for the `HostEnrolment.key` `stored_key`.
ChannelKeys compute_relay_keys(std::string_view stored_key, const EnrolmentKey& private_key);

/// `marker` is that of the direction, from core/outside_datagrams.hpp.
std::string seal_datagram(const ChannelKeys& keys, char marker, const OutsideDatagram& datagram);
/// Returns nothing unless `bytes` is a result of `seal_datagram` with these arguments.
std::optional<OutsideDatagram> open_datagram(const ChannelKeys& keys, char marker,
                                             std::string_view bytes);
/// Returns secure random bits that are not 0.
std::uint64_t draw_identifier();

/// A context without a disk or a history.
class MemoryContext : public NodeContext, private RecordSink {
 public:
  using Sender = std::function<void(const Envelope&, std::string_view payload)>;

  MemoryContext(std::function<Time()> read_clock, Sender send)
      : read_clock_(std::move(read_clock)), send_(std::move(send)) {}

  Time get_time() override { return read_clock_(); }
  Time get_record_time() override { return read_clock_(); }
  void send_message(const Envelope& envelope, std::string_view payload) override {
    send_(envelope, payload);
  }
  void submit_write(DiskWrite /*write*/) override {}
  std::uint64_t draw_random() override { return draw_identifier(); }
  RecordSink& get_history() override { return *this; }

 private:
  void add_record(const AdmissionRecord& /*record*/) override {}
  void add_record(const DemandRecord& /*record*/) override {}
  void add_record(const LinkRecord& /*record*/) override {}
  void add_record(const GrantRecord& /*record*/) override {}
  void add_record(const PlanRecord& /*record*/) override {}
  void add_record(const EpochRecord& /*record*/) override {}
  void add_record(const GeneratorLagRecord& /*record*/) override {}
  void add_record(const ExternalRecord& /*record*/) override {}

  std::function<Time()> read_clock_;
  Sender send_;
};

}  // namespace skylease::terminal
