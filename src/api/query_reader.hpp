#pragma once

#include "api/http.hpp"

namespace skylease::api {

/// Throws InputError for a parameter that is empty, repeated, not UTF-8 or not in `allowed_names`.
void check_query_parameters(const HttpRequest& request,
                            const std::vector<std::string_view>& allowed_names);

/// Typed access to the query parameters of a request. Throws InputError for a bad one.
class QueryReader {
 public:
  explicit QueryReader(const HttpRequest& request) : parameters_(request.query_parameters) {}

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
