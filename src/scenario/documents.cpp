#include "scenario/documents.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "core/errors.hpp"

namespace skylease::input {
namespace {

constexpr std::size_t max_include_count = 256;
constexpr std::size_t max_toml_bytes = 16 << 20;
constexpr int max_key_part_count = 8;

/// Returns the offset of the last character of the TOML string that starts at `start`.
std::size_t find_string_end(std::string_view text, std::size_t start) {
  const char quote = text[start];
  const std::string triple_quote(3, quote);
  const std::size_t quote_count = text.substr(start).starts_with(triple_quote) ? 3 : 1;
  for (std::size_t offset = start + quote_count; offset < text.size(); ++offset) {
    if (quote == '"' && text[offset] == '\\') {
      ++offset;
    } else if (text.substr(offset, quote_count) == text.substr(start, quote_count)) {
      // The content of a multi-line string can end with quotation marks.
      return std::min(text.find_first_not_of(quote, offset), text.size()) - 1;
    }
  }
  return text.size();
}

/// toml++ recurses once for each part of a dotted key, without a limit.
void check_key_depth(const TextFile& file) {
  const std::string_view text = file.get_text();
  int part_count = 1;
  for (std::size_t offset = 0; offset < text.size(); ++offset) {
    const char character = text[offset];
    if (character == '"' || character == '\'') offset = find_string_end(text, offset);
    if (character == '#') offset = std::min(text.find('\n', offset), text.size()) - 1;
    if (character == '\n' || character == ',' || character == '=') part_count = 1;
    if (character == '.' && ++part_count > max_key_part_count) {
      const std::size_t line = file.find_line(offset);
      reject_input(
          file.format_location(line),
          fmt::format("{}: a key can have at most {} dotted parts",
                      abbreviate_text(trim_text(file.get_line(line))), max_key_part_count));
    }
  }
}

TextFile read_included_file(const TableReader& parent, const std::filesystem::path& path) {
  try {
    return read_text_file(path);
  } catch (const InputError& error) {
    parent.reject_key("include", error.what());
  }
}

}  // namespace

toml::table parse_toml(const TextFile& file) {
  if (file.get_text().size() > max_toml_bytes) {
    reject_input(file.get_name(),
                 fmt::format("the size of {} bytes exceeds the limit of {} MiB for TOML",
                             file.get_text().size(), max_toml_bytes >> 20));
  }
  check_key_depth(file);
  try {
    return toml::parse(file.get_text(), std::string_view(file.get_name()));
  } catch (const toml::parse_error& error) {
    const std::size_t line =
        std::clamp<std::size_t>(error.source().begin.line, 1, file.get_line_count());
    reject_input(file.format_location(line),
                 fmt::format("{}: {}", abbreviate_text(trim_text(file.get_line(line))),
                             error.description()));
  }
}

Documents::Documents(const TextFile& root, const std::filesystem::path& directory) {
  add_file(root, directory);
}

void Documents::add_file(const TextFile& file, const std::filesystem::path& directory) {
  const TableReader reader(tables_.emplace_back(parse_toml(file)), "", directory);
  reader.check_keys({"include", "run", "radio", "scheduler", "payloads", "terminal_types", "shells",
                     "element_files", "gateways", "ground_cells", "populations",
                     "population_defaults", "service_changes", "fades", "relay", "faults", "hosts",
                     "changes"});
  for (const std::string& path :
       reader.read_strings("include").value_or(std::vector<std::string>())) {
    add_include(reader, reader.resolve_path(path));
  }
  readers_.push_back(reader);
}

void Documents::add_include(const TableReader& parent, const std::filesystem::path& path) {
  const TextFile file = read_included_file(parent, path);
  const std::filesystem::path identity = std::filesystem::weakly_canonical(path);
  if (open_paths_.contains(identity)) {
    parent.reject_key("include", fmt::format("include cycle through {}", path.string()));
  }
  if (!included_paths_.insert(identity).second) return;
  if (included_paths_.size() > max_include_count) {
    parent.reject_key("include",
                      fmt::format("a scenario can include at most {} files", max_include_count));
  }
  open_paths_.insert(identity);
  add_file(file, path.parent_path());
  open_paths_.erase(identity);
}

std::vector<TableReader> Documents::get_sections(std::string_view key) const {
  std::vector<TableReader> sections;
  for (const TableReader& reader : readers_) {
    if (const auto section = reader.read_table(key)) sections.push_back(*section);
  }
  return sections;
}

std::vector<TableReader> Documents::get_entries(std::string_view key) const {
  std::vector<TableReader> entries;
  for (const TableReader& reader : readers_)
    std::ranges::copy(reader.read_tables(key), std::back_inserter(entries));
  return entries;
}

}  // namespace skylease::input
