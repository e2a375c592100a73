// Converts JSON objects to records.
#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "scenario/json_file.hpp"

namespace skylease::input {

class JsonRecordFactory {
 public:
  /// Reports unused fields to `records`. Both arguments must outlive the factory.
  JsonRecordFactory(std::span<const Column> columns, RecordList& records)
      : columns_(columns), records_(records), matches_(columns.size()) {}

  /// Returns the members of `object`, or else of the objects directly in it, that the columns name.
  /// A null member is an empty field. A field on which nested objects disagree is ambiguous.
  Record make_record(const std::string& location, const nlohmann::json& object);
  /// Throws `InputError` if a member of `value` below `read_depth` levels of objects, or in an
  /// array, states a rate or radius.
  void check_unread_members(const std::string& location, const nlohmann::json& value,
                            int read_depth = 0);
  RecordEvidence classify_object(const nlohmann::json& object);
  /// Returns true if any record had the field `key`.
  bool has_found_column(const std::string& key) const { return found_keys_.contains(key); }
  /// Gives all added records the decimal mark of their coordinates, by default a point.
  void set_decimal_marks();

 private:
  /// The members of the object itself, which has an empty `key`, or of one nested object.
  struct MemberGroup {
    std::string key;
    std::size_t first_index = 0;
    std::size_t size = 0;

    bool operator==(const MemberGroup&) const = default;
  };

  /// The equally good members for one column.
  struct Match {
    std::vector<std::size_t> indexes;
    bool is_own = false;      ///< In the object itself, or for coordinates in its position object.
    bool is_certain = false;  ///< Explicitly selected, or own and without a fallback name.
  };

  void load_members(const nlohmann::json& object);
  Match match_column(const Column& column) const;
  std::optional<std::size_t> find_member(std::span<const std::string> names, const Column& column,
                                         const MemberGroup& group) const;
  bool is_position_group(const MemberGroup& group) const;
  std::string format_path(std::size_t index) const;
  std::string format_value(std::size_t index) const;
  bool is_uplink_key(const std::string& key);
  bool is_undirected_rate(const std::string& key);

  std::span<const Column> columns_;
  RecordList& records_;
  std::set<std::string> found_keys_;
  // Caches of `is_uplink_key` and `is_undirected_rate`.
  std::map<std::string, bool> uplink_keys_;
  std::map<std::string, bool> undirected_rates_;
  // The following describe the last object.
  std::vector<MemberGroup> groups_;
  std::vector<std::string> member_names_;
  std::vector<const nlohmann::json*> member_values_;
  std::vector<Match> matches_;  ///< One for each column.
};

}  // namespace skylease::input
