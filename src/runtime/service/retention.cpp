#include "runtime/service/retention.hpp"

#include <fstream>
#include <functional>

#include "history/packed_records.hpp"
#include "history/segments.hpp"

namespace skylease::runtime {
namespace {

namespace fs = std::filesystem;

/// Each file occupies whole blocks.
std::uint64_t measure_directory(const fs::path& path) {
  constexpr std::uint64_t block_bytes = 4096;
  std::uint64_t block_count = 0;
  std::error_code error;  // The operator can delete files at any time.
  for (fs::recursive_directory_iterator entry(path, error), end; entry != end;
       entry.increment(error)) {
    const std::uintmax_t size = entry->file_size(error);
    block_count += error ? 1 : size / block_bytes + 1;
  }
  return block_count * block_bytes;
}

void store_checkpoint(const OutputDirectory& root, const OutputDirectory& segment,
                      const RunSummary& summary) try {
  if (segment.has_summary()) return;
  const OutputDirectory directory = history::get_checkpoint_directory(segment);
  fs::create_directory(directory.get_root());
  // The stored scenario is only ever replaced, so a hard link keeps its contents.
  if (std::error_code error;
      !fs::equivalent(root.get_scenario_path(), directory.get_scenario_path(), error)) {
    const fs::path temporary_path = directory.get_scenario_path().concat(".new");
    fs::remove(temporary_path);
    fs::create_hard_link(root.get_scenario_path(), temporary_path);
    fs::rename(temporary_path, directory.get_scenario_path());
  }
  directory.write_summary(summary);
} catch (const std::exception&) {
  // The previous checkpoint stays valid.
}

}  // namespace

SegmentStore::SegmentStore(OutputDirectory state_directory, const RetentionLimits& limits,
                           WithoutNewSegment)
    : root_(std::move(state_directory)), limits_(limits) {
  for (const std::uint64_t number : history::list_segment_numbers(root_.get_root())) {
    const OutputDirectory segment = get_segment(current_number_ = number);
    if (const std::optional<RunSummary> summary = history::read_segment_summary(segment)) {
      retain_segment({number, summary->history_bytes, summary->end});
    } else {
      retain_segment({number, measure_directory(segment.get_root()),
                      entries_.empty() ? Time::zero() : entries_.back().end});
    }
  }
}

SegmentStore::SegmentStore(OutputDirectory state_directory, const RetentionLimits& limits)
    : SegmentStore(std::move(state_directory), limits, WithoutNewSegment{}) {
  if (const fs::path link = root_.get_root() / "history"; !fs::is_symlink(link)) {
    // A copy that followed the link, as by `scp -r`, has the last segment's files here again.
    if (current_number_ > 0) fs::remove_all(link);
    fs::remove(link);
  }
  open_segment();
  session_ = current_number_;
}

std::uint64_t SegmentStore::open_segment() {
  const fs::path& root = root_.get_root();
  const fs::path records = get_segment(current_number_ + 1).get_root() / "history";
  fs::create_directories(records);
  fs::remove(root / "history.new");
  fs::create_directory_symlink(records.lexically_relative(root), root / "history.new");
  fs::rename(root / "history.new", root / "history");
  return current_number_++;
}

void SegmentStore::write_checkpoint(RunSummary summary) {
  if (!checkpoint_thread_) checkpoint_thread_.emplace();
  if (!checkpoint_thread_->is_complete(checkpoint_sequence_)) return;
  summary.session = session_;
  checkpoint_sequence_ = checkpoint_thread_->submit_task(
      0,
      std::bind_front(store_checkpoint, root_, get_segment(current_number_), std::move(summary)));
}

void SegmentStore::complete_segment(std::uint64_t number, RunSummary summary) {
  const OutputDirectory segment = get_segment(number);
  summary.session = session_;
  try {
    fs::copy_file(root_.get_scenario_path(), segment.get_scenario_path());
    history::pack_record_files(segment);
    summary.history_bytes = measure_directory(segment.get_root());
    segment.write_summary(summary);
  } catch (const std::runtime_error&) {
    abandon_segment(number, summary.end);  // The retention limits must still delete it.
    throw;
  }
  std::error_code error;  // The checkpoint of a complete segment is ignored.
  fs::remove_all(history::get_checkpoint_directory(segment).get_root(), error);
  retain_segment({number, summary.history_bytes, summary.end});
}

void SegmentStore::abandon_segment(std::uint64_t number, Time end) {
  retain_segment({number, measure_directory(get_segment(number).get_root()), end});
  session_ = current_number_;
}

OutputDirectory SegmentStore::get_segment(std::uint64_t number) const {
  return history::get_segment_directory(root_.get_root(), number);
}

void SegmentStore::retain_segment(const Entry& entry) {
  total_bytes_ += entry.byte_count;
  entries_.push_back(entry);
  delete_expired_segments(entry.end);
}

void SegmentStore::delete_expired_segments(OutputDirectory state_directory,
                                           const RetentionLimits& limits, Time now) {
  SegmentStore(std::move(state_directory), limits, WithoutNewSegment{})
      .delete_expired_segments(now);
}

void SegmentStore::delete_expired_segments(Time now) {
  while (entries_.size() > 1 && (total_bytes_ > std::uint64_t{limits_.history_mib} << 20 ||
                                 entries_.front().end < now - limits_.history_s * 1s)) {
    // A concurrent reader must not find a summary beside an incomplete set of files.
    const fs::path deleted_path = history::get_segments_path(root_.get_root()) / "deleted";
    std::error_code error;  // The operator may have removed the segment already.
    fs::remove_all(deleted_path, error);
    const fs::path path = get_segment(entries_.front().number).get_root();
    fs::rename(path, deleted_path, error);
    fs::remove_all(error ? path : deleted_path, error);  // A new name can need a free block.
    total_bytes_ -= entries_.front().byte_count;
    entries_.pop_front();
  }
}

void rotate_log(const fs::path& path, const RetentionLimits& limits) {
  const std::uint64_t max_bytes = std::uint64_t{limits.log_kib} << 10;
  std::error_code error;
  const std::uintmax_t size = fs::file_size(path, error);
  if (error || size <= max_bytes) return;
  std::ifstream log(path, std::ios::binary);
  log.seekg(static_cast<std::streamoff>(size - max_bytes));
  std::ofstream(path.string() + ".1", std::ios::binary) << log.rdbuf();
  fs::resize_file(path, 0, error);
}

}  // namespace skylease::runtime
