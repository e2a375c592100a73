#include "scenario/json_file.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>
#include <utility>

namespace skylease::input {
namespace {

using nlohmann::json;

constexpr std::size_t max_nesting_depth = 64;
/// Bounds the memory of one record, and of what surrounds the records.
constexpr std::size_t max_held_value_count = 5'000'000;
/// The arrays in these members are data of one record, or metadata.
constexpr std::string_view non_list_keys[] = {"bbox",     "coordinates", "crs",       "geometries",
                                              "geometry", "links",       "properties"};

/// Python writes `NaN` and `Infinity`, which JSON lacks. As strings they affect only their record.
std::string quote_non_finite_numbers(std::string_view text) {
  constexpr std::string_view literals[] = {"NaN", "Infinity", "-Infinity"};
  std::string result;
  result.reserve(text.size());
  bool is_in_string = false;
  bool is_escaped = false;
  while (!text.empty()) {
    const auto* literal = std::ranges::find_if(
        literals, [&](std::string_view each) { return !is_in_string && text.starts_with(each); });
    if (literal != std::end(literals)) {
      result += fmt::format("\"{}\"", *literal);
      text.remove_prefix(literal->size());
      continue;
    }
    const char character = text.front();
    is_in_string = character != '\n' && is_in_string != (character == '"' && !is_escaped);
    is_escaped = character == '\\' && !is_escaped;
    result += character;
    text.remove_prefix(1);
  }
  return result;
}

/// Builds each record from SAX events, and removes it after its visit. The library's own filtering
/// parser takes quadratic time for a long array of objects.
class ObjectExtractor : public nlohmann::json_sax<json> {
 public:
  ObjectExtractor(const TextFile& file, RecordList& records, const JsonObjectVisitor& visit)
      : file_(file), records_(records), visit_(visit) {}

  /// `text` starts at `first_line` of the file. Throws `InputError` unless it is one JSON value.
  void parse_document(std::string_view text, std::size_t first_line) {
    stream_ = std::istringstream(quote_non_finite_numbers(text));
    line_ = first_line;
    line_offset_ = held_value_count_ = 0;
    const std::size_t previous_record_count = record_count_;
    json::sax_parse(stream_, this, json::input_format_t::json, /*strict=*/true,
                    /*ignore_comments=*/true);
    json root = std::exchange(root_, {});
    if (record_count_ > previous_record_count || root.is_array()) return;
    if (root.contains("geometry") || !std::ranges::all_of(root, &json::is_object) || root.empty())
      return emit_record(first_line, root);
    for (const auto& member : root.items()) {
      member.value().emplace("name", member.key());
      emit_record(first_line, member.value());
    }
  }

  bool null() override { return add_value(nullptr); }
  bool boolean(bool value) override { return add_value(value); }
  bool number_integer(number_integer_t value) override { return add_value(value); }
  bool number_unsigned(number_unsigned_t value) override { return add_value(value); }
  bool number_float(number_float_t value, const string_t& /*text*/) override {
    return add_value(value);
  }
  bool string(string_t& value) override { return add_value(value); }
  bool binary(binary_t& value) override { return add_value(value); }
  bool start_object(std::size_t /*size*/) override { return open_value(json::object()); }
  bool start_array(std::size_t /*size*/) override { return open_value(json::array()); }
  bool end_object() override { return close_value(); }
  bool end_array() override { return close_value(); }

  bool key(string_t& name) override {
    open_values_.back().key = name;
    return true;
  }

  bool parse_error(std::size_t /*offset*/, const std::string& /*token*/,
                   const json::exception& error) override {
    const std::string_view message = error.what();
    reject_input(file_.format_location(find_current_line()),
                 fmt::format("invalid JSON:{:.300}", message.substr(message.find(']') + 1)));
  }

 private:
  struct OpenValue {
    json value;
    std::size_t line;
    std::size_t previous_held_count;  ///< `held_value_count_` before this value.
    bool is_record_list;
    std::string key;  ///< Of the member that is being parsed.
  };

  /// The parser reports no positions, but it consumes the stream one character at a time.
  std::size_t find_current_line() {
    const std::size_t end = stream_.rdbuf()->pubseekoff(0, std::ios::cur, std::ios::in);
    for (const std::string_view text = stream_.view(); line_offset_ + 1 < end; ++line_offset_)
      line_ += text[line_offset_] == '\n';
    return line_;
  }

