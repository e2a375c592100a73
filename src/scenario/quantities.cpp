#include "scenario/quantities.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/regex.hpp>
#include <iterator>
#include <sstream>

#include "scenario/text_file.hpp"

namespace skylease::input {
namespace {

// A spelling precedes those that it contains.
const std::vector<Unit> rate_units = {{"kbps", "kbit/s", 1e3, {"kbps", "kbits", "kbit"}},
                                      {"mbps", "Mbit/s", 1e6, {"mbps", "mbits", "mbit"}},
                                      {"gbps", "Gbit/s", 1e9, {"gbps", "gbits", "gbit"}},
                                      {"bps", "bit/s", 1, {"bps", "bits"}}};
const std::vector<Unit> length_units = {{"km", "km", 1e3, {"kilometres", "kilometers", "km"}},
                                        {"mi", "mi", 1609.344, {"miles", "mi"}},
                                        {"m", "m", 1, {"metres", "meters", "m"}}};

bool is_rate(std::string_view key) { return key.ends_with("bps"); }

const std::vector<Unit>& get_units(std::string_view key) {
  return is_rate(key) ? rate_units : length_units;
}

std::string get_stem(const std::string& key) { return key.substr(0, key.rfind('_') + 1); }

/// Returns the lower-case words of `heading`, each between spaces: `maxRate(Mbit/s)` gives
/// ` max rate mbits `.
std::string split_words(const std::string& heading) {
  static const boost::regex per_second(R"(bits?/s(ec)?\b)", boost::regex::icase);
  static const boost::regex boundary(R"([^[:alpha:]]+|(?<=[a-z][a-z])(?=[A-Z]))"
                                     R"(|(?i:(?<=rate)(?=[kmg]?b)|(?<=radius)|(?<=capacity)))");
  const std::string text = boost::regex_replace(abbreviate_text(heading), per_second, "bits");
  return " " + boost::to_lower_copy(boost::regex_replace(text, boundary, " ")) + " ";
}

bool states_bytes(const std::string& heading) {
  static const boost::regex bytes(R"(Bps|B/s|[Bb]yte)");
  return boost::regex_search(heading, bytes);
}

const Unit* find_stated_unit(std::string_view key, const std::string& heading) {
  const std::string words = split_words(heading);
  for (const Unit& unit : get_units(key)) {
    for (const std::string& spelling : unit.spellings) {
      if (words.find(" " + spelling + " ") != std::string::npos) return &unit;
    }
  }
  return nullptr;
}

bool states_downlink(const std::string& heading) {
  static const boost::regex downlink(R"( (downlink|download|downstream|down|forward|dl|rx) )");
  return boost::regex_search(split_words(heading), downlink);
}

/// True if `text` has a word that is no direction, unit or term for a rate, as a title does.
bool is_free_text(std::string_view key, const std::string& text) {
  static const boost::regex term(
      "[kmg]?(b|bytes?)|s|sec|per|in|link|path|rates?|speed|bandwidth|capacity|radius|"
      "(min|max)(imum)?|cir|mir|committed|guaranteed");
  std::istringstream words(split_words(text));
  return std::any_of(std::istream_iterator<std::string>(words), {}, [&](const std::string& word) {
    return !states_uplink(word) && !states_downlink(word) && !find_stated_unit(key, word) &&
           !boost::regex_match(word, term);
  });
}

[[noreturn]] void reject_heading(const Column& column, const std::string& heading,
                                 std::string_view location, std::string_view problem) {
  std::vector<std::string_view> suffixes;
  for (const Unit& unit : get_units(column.key)) suffixes.push_back(unit.suffix);
  const std::string stem = get_stem(column.key);
  reject_input(
      location,
      fmt::format("the column \"{0}\" {1}; rename it to {2}UNIT, or set columns.{2}UNIT = "
                  "\"{0}\", where UNIT is one of {3}{4}; or set columns.ignored = [\"{0}\"]",
                  abbreviate_text(heading), problem, stem, fmt::join(suffixes, ", "),
                  stem == "min_rate_" ? ", and likewise for max_rate_UNIT" : ""));
}

std::vector<std::string> list_rate_names(const BoundWords& words) {
  return {words.abbreviation + "_rate", words.adjective + "_rate", words.acronym};
}

/// Returns names such as `min_uplink` and `min_uplink_rate`.
std::vector<std::string> list_directed_names(const BoundWords& words,
                                             std::initializer_list<std::string_view> directions) {
  std::vector<std::string> names;
  for (const std::string_view direction : directions) {
    for (const std::string& bound : {words.abbreviation, words.adjective}) {
      names.insert(names.end(), {fmt::format("{}_{}", bound, direction),
                                 fmt::format("{}_{}_rate", bound, direction)});
    }
  }
  return names;
}

}  // namespace

Column make_quantity_column(const std::string& key, std::vector<std::string> names) {
  names.insert(names.begin(), key);
  Column column{.key = key, .names = std::move(names), .is_number = true};
  for (const Unit& unit : get_units(key)) {
    std::ranges::copy(unit.spellings, std::back_inserter(column.qualifiers));
    if (get_stem(key) + std::string(unit.suffix) == key) column.unit = &unit;
  }
  column.qualifiers.emplace_back("in");
  return column;
}

Column make_downlink_column(const std::string& key, const BoundWords& words) {
  std::vector<std::string> names = list_rate_names(words);
  for (const std::string& name : list_directed_names(words, {"downlink", "download", "down"}))
    names.push_back(name);
  Column column = make_quantity_column(key, std::move(names));
  column.qualifiers.insert(column.qualifiers.end(),
                           {"downlink", "download", "downstream", "down", "forward", "dl"});
  return column;
}

Column make_uplink_column(const std::string& key, const BoundWords& words) {
  std::vector<std::string> names = list_directed_names(words, {"uplink", "upload", "up"});
  for (const std::string& name : list_rate_names(words)) {
    for (const char* direction : {"uplink", "upload", "upstream", "up", "return", "ul"})
      names.insert(names.end(), {name + direction, direction + name});
  }
  return make_quantity_column(key, std::move(names));
}

std::vector<std::pair<std::string, const Unit*>> list_unit_keys(const Column& column) {
  if (column.unit == nullptr) return {{column.key, nullptr}};
  std::vector<std::pair<std::string, const Unit*>> keys;
  for (const Unit& unit : get_units(column.key))
    keys.emplace_back(get_stem(column.key) + std::string(unit.suffix), &unit);
  return keys;
}

const Unit& find_column_unit(const Column& column, const std::string& heading,
                             std::string_view location) {
  if (is_rate(column.key) && states_bytes(heading))
    reject_heading(column, heading, location, "can state bytes instead of bits");
  const Unit* const stated = find_stated_unit(column.key, heading);
  const Unit* const selected = column.selected_unit;
  if (stated == nullptr && selected == nullptr)
    reject_heading(column, heading, location, "states no unit");
  if (stated != nullptr && selected != nullptr && stated != selected) {
    reject_heading(
        column, heading, location,
        fmt::format("states {}, but `columns` selects it as {}", stated->symbol, selected->symbol));
  }
  return stated != nullptr ? *stated : *selected;
}

void check_column_label(const Column& column, const std::string& heading, const std::string& label,
                        bool is_inherited, std::string_view location) {
  if (is_free_text(column.key, label)) return;
  if (is_inherited && (states_uplink(heading) || states_downlink(heading))) return;
  const bool is_uplink = states_uplink(column.key);
  const Unit* const unit = find_stated_unit(column.key, label);
  const Unit* const used_unit = column.selected_unit != nullptr
                                    ? column.selected_unit
                                    : find_stated_unit(column.key, heading);
  const bool has_other_direction = is_rate(column.key) &&
                                   states_uplink(label) != states_downlink(label) &&
                                   states_uplink(label) != is_uplink;
  const bool has_other_unit = (unit != nullptr && used_unit != nullptr && unit != used_unit) ||
                              (is_rate(column.key) && states_bytes(label));
  if (!has_other_direction && (is_inherited || !has_other_unit)) return;
  reject_input(location,
               fmt::format("the label \"{}\" states another {} than the column \"{}\" has as {}; "
                           "correct the label, or state it in the heading",
                           abbreviate_text(label), has_other_direction ? "direction" : "unit",
                           abbreviate_text(heading), column.key));
}

bool states_rate(const std::string& heading) {
  static const boost::regex rate(
      R"( ([kmgt]?bps|[kmgt]bits?|[kmgt]b s|bandwidth|bit ?rate|throughput|cir|mir)"
      R"(|(min|max|minimum|maximum|guaranteed|committed|peak|data) ?rate) )");
  return boost::regex_search(split_words(heading), rate);
}

bool states_uplink(const std::string& heading) {
  static const boost::regex uplink(R"( (uplink|upload|upstream|up|return|ul|tx) )");
  return boost::regex_search(split_words(heading), uplink);
}

void check_unused_angle_heading(const Column& column, const std::string& heading,
                                std::span<const std::string> header, std::string_view location) {
  static const boost::regex part(
      R"(^ +(lat|latitude|lon|lng|long|longitude) (min|sec)(ute|ond)?s? +$)");
  static const boost::regex upper_bound(R"( (lat|lon|lng)\w* max | max (lat|lon|lng))");
  const auto is_upper_bound = [](const std::string& each) {
    return boost::regex_match(split_words(each), upper_bound);
  };
  if (!boost::regex_match(split_words(heading), part) ||
      find_heading(column.ignored_names, {}, {&heading, 1}) ||
      std::ranges::any_of(header, is_upper_bound)) {
    return;
  }
  reject_input(location, fmt::format("the column \"{0}\" can have the minutes or seconds of an "
                                     "angle, and is unused; write each angle in one field, such as "
                                     "1 54 00 S, or set columns.ignored = [\"{0}\"]",
                                     abbreviate_text(heading)));
}

void check_unused_heading(const Column& column, const std::string& heading,
                          std::string_view location) {
  static const boost::regex radius(R"( radius | range (k?m|mi|miles|meters|metres) |^ +range +$)");
  // The quantity's name, and then a unit that is not supported.
  static const boost::regex range(
      R"(^range\W*[(\[]|^range[\W_]+(nmi?|sm|ft|feet|yd|yards|kms|nautical.*)$)",
      boost::regex::icase);
  static const boost::regex capacity(R"(^capacity\W*[(\[]|^capacity[\W_]+[kmgt](b\w*)?$)",
                                     boost::regex::icase);
  const bool is_rate_column = is_rate(column.key);
  const bool has_unknown_unit =
      (!is_rate_column || column.key.starts_with("capacity")) &&
      boost::regex_search(abbreviate_text(heading), is_rate_column ? capacity : range);
  if (!(has_unknown_unit || (is_rate_column ? states_rate(heading)
                                            : boost::regex_search(split_words(heading), radius))) ||
      find_heading(column.ignored_names, {}, {&heading, 1})) {
    return;
  }
  reject_heading(
      column, heading, location,
      is_rate_column ? "states a rate, and is unused" : "states a radius, and is unused");
}

}  // namespace skylease::input
