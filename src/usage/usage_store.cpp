#include "usage/usage_store.hpp"

#include <fmt/format.h>
#include <sys/stat.h>

namespace skylease::usage {
namespace {

namespace fs = std::filesystem;
using wire::UsageRecord;
using Kind = UsageRecord::Kind;

constexpr int format_version = 1;
/// A launcher parses a message of an exchange on its main thread, in about a millisecond.
constexpr std::size_t max_exchange_bytes = 128 << 10;
constexpr Epoch expiry_pass_interval_epochs = std::chrono::days(1) / epoch_duration;
constexpr Epoch min_epoch = std::numeric_limits<Epoch>::min();

// Rows are in order of insertion, so the records that still grow share pages.
constexpr const char* schema = R"(
CREATE TABLE IF NOT EXISTS records (
  kind INTEGER, subject INTEGER, start_epoch INTEGER, assignment INTEGER, end_epoch INTEGER,
  fleet TEXT, origin INTEGER, sequence INTEGER, body BLOB,
  UNIQUE (kind, subject, start_epoch, assignment)) STRICT;
CREATE INDEX IF NOT EXISTS records_by_origin ON records (origin, sequence);
CREATE INDEX IF NOT EXISTS records_by_fleet ON records (fleet, subject);
CREATE INDEX IF NOT EXISTS records_by_start ON records (start_epoch);
CREATE TABLE IF NOT EXISTS versions (origin INTEGER PRIMARY KEY, sequence INTEGER) STRICT;
)";

/// SQLite would create a file that everybody can read. It gives its journal the same mode.
const fs::path& create_private_file(const fs::path& path) {
  std::error_code ignored;  // Opening the database reports the error.
  fs::create_directory(path.parent_path(), ignored);
  // Closing a descriptor of an existing file would release the locks of other connections.
  ::mknod(path.c_str(), S_IFREG | 0600, 0);
  return path;
}

std::int64_t to_signed(std::uint64_t value) { return static_cast<std::int64_t>(value); }

void parse_record(const Cursor& cursor, wire::UsageRecord& record) {
  const std::string_view bytes = cursor.get_bytes(0);
  if (!record.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())))
    throw DamagedDatabaseError("a stored service record is not valid");
}

void append_records(Cursor cursor, Records& records) {
  while (cursor.read_row()) parse_record(cursor, records.emplace_back());
}

}  // namespace

fs::path get_store_path(const fs::path& directory) { return directory / "usage/records.sqlite"; }

bool has_all_changes(const wire::UsageExchange& message) {
  return message.ByteSizeLong() < max_exchange_bytes;
}

UsageStore::UsageStore(const fs::path& path) : database_(create_private_file(path)) {
  std::int64_t version = 0;
  if (Cursor cursor = database_.start_query("PRAGMA user_version"); cursor.read_row())
    version = cursor.get_integer(0);
  if (version > format_version) {
    throw DatabaseError(fmt::format("{}: the format version is {}, expected at most {}",
                                    path.string(), version, format_version));
  }
  database_.run_script("PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL");
  if (version == format_version) return;
  database_.run_transaction(true, [&] {
    database_.run_script(fmt::format("{} PRAGMA user_version = {}", schema, format_version));
  });
}

// Every store must prefer the same copy of a record, or each could omit it from another origin.
void UsageStore::store_record(std::uint64_t origin, const wire::UsageRecord& record) {
  database_.run_statement(
      "INSERT INTO records VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?) ON CONFLICT DO UPDATE SET "
      "end_epoch = excluded.end_epoch, origin = excluded.origin, sequence = excluded.sequence, "
      "body = excluded.body WHERE (excluded.end_epoch, excluded.sequence, excluded.origin) > "
      "(end_epoch, sequence, origin)",
      std::int64_t{record.kind()}, record.subject(), record.start_epoch(),
      to_signed(record.assignment()), record.end_epoch(), record.fleet(), to_signed(origin),
      to_signed(record.sequence()), Blob{record.SerializeAsString()});
}

bool UsageStore::contains_key(const wire::UsageRecord& record) {
  return database_
      .start_query(
          "SELECT 1 FROM records WHERE kind = ? AND subject = ? AND start_epoch = ? AND "
          "assignment = ?",
          std::int64_t{record.kind()}, record.subject(), record.start_epoch(),
          to_signed(record.assignment()))
      .read_row();
}

