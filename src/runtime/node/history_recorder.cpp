#include "runtime/node/history_recorder.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <atomic>

#include "history/checkpoint.hpp"
#include "history/file_io.hpp"
#include "runtime/system/posix.hpp"

namespace skylease::runtime {
namespace {

constexpr Duration min_checkpoint_interval = 1s;
/// A checkpoint costs as much as a rotation, so the interval grows with its size.
constexpr std::size_t checkpoint_bytes_per_epoch = 2048;
/// How long a reply waits for its row, so that a kill does not separate the two.
constexpr Duration fencing_row_timeout = 2ms;

}  // namespace

/// `has_failed` is the only call that may overlap another.
class HistoryRecorder::File {
 public:
  explicit File(std::filesystem::path path) : path_(std::move(path)) {}

  bool has_failed() const { return has_failed_; }
  const std::string& get_error() const { return error_; }

  void close_descriptor() {
    descriptor_ = {};
    std::error_code error;  // A remaining checkpoint of a closed file is ignored.
    if (has_checkpoint_ && !has_failed_)
      std::filesystem::remove(history::get_checkpoint_path(path_), error);
  }

  void store_checkpoint(Time time, std::string_view closing_blocks) {
    if (has_failed_) return;
    try {
      history::replace_file(history::get_checkpoint_path(path_),
                            history::encode_host_checkpoint(time, byte_count_, closing_blocks));
      has_checkpoint_ = true;
    } catch (const std::exception&) {
      // The previous checkpoint stays valid.
    }
  }

  void append_bytes(std::string_view bytes) {
    if (has_failed_) return;
    try {
      if (descriptor_.get() < 0) descriptor_ = open_file(path_, O_WRONLY | O_CREAT | O_TRUNC);
      write_all(descriptor_, bytes);
      byte_count_ += bytes.size();
    } catch (const std::system_error& error) {
      error_ = fmt::format("cannot write {}: {}", path_.string(), error.code().message());
      has_failed_ = true;
      // The logger could wait for the thread that runs this.
      std::fputs((error_ + "; the rest of this file is discarded\n").c_str(), stderr);
    }
  }

 private:
  std::filesystem::path path_;
  FileDescriptor descriptor_;
  std::string error_;
  std::uint64_t byte_count_ = 0;
  bool has_checkpoint_ = false;
  std::atomic<bool> has_failed_ = false;
};

HistoryRecorder::HistoryRecorder(TaskThread& thread, Role role, const std::filesystem::path& path)
    : thread_(thread), role_(role), file_(std::make_shared<File>(path)) {
  submit_encoded_rows();
  thread_.wait_for_task(last_sequence_, file_creation_timeout);
}

void HistoryRecorder::write_due_rows(Time now, bool has_timer) {
  // A terminal host's rows are unusable without a checkpoint or the end marker, which flush them.
  if (role_ == Role::terminal_host) return submit_encoded_rows();
  const bool has_fencing_rows = writer_.has_fencing_rows();
  if (role_ == Role::access_node && has_timer && !has_fencing_rows && now < next_flush_time_)
    return;
  next_flush_time_ = now + access_node_flush_interval;
  const bool should_wait = has_fencing_rows && thread_.is_complete(last_sequence_);
  writer_.flush();
  submit_encoded_rows();
  if (should_wait) thread_.wait_for_task(last_sequence_, fencing_row_timeout);
}

void HistoryRecorder::rotate_file(std::filesystem::path path) {
  writer_.close();
  submit_encoded_rows();
  rotation_sequence_ = thread_.submit_task(0, [file = file_] { file->close_descriptor(); });
  previous_file_ = std::exchange(file_, std::make_shared<File>(std::move(path)));
  writer_ = HistoryWriter(&encoded_rows_);
}

bool HistoryRecorder::is_checkpoint_due(Time now) {
  return now >= next_checkpoint_time_ && thread_.is_complete(checkpoint_sequence_);
}

void HistoryRecorder::write_checkpoint(Time now, const std::function<void()>& record_closing_rows) {
  writer_.flush();
  submit_encoded_rows();
  writer_.add_marker(history::BlockType::closing_marker);
  record_closing_rows();
  writer_.close();
  const std::size_t byte_count = encoded_rows_.size();
  // At the start of an epoch, no grant map is due or in flight.
  next_checkpoint_time_ =
      get_epoch_start(get_epoch(now)) +
      std::max<Duration>(min_checkpoint_interval,
                         byte_count / checkpoint_bytes_per_epoch * epoch_duration);
  checkpoint_sequence_ = thread_.submit_task(
      byte_count, [file = file_, now, blocks = std::exchange(encoded_rows_, {})] {
        file->store_checkpoint(now, blocks);
      });
}

bool HistoryRecorder::is_failing() const {
  return file_->has_failed() || previous_file_->has_failed();
}

void HistoryRecorder::close_file() {
  writer_.close();
  submit_encoded_rows();
  thread_.wait_for_task(thread_.submit_task(0, [file = file_] { file->close_descriptor(); }));
  if (file_->has_failed()) throw std::runtime_error(file_->get_error());
}

void HistoryRecorder::submit_encoded_rows() {
  const std::size_t byte_count = encoded_rows_.size();
  if (byte_count == 0) return;
  last_sequence_ = thread_.submit_task(
      byte_count,
      [file = file_, bytes = std::exchange(encoded_rows_, {})] { file->append_bytes(bytes); });
}

}  // namespace skylease::runtime