  static bool can_contain_record_list(const OpenValue& parent) {
    return parent.value.is_object() && std::ranges::count(non_list_keys, parent.key) == 0;
  }

  bool add_value(json value) { return open_value(std::move(value)) && close_value(); }

  bool open_value(json value) {
    if (open_values_.size() > max_nesting_depth || held_value_count_ > max_held_value_count) {
      reject_input(
          file_.format_location(find_current_line()),
          fmt::format("the JSON exceeds the limit of {} levels, or of {} values in a record",
                      max_nesting_depth, max_held_value_count));
    }
    const bool is_record_list =
        value.is_array() && std::ranges::all_of(open_values_, can_contain_record_list);
    open_values_.push_back(
        {std::move(value), find_current_line(), held_value_count_++, is_record_list});
    return true;
  }

  bool close_value() {
    OpenValue child = std::move(open_values_.back());
    open_values_.pop_back();
    if (open_values_.empty()) {
      root_ = std::move(child.value);
    } else if (OpenValue& parent = open_values_.back(); parent.is_record_list) {
      // Other values in an object's array are an attribute of that object, such as its tags.
      if (open_values_.size() == 1 || child.value.is_object() || child.value.is_null())
        emit_record(child.line, child.value);
      held_value_count_ = child.previous_held_count;
    } else if (parent.value.is_array()) {
      parent.value.push_back(std::move(child.value));
    } else {
      parent.value[parent.key] = std::move(child.value);
    }
    return true;
  }

  void emit_record(std::size_t line, const json& value) {
    const std::string location =
        fmt::format("{} (record {})", file_.format_location(line), ++record_count_);
    if (value.is_object()) return visit_(location, value);
    records_.skip_record({location, "", "is not a JSON object", abbreviate_text(value.dump())});
  }

  const TextFile& file_;
  RecordList& records_;
  const JsonObjectVisitor& visit_;
  std::istringstream stream_;
  std::size_t line_ = 1;  ///< Of the character at `line_offset_` in `stream_`.
  std::size_t line_offset_ = 0;
  std::vector<OpenValue> open_values_;  ///< From the root to the value that is being parsed.
  json root_;                           ///< Without the elements of record lists.
  std::size_t record_count_ = 0;
  std::size_t held_value_count_ = 0;
};

bool is_json_value(std::string_view text) { return json::accept(quote_non_finite_numbers(text)); }

}  // namespace

void visit_json_objects(const TextFile& file, RecordList& records, const JsonObjectVisitor& visit) {
  ObjectExtractor extractor(file, records, visit);
  const std::string_view text = trim_text(file.get_text());
  const std::size_t first_line_end = text.find('\n');
  if (first_line_end == std::string_view::npos || !is_json_value(text.substr(0, first_line_end)))
    return extractor.parse_document(file.get_text(), 1);
  for (std::size_t line = 1; line <= file.get_line_count(); ++line) {
    if (trim_text(file.get_line(line)).empty()) continue;
    if (is_json_value(file.get_line(line))) {
      extractor.parse_document(file.get_line(line), line);
    } else {
      records.skip_line(line, "is not valid JSON");
    }
  }
}

Record JsonRecordFactory::make_record(const std::string& location, const json& object) {
  std::vector<std::string> names;
  std::vector<const json*> values;
  const auto add_members = [&](const json& parent) {
    if (!parent.is_object()) return;
    for (const auto& member : parent.items()) {
      if (member.value().is_object()) continue;
      names.push_back(member.key());
      values.push_back(&member.value());
    }
  };
  add_members(object);
  std::ranges::for_each(object, add_members);
  if (names != member_names_) {
    for (std::size_t column = 0; column < columns_.size(); ++column) {
      member_indexes_[column] = find_column(columns_[column], names);
      if (member_indexes_[column]) found_keys_.insert(columns_[column].key);
    }
    member_names_ = std::move(names);
  }
  const auto format_value = [&](std::size_t index) {
    const json& value = *values[index];
    if (value.is_null()) return std::string();
    return value.is_string() ? value.get<std::string>() : value.dump();
  };
  return records_.select_fields(location, columns_, member_indexes_, member_names_, format_value);
}

}  // namespace skylease::input
