#include "api/request_body.hpp"

#include <fmt/format.h>

#include "api/http.hpp"
#include "core/errors.hpp"

namespace skylease::api {
namespace {

/// That of `terminals[0].admission.min_rate_bps`.
constexpr int max_depth = 4;
constexpr std::size_t max_element_count = 4096;

toml::table convert_object(const Json& object, const NullableKeys& nulls);
toml::array convert_array(const std::string& key, const Json& elements, const NullableKeys& nulls);

template <typename Consumer>
void convert_value(const std::string& key, const Json& value, const NullableKeys& nulls,
                   Consumer consume) {
  if (value.is_object()) {
    consume(convert_object(value, nulls));
  } else if (value.is_array()) {
    consume(convert_array(key, value, nulls));
  } else if (value.is_boolean()) {
    consume(value.get<bool>());
  } else if (value.is_string()) {
    consume(value.get<std::string>());
  } else if (value.is_number_integer() && value.get<double>() < 0x1p63) {
    consume(value.get<std::int64_t>());
  } else if (value.is_number()) {
    consume(value.get<double>());
  } else if (std::ranges::count(nulls.empty, key) > 0) {
    consume(std::string());
  } else {
    throw InputError(fmt::format("{}: unexpected {}", key, value.type_name()));
  }
}

toml::array convert_array(const std::string& key, const Json& elements, const NullableKeys& nulls) {
  toml::array array;
  for (const Json& element : elements) {
    convert_value(key, element, nulls, [&](auto node) { array.push_back(std::move(node)); });
  }
  return array;
}

toml::table convert_object(const Json& object, const NullableKeys& nulls) {
  toml::table table;
  for (const auto& item : object.items()) {
    if (item.value().is_null() && std::ranges::count(nulls.absent, item.key()) > 0) continue;
    convert_value(item.key(), item.value(), nulls,
                  [&](auto node) { table.insert(item.key(), std::move(node)); });
  }
  return table;
}

Json parse_json(const std::string& text) {
  // Copying a deeply nested value would recurse as deeply, and the parser's time is quadratic in
  // the size of an object or array.
  std::array<std::size_t, max_depth + 2> element_counts{};
  const auto check_limits = [&](int depth, Json::parse_event_t event, const Json& parsed) {
    using enum Json::parse_event_t;
    if (depth > max_depth) throw InputError("the request body is nested too deeply");
    // The parser would keep only the last value of a repeated key.
    if (event == object_end && parsed.size() < element_counts[depth + 1])
      throw InputError("the request body has an object with a repeated key");
    if (event != value && event != object_start && event != array_start) return true;
    element_counts[depth + 1] = 0;
    if (++element_counts[depth] > max_element_count) {
      throw InputError(fmt::format(
          "the request body has an array or object with more than {} elements", max_element_count));
    }
    return true;
  };
  try {
    return Json::parse(text, check_limits);
  } catch (const Json::exception& error) {
    throw InputError(fmt::format("the request body is not JSON: {}", error.what()));
  }
}

}  // namespace

toml::table parse_request_body(const std::string& body, const NullableKeys& nulls) {
  if (body.empty()) return {};
  const Json object = parse_json(body);
  if (!object.is_object()) {
    throw InputError(
        fmt::format("the request body has type {}; expected an object", object.type_name()));
  }
  return convert_object(object, nulls);
}

}  // namespace skylease::api
