#pragma once

#include "customer/legacy_terminal.pb.h"

namespace skylease::registry {

/// Merges two versions of a terminal that was stored before the registry. `settings` gets the later
/// revision of each field, and keeps its own at equal revisions. A deletion overrides all changes.
void merge_settings(wire::ExternalTerminal& settings, wire::ExternalTerminal other);

}  // namespace skylease::registry
