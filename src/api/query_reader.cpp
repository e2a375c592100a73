#include "api/query_reader.hpp"

#include <fmt/format.h>

#include <boost/lexical_cast/try_lexical_convert.hpp>

#include "core/errors.hpp"
#include "scenario/names.hpp"

namespace skylease::api {
namespace {

[[noreturn]] void reject_parameter(std::string_view name, std::string_view value,
                                   std::string_view problem) {
  throw InputError(fmt::format("query parameter {} = \"{}\": {}", name, value, problem));
}

}  // namespace

void check_query_parameters(const HttpRequest& request,
                            const std::vector<std::string_view>& allowed_names) {
  for (const auto& [name, value] : request.query_parameters) {
    if (std::ranges::count(allowed_names, name) == 0) {
      reject_parameter(name, value,
                       allowed_names.empty() ? "unknown parameter; this route has none"
                                             : fmt::format("unknown parameter; expected one of {}",
                                                           fmt::join(allowed_names, ", ")));
    }
    if (value.empty() || request.query_parameters.count(name) > 1)
      reject_parameter(name, value, "expected one value that is not empty");
    if (!input::is_utf8(value)) reject_parameter(name, value, "expected percent-encoded UTF-8");
  }
}

std::string QueryReader::read_string(const std::string& name) const {
  const auto entry = parameters_.find(name);
  return entry == parameters_.end() ? "" : entry->second;
}

std::string QueryReader::read_choice(const std::string& name,
                                     const std::vector<std::string_view>& choices) const {
  std::string text = read_string(name);
  if (!text.empty() && std::ranges::count(choices, text) == 0) {
    reject_parameter(name, text, fmt::format("expected one of {}", fmt::join(choices, ", ")));
  }
  return text;
}

std::optional<std::uint32_t> QueryReader::read_integer(const std::string& name,
                                                       std::uint32_t minimum,
                                                       std::uint32_t maximum) const {
  const std::string text = read_string(name);
  if (text.empty()) return std::nullopt;
  std::int64_t value = 0;
  if (!boost::conversion::try_lexical_convert(text, value) || value < minimum || value > maximum) {
    reject_parameter(name, text,
                     fmt::format("expected an integer from {} to {}", minimum, maximum));
  }
  return value;
}

}  // namespace skylease::api
