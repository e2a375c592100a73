// Request bodies have the keys of scenario tables, so they share the scenario's validation.
#pragma once

#include <string>

#include "scenario/table_reader.hpp"

namespace skylease::api {

/// The keys that can be null, by the meaning of null.
struct NullableKeys {
  input::KeyList absent;
  input::KeyList empty;  ///< Null is the empty string.
};

/// Converts a JSON object that is nested at most as deeply as a batch. An empty `body` is an empty
/// object. Throws InputError for anything else, for a repeated key and for any other null.
toml::table parse_request_body(const std::string& body, const NullableKeys& nulls);

}  // namespace skylease::api
