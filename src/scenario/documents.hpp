#pragma once

#include <deque>
#include <filesystem>
#include <set>
#include <string_view>
#include <vector>

#include "scenario/table_reader.hpp"
#include "scenario/text_file.hpp"

namespace skylease::input {

/// Throws `InputError` for a syntax error.
toml::table parse_toml(const TextFile& file);

/// A scenario file and the files that it includes. An included file precedes the file that
/// includes it, and occurs once even if several files include it.
class Documents {
 public:
  Documents(const TextFile& root, const std::filesystem::path& directory);
  Documents(const Documents&) = delete;
  Documents& operator=(const Documents&) = delete;

  const TableReader& get_root() const { return readers_.back(); }
  const std::set<std::filesystem::path>& get_included_paths() const { return included_paths_; }
  /// Returns the `[key]` table of each file that has one.
  std::vector<TableReader> get_sections(std::string_view key) const;
  /// Returns the `[[key]]` entries of all files.
  std::vector<TableReader> get_entries(std::string_view key) const;

 private:
  void add_file(const TextFile& file, const std::filesystem::path& directory);
  void add_include(const TableReader& parent, const std::filesystem::path& path);

  std::deque<toml::table> tables_;
  std::vector<TableReader> readers_;
  std::set<std::filesystem::path> included_paths_;
  std::set<std::filesystem::path> open_paths_;
};

}  // namespace skylease::input