std::uint64_t UsageStore::get_version(std::uint64_t origin) {
  Cursor cursor =
      database_.start_query("SELECT sequence FROM versions WHERE origin = ?", to_signed(origin));
  return cursor.read_row() ? cursor.get_integer(0) : 0;
}

void UsageStore::set_version(std::uint64_t origin, std::uint64_t sequence) {
  database_.run_statement("INSERT OR REPLACE INTO versions VALUES (?, ?)", to_signed(origin),
                          to_signed(sequence));
}

void UsageStore::add_records(std::uint64_t origin, Records records) {
  database_.run_transaction(true, [&] {
    std::uint64_t sequence = get_version(origin);
    for (wire::UsageRecord& record : records) {
      // Each replica of the registry reports it, and again when it replays its log.
      if (record.kind() == UsageRecord::CHANGE && contains_key(record)) continue;
      sequence = std::max(sequence + 1, record.sequence());
      record.set_sequence(sequence);
      store_record(origin, record);
    }
    set_version(origin, sequence);
  });
}

void UsageStore::apply_changes(const wire::UsageChanges& changes) {
  const std::uint64_t version = get_version(changes.origin());
  if (version < changes.after_sequence() || version >= changes.last_sequence()) return;
  for (const wire::UsageRecord& record : changes.records()) store_record(changes.origin(), record);
  set_version(changes.origin(), changes.last_sequence());
}

wire::UsageExchange UsageStore::start_exchange() {
  wire::UsageExchange message;
  for (Cursor cursor = database_.start_query("SELECT origin, sequence FROM versions");
       cursor.read_row();)
    (*message.mutable_versions())[cursor.get_integer(0)] = cursor.get_integer(1);
  return message;
}

wire::UsageExchange UsageStore::answer_exchange(const wire::UsageExchange& message) {
  if (!message.changes().empty()) {
    database_.run_transaction(true, [&] {
      for (const wire::UsageChanges& changes : message.changes()) apply_changes(changes);
    });
  }
  wire::UsageExchange answer;
  read_snapshot([&] {
    answer = start_exchange();
    std::size_t byte_count = 0;
    for (const auto& [origin, version] : answer.versions()) {
      const auto known = message.versions().find(origin);
      const std::uint64_t known_version = known == message.versions().end() ? 0 : known->second;
      if (known_version >= version || byte_count >= max_exchange_bytes) continue;
      wire::UsageChanges& changes = *answer.add_changes();
      changes.set_origin(origin);
      changes.set_after_sequence(known_version);
      Cursor cursor = database_.start_query(
          "SELECT body FROM records WHERE origin = ? AND sequence > ? ORDER BY sequence",
          to_signed(origin), to_signed(known_version));
      while (byte_count < max_exchange_bytes && cursor.read_row()) {
        byte_count += cursor.get_bytes(0).size();
        parse_record(cursor, *changes.add_records());
      }
      changes.set_last_sequence(
          byte_count < max_exchange_bytes ? version : changes.records().rbegin()->sequence());
    }
  });
  return answer;
}

/// The last record of a kind and subject before `epoch` can determine the state in `epoch`.
bool UsageStore::has_later_effect(const wire::UsageRecord& record, Epoch epoch) {
  const auto has_record = [&](Kind kind, Epoch after_epoch) {
    return database_
        .start_query(
            "SELECT 1 FROM records WHERE kind = ? AND subject = ? AND start_epoch > ? AND "
            "start_epoch <= ?",
            std::int64_t{kind}, record.subject(), after_epoch, epoch)
        .read_row();
  };
  if (record.kind() == UsageRecord::DOWNTIME || has_record(record.kind(), record.start_epoch()))
    return false;
  if (record.kind() == UsageRecord::SERVICE) {
    return record.has_minimum() && !record.has_ended_minimum() &&
           !has_record(UsageRecord::CHANGE, min_epoch);
  }
  // A release overrules the remaining records of a host that had missed it.
  return record.kind() != UsageRecord::CHANGE || record.has_minimum() ||
         has_record(UsageRecord::SERVICE, min_epoch);
}

