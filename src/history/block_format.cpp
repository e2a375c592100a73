#include "history/block_format.hpp"

#include <fmt/format.h>
#include <zlib.h>
#include <zstd.h>

#include <bit>
#include <cstring>

#include "core/errors.hpp"

namespace skylease::history {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr std::string_view file_magic = "SKYH";
constexpr int compression_level = 1;
/// Smaller payloads gain little, and so access nodes never allocate a compression context.
constexpr std::size_t min_compressed_bytes = 1024;
constexpr std::size_t max_payload_bytes = 256 * max_block_rows;

struct BlockHeader {
  BlockType type = BlockType::end_marker;
  std::uint8_t compressed = 0;
  std::uint16_t row_count = 0;
  std::uint32_t stored_bytes = 0;
  std::uint32_t payload_checksum = 0;
  /// Distinguishes a damaged `stored_bytes` from a torn tail.
  std::uint32_t header_checksum = 0;
};
static_assert(std::has_unique_object_representations_v<BlockHeader>);

template <typename Value>
std::string_view get_bytes(const Value& value) {
  return {reinterpret_cast<const char*>(&value), sizeof(value)};
}

std::uint32_t compute_checksum(std::string_view bytes) {
  return crc32_z(0, reinterpret_cast<const Bytef*>(bytes.data()), bytes.size());
}

std::uint32_t compute_header_checksum(const BlockHeader& header) {
  return compute_checksum(get_bytes(header).substr(0, offsetof(BlockHeader, header_checksum)));
}

std::string compress_payload(std::string_view payload) {
  std::string stored(ZSTD_compressBound(payload.size()), '\0');
  const std::size_t size = ZSTD_compress(stored.data(), stored.size(), payload.data(),
                                         payload.size(), compression_level);
  SKYLEASE_ASSERT(!ZSTD_isError(size));
  stored.resize(size);
  return stored;
}

}  // namespace

std::string encode_file_header() {
  return std::string(file_magic).append(get_bytes(format_version));
}

void append_block(BlockType type, std::size_t row_count, std::string_view payload,
                  std::string& output) {
  SKYLEASE_ASSERT(row_count <= max_block_rows && payload.size() <= max_payload_bytes);
  const bool compressed = payload.size() >= min_compressed_bytes;
  const std::string stored = compressed ? compress_payload(payload) : std::string(payload);
  BlockHeader header{.type = type,
                     .compressed = compressed,
                     .row_count = static_cast<std::uint16_t>(row_count),
                     .stored_bytes = static_cast<std::uint32_t>(stored.size()),
                     .payload_checksum = compute_checksum(stored)};
  header.header_checksum = compute_header_checksum(header);
  output.append(get_bytes(header)).append(stored);
}

std::uint32_t consume_file_header(std::string_view& input) {
  std::uint32_t version = 0;
  if (input.size() < file_magic.size() + sizeof(version)) return 0;
  if (!input.starts_with(file_magic)) throw FormatError("not a record file");
  std::memcpy(&version, input.data() + file_magic.size(), sizeof(version));
  if (!std::has_single_bit(version) || version > format_version) {
    throw FormatError(fmt::format("format version is {}, expected a power of two up to {}", version,
                                  format_version));
  }
  input.remove_prefix(file_magic.size() + sizeof(version));
  return version;
}

std::optional<Block> consume_block(std::string_view& input) {
  BlockHeader header;
  if (input.size() < sizeof(header)) return std::nullopt;
  std::memcpy(&header, input.data(), sizeof(header));
  if (header.header_checksum != compute_header_checksum(header)) {
    throw FormatError("block header checksum mismatch");
  }
  const std::string_view stored = input.substr(sizeof(header), header.stored_bytes);
  if (stored.size() < header.stored_bytes) return std::nullopt;
  if (header.payload_checksum != compute_checksum(stored)) {
    throw FormatError("block payload checksum mismatch");
  }
  input.remove_prefix(sizeof(header) + stored.size());
  return Block{header.type, header.compressed != 0, header.row_count, stored};
}

std::string decompress_payload(const Block& block) {
  const std::string_view stored = block.stored_payload;
  if (!block.compressed) return std::string(stored);
  // The error values of this function exceed the limit too.
  const unsigned long long size = ZSTD_getFrameContentSize(stored.data(), stored.size());
  if (size > max_payload_bytes) throw FormatError("invalid zstd frame size");
  std::string payload(size, '\0');
  if (ZSTD_decompress(payload.data(), payload.size(), stored.data(), stored.size()) != size) {
    throw FormatError("invalid zstd frame");
  }
  return payload;
}

}  // namespace skylease::history
