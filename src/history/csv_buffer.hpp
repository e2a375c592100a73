#pragma once

#include <fmt/format.h>

#include <optional>
#include <string>
#include <string_view>
#include <type_traits>

#include "core/time.hpp"

namespace skylease::history {

/// Formats rows of RFC 4180 CSV.
class CsvBuffer {
 public:
  template <typename... Fields>
  void add_row(const Fields&... fields) {
    ((add_field(fields), text_.push_back(',')), ...);
    text_.back() = '\n';
  }

  const std::string& get_text() const { return text_; }

 private:
  template <typename Integer>
    requires std::is_integral_v<Integer> || std::is_enum_v<Integer>
  void add_field(Integer value) {
    using Widest = std::conditional_t<std::is_signed_v<Integer>, std::int64_t, std::uint64_t>;
    const fmt::format_int digits(static_cast<Widest>(value));
    text_.append(digits.data(), digits.size());
  }

  template <typename Value>
  void add_field(const std::optional<Value>& value) {
    if (value) add_field(*value);
  }

  void add_field(double value);
  /// Writes exact milliseconds, or nothing for `infinite_time`.
  void add_field(Time time);
  /// Prefixes an apostrophe to text that a spreadsheet would evaluate as a formula.
  void add_field(std::string_view text);

  std::string text_;
};

}  // namespace skylease::history
