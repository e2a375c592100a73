// Overlapping random faults under load, followed by a demand for progress. A seed replays exactly.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "raft/log_file.hpp"
#include "raft/test_group.hpp"

namespace skylease::raft {
namespace {

template <typename Value>
Value draw_choice(Random& random, std::initializer_list<Value> values) {
  return values.begin()[random.draw_index(values.size())];
}

GroupOptions draw_options(std::uint64_t seed) {
  Random random(seed, 1);
  return {.seed = seed,
          .member_count = draw_choice<std::size_t>(random, {1, 2, 3, 3, 3, 4, 5, 5, 5, 5}),
          .snapshot_threshold_bytes = draw_choice<std::size_t>(random, {100, 5000, 1'000'000}),
          .snapshot_bytes = draw_choice<std::size_t>(random, {16, 2400, 9000}),
          .entry_bytes = draw_choice<std::size_t>(random, {16, 400, max_entry_bytes}),
          .loss_probability = draw_choice(random, {0.0, 0.01, 0.15}),
          .duplicate_probability = draw_choice(random, {0.0, 0.1}),
          .min_delay = draw_choice(random, {0ms, 20ms}),
          .max_delay = draw_choice(random, {20ms, 80ms, 80ms, 150ms})};
}

class FaultSearch {
 public:
  FaultSearch(std::uint64_t seed, bool replaces_members)
      : group_(draw_options(seed)), replaces_members_(replaces_members && slot_count_ > 1) {}

  void inject_faults() {
    // A member that crashes before its first sync has an empty disk.
    group_.run_for(10ms);
    group_.set_filter([this](const Datagram& datagram) { return filter_datagram(datagram); });
    const std::size_t entry_count = 1 + random_.draw_index(3);
    group_.start_load(entry_count, draw_choice(random_, {40ms, 150ms, 1500ms}));
    const double max_gap_s = draw_choice(random_, {0.1, 0.4, 1.0});
    for (int step = 0; step < 80; ++step) {
      if (replaces_members_ && random_.draw_bernoulli(0.08)) {
        member_count_ = group_.replace_member(random_.draw_index(slot_count_)) + 1;
      }
      inject_fault(random_.draw_index(member_count_));
      group_.run_for(from_seconds(random_.draw_uniform(0, max_gap_s)));
    }
  }

  void check_recovery() {
    heal_group();
    group_.stop_load();
    group_.run_for(3s);
    check_progress();
    // Anything that was applied without being durable is now lost, which the invariants detect.
    restart_group();
    check_progress();
  }

 private:
  using Link = std::pair<std::size_t, std::size_t>;
  enum class Fault {
    kill,
    restart,
    restart_all,
    pause,
    slow_disk,
    full_disk,
    cut,
    partition,
    replay,
    transfer,
    heal_member,
    heal_network,
    heal_all
  };

  bool filter_datagram(const Datagram& datagram) {
    const bool cut = cuts_.contains({datagram.source, datagram.destination});
    if (random_.draw_bernoulli(cut ? 0.5 : 0.05)) captured_.push_back(datagram);
    return !cut;
  }

  void inject_fault(std::size_t index) {
    using enum Fault;
    if (random_.draw_bernoulli(0.25)) index = group_.find_leader().value_or(index);
    TestMember& member = group_.get_member(index);
    old_disks_[index].push_back(member.disk);
    switch (draw_choice(
        random_, {kill,        restart,      restart,      restart,     restart_all, pause,
                  slow_disk,   full_disk,    cut,          cut,         partition,   partition,
                  replay,      replay,       transfer,     heal_member, heal_member, heal_member,
                  heal_member, heal_network, heal_network, heal_all,    heal_all,    heal_all})) {
      case kill:
        return member.kill_process();
      case restart:
        return restart_member(index);
      case restart_all:
        return restart_group();
      case pause:
        return member.pause_process();
      case slow_disk:
        member.sync_delay = draw_choice(random_, {30ms, 300ms, 2000ms});
        return;
      case full_disk:
        member.disk_full = true;
        return;
      case cut:
        cuts_.emplace(index, random_.draw_index(member_count_));
        return;
      case partition:
        return partition_network();
      case replay:
        return replay_datagrams();
      case transfer:
        if (member.is_running()) member.transfer_leadership(random_.draw_index(member_count_));
        return;
      case heal_member:
        return repair_member(index);
      case heal_network:
        return cuts_.clear();
      case heal_all:
        return heal_group();
    }
  }

