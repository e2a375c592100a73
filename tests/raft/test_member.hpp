// One process of a `TestGroup`: a replica, its clock and disk, and an application that hashes.
#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "raft/replica.hpp"

namespace skylease::raft {

class TestGroup;

/// Throws `std::logic_error` unless `condition` holds.
void check_invariant(bool condition, const char* description);

class TestMember : private Host {
 public:
  static constexpr Duration default_sync_delay = 1ms;

  /// Performs the first start.
  TestMember(TestGroup& group, std::size_t index);

  const Replica& get_replica() const { return replica_.value(); }
  bool is_alive() const { return replica_.has_value(); }
  bool is_running() const { return is_alive() && !process_.paused; }
  std::size_t get_applied_count() const { return process_.applied_count; }

  /// Unsynced writes are lost, except that a random part of the oldest can reach the disk.
  void kill_process();
  /// Kills the process if it is alive, and starts it with `replacement_disk` or else its own.
  void restart_process(std::optional<DiskImage> replacement_disk = std::nullopt);
  void pause_process();
  void resume_process();
  /// Resumes like a suspended virtual machine, whose clock did not advance during the pause.
  void resume_with_frozen_clock();

  /// Stops early once the replica cannot propose.
  void propose_entries(std::size_t count);
  std::uint64_t request_confirmation();
  void transfer_leadership(std::size_t member_index);
  void set_candidacy_delay(Duration delay) { replica_.value().set_candidacy_delay(delay); }
  void resign_leadership();
  void force_recovery(Term min_term, bool is_voting);

  void receive_datagram(std::size_t source, const std::string& payload);
  void handle_timer();
  /// In the group's time, not on this member's clock.
  Time get_next_timer() const { return is_running() ? process_.next_timer : infinite_time; }

  DiskImage disk;
  Duration sync_delay = default_sync_delay;
  bool disk_full = false;
  bool may_discard_log = false;  ///< Once.
  std::size_t estimated_snapshot_bytes = 0;
  std::size_t write_count = 0;
  std::size_t snapshot_load_count = 0;

 private:
  /// What a confirmed round proves: the leader knew all that had happened before the request.
  struct Confirmation {
    std::uint64_t round;
    Term term;
    Term highest_leader_term;
    std::size_t committed_count;
  };

  /// The state that a kill loses.
  struct Process {
    std::uint64_t seed = 0;
    Duration clock_offset{};
    Time next_timer = infinite_time;
    bool paused = false;
    Time pause_time{};
    std::size_t applied_count = 0;
    std::uint64_t state_hash = 0;
    std::deque<DiskWrite> writes;
    std::deque<Confirmation> confirmations;
    std::vector<std::function<void()>> deferred_events;
  };

  void send_to_member(std::size_t member_index, std::string_view payload) override;
  void submit_write(DiskWrite write) override;
  void apply_entry(std::string_view entry) override;
  std::size_t estimate_snapshot_bytes() const override { return estimated_snapshot_bytes; }
  std::string save_snapshot() override;
  void load_snapshot(std::string_view snapshot) override;

  Time read_clock() const;
  void start_process(bool first_start);
  void schedule_sync();
  void store_write(const DiskWrite& write, bool complete);
  void report_write(std::uint64_t write_id, bool succeeded);
  void finish_event();

  TestGroup& group_;
  std::size_t index_;
  Process process_;
  std::optional<Replica> replica_;
};

}  // namespace skylease::raft
