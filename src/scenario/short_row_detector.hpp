// Finds the rows of a table that lack a field other than their last ones.
#pragma once

#include <limits>
#include <optional>
#include <span>
#include <string>
#include <vector>

namespace skylease::input {

/// By convention a short row omits its last fields. It is shifted only if the widest rows of its
/// table contradict that.
class ShortRowDetector {
 public:
  void add_row(std::span<const std::string> fields);
  /// Returns true if the last of `fields` fit later columns better than their own. Only the first
  /// `used_field_count` fields can show a shift. Call after all rows have been added.
  bool is_shifted(std::span<const std::string> fields, std::size_t used_field_count) const;
  /// Returns true if the types of `fields` allow that one of the first `used_field_count` belongs
  /// to a later one of `column_count` columns. Call after all rows have been added.
  bool can_be_shifted(std::span<const std::string> fields, std::size_t used_field_count,
                      std::size_t column_count) const;

 private:
  /// The values that the widest rows have in one column.
  struct ColumnProfile {
    double min_value = std::numeric_limits<double>::infinity();
    double max_value = -std::numeric_limits<double>::infinity();
    bool has_text = false;
    bool has_fraction = false;

    /// Returns infinity if no value has the type of `field`, and nothing if there is no value.
    std::optional<double> compute_distance(const std::string& field) const;
  };

  /// The result is positive if `field` fits column `index + shift` better than column `index`.
  int compute_shift_score(const std::string& field, std::size_t index, std::size_t shift) const;

  std::vector<ColumnProfile> profiles_;
  std::size_t row_count_ = 0;
  std::size_t widest_row_count_ = 0;
};

}  // namespace skylease::input
