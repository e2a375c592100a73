#pragma once

#include <map>

#include "core/token_bucket.hpp"
#include "rpc/endpoint.hpp"
#include "terminal_host/floor_limiter.hpp"
#include "terminal_host/outside_filter.hpp"
#include "terminal_transport/outside_channel.hpp"

namespace skylease::terminal_host {

/// Joins an enrolled program to the radio of one customer host. While that program runs its
/// terminals, the host's own copies of them hear the same maps and are muted. So the history, the
/// service records and the API show what was granted. See journal/outside-hosts.md.
class OutsideRelay {
 public:
  struct Environment {
    const Network& network;
    NodeContext& context;
    NodeAddress address;
    Assignment assignment = 0;
    const customer::CustomerRows& rows;
    terminal::TerminalGroup& terminals;
    terminal::Radio& radio;
  };

  OutsideRelay(const Environment& environment, wire::HostEnrolment enrolment);
  OutsideRelay(const OutsideRelay&) = delete;
  OutsideRelay& operator=(const OutsideRelay&) = delete;
  ~OutsideRelay();

  const wire::HostEnrolment& get_enrolment() const { return enrolment_; }
  /// `bytes` is from `outside_address`.
  void handle_datagram(std::string_view bytes);
  void forward_downlink(AccessNodeId node, std::string_view payload);
  void mark_changed(UserId user);
  void handle_network_change();
  /// Call once per epoch.
  void handle_timer();
  void add_metrics(Metrics& metrics) const;

 private:
  /// Returns false if the datagram is rejected.
  bool dispatch_datagram(const terminal::OutsideDatagram& datagram);
  bool answer_hello(const terminal::OutsideDatagram& datagram);
  void answer_poll(const rpc::Ticket& ticket, const std::string& request);
  void send_datagram(terminal::OutsideDatagram datagram);
  void set_connected(bool is_connected);

  Environment environment_;
  wire::HostEnrolment enrolment_;
  terminal::EnrolmentKey private_key_ = terminal::draw_private_key();
  terminal::EnrolmentKey public_key_ = terminal::compute_public_key(private_key_);
  terminal::ChannelKeys keys_ = terminal::compute_relay_keys(enrolment_.key(), private_key_);
  OutsideFilter filter_;
  FloorLimiter floor_limiter_{environment_.network, environment_.terminals, environment_.radio};
  terminal::MemoryContext call_context_;
  rpc::Endpoint endpoint_;
  TokenBucket datagram_tokens_;
  std::uint64_t id_ = terminal::draw_identifier();
  /// Offered to any other program than `peer_id_`. Its first use begins a session.
  std::uint64_t next_id_ = terminal::draw_identifier();
  std::uint64_t peer_id_ = 0;
  std::uint64_t peer_sequence_ = 0;
  std::uint64_t last_sequence_ = 0;
  bool is_connected_ = false;
  Time contact_time_{};
  std::uint64_t feed_id_ = terminal::draw_identifier();
  std::map<std::uint64_t, UserId> feed_;  ///< By the number of each row's last change.
  std::map<UserId, std::uint64_t> change_numbers_;
  std::string network_bytes_;
  std::uint64_t network_version_ = 0;
  std::uint64_t rejected_count_ = 0;
};

}  // namespace skylease::terminal_host