void UsageStore::delete_expired_records(Epoch epoch) {
  // Each terminal keeps a record, so starting at the oldest in every call would read them all.
  if (!expiry_pass_epoch_ || std::abs(epoch - *expiry_pass_epoch_) >= expiry_pass_interval_epochs) {
    expiry_pass_epoch_ = epoch;
    expiry_cursor_ = {min_epoch, 0};
  }
  std::vector<std::pair<std::int64_t, UsageRecord>> rows;
  for (Cursor cursor = database_.start_query(
           "SELECT body, rowid FROM records WHERE (start_epoch, rowid) > (?, ?) AND "
           "start_epoch < ? ORDER BY start_epoch, rowid LIMIT 2000",
           expiry_cursor_.first, expiry_cursor_.second, epoch);
       cursor.read_row();)
    parse_record(cursor, rows.emplace_back(cursor.get_integer(1), UsageRecord()).second);
  if (rows.empty()) return;
  database_.run_transaction(true, [&] {
    for (const auto& [row_id, record] : rows) {
      if (record.end_epoch() >= epoch || has_later_effect(record, epoch)) continue;
      database_.run_statement("DELETE FROM records WHERE rowid = ? AND end_epoch < ?", row_id,
                              epoch);
    }
  });
  expiry_cursor_ = {rows.back().second.start_epoch(), rows.back().first};
}

void UsageStore::write_copy(const fs::path& path) {
  database_.run_statement("VACUUM INTO ?", fs::absolute(path).native());
}

Records UsageStore::read_user_records(Kind kind, UserId user, Epoch start_epoch, Epoch end_epoch) {
  // The nearest record can be that of a superseded instance, so each side gets one per instance.
  Records records;
  append_records(database_.start_query(
                     "SELECT body FROM records WHERE kind = ? AND subject = ? AND start_epoch < ? "
                     "ORDER BY start_epoch DESC, assignment DESC LIMIT 3",
                     std::int64_t{kind}, to_index(user), start_epoch),
                 records);
  std::ranges::reverse(records);
  append_records(database_.start_query("SELECT body FROM records WHERE kind = ? AND subject = ? "
                                       "AND start_epoch >= ? AND start_epoch < ? "
                                       "ORDER BY start_epoch",
                                       std::int64_t{kind}, to_index(user), start_epoch, end_epoch),
                 records);
  append_records(database_.start_query("SELECT body FROM records WHERE kind = ? AND subject = ? "
                                       "AND start_epoch >= ? ORDER BY start_epoch LIMIT 3",
                                       std::int64_t{kind}, to_index(user), end_epoch),
                 records);
  return records;
}

Records UsageStore::read_service(UserId user, Epoch start_epoch, Epoch end_epoch) {
  return read_user_records(UsageRecord::SERVICE, user, start_epoch, end_epoch);
}

Records UsageStore::read_changes(UserId user, Epoch start_epoch, Epoch end_epoch) {
  Records records = read_user_records(UsageRecord::CHANGE, user, start_epoch, end_epoch);
  std::ranges::sort(records, {}, &UsageRecord::revision);
  return records;
}

Records UsageStore::read_host_records(TerminalHostId host) {
  Records records;
  append_records(
      database_.start_query(
          "SELECT body FROM records WHERE (kind IN (?, ?, ?) AND subject = ?) OR kind = ?",
          std::int64_t{UsageRecord::TENURE}, std::int64_t{UsageRecord::DOWNTIME},
          std::int64_t{UsageRecord::UPTIME}, to_index(host), std::int64_t{UsageRecord::RESTORE}),
      records);
  return records;
}

Records UsageStore::read_recoveries() {
  Records records;
  append_records(database_.start_query("SELECT body FROM records WHERE kind = ?",
                                       std::int64_t{UsageRecord::RECOVERY}),
                 records);
  return records;
}

std::vector<UserId> UsageStore::list_fleet_users(const std::string& fleet) {
  std::vector<UserId> users;
  // One seek per user, instead of a scan of all its days.
  for (std::int64_t previous = -1;;) {
    Cursor cursor = database_.start_query(
        "SELECT subject FROM records WHERE fleet = ? AND subject > ? ORDER BY subject LIMIT 1",
        fleet, previous);
    if (!cursor.read_row()) return users;
    users.push_back(to_id<UserId>(previous = cursor.get_integer(0)));
  }
}

}  // namespace skylease::usage
