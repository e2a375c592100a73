#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <queue>

#include "protocol/rows.hpp"
#include "registry/bottleneck_table.hpp"
#include "registry/host_feed.hpp"
#include "registry/region_clients.hpp"

namespace skylease::registry {

/// Sends each row's request or release to its region until the decision is committed, and repeats
/// refused requests. Its state can be rebuilt from the table and the terminal hosts.
class RequestDriver {
 public:
  RequestDriver(const Environment& environment, ProposalQueue& proposals, const HostFeed& feed,
                RegionClients& regions, BottleneckTable& bottlenecks);

  void handle_row(const wire::Customer& row);
  /// Returns false if `measured` is invalid.
  bool handle_measured_request(TerminalHostId host, const wire::MeasuredRequest& measured);
  /// Call for each entry that the ledger of `region` serves.
  void compare_entry(RegionId region, UserId user, std::uint32_t sequence);
  /// Asks the region of the admitted `row` to confirm its admission, or else to decide it again.
  void verify_admission(const wire::Customer& row) { start_task(row); }
  void handle_timer();
  Time get_next_timer() const;

 private:
  struct Measurement {
    TerminalReport report;
    std::uint64_t report_version = 0;
    std::uint32_t access_node = 0;
  };

  /// An entry that is outdated if the row's own region confirms that it serves the user.
  struct ConflictingEntry {
    RegionId region{};
    std::uint32_t sequence = 0;
  };

  /// The work on one generation. An admitted row has one while its admission is being verified.
  struct Task {
    enum class State : std::uint8_t { scheduled, queued, committing };

    State state = State::scheduled;
    std::uint32_t generation = 0;
    RegionId region{};
    std::uint64_t revision = 0;  ///< It must be visible before the first transmission.
    Time start_time{};
    Time due_time{};
    bool has_request_in_flight = false;  ///< If true, the row has that too.
    bool is_measurement_sent = false;
    bool is_redirected = false;
    /// An earlier leader can have sent it, and its terminal can have the answer already.
    bool is_inherited = false;
    std::optional<Measurement> measurement;
    std::optional<ConflictingEntry> conflict;
  };

  struct RegionQueue {
    std::deque<UserId> users;
    std::vector<std::pair<UserId, std::uint32_t>> repair_releases;  ///< With their sequences.
    int call_count = 0;
    Time answer_deadline = Time::min();  ///< Until then, a call is kept open for answers.
  };

  using ScheduleEntry = std::pair<Time, UserId>;

  Task& start_task(const wire::Customer& row);
  /// Returns the task that the measurement `request` belongs to, or null.
  Task* find_measured_task(const AdmissionRequest& request);
  Duration get_poll_interval() const;
  Duration get_repeat_interval() const;
  void schedule_task(UserId user, Task& task, Time time);
  void advance_task(UserId user, Task& task, Time now);
  void send_requests(RegionId region, RegionQueue& queue, Time now);
  wire::MeasuredRequest make_request(UserId user, const Task& task) const;
  void handle_answer(RegionId region, const wire::UserDecision& answer);
  void commit_decision(const wire::Customer& row, const wire::Decision& decision);
  void handle_confirmation(const wire::Customer& row, std::optional<ConflictingEntry> conflict);
  void queue_repair_release(RegionId region, UserId user, std::uint32_t sequence);
  void restate_request(const wire::Customer& row, std::uint32_t used_sequence = 0,
                       std::optional<RegionId> holder = std::nullopt);
  void commit_operation(const wire::Customer& row, wire::RegistryOperation operation);

  const Environment& environment_;
  ProposalQueue& proposals_;
  const HostFeed& feed_;
  RegionClients& regions_;
  BottleneckTable& bottlenecks_;
  std::vector<UserId> inherited_users_;  ///< Their tasks are still to be started.
  boost::unordered_flat_map<UserId, Task> tasks_;
  /// An entry counts only if its time is the `due_time` of a scheduled task.
  std::priority_queue<ScheduleEntry, std::vector<ScheduleEntry>, std::greater<>> schedule_;
  std::map<RegionId, RegionQueue> queues_;
};

}  // namespace skylease::registry
