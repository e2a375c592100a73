// Converts a terminal that was stored before the registry into a customer row.
#pragma once

#include <optional>

#include "core/identifiers.hpp"
#include "customer/legacy_terminal.pb.h"

namespace skylease::customer {

/// Returns a row with the settings and the stored admission, and starts no generation.
wire::Customer convert_legacy_terminal(const wire::LegacyTerminal& terminal);

/// The newest entry that any ledger has of a user.
struct NewestLedgerEntry {
  RegionId region{};
  wire::Decision decision;
};

/// Returns the row to import. It has a request or release in flight if `entry` differs from what
/// the terminal's settings ask for.
wire::Customer make_imported_row(const wire::LegacyTerminal& terminal,
                                 const std::optional<NewestLedgerEntry>& entry,
                                 RegionId tile_region);

}  // namespace skylease::customer
