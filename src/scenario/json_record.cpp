#include "scenario/json_record.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "scenario/coordinates.hpp"
#include "scenario/quantities.hpp"

namespace skylease::input {

using nlohmann::json;

Record JsonRecordFactory::make_record(const std::string& location, const json& object) {
  load_members(object);
  // `columns` can name the members of `object`, and of the objects directly in it.
  check_unread_members(location, object, /*read_depth=*/2);
  std::vector<std::optional<std::size_t>> indexes(columns_.size());
  for (std::size_t column = 0; column < columns_.size(); ++column) {
    if (!matches_[column].indexes.empty()) indexes[column] = matches_[column].indexes.front();
  }
  Record record = records_.select_fields(location, columns_, indexes, member_names_,
                                         [&](std::size_t index) { return format_value(index); });
  for (std::size_t column = 0; column < columns_.size(); ++column) {
    const Match& match = matches_[column];
    if (match.indexes.empty()) continue;
    const std::string& key = columns_[column].key;
    const std::size_t index = match.indexes.front();
    for (const std::size_t other_index : std::span(match.indexes).subspan(1)) {
      if (*member_values_[other_index] == *member_values_[index]) continue;
      record.ambiguities.emplace(
          key, fmt::format("{0} is ambiguous between {1} and {2}; set columns.{0} = \"{1}\", or "
                           "the other. If they are separate records, put them in an array",
                           key, format_path(index), format_path(other_index)));
      break;
    }
    // In a file with decimal commas, a point before exactly three digits would separate thousands.
    const std::string_view text = record.get_unchecked_text(key);
    if (member_values_[index]->is_number_float() && text.size() > 4 && text[text.size() - 4] == '.')
      record.decimal_point_keys.insert(key);
    found_keys_.insert(key);
    record.has_uncertain_axes |= columns_[column].is_small_number && !match.is_certain;
  }
  return record;
}

void JsonRecordFactory::check_unread_members(const std::string& location, const json& value,
                                             int read_depth) {
  if (!value.is_structured()) return;
  for (const auto& member : value.items()) {
    if (value.is_object() && read_depth <= 0 && !member.value().is_object())
      records_.check_unused_name(location, columns_, member.key());
    if (member.key() != "coordinates")
      check_unread_members(location, member.value(), value.is_object() ? read_depth - 1 : 0);
  }
}

RecordEvidence JsonRecordFactory::classify_object(const json& object) {
  load_members(object);
  bool has_own_field = false;
  bool has_coordinates = false;
  for (std::size_t column = 0; column < columns_.size(); ++column) {
    const Match& match = matches_[column];
    if (match.indexes.empty()) continue;
    const bool is_coordinate =
        columns_[column].is_small_number ||
        (columns_[column].is_position && is_position_text(format_value(match.indexes.front())));
    if (is_coordinate && match.is_own) return RecordEvidence::own_coordinates;
    has_own_field |= match.is_own;
    has_coordinates |= is_coordinate;
  }
  if (!has_coordinates) return has_own_field ? RecordEvidence::own_fields : RecordEvidence::none;
  return has_own_field ? RecordEvidence::mixed_fields : RecordEvidence::nested_coordinates;
}

void JsonRecordFactory::set_decimal_marks() {
  std::vector<Record>& records = records_.get_records();
  const bool has_decimal_comma = infer_decimal_comma(columns_, records).value_or(false);
  for (Record& record : records) record.has_decimal_comma = has_decimal_comma;
}

void JsonRecordFactory::load_members(const json& object) {
  std::vector<MemberGroup> groups;
  std::vector<std::string> names;
  member_values_.clear();
  const auto add_group = [&](const std::string& key, const json& parent) {
    const std::size_t first_index = names.size();
    // The direction is a part of a rate's name, so that `uplink.min_rate_kbps` is no downlink rate.
    const bool is_uplink = !key.empty() && is_uplink_key(key);
    for (const auto& member : parent.items()) {
      if (member.value().is_object()) continue;
      names.push_back(is_uplink && is_undirected_rate(member.key()) ? key + "." + member.key()
                                                                    : member.key());
      member_values_.push_back(&member.value());
    }
    groups.push_back({key, first_index, names.size() - first_index});
  };
  if (object.is_object()) {
    add_group("", object);
    for (const auto& member : object.items()) {
      if (member.value().is_object()) add_group(member.key(), member.value());
    }
  }
  if (names == member_names_ && groups == groups_) return;
  member_names_ = std::move(names);
  groups_ = std::move(groups);
  std::ranges::transform(columns_, matches_.begin(),
                         [&](const Column& column) { return match_column(column); });
}

JsonRecordFactory::Match JsonRecordFactory::match_column(const Column& column) const {
  // `x` and `y` yield to any other name of an axis.
  const bool has_own_fallback = !column.is_small_number && !groups_.empty() &&
                                find_member(column.fallback_names, column, groups_.front());
  for (const auto* names : {&column.names, &column.fallback_names}) {
    Match nested{.is_certain = column.is_required};
    for (const MemberGroup& group : groups_) {
      const std::optional<std::size_t> member_index = find_member(*names, column, group);
      if (!member_index) continue;
      const std::size_t index = *member_index;
      if (&group == groups_.data() || (column.is_small_number && is_position_group(group)))
        return {{index}, true, names == &column.names};
      // `customer.name` outranks an own `city`, but `country.name` does not.
      if (!has_own_fallback || find_heading(column.names, column, {&group.key, 1}))
        nested.indexes.push_back(index);
    }
    if (!nested.indexes.empty()) return nested;
  }
  for (std::size_t index = 0; column.is_required && index < member_names_.size(); ++index) {
    if (std::ranges::count(column.names, format_path(index)) > 0) return {{index}, true, true};
  }
  return {};
}

std::optional<std::size_t> JsonRecordFactory::find_member(std::span<const std::string> names,
                                                          const Column& column,
                                                          const MemberGroup& group) const {
  const std::optional<std::size_t> offset =
      find_heading(names, column, std::span(member_names_).subspan(group.first_index, group.size));
  return offset ? std::optional(group.first_index + *offset) : std::nullopt;
}

bool JsonRecordFactory::is_position_group(const MemberGroup& group) const {
  return std::ranges::any_of(columns_, [&](const Column& column) {
    return column.is_position && find_column(column, {&group.key, 1});
  });
}

std::string JsonRecordFactory::format_path(std::size_t index) const {
  const auto group = std::ranges::upper_bound(groups_, index, {}, &MemberGroup::first_index) - 1;
  const std::string& name = member_names_[index];
  return group->key.empty() || name.starts_with(group->key + ".") ? name : group->key + "." + name;
}

bool JsonRecordFactory::is_uplink_key(const std::string& key) {
  const auto [entry, is_new] = uplink_keys_.try_emplace(key);
  if (is_new) entry->second = states_uplink(key);
  return entry->second;
}

std::string JsonRecordFactory::format_value(std::size_t index) const {
  const json& value = *member_values_[index];
  if (value.is_null()) return {};
  if (value.is_string()) return std::string(trim_text(value.get_ref<const std::string&>()));
  return value.dump();
}

bool JsonRecordFactory::is_undirected_rate(const std::string& key) {
  const auto [entry, is_new] = undirected_rates_.try_emplace(key);
  if (is_new) entry->second = states_rate(key) && !states_uplink(key);
  return entry->second;
}

}  // namespace skylease::input
