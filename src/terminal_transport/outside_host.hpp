#pragma once

#include <map>

#include "customer/customer.pb.h"
#include "rpc/endpoint.hpp"
#include "terminal/terminal_group.hpp"
#include "terminal_transport/outside_channel.pb.h"
#include "terminal_transport/relay_connection.hpp"

namespace skylease::terminal {

/// Runs the terminals of an enrolled host outside the cluster, over UDP, on the caller's thread.
/// The operator decides their identifiers, positions and terms. See journal/outside-hosts.md.
class OutsideHost {
 public:
  /// Returns once it has the cluster's time, network and rows. Throws `std::runtime_error` after
  /// `timeout`, or if the port is in use.
  OutsideHost(const Enrolment& enrolment, Duration timeout);

  /// `radio` must outlive the host.
  void start_terminals(Radio& radio);
  /// Handles datagrams and timers until the cluster's time is `end`. A pause of over 20 ms between
  /// two calls can cost a grant.
  void run_until(Time end);

  Time get_time() { return connection_.get_time(); }
  bool is_connected() const { return connection_.is_connected(); }
  /// `run_until` updates these two. A deleted customer keeps its row, unless the cluster is
  /// restored.
  const Network& get_network() const { return network_.value(); }
  const std::map<UserId, wire::Customer>& get_customers() const { return customers_; }
  /// Requires `start_terminals`. Call `set_demand` and `get_links`, but request no admission. A
  /// demand lasts until the API changes it or the admission ends. If the cluster is restored to an
  /// earlier state, `run_until` replaces the group in place, without its observers.
  TerminalGroup& get_terminals() { return terminals_.value(); }

 private:
  void run_step(Duration max_wait);
  void start_poll();
  void add_changed_demands();
  void handle_page(const wire::OutsidePage& page);
  void add_network_chunk(const wire::OutsidePage& page);
  void adopt_feed();
  void create_terminals();
  void store_row(const wire::Customer& row);
  void apply_row(const wire::Customer& row, bool has_new_demand);

  NodeAddress address_;
  RelayConnection connection_;
  MemoryContext context_;
  rpc::Endpoint endpoint_;
  wire::OutsidePoll poll_;
  Time next_poll_time_ = Time::min();  ///< `infinite_time` during a call.
  std::string network_bytes_;          ///< Of an incomplete download.
  /// The rows of a new relay, until it has sent them all.
  std::optional<std::map<UserId, wire::Customer>> feed_rows_ = std::map<UserId, wire::Customer>();
  std::optional<Network> earlier_network_;  ///< Of that relay, if it precedes `network_`.
  Radio* radio_ = nullptr;
  std::map<UserId, DuplexRate> stated_demands_;  ///< Since the last row of each user.
  std::optional<Network> network_;
  std::map<UserId, wire::Customer> customers_;
  std::optional<TerminalGroup> terminals_;
};

}  // namespace skylease::terminal
