#pragma once

#include <memory>

#include "membership/member_replacer.hpp"
#include "registry/leadership.hpp"
#include "registry/obligation_recorder.hpp"

namespace skylease::registry {

/// One replica of the registry, the Raft group that owns the customers and the specification. Its
/// node index is its member index. See journal/registry-customers.md.
class RegistryNode final : public Node, private raft::Host {
 public:
  /// `network` and `context` must outlive the node.
  RegistryNode(const Network& network, NodeOptions options, NodeContext& context,
               RouteSource routes = {});

  void handle_message(const Envelope& envelope, std::string_view payload) override;
  void handle_timer() override;
  Time get_next_timer() const override;
  void handle_write_result(std::uint64_t write_id, bool succeeded) override;
  void set_draining(bool is_draining) override;
  Metrics get_metrics() const override;

  /// Returns the entries that this replica has applied.
  const CustomerTable& get_table() const { return table_; }
  const ChargeTable& get_charges() const { return charges_; }
  /// Returns where minimums will not fit, in order of time, if this node leads and has forecast it.
  std::optional<std::vector<Shortfall>> list_shortfalls() const {
    return leadership_ ? leadership_->get_holds().get_shortfalls() : std::nullopt;
  }
  wire::LayoutAnswer answer_layout_query(const wire::LayoutQuery& query);
  /// See `ObligationRecorder::answer_query`.
  std::string read_usage(const std::string& query) { return obligations_.answer_query(query); }
  // See `raft::Replica` for these.
  std::string describe_status() const;
  void raise_term(Term min_term);
  void force_recovery(Term min_term, bool is_voting, const raft::Membership& membership);

 private:
  void send_to_member(std::size_t member_index, std::string_view payload) override;
  void submit_write(DiskWrite write) override { context_.submit_write(std::move(write)); }
  void apply_entry(std::string_view entry) override;
  bool prepare_snapshot() override {
    return charges_.continue_snapshot() && table_.continue_snapshot();
  }
  std::size_t estimate_snapshot_bytes() const override {
    return typical_ledger_row_bytes * charges_.size() + table_.estimate_snapshot_bytes();
  }
  std::string save_snapshot() override;
  void load_snapshot(std::string_view snapshot) override;

  CustomerTable make_table();
  void add_unacknowledged_changes(UserId user, std::uint64_t first_revision,
                                  std::uint64_t last_revision);
  void add_assignment(const wire::HostAssignment& assignment);
  void handle_row(const wire::Customer& row);
  /// Returns false if `payload` is malformed.
  bool handle_relayed_message(NodeAddress source, std::string_view payload);
  bool handle_member_message(NodeAddress member, std::string_view payload);
  /// Sends through the other members in turn, while this replica has long been without a leader.
  void start_member_detour(NodeAddress member);
  void handle_call(const rpc::Ticket& ticket, const std::string& request);
  void end_outdated_leadership();
  void finish_event();
  void record_leadership(Time now);

  const Network& network_;
  NodeContext& context_;
  ClusterClock cluster_clock_{context_};
  NodeAddress address_;
  bool is_first_start_;
  bool is_group_unused_;
  bool is_draining_ = false;
  UnacknowledgedChanges unacknowledged_changes_;
  ObligationRecorder obligations_{context_.get_time()};
  CustomerTable table_ = make_table();
  ChargeTable charges_;
  specification::Table specification_;
  raft::Replica replica_;
  MemberReplacer replacer_{network_, RegionId{}, address_, replica_};
  Time next_maintenance_time_ = context_.get_time();
  Time next_record_time_ = Time::min();
  Time last_leader_time_ = context_.get_time();  ///< When this replica last knew a leader.
  rpc::Router member_router_{context_, address_};
  std::map<NodeAddress, std::size_t> detour_counts_;
  rpc::Endpoint endpoint_;
  Environment environment_;
  std::unique_ptr<Leadership> leadership_;
  std::uint64_t malformed_message_count_ = 0;
};

}  // namespace skylease::registry
