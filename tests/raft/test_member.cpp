#include "raft/test_member.hpp"

#include <fmt/format.h>

#include <cstring>
#include <stdexcept>
#include <utility>

#include "raft/test_group.hpp"

namespace skylease::raft {
namespace {

constexpr std::size_t socket_buffer_datagram_count = 2000;

}  // namespace

void check_invariant(bool condition, const char* description) {
  if (!condition) throw std::logic_error(fmt::format("invariant violated: {}", description));
}

TestMember::TestMember(TestGroup& group, std::size_t index) : group_(group), index_(index) {
  start_process(!group.get_options().is_group_unused);
}

void TestMember::kill_process() {
  if (!process_.writes.empty()) {
    store_write(process_.writes.front(), !disk_full && group_.get_random().draw_bernoulli(0.25));
  }
  replica_.reset();
  process_ = {};
}

void TestMember::restart_process(std::optional<DiskImage> replacement_disk) {
  kill_process();
  if (replacement_disk) disk = std::move(*replacement_disk);
  start_process(false);
}

void TestMember::pause_process() {
  process_.paused = true;
  process_.pause_time = group_.get_time();
}

void TestMember::resume_with_frozen_clock() {
  if (process_.paused) process_.clock_offset -= group_.get_time() - process_.pause_time;
  resume_process();
}

void TestMember::resume_process() {
  if (!std::exchange(process_.paused, false) || !is_alive()) return;
  // The worst order: timeouts expire before the queued datagrams are read.
  handle_timer();
  for (const auto& event : std::exchange(process_.deferred_events, {})) event();
}

void TestMember::propose_entries(std::size_t count) {
  for (; count > 0 && replica_->can_propose(); --count) {
    std::string entry = fmt::format("{:016x}", group_.get_random().draw_bits());
    entry.resize(group_.get_options().entry_bytes);
    replica_->propose_entry(std::move(entry), read_clock());
  }
  finish_event();
}

std::uint64_t TestMember::request_confirmation() {
  const std::uint64_t round = replica_->request_confirmation(read_clock());
  process_.confirmations.push_back({round, replica_->get_term(), group_.get_highest_leader_term(),
                                    group_.get_committed_count()});
  finish_event();
  return round;
}

void TestMember::transfer_leadership(std::size_t member_index) {
  replica_->transfer_leadership(member_index, read_clock());
  finish_event();
}

void TestMember::resign_leadership() {
  replica_->resign_leadership(read_clock());
  finish_event();
}

void TestMember::force_recovery(Term min_term, bool is_voting) {
  replica_->force_recovery(min_term, is_voting, group_.get_target_membership(), read_clock());
  finish_event();
}

void TestMember::receive_datagram(std::size_t source, const std::string& payload) {
  if (is_running()) {
    replica_->handle_message(source, payload, read_clock());
    finish_event();
  } else if (is_alive() && process_.deferred_events.size() < socket_buffer_datagram_count) {
    process_.deferred_events.emplace_back([=, this] { receive_datagram(source, payload); });
  }
}

void TestMember::handle_timer() {
  for (std::size_t slot = 0; const std::size_t index : group_.get_target_membership().slots) {
    replica_->request_replacement({slot++, index}, read_clock());
  }
  replica_->set_founding_membership(group_.get_target_membership());
  if (group_.get_options().is_inactive)
    replica_->replace_founding_members(group_.get_target_membership());
  replica_->handle_timer(read_clock());
  finish_event();
  check_invariant(process_.next_timer > group_.get_time(), "handle_timer advances the timer");
}

void TestMember::send_to_member(std::size_t member_index, std::string_view payload) {
  group_.send_datagram({index_, member_index, std::string(payload)});
}

void TestMember::submit_write(DiskWrite write) {
  ++write_count;
  process_.writes.push_back(std::move(write));
  if (process_.writes.size() == 1) schedule_sync();
}

void TestMember::apply_entry(std::string_view entry) {
  process_.state_hash = mix_bits(process_.state_hash ^ std::hash<std::string_view>()(entry));
  group_.check_state(++process_.applied_count, process_.state_hash);
}

// The padding depends on the state, so that a misplaced chunk is detected.
std::string TestMember::save_snapshot() {
  std::vector<std::uint64_t> words = {process_.applied_count, process_.state_hash};
  Random padding(process_.state_hash);
  while (words.size() * sizeof(words[0]) < group_.get_options().snapshot_bytes) {
    words.push_back(padding.draw_bits());
  }
  return {reinterpret_cast<const char*>(words.data()), words.size() * sizeof(words[0])};
}

void TestMember::load_snapshot(std::string_view snapshot) {
  if (snapshot.empty()) {
    check_invariant(std::exchange(may_discard_log, false), "no committed entry is discarded");
    process_.applied_count = process_.state_hash = 0;
    return;
  }
  constexpr std::size_t word_bytes = sizeof(std::uint64_t);
  check_invariant(snapshot.size() >= 2 * word_bytes, "a snapshot is not truncated");
  std::memcpy(&process_.applied_count, snapshot.data(), word_bytes);
  std::memcpy(&process_.state_hash, snapshot.data() + word_bytes, word_bytes);
  check_invariant(snapshot == save_snapshot(), "a snapshot is loaded as it was saved");
  group_.check_state(process_.applied_count, process_.state_hash);
  ++snapshot_load_count;
}

Time TestMember::read_clock() const { return group_.get_time() + process_.clock_offset; }

void TestMember::start_process(bool first_start) {
  const GroupOptions& options = group_.get_options();
  process_.seed = group_.get_random().draw_bits();
  process_.clock_offset = from_seconds(group_.get_random().draw_uniform(-1000, 1000));
  replica_.emplace(
      Options{index_, options.member_count, first_start, process_.seed,
              options.snapshot_threshold_bytes, options.is_group_unused, options.timeout_extension},
      disk, static_cast<Host&>(*this), read_clock());
  finish_event();
}

void TestMember::schedule_sync() {
  group_.schedule_event(sync_delay, [this, seed = process_.seed] {
    if (seed != process_.seed) return;
    const DiskWrite write = std::move(process_.writes.front());
    process_.writes.pop_front();
    if (!process_.writes.empty()) schedule_sync();
    store_write(write, !disk_full);
    report_write(write.id, !disk_full);
  });
}

void TestMember::store_write(const DiskWrite& write, bool complete) {
  if (write.operation == DiskWrite::Operation::append) {
    const std::size_t size = write.data.size();
    disk[write.file_name].append(write.data, 0,
                                 complete ? size : group_.get_random().draw_index(size));
  } else if (complete) {
    check_invariant(write.operation == DiskWrite::Operation::replace, "no file is removed");
    disk[write.file_name] = write.data;
  }
}

void TestMember::report_write(std::uint64_t write_id, bool succeeded) {
  if (process_.paused) {
    process_.deferred_events.emplace_back([=, this] { report_write(write_id, succeeded); });
    return;
  }
  replica_->handle_write_result(write_id, succeeded, read_clock());
  finish_event();
}

void TestMember::finish_event() {
  const Time timer = replica_->get_next_timer();
  process_.next_timer = timer == infinite_time ? timer : timer - process_.clock_offset;
  if (!replica_->is_leader()) return;
  group_.check_leader(replica_->get_term(), process_.seed);
  for (auto& pending = process_.confirmations;
       !pending.empty() && pending.front().round <= replica_->get_confirmed_round();
       pending.pop_front()) {
    const Confirmation& request = pending.front();
    if (request.term != replica_->get_term()) continue;
    check_invariant(request.term == request.highest_leader_term, "no deposed leader is confirmed");
    check_invariant(!replica_->is_ready() || process_.applied_count >= request.committed_count,
                    "a confirmed leader has applied every entry committed before the request");
  }
}

}  // namespace skylease::raft
