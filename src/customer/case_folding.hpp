#pragma once

#include <string>

namespace skylease::customer {

/// Returns whether the UTF-8 `text` contains `part`, whatever the case of their letters.
bool contains_ignoring_case(const std::string& text, const std::string& part);

}  // namespace skylease::customer
