#include "terminal_host/terminal_log.hpp"

#include <fmt/format.h>

#include <boost/endian/arithmetic.hpp>
#include <cstring>
#include <limits>

#include "core/errors.hpp"
#include "core/random.hpp"
#include "storage/checksummed_records.hpp"

namespace skylease::terminal_host {
namespace {

/// Values of `LinkedRecord::previous_revision`, below every revision.
constexpr std::int64_t no_revision = std::numeric_limits<std::int64_t>::min();
constexpr std::int64_t unknown_revision = no_revision + 1;

struct LinkedRecord {
  wire::TerminalLogRecord contents;
  std::int64_t previous_revision = no_revision;
};

/// The valid records of both copies, by revision.
using RecordMap = std::map<std::int64_t, LinkedRecord>;

struct LogCopy {
  std::string_view head;  ///< Up to the end of the last valid record.
  std::string_view tail;  ///< The remainder, which holds no valid record.
  std::int64_t first_revision = no_revision;
  std::int64_t last_revision = no_revision;
};

struct Version1Row {
  boost::endian::little_uint32_t sequence;
  boost::endian::little_uint32_t min_rate_bps;
  boost::endian::little_uint16_t region;
  std::uint8_t phase;
  std::uint8_t reason;
  std::uint8_t dedicated_protection;
  std::uint8_t require_protection;
  std::uint8_t max_links;
  std::uint8_t was_transmitted;
};
static_assert(sizeof(Version1Row) == 16);

InputError make_mismatch_error(const char* file_name, terminal::UserRange users,
                               std::uint32_t format_version) {
  return InputError(fmt::format("{}: not the state of {} users from {} in format version {}",
                                file_name, users.user_count, users.first_user, format_version));
}

/// Adds the valid records of a copy to `records`, including those that follow damage.
LogCopy read_copy(const DiskImage& disk, const char* file_name, terminal::UserRange users,
                  RecordMap& records) {
  if (!disk.contains(file_name)) return {};
  const std::string_view file = disk.at(file_name);
  LogCopy copy{.tail = file};
  for (std::size_t offset = 0; offset < file.size();) {
    storage::RecordReader reader(file.substr(offset));
    auto record = reader.parse_record<wire::TerminalLogRecord>();
    if (!record) {
      ++offset;
      continue;
    }
    if (record->format_version() < 2 || record->format_version() > log_format_version ||
        record->first_user() != users.first_user || record->user_count() != users.user_count) {
      throw make_mismatch_error(file_name, users, log_format_version);
    }
    // Without the field, the latest predecessor in any copy holds: a copy can only lack records.
    const std::int64_t previous_revision = record->has_previous_revision()
                                               ? record->previous_revision()
                                           : offset == copy.head.size() ? copy.last_revision
                                                                        : unknown_revision;
    copy.last_revision = record->revision();
    if (copy.head.empty()) copy.first_revision = copy.last_revision;
    LinkedRecord& entry = records[copy.last_revision];
    entry = {std::move(*record), std::max(entry.previous_revision, previous_revision)};
    copy.tail = reader.get_remainder();
    offset = file.size() - copy.tail.size();
    copy.head = file.substr(0, offset);
  }
  return copy;
}

/// Whether the length or the payload of the invalid record at the start of `file` is readable.
bool has_record_structure(std::string_view file) {
  if (file.size() <= storage::record_header_bytes) return false;
  const std::string_view payload = file.substr(storage::record_header_bytes);
  storage::RecordReader reader(file);
  reader.read_record();
  return reader.get_remainder().size() < payload.size() ||
         wire::TerminalLogRecord().ParseFromArray(payload.data(), static_cast<int>(payload.size()));
}

std::string encode_stamp(std::int64_t revision) {
  wire::RevisionStamp stamp;
  stamp.set_revision(revision);
  // A record that ended in a zero byte would look like an interrupted append if it were damaged.
  stamp.set_checksum(mix_bits(static_cast<std::uint64_t>(revision)) | std::uint64_t{1} << 63);
  return stamp.SerializeAsString();
}

std::optional<std::int64_t> decode_stamp(std::string_view bytes) {
  wire::RevisionStamp stamp;
  if (!stamp.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) ||
      bytes != encode_stamp(stamp.revision())) {
    return std::nullopt;
  }
  return stamp.revision();
}

/// Returns the revision of the damaged record that ends `tail`, if one of its stamps is intact.
std::optional<std::int64_t> find_last_revision(std::string_view tail) {
  const std::size_t stamp_bytes = encode_stamp(0).size();
  if (tail.size() < storage::record_header_bytes + 2 * stamp_bytes) return std::nullopt;
  if (const auto revision = decode_stamp(tail.substr(tail.size() - stamp_bytes))) return revision;
  // The leading stamp counts only if the header shows that no other record follows.
  storage::RecordReader reader(tail);
  reader.read_record();
  if (!reader.is_at_end()) return std::nullopt;
  return decode_stamp(tail.substr(storage::record_header_bytes, stamp_bytes));
}

/// Whether the tail of `copy` can be a confirmed record that is newer than all of `other`.
bool may_have_newer_tail(const LogCopy& copy, const LogCopy& other) {
  // Bytes without any trace of a record are as good as missing, unless only this copy can tell.
  if (!has_record_structure(copy.tail) && other.last_revision >= copy.last_revision) return false;
  if (const auto revision = find_last_revision(copy.tail);
      revision && *revision <= other.last_revision)
    return false;
  const bool is_longer = copy.head.size() + copy.tail.size() > other.head.size();
  if (!copy.head.empty()) {
    if (storage::is_interrupted_append(copy.tail, copy.head.size())) return false;
    return other.first_revision <= copy.last_revision &&
           (is_longer || other.last_revision <= copy.last_revision);
  }
  // Both a record's header and the start of its payload, with the revision, identify it.
  const auto is_range_equal = [&](std::size_t offset, std::size_t count) {
    return other.head.substr(offset).starts_with(copy.tail.substr(offset, count));
  };
  constexpr std::size_t leading_field_bytes = 25;
  return is_longer || !(is_range_equal(0, storage::record_header_bytes) ||
                        is_range_equal(storage::record_header_bytes, leading_field_bytes));
}

/// Merges the records from a snapshot to the newest. Returns nothing if one of them is missing.
std::optional<wire::TerminalLogRecord> merge_records(const RecordMap& records) {
  if (records.empty()) return std::nullopt;
  std::vector chain{&records.rbegin()->second};
  while (chain.back()->previous_revision != no_revision) {
    const auto previous = records.find(chain.back()->previous_revision);
    if (previous == records.end() || previous->first >= chain.back()->contents.revision())
      return std::nullopt;
    chain.push_back(&previous->second);
  }
  wire::TerminalLogRecord contents;
  for (; !chain.empty(); chain.pop_back()) contents.MergeFrom(chain.back()->contents);
  return contents;
}

void convert_row(const Version1Row& row, wire::StoredAdmission& admission) {
  admission.set_sequence(row.sequence);
  admission.set_phase(row.phase);
  admission.set_reason(row.reason);
  admission.set_region(row.region);
  admission.set_is_bound(row.was_transmitted != 0);
  admission.set_min_rate_bps(row.min_rate_bps);
  admission.set_max_links(row.max_links);
  admission.set_dedicated_protection(row.dedicated_protection != 0);
  admission.set_require_protection(row.require_protection != 0);
}

wire::TerminalLogRecord convert_version_1(const DiskImage& disk, terminal::UserRange users) {
  const auto [admissions_name, external_name] = version_1_file_names;
  wire::TerminalLogRecord contents;
  if (disk.contains(admissions_name)) {
    wire::Version1Admissions file;
    if (!file.ParseFromString(disk.at(admissions_name)) || file.format_version() != 1 ||
        file.first_user() != users.first_user ||
        file.rows().size() != users.user_count * sizeof(Version1Row)) {
      throw make_mismatch_error(admissions_name, users, 1);
    }
    for (std::uint32_t index = 0; index < users.user_count; ++index) {
      Version1Row row{};
      std::memcpy(&row, &file.rows()[index * sizeof row], sizeof row);
      wire::StoredAdmission& admission = *contents.add_admissions();
      admission.set_user(users.first_user + index);
      convert_row(row, admission);
    }
  }
  if (disk.contains(external_name)) {
    wire::Version1ExternalTerminals file;
    if (!file.ParseFromString(disk.at(external_name)) || file.format_version() != 1) {
      throw make_mismatch_error(external_name, users, 1);
    }
    *contents.mutable_external_terminals() = file.terminals();
  }
  return contents;
}

}  // namespace

