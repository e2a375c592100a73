#include "runtime/launcher/launcher_journal.hpp"

#include "deployment/time_window.hpp"
#include "history/file_io.hpp"
#include "runtime/directories/record_framing.hpp"

namespace skylease::runtime {
namespace {

constexpr std::string_view journal_name = "launcher.journal";

void apply_entry(const wire::LauncherJournalEntry& entry, LauncherHistory& history) {
  if (entry.has_run_identity()) {
    history.run_identity = entry.run_identity();
  } else if (entry.has_heartbeat_us()) {
    history.last_heartbeat = Time(entry.heartbeat_us());
  } else if (entry.has_step_execution_us()) {
    history.step_times.emplace_back(entry.step_execution_us());
  } else if (entry.has_observation()) {
    history.observations.push_back(entry.observation());
  } else if (entry.has_outage()) {
    history.outages.push_back({Time(entry.outage().start_us()), Time(entry.outage().end_us())});
  }
}

DiskWriter open_journal(const std::filesystem::path& directory, std::size_t valid_byte_count) {
  if (std::filesystem::exists(directory / journal_name))
    std::filesystem::resize_file(directory / journal_name, valid_byte_count);
  return DiskWriter(directory);
}

}  // namespace

LauncherHistory read_launcher_journal(const std::filesystem::path& directory) {
  LauncherHistory history;
  std::error_code error;
  if (!std::filesystem::exists(directory / journal_name, error)) return history;
  const std::string contents = history::read_file(directory / journal_name);
  std::string_view input = contents;
  wire::LauncherJournalEntry entry;
  while (const std::optional<std::string_view> record = consume_record(input)) {
    if (!entry.ParseFromArray(record->data(), record->size())) break;
    apply_entry(entry, history);
    history.valid_byte_count = contents.size() - input.size();
  }
  return history;
}

LauncherJournal::LauncherJournal(const std::filesystem::path& directory,
                                 const LauncherHistory& history, const std::string& run_identity)
    : writer_(open_journal(directory, history.valid_byte_count)) {
  if (history.valid_byte_count > 0) return;
  wire::LauncherJournalEntry entry;
  entry.set_run_identity(run_identity);
  append_entry(entry);
}

void LauncherJournal::record_heartbeat(Time now) {
  wire::LauncherJournalEntry entry;
  entry.set_heartbeat_us(now.count());
  append_entry(entry);
}

void LauncherJournal::record_step(Time execution_time) {
  wire::LauncherJournalEntry entry;
  entry.set_step_execution_us(execution_time.count());
  append_entry(entry);
}

void LauncherJournal::record_observation(const wire::Observation& observation) {
  wire::LauncherJournalEntry entry;
  *entry.mutable_observation() = observation;
  append_entry(entry);
}

void LauncherJournal::record_outage(const HostOutage& outage) {
  wire::LauncherJournalEntry entry;
  *entry.mutable_outage() = make_time_window(outage.start, outage.end);
  append_entry(entry);
}

void LauncherJournal::append_entry(const wire::LauncherJournalEntry& entry) {
  // The writer logs failures. They affect only a later rejoin, so the run continues.
  writer_.take_results();
  DiskWrite write{.file_name = std::string(journal_name)};
  append_record(entry.SerializeAsString(), write.data);
  writer_.submit_write(std::move(write));
}

}  // namespace skylease::runtime
