// Each reader turns one file format into records whose keys are the OMM keywords.
#pragma once

#include "scenario/record_list.hpp"

namespace skylease::input {

/// Returns true for the first or second line of a two-line element set.
bool is_tle_line(std::string_view line);
void read_tle_records(const TextFile& file, RecordList& records);

/// Returns true for a line that only an OMM in keyword-value notation (KVN) has.
bool is_omm_kvn_line(std::string_view line);
void read_omm_kvn_records(const TextFile& file, RecordList& records);
void read_omm_json_records(const TextFile& file, RecordList& records);
void read_omm_xml_records(const TextFile& file, RecordList& records);
void read_omm_csv_records(const TextFile& file, RecordList& records);

}  // namespace skylease::input
