#include "storage/checksummed_records.hpp"

#include <xxhash.h>

#include <boost/endian/arithmetic.hpp>
#include <cstring>
#include <limits>

#include "core/errors.hpp"

namespace skylease::storage {
namespace {

struct RecordHeader {
  boost::endian::little_uint32_t length;
  /// Tells a corrupt length from a record that extends past the end of a torn file.
  boost::endian::little_uint32_t length_checksum;
  boost::endian::little_uint64_t payload_checksum;

  std::uint32_t compute_length_checksum() const {
    return static_cast<std::uint32_t>(XXH3_64bits(length.data(), sizeof(length)));
  }
};
static_assert(sizeof(RecordHeader) == record_header_bytes);

bool is_zero(std::string_view bytes) {
  return bytes.find_first_not_of('\0') == std::string_view::npos;
}

/// Returns the header at the start of `bytes`, if it is complete and its length is valid.
std::optional<RecordHeader> parse_header(std::string_view bytes) {
  RecordHeader header{};
  if (bytes.size() < sizeof(header)) return std::nullopt;
  std::memcpy(&header, bytes.data(), sizeof(header));
  if (header.length_checksum != header.compute_length_checksum()) return std::nullopt;
  return header;
}

bool contains_header(std::string_view bytes) {
  for (; !bytes.empty(); bytes.remove_prefix(1)) {
    if (parse_header(bytes)) return true;
  }
  return false;
}

}  // namespace

void append_record(std::string& file, std::string_view payload) {
  SKYLEASE_ASSERT(payload.size() <= std::numeric_limits<std::int32_t>::max());
  RecordHeader header{};
  header.length = static_cast<std::uint32_t>(payload.size());
  header.length_checksum = header.compute_length_checksum();
  header.payload_checksum = XXH3_64bits(payload.data(), payload.size());
  file.append(reinterpret_cast<const char*>(&header), sizeof(header));
  file.append(payload);
}

bool is_interrupted_append(std::string_view tail, std::size_t offset) {
  constexpr std::size_t sector_bytes = 512;
  const std::string_view written = tail.substr(0, tail.find_last_not_of('\0') + 1);
  if (written.size() < sizeof(RecordHeader)) return true;
  const std::optional<RecordHeader> header = parse_header(written);
  if (!header) {
    const std::size_t boundary = sector_bytes - offset % sector_bytes;
    const bool is_header_in_lost_sector =
        is_zero(written.substr(0, boundary)) ||
        (boundary < sizeof(RecordHeader) && is_zero(written.substr(boundary, sector_bytes)));
    // An append starts only after the previous one is synced.
    return is_header_in_lost_sector && !contains_header(tail);
  }
  const std::size_t record_bytes = sizeof(RecordHeader) + header->length;
  return written.size() < record_bytes ||
         (written.size() == record_bytes &&
          written.find(std::string(sector_bytes, '\0')) != std::string_view::npos);
}

std::optional<std::string_view> RecordReader::read_record() {
  const std::optional<RecordHeader> header = parse_header(read_bytes(sizeof(RecordHeader)));
  if (!header) return std::nullopt;
  const std::string_view payload = read_bytes(header->length);
  if (header->payload_checksum != XXH3_64bits(payload.data(), payload.size())) return std::nullopt;
  return payload;
}

std::string_view RecordReader::read_bytes(std::size_t max_count) {
  const std::string_view bytes = remainder_.substr(0, max_count);
  remainder_.remove_prefix(bytes.size());
  return bytes;
}

}  // namespace skylease::storage
