// Request bodies have the keys of scenario tables, so they share the scenario's validation.
#pragma once

#include <string>

#include "scenario/table_reader.hpp"

namespace skylease::api {

/// Converts a JSON object that is nested at most as deeply as a batch. An empty `body` is an empty
/// object, and null is an absent key. Throws InputError for anything else.
toml::table parse_request_body(const std::string& body);

}  // namespace skylease::api
