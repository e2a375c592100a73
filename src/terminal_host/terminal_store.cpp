#include "terminal_host/terminal_store.hpp"

#include <google/protobuf/arena.h>

#include "core/prefetch.hpp"
#include "terminal/persistence.hpp"
#include "terminal_host/terminal_log.hpp"

namespace skylease::terminal_host {
namespace {

using Operation = DiskWrite::Operation;

constexpr Duration save_interval = epoch_duration;
/// A snapshot encodes every user of the host.
constexpr Duration snapshot_retry_delay = 500ms;
/// About six rows, so that the arrival of all users causes no snapshot.
constexpr std::int64_t append_budget_bytes_per_user = 128;
constexpr std::uint64_t removal_write_id = 0;
constexpr std::size_t prefetch_distance = 8;

}  // namespace

TerminalStore::TerminalStore(terminal::UserRange users, terminal::TerminalGroup& terminals,
                             const CustomerCache& cache, const DiskImage& disk,
                             NodeContext& context)
    : users_(users),
      terminals_(terminals),
      changes_(terminals.get_change_tracker()),
      cache_(cache),
      context_(context) {
  changes_.enable_saving();
  for (const char* file_name : version_1_file_names) {
    if (disk.contains(file_name)) obsolete_file_names_.emplace_back(file_name);
  }
}

void TerminalStore::continue_log(const TerminalStore& previous) {
  obsolete_file_names_ = previous.obsolete_file_names_;
  revision_ = previous.revision_;
  pending_write_count_ = previous.pending_write_count_;
  keeps_damaged_log_ = previous.keeps_damaged_log_;
}

bool TerminalStore::needs_write() const {
  return changes_.has_unsaved_changes() && (!keeps_damaged_log_ || cache_.get_cursor().term() > 0);
}

void TerminalStore::save_if_due() {
  if (pending_write_count_ > 0 || !needs_write()) return;
  const Time now = context_.get_time();
  if (now < next_periodic_save_ && (!changes_.has_blocked_requests() || has_failed_write_)) return;
  // Grant maps arrive in the second half of an epoch, so a save at its start delays none.
  next_periodic_save_ = get_epoch_start(get_epoch(now + save_interval));
  if (append_budget_bytes_ <= 0) return write_snapshot();
  write_record(changes_.close_batch(), Operation::append);
}

void TerminalStore::save_final_state() {
  if (needs_write()) write_snapshot();
}

void TerminalStore::write_snapshot() {
  changes_.close_batch();
  write_record(changes_.list_changed_users(), Operation::replace);
}

void TerminalStore::write_record(const std::vector<UserId>& users, Operation operation) {
  const std::int64_t previous_revision = revision_;
  is_appending_ = operation == Operation::append;
  revision_ = std::max(revision_ + 1, context_.get_time().count());
  google::protobuf::Arena arena;
  auto& record = *google::protobuf::Arena::CreateMessage<wire::TerminalLogRecord>(&arena);
  record.set_format_version(log_format_version);
  record.set_first_user(users_.first_user);
  record.set_user_count(users_.user_count);
  record.set_revision(revision_);
  record.set_started_assignment(started_assignment_);
  if (is_appending_) record.set_previous_revision(previous_revision);
  if (cache_.get_cursor().term() > 0) *record.mutable_cursor() = cache_.get_cursor();
  for (std::size_t index = 0; index < users.size(); ++index) {
    if (index + prefetch_distance < users.size()) {
      const terminal::Terminal& later = terminals_.get_terminal(users[index + prefetch_distance]);
      prefetch_object(later.user);
      prefetch_object(later.admission);
    }
    const UserId user = users[index];
    const terminal::Terminal& terminal = terminals_.get_terminal(user);
    if (terminal.admission.phase != terminal::Phase::inactive)
      terminal::encode_admission(terminal, *record.add_admissions());
    cache_.encode_user(user, record);
  }
  const std::string data = encode_log_record(record);
  append_budget_bytes_ =
      operation == Operation::replace
          ? std::ssize(data) + append_budget_bytes_per_user * terminals_.get_user_count()
          : append_budget_bytes_ - std::ssize(data);
  has_failed_write_ = false;
  for (const char* file_name : log_file_names) {
    ++pending_write_count_;
    context_.submit_write({static_cast<std::uint64_t>(revision_), operation, file_name, data});
  }
}

void TerminalStore::handle_write_result(std::uint64_t write_id, bool succeeded) {
  if (write_id == removal_write_id) return;
  has_failed_write_ |= !succeeded;
  if (--pending_write_count_ > 0) return;
  if (has_failed_write_) return fail_write();
  complete_write();
  save_if_due();
}

void TerminalStore::complete_write() {
  changes_.confirm_closed_batches();
  for (const std::string& file_name : std::exchange(obsolete_file_names_, {})) {
    context_.submit_write({removal_write_id, Operation::remove, file_name});
  }
}

void TerminalStore::fail_write() {
  // An append also fails if a copy was removed or changed, which a snapshot repairs.
  if (is_appending_) return write_snapshot();
  append_budget_bytes_ = 0;
  next_periodic_save_ = get_epoch_start(get_epoch(context_.get_time() + snapshot_retry_delay));
}

}  // namespace skylease::terminal_host
