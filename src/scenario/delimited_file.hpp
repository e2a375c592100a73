#pragma once

#include <span>

#include "scenario/record_list.hpp"

namespace skylease::input {

/// Disables quoting, since no `TextFile` contains it.
inline constexpr char no_quote = '\0';

/// Reads a table whose fields are separated by tabs, semicolons, commas or vertical bars.
///
/// The table starts at the first row that names every required column or, if all of those have an
/// index, at the first row of numbers. Earlier rows, malformed rows, comments, units and totals are
/// skipped; empty rows are ignored. Returns false, and adds nothing, if no row starts a table.
bool read_delimited_records(const TextFile& file, std::span<const Column> columns,
                            RecordList& records, char quote = '"');

}  // namespace skylease::input
