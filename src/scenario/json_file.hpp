#pragma once

#include <cstdint>
#include <functional>
#include <nlohmann/json.hpp>
#include <string>

#include "scenario/record_list.hpp"

namespace skylease::input {

/// `location` has the file, the line and the object's number in the file.
using JsonObjectVisitor =
    std::function<void(const std::string& location, const nlohmann::json& object)>;

/// How much of a record an object has. Coordinates are the small numbers and the position.
enum class RecordEvidence : std::uint8_t {
  none,
  own_fields,          ///< A member is a column, but there are no coordinates.
  nested_coordinates,  ///< Only objects directly in it have coordinates, and no member is a column.
  mixed_fields,        ///< A member is a column, and objects directly in it have coordinates.
  own_coordinates,
};
using JsonObjectClassifier = std::function<RecordEvidence(const nlohmann::json& object)>;

/// Calls `visit` for each record of a JSON or JSON Lines file, without holding the document.
///
/// The records are the objects in the outermost arrays, except arrays that are part of a record. If
/// there are none, they are the root's members, each with its key as `name`, or else the root.
/// `classify` tells these forms apart. Skips values that are not objects.
void visit_json_objects(const TextFile& file, RecordList& records,
                        const JsonObjectClassifier& classify, const JsonObjectVisitor& visit);

}  // namespace skylease::input
