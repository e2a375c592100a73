// Decides whether a row with another number of fields than its header can be used.
#pragma once

#include <map>

#include "scenario/record.hpp"

namespace skylease::input {

/// A *reading* assigns the fields of a row to the columns, in order. In a short row it omits
/// columns. In a long row it joins fields at unquoted delimiters, or drops empty last ones. It is
/// possible if each used column gets a value of its type, and each needed one is not empty.
class RowReadings {
 public:
  /// `indexes` has the index in the table of each of `columns`, which must outlive this object.
  RowReadings(std::span<const Column> columns, std::span<const std::optional<std::size_t>> indexes,
              std::size_t column_count, char delimiter);

  /// Returns true if no possible reading gives a used column another value than the field with its
  /// index. `fields` beyond the column count must be empty. Takes linear time.
  bool is_unambiguous(std::span<const std::string> fields) const;

 private:
  std::multimap<std::size_t, const Column*> used_columns_;  ///< By index in the table.
  std::size_t column_count_;
  char delimiter_;
};

}  // namespace skylease::input
