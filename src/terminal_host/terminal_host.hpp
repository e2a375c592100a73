#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <string_view>
#include <vector>

#include "core/node.hpp"
#include "customer/host_queries.pb.h"
#include "topology/network.hpp"
#include "world/world.hpp"

namespace skylease {
namespace rpc {
struct Ticket;
}

/// Runs the terminals of the host `options.address`, and drives them with the load and channel of
/// `world`. A standby only keeps its customers' rows, until it is assigned the host.
class TerminalHost : public Node {
 public:
  /// `network` and `context` must outlive the host. Unless `options.first_start`, it continues from
  /// `options.disk`, and throws InputError if that is damaged and has generated users.
  TerminalHost(const Network& network, const World& world, const NodeOptions& options,
               NodeContext& context);
  ~TerminalHost() override;

  void handle_message(const Envelope& envelope, std::string_view payload) override;
  void handle_timer() override;
  Time get_next_timer() const override;
  void handle_write_result(std::uint64_t write_id, bool succeeded) override;
  void set_draining(bool is_draining) override;
  void handle_network_change() override;
  void handle_stop() override;
  /// Includes `admitted_users`, `refused_users`, `min_rate_users` and `min_rate_users_served`. An
  /// instance of a host with standbys also has `standby` and `assignment`.
  Metrics get_metrics() const override;

  Epoch get_rank_epoch(UserId user) const;

  /// These surround a rotation of the history. See `TerminalGroup`.
  void record_closing_rows();
  void record_opening_rows();

  /// Makes every user of the population that has arrived and not departed request again.
  void repeat_requests(std::size_t population_index);
  /// Returns, by access node, how many minimum-rate users of the population have units there that
  /// are no protection copy. For a population without minimums, counts users with a link instead.
  std::vector<std::uint32_t> count_min_rate_users(std::size_t population_index) const;
  /// Reads users or the service history. A query of external terminals waits briefly for a read
  /// lease, so `handler` is called from this call or from a later `handle_timer`.
  void handle_query(const wire::HostQuery& query, std::function<void(wire::HostAnswer)> handler);

 private:
  void restore_state(const DiskImage& disk);
  void load_cached_users();
  void handle_call(const rpc::Ticket& ticket, const std::string& request);
  void handle_row(wire::Customer row);
  void resume_if_due();
  void start_terminals(Assignment assignment, Time process_start, Time downtime_start);
  wire::HostAnswer read_usage(const std::string& serialized_query);
  /// Starts, replaces or keeps the relay, as the host's enrolment requires.
  void update_relay();
  void follow_assignment();
  /// True for a standby, and for an instance that knows that its successor has started.
  bool is_superseded() const;
  /// Frees all terminals, and keeps the rows.
  void replace_components();

  struct Instance;
  struct Components;
  std::unique_ptr<Instance> instance_;
  std::unique_ptr<Components> components_;
};

}  // namespace skylease
