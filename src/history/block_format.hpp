// The framing of record files: a file header, then checksummed blocks. See docs/formats.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>

namespace skylease::history {

/// A power of two, so that a flipped bit gives no other valid version.
inline constexpr std::uint32_t format_version = 16;
/// Bounds the time that the writer spends in one call.
inline constexpr std::size_t max_block_rows = 1024;

enum class BlockType : std::uint8_t {
  end_marker,
  admissions,
  demand,
  links,
  grants,
  plans,
  epochs,
  generator_lag,
  external,
  ledger,
  names,
  floors,
  gateway_leases,
  assignments,
  bookings = 64,
  opening_marker = 128,  ///< The rows before it repeat the state that the previous file ended in.
  closing_marker,     ///< The rows after it are still open, and the next file records them again.
  checkpoint_marker,  ///< Only in a checkpoint file, as its first block.
};

/// Damaged content. The reader adds the file's name and rethrows it as an InputError.
class FormatError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

struct Block {
  BlockType type = BlockType::end_marker;
  bool compressed = false;
  std::size_t row_count = 0;
  std::string_view stored_payload;
};

std::string encode_file_header();
void append_block(BlockType type, std::size_t row_count, std::string_view payload,
                  std::string& output);

/// Consumes the header from `input` and returns its version, or 0 if `input` is shorter than that.
std::uint32_t consume_file_header(std::string_view& input);
/// Consumes one block from `input`. Returns nothing if `input` ends before the block does.
std::optional<Block> consume_block(std::string_view& input);
std::string decompress_payload(const Block& block);

}  // namespace skylease::history
