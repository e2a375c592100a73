#include "terminal_host/terminal_store.hpp"

#include <fmt/format.h>
#include <google/protobuf/arena.h>

#include "terminal/persistence.hpp"
#include "terminal_host/terminal_log.hpp"
#include "terminal_host/terminal_states.hpp"

namespace skylease::terminal_host {
namespace {

using Operation = DiskWrite::Operation;

constexpr Duration save_interval = epoch_duration;
/// A snapshot encodes every user of the host.
constexpr Duration snapshot_retry_delay = 500ms;
/// About six rows, so that the arrival of all users causes no snapshot.
constexpr std::int64_t append_budget_bytes_per_user = 128;
constexpr std::uint64_t removal_write_id = 0;

wire::HostAnswer make_storage_error() {
  wire::HostAnswer answer;
  answer.set_storage_error(fmt::format("cannot write {}", log_file_names.front()));
  return answer;
}

}  // namespace

TerminalStore::TerminalStore(terminal::UserRange users, terminal::TerminalGroup& terminals,
                             const ExternalTerminals& external_terminals, const DiskImage& disk,
                             NodeContext& context)
    : users_(users),
      terminals_(terminals),
      changes_(terminals.get_change_tracker()),
      external_terminals_(external_terminals),
      context_(context) {
  changes_.enable_saving();
  for (const char* file_name : version_1_file_names) {
    if (disk.contains(file_name)) obsolete_file_names_.emplace_back(file_name);
  }
}

terminal::BatchNumber TerminalStore::get_required_batch(const wire::HostAnswer& answer) const {
  // A page also shows which terminals and names are absent, so it follows all earlier commands.
  terminal::BatchNumber batch = answer.has_page() ? last_answer_batch_ : 0;
  for (const wire::UserSnapshot& snapshot : answer.snapshots()) {
    if (snapshot.state() == absent_state) continue;
    batch = std::max(batch, changes_.get_last_batch(to_id<UserId>(snapshot.user())));
  }
  for (const wire::HostAnswer& result : answer.results())
    batch = std::max(batch, get_required_batch(result));
  return batch;
}

void TerminalStore::send_answer(wire::HostAnswer answer, AnswerHandler handler) {
  const terminal::BatchNumber batch = get_required_batch(answer);
  last_answer_batch_ = std::max(last_answer_batch_, batch);
  if (changes_.is_saved(batch)) return handler(std::move(answer));
  waiting_answers_.emplace(batch, WaitingAnswer{std::move(answer), std::move(handler)});
  save_if_due();
}

void TerminalStore::save_if_due() {
  if (pending_write_count_ > 0 || !changes_.has_unsaved_changes()) return;
  const Time now = context_.get_time();
  const bool is_awaited = !waiting_answers_.empty() || changes_.has_blocked_requests();
  if (now < next_periodic_save_ && (!is_awaited || has_failed_write_)) return;
  // Grant maps arrive in the second half of an epoch, so a save at its start delays none.
  next_periodic_save_ = get_epoch_start(get_epoch(now + save_interval));
  if (append_budget_bytes_ <= 0) return write_snapshot();
  write_record(changes_.close_batch(), Operation::append);
}

void TerminalStore::save_final_state() {
  if (changes_.has_unsaved_changes()) write_snapshot();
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
  if (is_appending_) record.set_previous_revision(previous_revision);
  const TombstoneTable& tombstones = external_terminals_.get_tombstones();
  std::string tombstone_rows;
  for (const UserId user : users) {
    if (tombstones.contains_user(user)) {
      tombstones.append_rows(user, tombstone_rows);
      continue;
    }
    terminal::encode_admission(terminals_.get_terminal(user), *record.add_admissions());
    if (const wire::ExternalTerminal* settings = external_terminals_.find_settings(user)) {
      *record.add_external_terminals() = *settings;
    }
  }
  const std::string data = encode_log_record(record, tombstone_rows);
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
  is_disk_failing_ = false;
  changes_.confirm_closed_batches();
  for (const std::string& file_name : std::exchange(obsolete_file_names_, {})) {
    context_.submit_write({removal_write_id, Operation::remove, file_name});
  }
  while (!waiting_answers_.empty() && changes_.is_saved(waiting_answers_.begin()->first)) {
    const auto entry = waiting_answers_.extract(waiting_answers_.begin());
    entry.mapped().handler(std::move(entry.mapped().answer));
  }
}

void TerminalStore::fail_write() {
  // An append also fails if a copy was removed or changed, which a snapshot repairs.
  if (is_appending_) return write_snapshot();
  is_disk_failing_ = true;
  append_budget_bytes_ = 0;
  next_periodic_save_ = get_epoch_start(get_epoch(context_.get_time() + snapshot_retry_delay));
  for (const auto& [batch, waiting] : std::exchange(waiting_answers_, {})) {
    waiting.handler(make_storage_error());
  }
}

}  // namespace skylease::terminal_host
