#include "scenario/text_file.hpp"

#include <fmt/format.h>
#include <iconv.h>

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <charconv>
#include <fstream>

#include "core/errors.hpp"

namespace skylease::input {
namespace {

constexpr std::ptrdiff_t max_line_count = 30'000'000;
constexpr std::string_view byte_order_mark = "\uFEFF";

std::string read_bytes(const std::filesystem::path& path) {
  std::error_code error;
  const std::uintmax_t size = std::filesystem::file_size(path, error);
  if (error) reject_input(path.string(), "cannot read the file: " + error.message());
  if (size > max_file_bytes) {
    reject_input(path.string(), fmt::format("the size of {} bytes exceeds the limit of {} MiB",
                                            size, max_file_bytes >> 20));
  }
  std::string bytes(size, '\0');
  if (!std::ifstream(path, std::ios::binary).read(bytes.data(), std::ssize(bytes))) {
    reject_input(path.string(), "cannot read the file: " + std::generic_category().message(errno));
  }
  return bytes;
}

std::string convert_to_utf8(const std::string& name, std::string bytes,
                            const std::string& encoding) {
  std::string text(4 * bytes.size(), '\0');
  iconv_t converter = iconv_open("UTF-8", encoding.c_str());
  if (reinterpret_cast<std::intptr_t>(converter) == -1) {
    reject_value(name, "encoding", encoding, "expected a name that `iconv --list` prints");
  }
  char* input = bytes.data();
  char* output = text.data();
  std::size_t input_size = bytes.size();
  std::size_t output_size = text.size();
  iconv(converter, &input, &input_size, &output, &output_size);
  iconv_close(converter);
  text.resize(text.size() - output_size);
  if (input_size > 0) {
    reject_input(fmt::format("{}:{}", name, std::ranges::count(text, '\n') + 1),
                 "the text is not valid " + encoding);
  }
  return text;
}

}  // namespace

TextFile::TextFile(std::string name, std::string text)
    : name_(std::move(name)), text_(std::move(text)) {
  // Concatenated files have a mark at the start of each part.
  boost::replace_all(text_, byte_order_mark, "");
  boost::replace_all(text_, "\r\n", "\n");
  std::ranges::replace(text_, '\r', '\n');
  if (std::ranges::count(text_, '\n') > max_line_count)
    reject_input(name_, fmt::format("the file exceeds the limit of {} lines", max_line_count));
  std::size_t offset = 0;
  do {
    line_offsets_.push_back(offset);
    const std::size_t end = std::min(text_.find('\n', offset), text_.size());
    if (get_text().substr(offset).starts_with("```"))
      std::fill(text_.data() + offset, text_.data() + end, ' ');
    offset = end + 1;
  } while (offset < text_.size());
}

bool TextFile::is_json() const {
  for (std::size_t line = 1; line <= get_line_count(); ++line) {
    const std::string_view text = trim_text(get_line(line));
    if (!text.empty() && !text.starts_with("//")) return text[0] == '[' || text[0] == '{';
  }
  return false;
}

char TextFile::get_first_character() const {
  const std::string_view text = trim_text(text_);
  return text.empty() ? '\0' : text.front();
}

std::string_view TextFile::get_line(std::size_t line) const {
  const std::size_t end = line < line_offsets_.size() ? line_offsets_[line] : text_.size();
  return get_text().substr(0, end).substr(line_offsets_[line - 1]);
}

std::size_t TextFile::find_line(std::size_t offset) const {
  return std::ranges::upper_bound(line_offsets_, offset) - line_offsets_.begin();
}

std::string TextFile::format_location(std::size_t line) const {
  return fmt::format("{}:{}", name_, line);
}

TextFile read_text_file(const std::filesystem::path& path, const std::string& encoding) {
  std::string bytes = read_bytes(path);
  const bool is_utf16 = bytes.starts_with("\xFF\xFE") || bytes.starts_with("\xFE\xFF");
  if (is_utf16 || !encoding.empty()) {
    bytes = convert_to_utf8(path.string(), std::move(bytes), is_utf16 ? "UTF-16" : encoding);
  }
  TextFile file(path.string(), std::move(bytes));
  if (const std::size_t offset = file.get_text().find('\0'); offset != std::string_view::npos) {
    reject_input(file.format_location(file.find_line(offset)),
                 "found a NUL byte; expected text, not a workbook or an archive");
  }
  return file;
}

void reject_input(std::string_view location, std::string_view problem) {
  throw InputError(fmt::format("{}: {}", location, problem));
}

void reject_value(std::string_view location, std::string_view key, std::string_view value,
                  std::string_view problem) {
  reject_input(location, fmt::format("{} = {}: {}", key, abbreviate_text(value), problem));
}

std::string describe_range(const Interval& range) {
  const auto format_bound = [](double bound) {
    return bound == std::round(bound) ? fmt::format("{:.0f}", bound) : fmt::format("{:g}", bound);
  };
  return fmt::format("from {} to {}", format_bound(range.low), format_bound(range.high));
}

std::string abbreviate_text(std::string_view text) {
  std::size_t size = std::min<std::size_t>(text.size(), 80);
  const auto is_continuation_byte = [](char byte) { return (byte & 0xC0) == 0x80; };
  while (size > 0 && size < text.size() && is_continuation_byte(text[size])) --size;
  std::string result(text.substr(0, size));
  std::ranges::replace_if(
      result, [](unsigned char byte) { return byte < ' '; }, ' ');
  return size < text.size() ? result + "..." : result;
}

std::string_view trim_text(std::string_view text) {
  for (std::size_t previous_size = 0; text.size() != previous_size;) {
    previous_size = text.size();
    for (const std::string_view space : {" ", "\t", "\n", "\u00A0"}) {
      while (text.starts_with(space)) text.remove_prefix(space.size());
      while (text.ends_with(space)) text.remove_suffix(space.size());
    }
  }
  return text;
}

std::string normalize_typography(std::string_view text) {
  std::string result(text);
  std::ranges::replace(result, '\t', ' ');
  if (std::ranges::any_of(text, [](unsigned char byte) { return byte >= 0x80; })) {
    for (const char* space : {"\u00A0", "\u2002", "\u2007", "\u2009", "\u202F", "\u3000"})
      boost::replace_all(result, space, " ");
    for (const char* dash : {"\u2010", "\u2011", "\u2012", "\u2013", "\u2212"})
      boost::replace_all(result, dash, "-");
    for (const char* invisible : {"\u200B", "\u200E", "\u2060"})
      boost::replace_all(result, invisible, "");
    // U+FF01 to U+FF1F are the full-width forms of `!` to `?`, which include the digits.
    for (char ascii = '!'; ascii <= '?' && result.find("\xEF\xBC") != std::string::npos; ++ascii) {
      boost::replace_all(result, std::string{'\xEF', '\xBC', static_cast<char>(ascii + 0x60)},
                         std::string{ascii});
    }
  }
  return std::string(trim_text(result));
}

std::optional<double> parse_number(std::string_view text) {
  text = trim_text(text);
  if (text.starts_with('+') && !text.starts_with("+-")) text.remove_prefix(1);
  double value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc() || end != text.end() || !std::isfinite(value)) return std::nullopt;
  return value;
}

}  // namespace skylease::input
