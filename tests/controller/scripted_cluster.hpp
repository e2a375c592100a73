// Real controllers, gateways and two ground cells in virtual time, with a scripted terminal host.
#pragma once

#include <gtest/gtest.h>

#include <deque>

#include "protocol/messages.pb.h"
#include "protocol/rows.hpp"
#include "simulator/virtual_cluster.hpp"
#include "topology/network.hpp"

namespace skylease::controller {

/// Sends the queued uplinks through one access node, and keeps the answers.
class ScriptedHost final : public Node {
 public:
  ScriptedHost(NodeContext& context, Envelope envelope) : context_(context), envelope_(envelope) {}

  void enqueue_batch(RegionId region, wire::UplinkBatch batch, std::uint32_t claimed_host = 0,
                     std::optional<OverdueRequest> overdue_request = {});
  /// Sends the release to `cell` if it is set, and else to the access node of the uplinks.
  void enqueue_floor_release(UserId user, std::optional<NodeAddress> cell = {});
  std::vector<Answer> take_answers() { return std::exchange(answers_, {}); }

  void handle_message(const Envelope& envelope, std::string_view payload) override;
  void handle_timer() override;
  Time get_next_timer() const override { return next_timer_; }

 private:
  NodeContext& context_;
  Envelope envelope_;
  std::deque<std::pair<NodeAddress, std::string>> payloads_;  ///< With their destinations.
  std::vector<Answer> answers_;
  std::uint64_t last_batch_id_ = 0;
  Time next_timer_{};
};

/// Two regions of three replicas, and two hosts, of which only the first runs. Starts at time 0.
class ScriptedClusterTest : public testing::Test {
 protected:
  static constexpr RegionId home_region{0};
  static constexpr RegionId other_region{1};
  static constexpr std::uint32_t users_per_host = 250'000;
  static constexpr TokenKey token_key{1, 2, 3};

  ScriptedClusterTest();
  void TearDown() override;

  TerminalReport make_report(std::uint32_t user, RegionId region = home_region) const;
  AdmissionRequest make_request(std::uint32_t user, std::uint32_t sequence,
                                std::uint32_t min_rate_bps = 0) const;
  AdmissionRequest make_release(std::uint32_t user, std::uint32_t sequence) const;
  void send_requests(const std::vector<AdmissionRequest>& requests, RegionId region = home_region);
  /// Sends `requests` so that the access node does not repeat them to a later leader.
  void send_to_current_leader(const std::vector<AdmissionRequest>& requests);
  /// Repeats `request` until it is answered. Throws after 5 s.
  Answer request_answer(const AdmissionRequest& request, RegionId region = home_region);

  void run_for(Duration duration) { cluster.run_until(cluster.get_time() + duration); }
  double get_metric(NodeAddress node, const std::string& name) const;
  /// Returns the replica that leads the highest term. Throws if none leads.
  NodeAddress find_leader(RegionId region = home_region) const;
  void apply_operation(FaultCommand::Operation operation, NodeAddress node);
  void set_conditions(NodeAddress node, const wire::NodeConditions& conditions);
  /// Returns conditions that cut a node from all nodes with `role`.
  wire::NodeConditions make_cut(Role role) const;

  Network network;
  ScriptedHost* host = nullptr;
  simulator::VirtualCluster cluster;

 private:
  std::unique_ptr<Node> start_node(NodeOptions options, NodeContext& context);
};

}  // namespace skylease::controller
