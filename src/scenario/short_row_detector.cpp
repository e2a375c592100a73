#include "scenario/short_row_detector.hpp"

#include <algorithm>
#include <cmath>

#include "scenario/text_file.hpp"

namespace skylease::input {
namespace {

/// One unusual number has a score of 1, and is no evidence of a shift.
constexpr int min_shift_score = 2;
/// A number fits one column better if it is this many times as far from the values of the other.
constexpr double min_distance_ratio = 2;

std::optional<double> parse_field_number(std::string field) {
  std::ranges::replace(field, ',', '.');
  return parse_number(field);
}

bool is_fractional(double value) { return value != std::trunc(value); }

}  // namespace

std::optional<double> ShortRowDetector::ColumnProfile::compute_distance(
    const std::string& field) const {
  if (field.empty() || (!has_text && min_value > max_value)) return std::nullopt;
  if (const std::optional<double> value = parse_field_number(field))
    return std::max({0.0, min_value - *value, *value - max_value});
  return has_text ? 0 : std::numeric_limits<double>::infinity();
}

void ShortRowDetector::add_row(std::span<const std::string> fields) {
  ++row_count_;
  if (fields.size() < profiles_.size()) return;
  if (fields.size() > profiles_.size()) {
    profiles_.assign(fields.size(), {});
    widest_row_count_ = 0;
  }
  ++widest_row_count_;
  for (std::size_t index = 0; index < fields.size(); ++index) {
    ColumnProfile& profile = profiles_[index];
    if (const std::optional<double> value = parse_field_number(fields[index])) {
      profile.min_value = std::min(profile.min_value, *value);
      profile.max_value = std::max(profile.max_value, *value);
      profile.has_fraction |= is_fractional(*value);
    } else {
      profile.has_text |= !fields[index].empty();
    }
  }
}

bool ShortRowDetector::is_shifted(std::span<const std::string> fields,
                                  std::size_t used_field_count) const {
  // If most rows are short, the others are no sample of the columns' values.
  if (fields.size() >= profiles_.size() || 2 * widest_row_count_ < row_count_) return false;
  for (const std::size_t shift : {std::size_t{1}, profiles_.size() - fields.size()}) {
    int positive_score = 0;
    int total_score = 0;
    for (std::size_t index = fields.size(); index-- > 0;) {
      int score = compute_shift_score(fields[index], index, shift);
      if (index >= used_field_count) score = std::min(score, 0);
      positive_score += std::max(score, 0);
      total_score += score;
      if (positive_score >= min_shift_score && total_score > 0) return true;
    }
  }
  return false;
}

bool ShortRowDetector::can_be_shifted(std::span<const std::string> fields,
                                      std::size_t used_field_count,
                                      std::size_t column_count) const {
  // Every shift that changes the record moves its last used value, and all fields after that.
  std::size_t index = std::min(fields.size(), used_field_count);
  while (index > 0 && fields[index - 1].empty()) --index;
  if (index == 0) return false;
  for (std::size_t column = index--; column < column_count && index < fields.size(); ++column) {
    const bool has_other_type =
        column < profiles_.size() &&
        std::isinf(profiles_[column].compute_distance(fields[index]).value_or(0));
    if (!has_other_type) ++index;
  }
  return index == fields.size();
}

int ShortRowDetector::compute_shift_score(const std::string& field, std::size_t index,
                                          std::size_t shift) const {
  const std::optional<double> own = profiles_[index].compute_distance(field);
  const std::optional<double> shifted = profiles_[index + shift].compute_distance(field);
  if (!own || !shifted) return 0;
  if (std::isinf(*own) != std::isinf(*shifted))
    return std::isinf(*own) ? min_shift_score : -min_shift_score;
  if (*own > min_distance_ratio * *shifted) {
    const bool moves_fraction_to_integer_column =
        is_fractional(parse_field_number(field).value_or(0)) && profiles_[index].has_fraction &&
        !profiles_[index + shift].has_fraction;
    return moves_fraction_to_integer_column ? 0 : 1;
  }
  return *shifted > min_distance_ratio * *own ? -1 : 0;
}

}  // namespace skylease::input
