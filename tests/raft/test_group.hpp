// A Raft group in virtual time, with a faulty network and faulty disks. It checks the safety
// invariants after every event, and throws `std::logic_error` on a violation.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "core/random.hpp"
#include "raft/raft.pb.h"
#include "raft/replica.hpp"
#include "raft/test_member.hpp"

namespace skylease::raft {

std::uint64_t read_environment_number(const char* name, std::uint64_t default_value);

struct GroupOptions {
  std::uint64_t seed = 1;
  std::size_t member_count = 5;
  std::size_t snapshot_threshold_bytes = Options().snapshot_threshold_bytes;
  std::size_t snapshot_bytes = 16;
  std::size_t entry_bytes = 16;
  double loss_probability = 0;
  double duplicate_probability = 0;
  Duration min_delay = 20ms;
  Duration max_delay = 80ms;
  /// Draws nine tenths of the delay's range once per pair of members, and not per datagram.
  bool delay_per_pair = false;
  bool is_group_unused = false;  ///< See `Options`, like the next.
  Duration timeout_extension{};
  bool is_inactive = false;  ///< The members call `replace_founding_members`.
};

struct Datagram {
  std::size_t source;
  std::size_t destination;
  std::string payload;

  wire::Message parse_payload() const;
};

using DatagramFilter = std::function<bool(const Datagram&)>;

/// Returns a filter that passes the datagrams with both ends in `members`.
DatagramFilter connect_members(std::set<std::size_t> members);

class TestGroup {
 public:
  explicit TestGroup(const GroupOptions& options = {});

  const GroupOptions& get_options() const { return options_; }
  Time get_time() const { return now_; }
  Random& get_random() { return random_; }
  TestMember& get_member(std::size_t index) { return *members_.at(index); }
  const Replica& get_replica(std::size_t index) { return get_member(index).get_replica(); }
  /// Starts a replacement with an empty disk, which all leaders then request. Returns its index.
  std::size_t replace_member(std::size_t slot);
  /// Returns the latest member of each slot.
  const Membership& get_target_membership() const { return target_; }

  /// Returns the running ready leader with the highest term.
  std::optional<std::size_t> find_leader();
  /// The number of application entries that any member has ever applied.
  std::size_t get_committed_count() const { return state_hashes_.size(); }
  std::size_t get_election_count() const { return leaders_.size() - 1; }
  /// True if there is a leader and every latest member votes and has applied every committed entry.
  bool is_converged();

  void schedule_event(Duration delay, std::function<void()> action);
  void run_for(Duration duration);
  /// Returns false if `condition` did not hold within `timeout`.
  bool run_until(const std::function<bool()>& condition, Duration timeout);
  bool run_until_converged(Duration timeout = 5s);
  /// Proposes `count` entries to the leader; returns false unless they commit within 2 s.
  bool commit_entries(std::size_t count);
  /// From now on, offers every leader `entry_count` entries and a confirmation per `interval`.
  void start_load(std::size_t entry_count, Duration interval);
  void stop_load() { ++load_generation_; }

  /// `filter` sees every datagram as it is sent; those that it rejects are dropped.
  void set_filter(DatagramFilter filter) { filter_ = std::move(filter); }
  void send_datagram(const Datagram& datagram);
  /// Delivers `datagram` after a random delay, bypassing the filter and the loss.
  void deliver_datagram(const Datagram& datagram);

  /// Checks that all members reach the same `state_hash` after `applied_count` entries.
  void check_state(std::size_t applied_count, std::uint64_t state_hash);
  /// Permits other entries after the first `count`, as a forced recovery does.
  void truncate_committed_entries(std::size_t count) { state_hashes_.resize(count); }
  /// Checks that only one incarnation ever leads `term`.
  void check_leader(Term term, std::uint64_t incarnation_seed);
  Term get_highest_leader_term() const { return leaders_.rbegin()->first; }

 private:
  GroupOptions options_;
  Random random_;
  Time now_{};
  std::multimap<Time, std::function<void()>> events_;
  std::vector<std::unique_ptr<TestMember>> members_;
  Membership target_ = Membership::make_initial(options_.member_count);
  DatagramFilter filter_;
  std::uint64_t load_generation_ = 0;
  std::vector<std::uint64_t> state_hashes_;
  std::map<Term, std::uint64_t> leaders_;
};

}  // namespace skylease::raft
