#include "scenario/names.hpp"

#include <fmt/format.h>
#include <utf8proc.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <boost/locale/encoding_utf.hpp>
#include <memory>

namespace skylease::input {
namespace {

constexpr std::size_t max_name_bytes = 100;

/// Returns the same text for spellings that differ only in letter case or Unicode form.
std::string fold_spelling(const std::string& name) {
  const std::unique_ptr<utf8proc_uint8_t, decltype(&std::free)> folded(
      utf8proc_NFKC_Casefold(
          reinterpret_cast<const utf8proc_uint8_t*>(normalize_typography(name).c_str())),
      &std::free);
  return folded ? reinterpret_cast<const char*>(folded.get()) : name;
}

}  // namespace

bool is_utf8(std::string_view text) {
  // The conversion drops invalid sequences.
  return boost::locale::conv::utf_to_utf<char>(text.begin(), text.end()) == text;
}

bool is_valid_name(std::string_view name) {
  return name.size() <= max_name_bytes && is_utf8(name) &&
         std::ranges::none_of(name, [](unsigned char byte) { return byte < ' ' || byte == '*'; });
}

std::string read_label_field(const Record& record, std::string_view key) {
  std::string label = boost::replace_all_copy(std::string(record.get_text(key)), "\u00A0", " ");
  std::ranges::replace_if(label, boost::is_cntrl(), ' ');
  if (!is_utf8(label)) {
    reject_value(record.location, key, label,
                 "expected UTF-8; for other text set `encoding`, such as \"windows-1252\"");
  }
  return label;
}

std::string read_name_field(const Record& record, std::string_view key) {
  // A no-break space of 2 bytes becomes 1. A MultiPoint repeats this call for each point.
  if (record.get_text(key).size() > 2 * max_name_bytes) record.reject_field(key, name_requirement);
  std::string name = read_label_field(record, key);
  if (!is_valid_name(name)) record.reject_field(key, name_requirement);
  return name;
}

void forbid_placeholder(const Record& record, std::string_view key) {
  for (const char* placeholder : {"n/a", "#n/a", "nan", "null"}) {
    if (boost::iequals(record.get_text(key), placeholder))
      record.reject_field(key, "expected a name");
  }
}

void ZoneSpellings::add_zone(const std::string& zone, std::string_view location) {
  const std::string& spelling = spellings_.emplace(fold_spelling(zone), zone).first->second;
  if (zone == spelling) return;
  reject_value(location, "zone", zone,
               fmt::format("differs from zone {} only in letter case or Unicode form", spelling));
}

std::string NameRegistry::read_name(const TableReader& table, const std::string& default_name) {
  const std::optional<std::string> name = table.read_string("name");
  if (name && !is_valid_name(*name)) table.reject_key("name", name_requirement);
  if (name && entries_.contains(*name)) {
    table.reject_key("name", "duplicate of the name at " + entries_.at(*name).location);
  }
  return add_unique_name(name.value_or(default_name), table.format_location("name"));
}

std::string NameRegistry::add_unique_name(const std::string& name, const std::string& location) {
  std::string unique_name = name;
  while (!entries_.try_emplace(unique_name, Entry{location}).second) {
    unique_name = fmt::format("{}-{}", name, ++entries_.at(name).last_suffix);
  }
  return unique_name;
}

}  // namespace skylease::input
