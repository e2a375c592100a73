#include <fmt/format.h>

#include <array>
#include <boost/algorithm/string/predicate.hpp>
#include <pugixml.hpp>

#include "scenario/delimited_file.hpp"
#include "scenario/element_formats.hpp"
#include "scenario/json_record.hpp"

namespace skylease::input {
namespace {

std::vector<Column> make_omm_columns() {
  std::vector<Column> columns;
  for (const char* key : {"MEAN_MOTION", "ECCENTRICITY", "INCLINATION"}) {
    columns.push_back({.key = key, .names = {key}, .is_required = true, .is_small_number = true});
  }
  // The three above identify the header. A record's own check names any other missing key.
  for (const char* key :
       {"NORAD_CAT_ID", "RA_OF_ASC_NODE", "ARG_OF_PERICENTER", "MEAN_ANOMALY", "BSTAR"}) {
    columns.push_back({.key = key, .names = {key}, .is_number = true, .needs_value = true});
  }
  columns.push_back({.key = "EPOCH", .names = {"EPOCH"}, .needs_value = true});
  for (const char* key : {"OBJECT_NAME", "OBJECT_TYPE", "DECAY_DATE", "MEAN_ELEMENT_THEORY",
                          "REF_FRAME", "TIME_SYSTEM", "CENTER_NAME", "EPHEMERIS_TYPE"}) {
    columns.push_back({.key = key, .names = {key}});
  }
  return columns;
}

/// Returns the OMM keyword of `element`, without a namespace prefix.
std::string get_keyword(const pugi::xml_node& element) {
  const std::string name = element.attribute("parameter").as_string(element.name());
  return name.substr(name.find(':') + 1);
}

/// Groups a sequence of keywords and values into records.
class RecordBuilder {
 public:
  RecordBuilder(const TextFile& file, RecordList& records) : file_(file), records_(records) {}

  bool has_record() const { return !records_.get_records().empty(); }
  bool has_field(std::string_view keyword) const { return get_record().fields.contains(keyword); }
  void start_record(std::size_t line) { records_.add_record({file_.format_location(line)}); }

  /// Ignores a keyword that is not used.
  void add_field(std::string_view keyword, std::string_view value) {
    if (has_record() && std::ranges::find(columns_, keyword, &Column::key) != columns_.end())
      get_record().fields.emplace(keyword, value);
  }

 private:
  Record& get_record() const { return records_.get_records().back(); }

  const TextFile& file_;
  RecordList& records_;
  std::vector<Column> columns_ = make_omm_columns();
};

class SegmentWalker : public pugi::xml_tree_walker {
 public:
  SegmentWalker(const TextFile& file, RecordList& records) : file_(file), builder_(file, records) {}

  bool for_each(pugi::xml_node& node) override {
    const std::string keyword = get_keyword(node);
    if (keyword == "segment") builder_.start_record(file_.find_line(node.offset_debug()));
    builder_.add_field(keyword, node.child_value());
    return true;
  }

 private:
  const TextFile& file_;
  RecordBuilder builder_;
};

struct KvnLine {
  std::string_view keyword;  ///< Empty if the line has no `=`.
  std::string_view value;    ///< Without the unit in brackets that can follow a number.
};

KvnLine parse_kvn_line(std::string_view line) {
  const std::size_t separator = line.find('=');
  if (separator == std::string_view::npos) return {};
  KvnLine result{trim_text(line.substr(0, separator)), trim_text(line.substr(separator + 1))};
  constexpr std::string_view prefix = "USER_DEFINED_";
  if (result.keyword.starts_with(prefix)) result.keyword.remove_prefix(prefix.size());
  const std::string_view number = result.value.substr(0, result.value.find('['));
  if (parse_formatted_number(number, false)) result.value = number;
  return result;
}

}  // namespace

bool is_omm_kvn_line(std::string_view line) {
  const std::string_view keyword = parse_kvn_line(line).keyword;
  return keyword == "CCSDS_OMM_VERS" || keyword == "MEAN_MOTION";
}

void read_omm_kvn_records(const TextFile& file, RecordList& records) {
  RecordBuilder builder(file, records);
  for (std::size_t line = 1; line <= file.get_line_count(); ++line) {
    const std::string_view text = trim_text(file.get_line(line));
    if (text.empty() || text.starts_with("COMMENT")) continue;
    const auto [keyword, value] = parse_kvn_line(text);
    if (keyword.empty()) {
      records.skip_line(line, "is not part of an element set");
      continue;
    }
    if (keyword == "CCSDS_OMM_VERS" || !builder.has_record() || builder.has_field(keyword))
      builder.start_record(line);
    builder.add_field(keyword, value);
  }
}

void read_omm_json_records(const TextFile& file, RecordList& records) {
  const std::vector<Column> columns = make_omm_columns();
  JsonRecordFactory factory(columns, records);
  const auto add_object = [&](const std::string& location, const nlohmann::json& object) {
    Record record = factory.make_record(location, object);
    if (!record.fields.empty()) return records.add_record(std::move(record));
    records.skip_record(record.make_skipped("has no OMM keyword", abbreviate_text(object.dump())));
  };
  visit_json_objects(file, records, std::bind_front(&JsonRecordFactory::classify_object, &factory),
                     add_object);
  factory.set_decimal_marks();
}

void read_omm_xml_records(const TextFile& file, RecordList& records) {
  const std::string_view text = file.get_text();
  if (boost::icontains(text.substr(0, 1024), "<html")) {
    reject_input(
        file.format_location(1),
        fmt::format("found an HTML page instead of element sets: \"{}\"", abbreviate_text(text)));
  }
  pugi::xml_document document;
  const pugi::xml_parse_result result =
      document.load_buffer(text.data(), text.size(), pugi::parse_default, pugi::encoding_utf8);
  if (!result) {
    reject_input(file.format_location(file.find_line(result.offset)),
                 fmt::format("invalid XML: {}", result.description()));
  }
  SegmentWalker walker(file, records);
  document.traverse(walker);
}

void read_omm_csv_records(const TextFile& file, RecordList& records) {
  read_delimited_records(file, std::array{make_omm_columns()}, records);
}

}  // namespace skylease::input
