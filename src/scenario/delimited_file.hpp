#pragma once

#include <span>

#include "scenario/record_list.hpp"

namespace skylease::input {

/// Disables quoting, since no `TextFile` contains it.
inline constexpr char no_quote = '\0';

/// The columns of a table, of which the required ones identify its header.
using ColumnSet = std::vector<Column>;

/// Reads a table whose fields are separated by tabs, semicolons, commas or vertical bars.
///
/// The table starts at the first row that names every required column or, if all of those have an
/// index, at the first row of numbers. Earlier rows, malformed rows, comments, units and totals are
/// skipped; empty rows are ignored. A later header applies to the rows after it. The `column_sets`,
/// best first, differ only in what is required. Returns false, and adds nothing, if no row starts a
/// table.
bool read_delimited_records(const TextFile& file, std::span<const ColumnSet> column_sets,
                            RecordList& records, char quote = '"');

}  // namespace skylease::input
