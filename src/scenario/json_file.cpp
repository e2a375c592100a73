#include "scenario/json_file.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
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

/// Receives an element of an outermost array. `root_key` is the root's member that contains it.
using ElementVisitor =
    std::function<void(std::size_t line, const std::string& root_key, const json& element)>;

/// Builds each element of the outermost arrays from SAX events, and removes it after its visit. The
/// library's own filtering parser takes quadratic time for a long array of objects.
class ObjectExtractor : public nlohmann::json_sax<json> {
 public:
  /// Returns the root without those elements. `text` starts at `first_line` of `file`. Throws
  /// `InputError` unless it is one JSON value. Without `visit`, it removes nothing.
  static json parse_document(const TextFile& file, std::string_view text, std::size_t first_line,
                             const ElementVisitor& visit) {
    ObjectExtractor extractor(file, text, first_line, visit);
    json::sax_parse(extractor.stream_, &extractor, json::input_format_t::json, /*strict=*/true,
                    /*ignore_comments=*/true);
    return std::move(extractor.root_);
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

  ObjectExtractor(const TextFile& file, std::string_view text, std::size_t first_line,
                  const ElementVisitor& visit)
      : file_(file), visit_(visit), stream_(quote_non_finite_numbers(text)), line_(first_line) {}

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
        visit_ && value.is_array() && std::ranges::all_of(open_values_, can_contain_record_list);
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
        visit_(child.line, open_values_.front().key, child.value);
      held_value_count_ = child.previous_held_count;
    } else if (parent.value.is_array()) {
      parent.value.push_back(std::move(child.value));
    } else {
      // Keys such as `//` and `_comment` stand for comments.
      const bool is_comment = child.value.is_string() && parent.key.find_first_of("/#_") == 0;
      if (const auto member = parent.value.find(parent.key);
          member != parent.value.end() && *member != child.value && !is_comment) {
        reject_input(file_.format_location(child.line),
                     fmt::format("the key \"{}\" occurs twice in one object, with different values",
                                 abbreviate_text(parent.key)));
      }
      parent.value[parent.key] = std::move(child.value);
    }
    return true;
  }

  const TextFile& file_;
  const ElementVisitor& visit_;
  std::istringstream stream_;
  std::size_t line_;  ///< Of the character at `line_offset_` in `stream_`.
  std::size_t line_offset_ = 0;
  std::vector<OpenValue> open_values_;  ///< From the root to the value that is being parsed.
  json root_;                           ///< Without the elements of record lists.
  std::size_t held_value_count_ = 0;
};

/// Decides which objects of a document are its records.
class DocumentReader {
 public:
  DocumentReader(const TextFile& file, RecordList& records, const JsonObjectClassifier& classify,
                 const JsonObjectVisitor& visit)
      : file_(file), records_(records), classify_(classify), visit_(visit) {}

  /// `text` starts at `first_line`. `is_line` is true for one of several JSON Lines.
  void read_document(std::string_view text, std::size_t first_line, bool is_line) {
    const auto emit_element = [&](std::size_t line, const std::string& /*root_key*/,
                                  const json& element) { emit_record(line, element); };
    if (trim_text(text).starts_with('[')) {
      ObjectExtractor::parse_document(file_, text, first_line, emit_element);
      return;
    }
    // An array can precede the members that show whether it is part of a record.
    Outline outline = read_outline(text, first_line);
    const Form form = select_form(outline, is_line);
    if (form == Form::list) {
      skip_enclosing_records(outline.root, first_line);
      ObjectExtractor::parse_document(file_, text, first_line, emit_element);
      return;
    }
    if (!outline.list_lines.empty() && !std::exchange(has_reported_inner_list_, true)) {
      records_.skip_annotation(outline.list_lines.begin()->second,
                               "is in an array inside another record; no such array is read");
    }
    // The arrays are parts of records, whose unused fields are checked.
    if (outline.has_elements)
      outline.root = ObjectExtractor::parse_document(file_, text, first_line, {});
    if (form == Form::single) return emit_record(first_line, outline.root);
    for (const auto& member : outline.root.items()) {
      if (!member.value().is_object()) {
        records_.skip_annotation({file_.format_location(first_line), abbreviate_text(member.key()),
                                  "is not a JSON object", abbreviate_text(member.value().dump())});
        continue;
      }
      member.value().emplace("name", member.key());
      emit_record(first_line, member.value());
    }
  }