  /// Every member's disk can be damaged in turn, but only a minority's until those members vote.
  void restart_member(std::size_t index) {
    std::erase_if(damaged_, [this](std::size_t other) {
      return group_.get_member(other).is_alive() && group_.get_replica(other).is_voting();
    });
    TestMember& member = group_.get_member(index);
    const bool may_damage = damaged_.contains(index) || damaged_.size() < (slot_count_ - 1) / 2;
    if (!may_damage || random_.draw_bernoulli(0.3)) return member.restart_process();
    damaged_.insert(index);
    member.restart_process(draw_damaged_disk(index));
  }

  DiskImage draw_damaged_disk(std::size_t index) {
    const std::vector<DiskImage>& old_disks = old_disks_[index];
    if (!old_disks.empty() && random_.draw_bernoulli(0.4)) {
      return old_disks[random_.draw_index(old_disks.size())];
    }
    std::string file = group_.get_member(index).disk[log_file_name];
    if (file.empty() || random_.draw_bernoulli(0.4)) return {};
    const std::size_t offset = random_.draw_index(file.size());
    if (random_.draw_bernoulli(0.5)) {
      file.resize(offset);
    } else {
      file[offset] ^= 1;
    }
    return {{log_file_name, file}};
  }

  void restart_group() {
    for (std::size_t index = 0; index < member_count_; ++index) restart_member(index);
  }

  void partition_network() {
    const std::uint64_t side_mask = random_.draw_bits();
    const bool one_way = random_.draw_bernoulli(0.3);
    cuts_.clear();
    for (std::size_t source = 0; source < member_count_; ++source) {
      for (std::size_t destination = 0; destination < member_count_; ++destination) {
        if (((side_mask >> source) & 1) <= ((side_mask >> destination) & 1)) continue;
        cuts_.emplace(source, destination);
        if (!one_way) cuts_.emplace(destination, source);
      }
    }
  }

  void replay_datagrams() {
    std::erase_if(captured_, [this](const Datagram& datagram) {
      if (random_.draw_bernoulli(0.5)) group_.deliver_datagram(datagram);
      return random_.draw_bernoulli(0.5);
    });
  }

  void repair_member(std::size_t index) {
    TestMember& member = group_.get_member(index);
    member.sync_delay = TestMember::default_sync_delay;
    member.disk_full = false;
    if (!member.is_alive()) restart_member(index);
    if (random_.draw_bernoulli(0.3)) member.resume_with_frozen_clock();
    member.resume_process();
  }

  void heal_group() {
    cuts_.clear();
    for (std::size_t index = 0; index < member_count_; ++index) repair_member(index);
  }

  void check_progress() {
    check_invariant(group_.run_until_converged(10s), "a healed idle group converges");
    const std::size_t expected_count = group_.get_committed_count() + 5;
    group_.start_load(1, 40ms);
    check_invariant(
        group_.run_until([&] { return group_.get_committed_count() >= expected_count; }, 10s),
        "a healed group commits entries");
    group_.stop_load();
  }

  TestGroup group_;
  Random& random_ = group_.get_random();
  std::size_t slot_count_ = group_.get_options().member_count;
  std::size_t member_count_ = slot_count_;  ///< Includes replaced members, which keep running.
  bool replaces_members_;
  std::set<Link> cuts_;
  std::vector<Datagram> captured_;
  std::map<std::size_t, std::vector<DiskImage>> old_disks_;
  std::set<std::size_t> damaged_;
};

void search_seeds(bool replaces_members) {
  spdlog::set_level(spdlog::level::err);
  const std::uint64_t first_seed = read_environment_number("SKYLEASE_RAFT_FIRST_SEED", 0);
  const std::uint64_t seed_count = read_environment_number("SKYLEASE_RAFT_SEED_COUNT", 500);
  for (std::uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    FaultSearch search(seed, replaces_members);
    ASSERT_NO_THROW(search.inject_faults()) << "seed " << seed;
    ASSERT_NO_THROW(search.check_recovery()) << "seed " << seed;
  }
}

TEST(FaultSearchTest, KeepsInvariantsAndRecovers) { search_seeds(false); }

TEST(FaultSearchTest, KeepsInvariantsAndCompletesReplacements) { search_seeds(true); }

}  // namespace
}  // namespace skylease::raft
