// Fixed-width rows in a packed protobuf array.
#pragma once

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/repeated_field.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "core/node.hpp"

namespace skylease {

using PackedValues = google::protobuf::RepeatedField<std::uint32_t>;

/// A sender closes a message once its rows reach this size. The remainder of a datagram holds one
/// more row of any fixed-width type, and the fields of the enclosing messages.
inline constexpr std::size_t row_budget_bytes = max_payload_bytes - 200;

/// Each specialization has `using Values = std::array<std::uint32_t, N>`,
/// `static Values encode_row(const Row&)` and `static std::optional<Row> decode_row(const
/// Values&)`.
template <typename Row>
struct RowCodec;

/// Some rows can continue with a *tail*, which a bit of one of their values announces. A program
/// that does not know the tail finds that value out of range. A specialization has `flag_index`,
/// `flag_mask`, `static std::optional<Tail> get_tail(const Row&)`,
/// `static void set_tail(Row&, const Tail&)`, where `Tail` has a `RowCodec`, and
/// `static bool is_valid(const Row&)` for the conditions that depend on the tail.
template <typename Row>
struct RowTail {};

template <typename Row>
concept HasTail = requires { typename RowTail<Row>::Tail; };

template <std::size_t head_size, std::size_t tail_size>
auto join_values(const std::array<std::uint32_t, head_size>& head,
                 const std::array<std::uint32_t, tail_size>& tail) {
  std::array<std::uint32_t, head_size + tail_size> values;
  std::ranges::copy(tail, std::ranges::copy(head, values.begin()).out);
  return values;
}

/// The inverse of `join_values`.
template <std::size_t tail_size, std::size_t size>
auto split_values(const std::array<std::uint32_t, size>& values) {
  std::pair<std::array<std::uint32_t, size - tail_size>, std::array<std::uint32_t, tail_size>>
      parts;
  std::copy(values.begin(), values.end() - tail_size, parts.first.begin());
  std::copy(values.end() - tail_size, values.end(), parts.second.begin());
  return parts;
}

/// Returns the number of bytes that `values` take on the wire.
template <std::size_t size>
std::size_t append_values(PackedValues& packed, const std::array<std::uint32_t, size>& values) {
  std::size_t byte_count = 0;
  packed.Add(values.begin(), values.end());
  for (const std::uint32_t value : values) {
    byte_count += google::protobuf::io::CodedOutputStream::VarintSize32(value);
  }
  return byte_count;
}

/// Returns the number of bytes that the row takes on the wire.
template <typename Row>
std::size_t append_row(PackedValues& packed, const Row& row) {
  auto values = RowCodec<Row>::encode_row(row);
  if constexpr (HasTail<Row>) {
    if (const auto tail = RowTail<Row>::get_tail(row)) {
      values[RowTail<Row>::flag_index] |= RowTail<Row>::flag_mask;
      const std::size_t byte_count = append_values(packed, values);
      return byte_count + append_row(packed, *tail);
    }
  }
  return append_values(packed, values);
}

/// Removes the first row from `input`. Returns nothing if it is incomplete or out of range.
template <typename Row>
std::optional<Row> consume_row(std::span<const std::uint32_t>& input) {
  typename RowCodec<Row>::Values values;
  if (input.size() < values.size()) return std::nullopt;
  std::copy_n(input.begin(), values.size(), values.begin());
  input = input.subspan(values.size());
  if constexpr (HasTail<Row>) {
    std::uint32_t& flags = values[RowTail<Row>::flag_index];
    const bool has_tail = (flags & RowTail<Row>::flag_mask) != 0;
    flags &= ~RowTail<Row>::flag_mask;
    std::optional<Row> row = RowCodec<Row>::decode_row(values);
    if (row && has_tail) {
      const auto tail = consume_row<typename RowTail<Row>::Tail>(input);
      if (!tail) return std::nullopt;
      RowTail<Row>::set_tail(*row, *tail);
    }
    if (row && !RowTail<Row>::is_valid(*row)) row.reset();
    return row;
  } else {
    return RowCodec<Row>::decode_row(values);
  }
}

/// Returns nothing if any row is incomplete or out of range.
template <typename Row>
std::optional<std::vector<Row>> decode_rows(const PackedValues& packed) {
  std::vector<Row> rows;
  rows.reserve(packed.size() / std::tuple_size_v<typename RowCodec<Row>::Values>);
  for (std::span<const std::uint32_t> input(packed.data(), packed.size()); !input.empty();) {
    std::optional<Row> row = consume_row<Row>(input);
    if (!row) return std::nullopt;
    rows.push_back(std::move(*row));
  }
  return rows;
}

/// Encodes `rows` into `packed`, one datagram's worth at a time, and calls `flush()` for each.
template <typename Rows, typename Flush>
void split_rows(const Rows& rows, PackedValues& packed, Flush&& flush,
                std::size_t budget_bytes = row_budget_bytes) {
  for (auto next = rows.begin(); next != rows.end();) {
    for (std::size_t byte_count = 0; next != rows.end() && byte_count < budget_bytes; ++next) {
      byte_count += append_row(packed, *next);
    }
    flush();
    packed.Clear();
  }
}

}  // namespace skylease

/// Declares the codec of a row of `width` values.
#define SKYLEASE_DECLARE_ROW_CODEC(Row, width)                  \
  template <>                                                   \
  struct RowCodec<Row> {                                        \
    using Values = std::array<std::uint32_t, width>;            \
    static Values encode_row(const Row& row);                   \
    static std::optional<Row> decode_row(const Values& values); \
  }
