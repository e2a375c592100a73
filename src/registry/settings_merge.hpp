// Merges two versions of an external terminal's settings. They diverge if a host changes a terminal
// while the only region that has its last change is silent.
#pragma once

#include <optional>

#include "terminal_host/host_queries.pb.h"

namespace skylease::terminal_host {

/// The parts of `wire::ExternalTerminal` that commands set independently. The values are stored as
/// indexes of `field_ages`. `existence` is set by the creation and the deletion.
enum class SettingsField : std::uint8_t { existence, position, admission, demand, name, fleet };

/// Raises the revision of `settings` to `revision`. Only `changed_field` gets that revision too.
void raise_revision(wire::ExternalTerminal& settings, std::int64_t revision,
                    std::optional<SettingsField> changed_field);

/// Returns the settings in `copy` with its user and revision, or nothing if they are malformed.
std::optional<wire::ExternalTerminal> decode_copy(const wire::TerminalCopy& copy);

/// Whether `other` has a later revision than `settings`, as a whole or in one field.
bool has_newer_field(const wire::ExternalTerminal& other, const wire::ExternalTerminal& settings);

/// Gives `settings` the later revision of each field of the two, and the later overall revision. A
/// deletion overrides all changes. Returns true if the result is neither of the two versions, and
/// so needs a new revision.
bool merge_settings(wire::ExternalTerminal& settings, wire::ExternalTerminal other);

}  // namespace skylease::terminal_host
