#include "raft/storage.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "core/errors.hpp"
#include "raft/limits.hpp"
#include "raft/log_file.hpp"

namespace skylease::raft {
namespace {

/// A small write that tests a failing disk, so that retries do not encode the whole state.
constexpr const char* probe_file_name = "raft.probe";
constexpr Duration stalled_write_duration = 2 * sync_check_interval;

}  // namespace

Storage::Storage(const DiskImage& disk, bool first_start, Host& host, Time now)
    : host_(host), next_write_time_(now) {
  const auto file = disk.find(log_file_name);
  if (file == disk.end()) {
    state_.data_lost = durable_.data_lost = !first_start;
    needs_replacement_ = true;
    return;
  }
  DecodedFile decoded = decode_file(file->second);
  const bool corrupt = decoded.condition == FileCondition::corrupt;
  state_ = std::move(decoded.state);
  state_.data_lost |= corrupt;
  durable_ = get_watermark();
  needs_replacement_ = decoded.version != log_file_version;
  if (decoded.condition != FileCondition::intact) {
    needs_replacement_ = true;
    spdlog::warn("{} is {} after index {}; later entries will be fetched from the leader",
                 log_file_name, corrupt ? "corrupt" : "torn", durable_.last_index);
  }
}

void Storage::raise_commit_index(Index index) {
  SKYLEASE_ASSERT(index <= state_.log.get_last_index());
  state_.commit_index = std::max(state_.commit_index, index);
}

void Storage::truncate_after(Index index) {
  SKYLEASE_ASSERT(index >= state_.commit_index);
  state_.log.truncate_after(index);
  limit_durable_index(index);
}

void Storage::compact_log(Snapshot snapshot, Index discard_index) {
  SKYLEASE_ASSERT(discard_index <= snapshot.position.index);
  state_.log.discard_through(discard_index);
  state_.snapshot = std::make_shared<Snapshot>(std::move(snapshot));
  needs_replacement_ = true;
}

void Storage::install_snapshot(Snapshot snapshot) {
  const LogPosition position = snapshot.position;
  SKYLEASE_ASSERT(position.index > state_.commit_index);
  limit_durable_index(state_.commit_index);
  state_.log = Log(position);
  state_.commit_index = position.index;
  compact_log(std::move(snapshot), position.index);
}

void Storage::discard_log() {
  limit_durable_index(0);
  state_ = {.term = state_.term, .data_lost = true};
  needs_replacement_ = true;
}

void Storage::flush_changes(Time now) {
  if (now < get_next_timer()) return;
  using enum DiskWrite::Operation;
  next_write_time_ = now + batch_interval;
  in_flight_ = get_watermark();
  write_time_ = now;
  ++write_id_;
  if (needs_probe_) {
    host_.submit_write({write_id_, replace, probe_file_name, "probe"});
  } else if (std::exchange(needs_replacement_, false)) {
    host_.submit_write({write_id_, replace, log_file_name, encode_file(state_)});
  } else {
    host_.submit_write(
        {write_id_, append, log_file_name, encode_update(state_, durable_.last_index + 1)});
  }
}

Time Storage::get_next_timer() const {
  const bool dirty = needs_replacement_ || durable_ != get_watermark();
  return dirty && !in_flight_ ? next_write_time_ : infinite_time;
}

void Storage::handle_write_result(std::uint64_t write_id, bool succeeded, Time now) {
  if (!in_flight_ || write_id != write_id_) return;
  const Watermark written = *std::exchange(in_flight_, std::nullopt);
  if (const Duration duration = now - write_time_; duration > stalled_write_duration)
    stall_end_ = now + duration;
  if (!succeeded) {
    if (!failing_) spdlog::warn("a write to {} failed; retrying until it succeeds", log_file_name);
    const bool replacement_failed = failing_ && !needs_probe_;
    next_write_time_ = now + (replacement_failed ? replacement_retry_delay : probe_interval);
    // The file can now end in a partial record, after which nothing may be appended.
    failing_ = needs_probe_ = needs_replacement_ = true;
  } else if (!std::exchange(needs_probe_, false)) {
    durable_ = written;
    failing_ = false;
  }
}

bool Storage::is_stalled(Time now) const {
  return in_flight_ && (now < stall_end_ || now - write_time_ > stalled_write_duration);
}

Storage::Watermark Storage::get_watermark() const {
  return {state_.term, state_.log.get_last_index(), state_.data_lost};
}

void Storage::limit_durable_index(Index index) {
  durable_.last_index = std::min(durable_.last_index, index);
  if (in_flight_) in_flight_->last_index = std::min(in_flight_->last_index, index);
}

}  // namespace skylease::raft
