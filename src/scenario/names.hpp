#pragma once

#include <cstddef>
#include <map>
#include <string>
#include <string_view>

#include "scenario/record.hpp"
#include "scenario/table_reader.hpp"

namespace skylease::input {

/// The most access nodes, and the most gateways, that identifiers can distinguish.
inline constexpr std::size_t max_node_count = 65'535;

bool is_utf8(std::string_view text);

inline constexpr std::string_view name_requirement =
    "expected at most 100 bytes of UTF-8 without `*` or control characters";
bool is_valid_name(std::string_view name);

/// Returns the field `key` with spaces for control characters. Throws `InputError`, for the whole
/// file, if it is not UTF-8.
std::string read_label_field(const Record& record, std::string_view key);
/// As `read_label_field`, and throws `RecordError` unless the result is a valid name.
std::string read_name_field(const Record& record, std::string_view key);
/// Throws `RecordError` if the field `key` stands for a missing value, as `n/a` does.
void forbid_placeholder(const Record& record, std::string_view key);

/// Rejects two spellings of one zone, which would count as independent failure domains.
class ZoneSpellings {
 public:
  /// Throws an `InputError` at `location` if another spelling of `zone` has been added.
  void add_zone(const std::string& zone, std::string_view location);

 private:
  std::map<std::string, std::string> spellings_;
};

/// The names of one kind of object, which must be unique.
class NameRegistry {
 public:
  /// Reads the `name` key and rejects a duplicate. Without the key, adds `default_name`.
  std::string read_name(const TableReader& table, const std::string& default_name);
  /// Adds `name`, or if that exists the first unused one of `name-2`, `name-3`, ...
  std::string add_unique_name(const std::string& name, const std::string& location);

 private:
  struct Entry {
    std::string location;
    std::size_t last_suffix = 1;
  };
  std::map<std::string, Entry> entries_;
};

}  // namespace skylease::input
