#include "terminal_host/terminal_log.hpp"

#include <fmt/format.h>

#include <boost/endian/arithmetic.hpp>
#include <cstring>

#include "core/errors.hpp"
#include "storage/checksummed_records.hpp"

namespace skylease::terminal_host {
namespace {

struct LogCopy {
  const char* file_name = nullptr;
  wire::TerminalLogRecord contents;  ///< Up to the first invalid record.
  bool is_damaged = false;           ///< An interrupted last append is no damage.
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

LogCopy read_copy(const DiskImage& disk, const char* file_name, terminal::UserRange users) {
  LogCopy copy{file_name};
  storage::RecordReader reader(disk.at(file_name));
  do {
    const auto record = reader.parse_record<wire::TerminalLogRecord>();
    if (!record) {
      // The first record is written by an atomic replacement, so it cannot be incomplete.
      copy.is_damaged = copy.contents.revision() == 0 || !reader.is_remainder_zero();
      break;
    }
    if (record->format_version() < 2 || record->format_version() > log_format_version ||
        record->first_user() != users.first_user || record->user_count() != users.user_count) {
      throw make_mismatch_error(file_name, users, log_format_version);
    }
    copy.contents.MergeFrom(*record);
  } while (!reader.is_at_end());
  return copy;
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

wire::TerminalLogRecord read_terminal_log(const DiskImage& disk, terminal::UserRange users) {
  std::vector<LogCopy> copies;
  for (const char* file_name : log_file_names) {
    if (disk.contains(file_name)) copies.push_back(read_copy(disk, file_name, users));
  }
  if (copies.empty()) return convert_version_1(disk, users);
  LogCopy& newest = *std::ranges::max_element(copies, {}, [](const LogCopy& copy) {
    return std::pair(copy.contents.revision(), !copy.is_damaged);
  });
  if (newest.is_damaged) {
    throw InputError(fmt::format("{} is damaged, and its other copy is missing, older or damaged",
                                 newest.file_name));
  }
  return std::move(newest.contents);
}

}  // namespace skylease::terminal_host
