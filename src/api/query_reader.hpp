#pragma once

#include "api/router.hpp"

namespace skylease::api {

/// Typed access to the query parameters of a request. Throws InputError for a bad one.
class QueryReader {
 public:
  /// Rejects a parameter that is empty, repeated or not in `allowed_names`.
  QueryReader(const RouteRequest& request, const std::vector<std::string_view>& allowed_names);

  /// Returns an empty string if the parameter is absent.
  std::string read_string(const std::string& name) const;
  /// As `read_string`, for a parameter that is one of `choices`.
  std::string read_choice(const std::string& name,
                          const std::vector<std::string_view>& choices) const;
  std::optional<std::uint32_t> read_integer(const std::string& name, std::uint32_t minimum,
                                            std::uint32_t maximum) const;

 private:
  const std::multimap<std::string, std::string>& parameters_;
};

}  // namespace skylease::api
