#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "world/specs.hpp"

namespace skylease::input {

inline constexpr std::uintmax_t max_file_bytes = 512 << 20;
inline constexpr Interval latitude_range_deg{-90, 90};
/// Includes the convention of 0 to 360 degrees east, and routes that continue west of -180.
inline constexpr Interval longitude_range_deg{-360, 360};

/// The text of an input file, with `\n` line ends. Byte order marks are removed, and the lines of
/// Markdown code fences are blank.
class TextFile {
 public:
  TextFile(std::string name, std::string text);

  const std::string& get_name() const { return name_; }
  std::string_view get_text() const { return text_; }
  /// Returns the first character that is not white space, or 0.
  char get_first_character() const;
  /// Returns true if an array or an object starts the text, after any `//` comments.
  bool is_json() const;

  std::size_t get_line_count() const { return line_offsets_.size(); }
  /// `line` counts from 1. The result includes the line end.
  std::string_view get_line(std::size_t line) const;
  /// Returns the line that contains the byte at `offset`.
  std::size_t find_line(std::size_t offset) const;
  /// Returns `name:line`.
  std::string format_location(std::size_t line) const;

 private:
  std::string name_;
  std::string text_;
  std::vector<std::size_t> line_offsets_;
};

/// `encoding` is an iconv name. Without it, a file is UTF-8 unless it has a UTF-16 byte order mark.
TextFile read_text_file(const std::filesystem::path& path, const std::string& encoding = "");

/// Throws an `InputError` with the message `location: problem`.
[[noreturn]] void reject_input(std::string_view location, std::string_view problem);
/// Throws an `InputError` with the message `location: key = value: problem`.
[[noreturn]] void reject_value(std::string_view location, std::string_view key,
                               std::string_view value, std::string_view problem);

std::string describe_range(const Interval& range);
/// Returns `text` on one line, shortened for an error message.
std::string abbreviate_text(std::string_view text);
/// Removes white space, including no-break spaces, from both ends.
std::string_view trim_text(std::string_view text);
/// Returns trimmed `text` with ASCII for the spaces, dashes and full-width characters that web
/// pages and word processors substitute.
std::string normalize_typography(std::string_view text);
/// Returns nothing unless all of `text` is one finite decimal number.
std::optional<double> parse_number(std::string_view text);

}  // namespace skylease::input
