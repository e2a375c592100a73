#include "registry/settings_merge.hpp"

#include <algorithm>
#include <array>

namespace skylease::registry {
namespace {

/// The parts of `wire::ExternalTerminal` that commands set independently. The values are indexes of
/// `field_ages`. `existence` is set by the creation and the deletion.
enum class SettingsField : std::uint8_t { existence, position, admission, demand, name, fleet };

using enum SettingsField;

constexpr std::array all_fields{existence, position, admission, demand, name, fleet};

std::int64_t get_field_revision(const wire::ExternalTerminal& settings, SettingsField field) {
  const int index = static_cast<int>(field);
  return settings.revision() -
         (index < settings.field_ages_size() ? settings.field_ages(index) : 0);
}

void set_field_revision(wire::ExternalTerminal& settings, SettingsField field,
                        std::int64_t revision) {
  settings.mutable_field_ages()->Resize(all_fields.size(), 0);
  settings.set_field_ages(static_cast<int>(field), settings.revision() - revision);
}

bool is_field_newer(const wire::ExternalTerminal& source, const wire::ExternalTerminal& target,
                    SettingsField field) {
  return get_field_revision(source, field) > get_field_revision(target, field);
}

void copy_field(const wire::ExternalTerminal& source, wire::ExternalTerminal& target,
                SettingsField field) {
  set_field_revision(target, field, get_field_revision(source, field));
  if (field == position || field == admission)
    target.set_is_stationary(target.is_stationary() && source.is_stationary());
  switch (field) {
    case existence:
      return target.set_is_deleted(source.is_deleted());
    case position:
      *target.mutable_position() = source.position();
      target.set_previous_entry_epoch(source.previous_entry_epoch());
      return target.set_entry_epoch(source.entry_epoch());
    case admission:
      if (source.has_terms()) *target.mutable_terms() = source.terms();
      target.set_change_refusal(source.change_refusal());
      target.set_release_sequence(source.release_sequence());
      return target.set_requests_admission(source.requests_admission());
    case demand:
      return target.set_demand_bps(source.demand_bps());
    case name:
      return target.set_name(source.name());
    case fleet:
      return target.set_fleet(source.fleet());
  }
}

}  // namespace

void merge_settings(wire::ExternalTerminal& settings, wire::ExternalTerminal other) {
  if (other.revision() > settings.revision()) settings.Swap(&other);
  for (const SettingsField field : all_fields) {
    if (is_field_newer(other, settings, field)) copy_field(other, settings, field);
  }
  if (settings.is_deleted()) settings.clear_requests_admission();
}

}  // namespace skylease::registry
