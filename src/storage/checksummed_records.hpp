// The framing of append-only files, which tells an interrupted append from damage.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace skylease::storage {

inline constexpr std::size_t record_header_bytes = 16;

/// Frames `payload` with its length and checksums, and appends it to `file`.
void append_record(std::string& file, std::string_view payload);

/// Whether an interrupted append at `offset` of a file can leave `tail`, which starts with an
/// invalid record: a part of one record, with zeros in place of its end or of a whole sector.
bool is_interrupted_append(std::string_view tail, std::size_t offset);

class RecordReader {
 public:
  explicit RecordReader(std::string_view file) : remainder_(file) {}

  std::string_view get_remainder() const { return remainder_; }
  bool is_at_end() const { return remainder_.empty(); }
  /// After a failed read, tells whether the invalid record was the last. A file system can extend
  /// a file with zeros before it stores the data.
  bool is_remainder_zero() const {
    return remainder_.find_first_not_of('\0') == std::string_view::npos;
  }

  /// Returns nothing if the next record is incomplete or fails a checksum.
  std::optional<std::string_view> read_record();

  template <typename Schema>
  std::optional<Schema> parse_record() {
    const auto payload = read_record();
    Schema record;
    if (!payload || !record.ParseFromArray(payload->data(), static_cast<int>(payload->size()))) {
      return std::nullopt;
    }
    return record;
  }

 private:
  std::string_view read_bytes(std::size_t max_count);

  std::string_view remainder_;
};

}  // namespace skylease::storage
