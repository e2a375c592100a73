// The payload of a block: one column after another, each as zigzag varints of the differences
// between consecutive rows. The value of a string is its length, and the bytes follow the column.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <tuple>
#include <type_traits>
#include <utility>

#include "core/records.hpp"
#include "history/block_format.hpp"

namespace skylease::history {

/// Gives the block type and the stored columns of a record type. A change to the columns needs a
/// new `format_version`. An earlier version N has the first `version_N_column_count` of them.
template <typename Record>
struct Schema;

template <>
struct Schema<AdmissionRecord> {
  static constexpr BlockType block_type = BlockType::admissions;
  static auto tie_columns(auto& row) {
    return std::tie(row.time, row.user, row.sequence, row.min_rate_bps, row.event, row.reason,
                    row.priority, row.admission_epoch, row.max_rate_bps, row.weight, row.max_links,
                    row.protection, row.change_refusal, row.rates.min_downlink_bps,
                    row.rates.max_downlink_bps, row.rates.min_uplink_bps, row.rates.max_uplink_bps);
  }
};

template <>
struct Schema<DemandRecord> {
  static constexpr BlockType block_type = BlockType::demand;
  static auto tie_columns(auto& row) {
    return std::tie(row.time, row.user, row.demand_bps, row.uplink_demand_bps);
  }
};

template <>
struct Schema<LinkRecord> {
  static constexpr BlockType block_type = BlockType::links;
  static auto tie_columns(auto& row) {
    return std::tie(row.start, row.end, row.user, row.access_node, row.end_reason);
  }
};

template <>
struct Schema<GrantRecord> {
  static constexpr BlockType block_type = BlockType::grants;
  static auto tie_columns(auto& row) {
    return std::tie(row.start_epoch, row.end_epoch, row.version, row.term, row.sent, row.received,
                    row.user, row.rate_bps, row.units.first_unit, row.units.unit_count,
                    row.access_node, row.region, row.beam, row.origin, row.adopted);
  }
};

template <>
struct Schema<PlanRecord> {
  static constexpr BlockType block_type = BlockType::plans;
  static auto tie_columns(auto& row) {
    return std::tie(row.time, row.term, row.sequence, row.access_node, row.region, row.result);
  }
};

template <>
struct Schema<FloorRecord> {
  static constexpr BlockType block_type = BlockType::floors;
  static auto tie_columns(auto& row) {
    return std::tie(row.epoch, row.user, row.access_node, row.unit_count, row.beam, row.cqi,
                    row.is_first_unit);
  }
};

template <>
struct Schema<GatewayLeaseRecord> {
  static constexpr BlockType block_type = BlockType::gateway_leases;
  static auto tie_columns(auto& row) {
    return std::tie(row.start_epoch, row.end_epoch, row.rate_bps, row.access_node, row.gateway);
  }
};

template <>
struct Schema<EpochRecord> {
  static constexpr BlockType block_type = BlockType::epochs;
  static auto tie_columns(auto& row) {
    return std::tie(row.epoch, row.term, row.user_count, row.changed_count, row.compute_us,
                    row.region, row.missed, row.deferred_count, row.settling_epochs);
  }
};

template <>
struct Schema<GeneratorLagRecord> {
  static constexpr BlockType block_type = BlockType::generator_lag;
  static auto tie_columns(auto& row) { return std::tie(row.time, row.lag); }
};

template <>
struct Schema<ExternalRecord> {
  static constexpr BlockType block_type = BlockType::external;
  static auto tie_columns(auto& row) {
    return std::tie(row.epoch, row.user, row.lat_microdeg, row.lon_microdeg, row.terms.min_rate_bps,
                    row.terms.max_links, row.terms.protection, row.terms.require_protection,
                    row.terminal_type_number);
  }
};

template <>
struct Schema<LedgerRecord> {
  static constexpr BlockType block_type = BlockType::ledger;
  static auto tie_columns(auto& row) {
    return std::tie(row.user, row.region, row.in_ledger, row.in_planner, row.in_forecast);
  }
};

template <>
struct Schema<AssignmentRecord> {
  static constexpr BlockType block_type = BlockType::assignments;
  static auto tie_columns(auto& row) { return std::tie(row.time, row.assignment, row.is_serving); }
};

template <>
struct Schema<NameRecord> {
  static constexpr BlockType block_type = BlockType::names;
  static auto tie_columns(auto& row) { return std::tie(row.user, row.name); }
};

template <>
struct Schema<BookingRecord> {
  static constexpr BlockType block_type = BlockType::bookings;
  static auto tie_columns(auto& row) { return std::tie(row.epoch, row.user, row.booking_list); }
};

template <typename Record>
inline constexpr std::size_t version_1_column_count = SIZE_MAX;
template <>
inline constexpr std::size_t version_1_column_count<AdmissionRecord> = 6;
template <>
inline constexpr std::size_t version_1_column_count<EpochRecord> = 7;
template <>
inline constexpr std::size_t version_1_column_count<ExternalRecord> = 8;

template <typename Record>
inline constexpr std::size_t version_2_column_count = SIZE_MAX;
template <>
inline constexpr std::size_t version_2_column_count<AdmissionRecord> = 8;

template <typename Record>
inline constexpr std::size_t version_4_column_count = SIZE_MAX;
template <>
inline constexpr std::size_t version_4_column_count<AdmissionRecord> = 13;
template <>
inline constexpr std::size_t version_4_column_count<DemandRecord> = 3;
template <>
inline constexpr std::size_t version_4_column_count<ExternalRecord> = 8;

template <typename Record>
std::size_t count_stored_columns(std::uint32_t file_version) {
  return std::min({file_version <= 1 ? version_1_column_count<Record> : SIZE_MAX,
                   file_version <= 2 ? version_2_column_count<Record> : SIZE_MAX,
                   file_version <= 4 ? version_4_column_count<Record> : SIZE_MAX});
}

template <typename Field>
std::uint64_t to_bits(Field field) {
  if constexpr (std::is_same_v<Field, Time>) {
    return static_cast<std::uint64_t>(field.count());
  } else if constexpr (std::is_same_v<Field, std::string>) {
    return field.size();
  } else {
    return static_cast<std::uint64_t>(field);
  }
}

inline constexpr std::size_t max_difference_bytes = 10;

/// Returns the end of the bytes written to `output`, at most `max_difference_bytes`.
inline char* write_difference(std::uint64_t difference, char* output) {
  std::uint64_t zigzag = (difference << 1) ^ (0 - (difference >> 63));
  for (; zigzag >= 0x80; zigzag >>= 7) *output++ = static_cast<char>(zigzag | 0x80);
  *output++ = static_cast<char>(zigzag);
  return output;
}

inline std::uint64_t consume_difference(std::string_view& input) {
  std::uint64_t zigzag = 0;
  for (int shift = 0; shift < 64 && !input.empty(); shift += 7) {
    const auto byte = static_cast<std::uint8_t>(input.front());
    input.remove_prefix(1);
    zigzag |= static_cast<std::uint64_t>(byte & 0x7f) << shift;
    if (byte < 0x80) return (zigzag >> 1) ^ (0 - (zigzag & 1));
  }
  throw FormatError("malformed varint");
}

inline std::size_t check_string_size(std::size_t size, std::string_view input) {
  if (size > input.size()) throw FormatError("string is longer than the block payload");
  return size;
}

/// Calls `visit(get_field)` for each column, where `get_field(row)` returns a reference.
template <typename Record, typename Visitor>
void visit_columns(Visitor&& visit) {
  using Columns = decltype(Schema<Record>::tie_columns(std::declval<Record&>()));
  [&]<std::size_t... index>(std::index_sequence<index...>) {
    (visit([](auto& row) -> auto& { return std::get<index>(Schema<Record>::tie_columns(row)); }),
     ...);
  }(std::make_index_sequence<std::tuple_size_v<Columns>>());
}

template <typename Record>
std::string encode_rows(std::span<const Record> rows) {
  std::string payload;
  std::string column(rows.size() * max_difference_bytes, '\0');
  visit_columns<Record>([&](auto get_field) {
    std::uint64_t previous = 0;
    char* end = column.data();
    for (const Record& row : rows) {
      const std::uint64_t bits = to_bits(get_field(row));
      end = write_difference(bits - std::exchange(previous, bits), end);
    }
    payload.append(column.data(), end);
    if constexpr (std::is_same_v<decltype(get_field(rows[0])), const std::string&>) {
      for (const Record& row : rows) payload += get_field(row);
    }
  });
  return payload;
}

/// Leaves the columns unchanged that a file of `file_version` does not have.
template <typename Record>
void decode_rows(std::string_view payload, std::uint32_t file_version, std::span<Record> rows) {
  std::size_t column_index = 0;
  visit_columns<Record>([&](auto get_field) {
    if (column_index++ >= count_stored_columns<Record>(file_version)) return;
    std::uint64_t bits = 0;
    for (Record& row : rows) {
      bits += consume_difference(payload);
      auto& field = get_field(row);
      if constexpr (std::is_same_v<decltype(field), std::string&>) {
        field.resize(check_string_size(bits, payload));
      } else {
        field = static_cast<std::remove_reference_t<decltype(field)>>(bits);
      }
    }
    if constexpr (std::is_same_v<decltype(get_field(rows[0])), std::string&>) {
      for (Record& row : rows) {
        std::string& field = get_field(row);
        payload.remove_prefix(payload.copy(field.data(), check_string_size(field.size(), payload)));
      }
    }
  });
  if (!payload.empty()) throw FormatError("block payload is longer than its rows");
}

}  // namespace skylease::history