 private:
  enum class Form : std::uint8_t { list, keyed, single };

  struct Outline {
    json root;  ///< Without the elements of its outermost arrays.
    bool has_elements = false;
    /// For each member of the root, the line of its first element with coordinates, if it has one.
    std::map<std::string, std::size_t> list_lines;
  };

  bool has_coordinates(const json& value) const {
    return value.is_object() && classify_(value) >= RecordEvidence::nested_coordinates;
  }

  bool has_own_coordinates(const json& value) const {
    return value.is_object() && classify_(value) == RecordEvidence::own_coordinates;
  }

  Outline read_outline(std::string_view text, std::size_t first_line) const {
    bool has_elements = false;
    std::map<std::string, std::size_t> list_lines;
    json root = ObjectExtractor::parse_document(
        file_, text, first_line,
        [&](std::size_t line, const std::string& root_key, const json& element) {
          has_elements = true;
          if (!list_lines.contains(root_key) && has_coordinates(element))
            list_lines.emplace(root_key, line);
        });
    return {std::move(root), has_elements, std::move(list_lines)};
  }

  Form select_form(const Outline& outline, bool is_line) const {
    const json& root = outline.root;
    if (!root.is_object()) return root.is_array() ? Form::list : Form::single;
    const RecordEvidence evidence = classify_(root);
    const auto member_count =
        std::ranges::count_if(root, [&](const json& member) { return has_coordinates(member); });
    if (!outline.list_lines.empty()) {
      if (is_line && evidence == RecordEvidence::own_coordinates) return Form::single;
      const bool are_lists_in_records =
          std::ranges::all_of(outline.list_lines, [&](const auto& entry) {
            return root.contains(entry.first) && has_own_coordinates(root[entry.first]);
          });
      return are_lists_in_records && member_count > 1 ? Form::keyed : Form::list;
    }
    const bool has_only_objects =
        !root.empty() && std::ranges::all_of(root, &json::is_object) && !root.contains("geometry");
    const bool has_several_records = member_count > 1 && !is_line;
    // The key of a record can be a name of `position`.
    if (has_only_objects && has_several_records) return Form::keyed;
    if (evidence >= RecordEvidence::mixed_fields) return Form::single;
    if (member_count == 0 && outline.has_elements) return Form::list;
    return has_only_objects || has_several_records ? Form::keyed : Form::single;
  }

  void skip_enclosing_records(const json& root, std::size_t line) {
    const auto skip_object = [&](const std::string& key, const json& value) {
      if (!has_own_coordinates(value)) return;
      records_.skip_annotation({file_.format_location(line), abbreviate_text(key),
                                "has coordinates, but is outside the array of records",
                                abbreviate_text(value.dump())});
    };
    skip_object("", root);
    for (const auto& member : root.items()) skip_object(member.key(), member.value());
  }

  void emit_record(std::size_t line, const json& value) {
    const std::string location =
        fmt::format("{} (record {})", file_.format_location(line), ++record_count_);
    if (value.is_object()) return visit_(location, value);
    records_.skip_record({location, "", "is not a JSON object", abbreviate_text(value.dump())});
  }

  const TextFile& file_;
  RecordList& records_;
  const JsonObjectClassifier& classify_;
  const JsonObjectVisitor& visit_;
  std::size_t record_count_ = 0;
  bool has_reported_inner_list_ = false;
};

bool is_json_value(std::string_view text) { return json::accept(quote_non_finite_numbers(text)); }

}  // namespace

void visit_json_objects(const TextFile& file, RecordList& records,
                        const JsonObjectClassifier& classify, const JsonObjectVisitor& visit) {
  DocumentReader reader(file, records, classify, visit);
  const std::string_view text = trim_text(file.get_text());
  const std::size_t first_line_end = text.find('\n');
  if (first_line_end == std::string_view::npos || !is_json_value(text.substr(0, first_line_end)))
    return reader.read_document(file.get_text(), 1, false);
  for (std::size_t line = 1; line <= file.get_line_count(); ++line) {
    if (trim_text(file.get_line(line)).empty()) continue;
    if (is_json_value(file.get_line(line))) {
      reader.read_document(file.get_line(line), line, true);
    } else {
      records.skip_line(line, "is not valid JSON");
    }
  }
}

}  // namespace skylease::input
