// Length-prefixed records for append-only files whose last record can be incomplete.
#pragma once

#include <boost/endian/arithmetic.hpp>
#include <cstring>
#include <optional>
#include <string>
#include <string_view>

namespace skylease::runtime {

/// `record` must not be empty.
inline void append_record(std::string_view record, std::string& output) {
  const boost::endian::little_uint32_t size = record.size();
  output.append(reinterpret_cast<const char*>(size.data()), sizeof size).append(record);
}

/// Returns nothing at an incomplete record, or at the zeros that a power loss can leave.
inline std::optional<std::string_view> consume_record(std::string_view& input) {
  boost::endian::little_uint32_t size = 0;
  if (input.size() < sizeof size) return std::nullopt;
  std::memcpy(size.data(), input.data(), sizeof size);
  if (size == 0 || input.size() - sizeof size < size) return std::nullopt;
  const std::string_view record = input.substr(sizeof size, size);
  input.remove_prefix(sizeof size + size);
  return record;
}

}  // namespace skylease::runtime
