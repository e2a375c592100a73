#include "history/csv_buffer.hpp"

#include <boost/algorithm/string/replace.hpp>

namespace skylease::history {

void CsvBuffer::add_field(double value) { text_ += fmt::format("{:.8f}", value); }

void CsvBuffer::add_field(Time time) {
  if (time == infinite_time) return;
  const bool is_negative = time < Time(0);
  const auto bits = static_cast<std::uint64_t>(time.count());
  const std::uint64_t magnitude_us = is_negative ? 0 - bits : bits;
  if (is_negative) text_.push_back('-');
  add_field(magnitude_us / 1000);
  if (magnitude_us % 1000 == 0) return;
  text_.push_back('.');
  const fmt::format_int padded_fraction(1000 + magnitude_us % 1000);
  text_.append(padded_fraction.data() + 1, 3);
}

void CsvBuffer::add_field(std::string_view text) {
  std::string field(text);
  if (text.find_first_of("=+-@\t\r") == 0) field.insert(0, 1, '\'');
  if (field.find_first_of(",\"\r\n") != std::string::npos) {
    field = fmt::format("\"{}\"", boost::replace_all_copy(field, "\"", "\"\""));
  }
  text_ += field;
}

}  // namespace skylease::history
