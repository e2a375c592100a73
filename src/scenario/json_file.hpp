#pragma once

#include <functional>
#include <nlohmann/json.hpp>
#include <span>
#include <string>
#include <vector>

#include "scenario/record_list.hpp"

namespace skylease::input {

/// `location` has the file, the line and the object's number in the file.
using JsonObjectVisitor =
    std::function<void(const std::string& location, const nlohmann::json& object)>;

/// Calls `visit` for each record of a JSON or JSON Lines file, without holding the document.
///
/// The records are the objects in the outermost arrays, except arrays that are part of a GeoJSON
/// feature. Without such objects, they are the root's members if all are objects, each with its key
/// as `name`; otherwise the root is the record. Skips values that are not objects.
void visit_json_objects(const TextFile& file, RecordList& records, const JsonObjectVisitor& visit);

/// Converts JSON objects to records.
class JsonRecordFactory {
 public:
  /// Reports unused fields to `records`. Both arguments must outlive the factory.
  JsonRecordFactory(std::span<const Column> columns, RecordList& records)
      : columns_(columns), records_(records), member_indexes_(columns.size()) {}

  /// Returns the members of `object`, and of the objects directly in it, that the columns name. A
  /// null member is an empty field.
  Record make_record(const std::string& location, const nlohmann::json& object);
  /// Returns true if any record had the field `key`.
  bool has_found_column(const std::string& key) const { return found_keys_.contains(key); }

 private:
  std::span<const Column> columns_;
  RecordList& records_;
  std::set<std::string> found_keys_;
  std::vector<std::string> member_names_;                   ///< Of the previous object.
  std::vector<std::optional<std::size_t>> member_indexes_;  ///< One for each column.
};

}  // namespace skylease::input