std::string encode_log_record(const wire::TerminalLogRecord& record) {
  const std::string stamp = encode_stamp(record.revision());
  std::string payload = stamp;
  record.AppendToString(&payload);
  payload.append(stamp);
  std::string data;
  storage::append_record(data, payload);
  return data;
}

wire::TerminalLogRecord read_terminal_log(const DiskImage& disk, terminal::UserRange users) {
  const auto [primary_name, backup_name] = log_file_names;
  if (!disk.contains(primary_name) && !disk.contains(backup_name))
    return convert_version_1(disk, users);
  RecordMap records;
  const LogCopy primary = read_copy(disk, primary_name, users, records);
  const LogCopy backup = read_copy(disk, backup_name, users, records);
  auto contents = merge_records(records);
  if (!contents || may_have_newer_tail(primary, backup) || may_have_newer_tail(backup, primary)) {
    const bool is_backup_newer =
        !disk.contains(primary_name) || may_have_newer_tail(backup, primary) ||
        (backup.last_revision > primary.last_revision && !may_have_newer_tail(primary, backup));
    throw DamagedLogError(
        fmt::format("{} is damaged, and its other copy is missing, older or damaged",
                    is_backup_newer ? backup_name : primary_name));
  }
  return std::move(*contents);
}

}  // namespace skylease::terminal_host
