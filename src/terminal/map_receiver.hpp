#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "core/token_bucket.hpp"
#include "protocol/reliable_stream.hpp"
#include "terminal/link_table.hpp"
#include "terminal/message_sender.hpp"
#include "terminal/recovery_queue.hpp"
#include "topology/network.hpp"

namespace skylease::terminal {

/// The receiving end of each access node's stream of grant maps. It detects missing maps.
class MapReceiver {
 public:
  using TermCallback = std::function<void(RegionId, Term)>;

  /// Calls `observe_term` for each term that an applied map names.
  MapReceiver(const Network& network, const HostClock& clock, TerminalTable& terminals,
              NodeTable& nodes, ReviewQueue& reviews, CongestionMonitor& congestion,
              LinkTable& links, const LinkRecorder& recorder, RecoveryQueue& recoveries,
              const MessageSender& sender, TermCallback observe_term)
      : network_(network),
        clock_(clock),
        terminals_(terminals),
        nodes_(nodes),
        reviews_(reviews),
        congestion_(congestion),
        links_(links),
        recorder_(recorder),
        recoveries_(recoveries),
        sender_(sender),
        observe_term_(std::move(observe_term)) {}

  /// Returns false if the segment is malformed or too far in the future.
  bool handle_segment(AccessNodeId node, const wire::MapSegment& segment);
  void handle_timer();
  Time get_next_timer() const;
  Time get_detection_start() const { return detection_start_; }
  /// Rejects the sessions that an earlier incarnation of this host can have joined.
  /// Returns when the maps after a restart have shown the links that the terminals still have.
  Time get_resynchronization_time() const;
  void note_restart(Epoch epoch) { restart_epoch_ = epoch; }
  /// Asks each access node to send all grants again, in a new session.
  void request_new_sessions();
  /// Treats no map as missing before `time`.
  void postpone_detection(Time time) { detection_start_ = std::max(detection_start_, time); }
  std::uint64_t get_late_map_count() const { return late_map_count_; }

 private:
  struct Session {
    AccessNodeId node{};
    std::uint64_t incarnation = 0;
    Epoch first_epoch = initial_epoch;
    /// The highest epoch applied from the node, in any session of any incarnation.
    Epoch last_epoch = initial_epoch;
    Epoch received_epoch = initial_epoch;  ///< The highest of any part, applied or buffered.
    ReliableStream stream{radio_stream_timeouts};
    GrantAssembler grants;
    Time last_map_time{};                 ///< In running time.
    Time last_send_time = infinite_time;  ///< Of the last map, by the clock of the node.
    bool timeout_extended = false;        ///< The node is silent, and its links are kept.
    bool expected_lateness = false;       ///< At the last usable map.
    Epoch unserved_epochs = 0;            ///< Since that map, as far as later maps prove it.
    bool was_interrupted = false;         ///< By an earlier part of the present map.
    Time previous_silence_time = initial_time;
    /// The node does not serve, and the links that no review has ended are kept until then.
    Time link_end_time = infinite_time;
    TokenBucket false_alarms{default_load_limits.false_alarms_per_node};
    Time last_repeat_request = initial_time;
    Time acknowledgement_time = infinite_time;  ///< In input time.
    bool is_acknowledgement_urgent = false;
    /// The moving average of a complete map's arrival time minus the start of its epoch.
    std::optional<Duration> arrival_offset;
    Duration max_delay{};  ///< Of the first transmissions since the last acknowledgement.
  };

  struct MapPart {
    wire::GrantMap map;
    std::vector<Grant> grants;
    std::vector<std::vector<UserId>> group_users;  ///< For each of `map.group_grants()`.
  };

  struct OverdueNodes {
    int node_count = 0;
    std::size_t link_count = 0;
    std::size_t host_link_count = 0;  ///< Including the links to punctual nodes.
  };

  std::optional<MapPart> parse_part(const std::string& payload) const;
  bool select_session(Session& session, const wire::MapSegment& segment);
  bool is_expired(Epoch epoch) const;
  OverdueNodes count_overdue_nodes() const;
  bool keeps_links(const NodeState& node) const;
  bool detect_isolated_pause(Session& session, const wire::GrantMap& map);
  void start_recoveries(Session& session);
  void end_kept_links(Session& session);
  void drop_links(const NodeState& node);
  void recover_unreviewed_users();
  void handle_silence(Session& session);
  void handle_overdue_gateway(Session& session);
  void handle_expired_map(Session& session);
  void end_silence(Session& session);
  void note_false_alarm(Session& session);
  void handle_timeout(Session& session);
  void interrupt_service(Session& session, LinkEndReason reason);
  void close_session(AccessNodeId node_id);
  void apply_part(Session& session, MapPart part);
  void apply_group_grants(const MapHeader& header, MapPart& part, bool is_regression);
  void add_lapse(NodeState& node, Epoch start_epoch);
  void renew_links(Session& session, const MapHeader& header);
  void resume_service(Session& session, const MapHeader& header);
  void set_alerts(AccessNodeId node_id, bool map_overdue, bool probe_missed);
  void review_alerted_nodes();
  void schedule_acknowledgement(Session& session, bool is_urgent);
  void send_due_acknowledgements();
  void send_acknowledgement(Session& session, bool map_overdue);
  void request_new_session(AccessNodeId node, std::uint64_t incarnation, Epoch first_epoch);
  void check_deadlines(Session& session);
  void check_sessions();

  Time get_expected_epoch_start(const Session& session) const;
  Time get_overdue_deadline(const Session& session) const;
  Time get_repeat_deadline(const Session& session) const;
  Time get_timeout_deadline(const Session& session) const;
  void update_next_deadline(const Session& session);

  const Network& network_;
  const HostClock& clock_;
  TerminalTable& terminals_;
  NodeTable& nodes_;
  ReviewQueue& reviews_;
  CongestionMonitor& congestion_;
  LinkTable& links_;
  const LinkRecorder& recorder_;
  RecoveryQueue& recoveries_;
  const MessageSender& sender_;
  TermCallback observe_term_;
  NodeStorage<Session> session_storage_;
  boost::unordered_flat_map<AccessNodeId, Session*> sessions_;
  /// Those that can have a deadline. `sessions_` grows to the whole constellation within a day.
  boost::container::flat_map<AccessNodeId, Session*> active_sessions_;
  Time next_deadline_ = infinite_time;  ///< A lower bound of all deadlines for maps.
  Time next_acknowledgement_ = infinite_time;
  std::vector<AccessNodeId> alerted_nodes_;  ///< Their alerts changed since the last timer call.
  Time next_recovery_ = initial_time;
  Time last_interruption_time_ = initial_time;  ///< Of any node.
  Time unreviewed_sweep_time_ = initial_time;
  Epoch restart_epoch_ = initial_epoch;
  std::uint64_t late_map_count_ = 0;
  TokenBucket repeat_requests_{congestion_.get_limits().map_repeat_requests};
  TokenBucket false_alarms_{congestion_.get_limits().false_alarms};
  TokenBucket stall_recoveries_{congestion_.get_limits().stall_recoveries};
  Time detection_start_ = initial_time;
};

}  // namespace skylease::terminal
