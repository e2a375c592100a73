#pragma once

#include <algorithm>
#include <deque>
#include <string>
#include <vector>

#include "history/block_format.hpp"
#include "history/record_codec.hpp"
#include "history/run_history.hpp"

namespace skylease {

/// Reads one record file, one block at a time. Rows of one type come in the order of their
/// recording. Thread-safe.
///
/// Throws InputError for a checksum mismatch anywhere, and for a missing end marker in the file of
/// a terminal host. Other nodes can be killed, so their files can end anywhere.
class HistoryReader {
 public:
  /// Verifies the whole file. `file` must outlive the reader.
  explicit HistoryReader(const RecordFile& file);
  HistoryReader(const HistoryReader&) = delete;
  HistoryReader& operator=(const HistoryReader&) = delete;

  /// Both counts include all record types.
  std::size_t get_block_count() const { return blocks_.size(); }
  /// Returns the index of the first block of `type`, or the block count.
  std::size_t find_block(history::BlockType type) const {
    return std::ranges::find(blocks_, type, &BlockEntry::type) - blocks_.begin();
  }

  template <typename Record, typename Visitor>
  void visit_rows(Visitor&& visit) const {
    visit_rows<Record>(0, blocks_.size(), visit);
  }

  /// Visits only the blocks with an index in [first_block, end_block).
  template <typename Record, typename Visitor>
  void visit_rows(std::size_t first_block, std::size_t end_block, Visitor&& visit) const {
    std::vector<Record> rows;
    for (const BlockEntry& block : std::span(blocks_).first(end_block).subspan(first_block)) {
      if (block.type != history::Schema<Record>::block_type) continue;
      rows.resize(block.row_count);
      try {
        history::decode_rows<Record>(block.read_payload(), block.source->file_version, rows);
      } catch (const history::FormatError& error) {
        throw_input_error(error.what());
      }
      for (const Record& row : rows) visit(row);
    }
  }

  /// Throws an InputError that names this file.
  [[noreturn]] void throw_input_error(std::string_view problem) const;

 private:
  /// The file `path` or, if that is empty, `contents`. The file is open only during a read, because
  /// a window of short segments has more files than a process can open.
  struct Source {
    std::filesystem::path path;
    std::string_view contents;
    std::uint64_t max_byte_count = UINT64_MAX;
    std::uint32_t file_version = 0;

    std::string read_bytes(std::uint64_t offset, std::size_t max_size) const;
  };

  struct BlockEntry {
    const Source* source = nullptr;
    std::uint64_t payload_offset = 0;
    std::uint32_t stored_bytes = 0;
    std::uint16_t row_count = 0;
    history::BlockType type{};
    bool compressed = false;

    std::string read_payload() const;
  };

  /// Returns the number of bytes in the header and the complete blocks.
  std::uint64_t append_blocks(Source& source, bool must_be_closed);
  /// `checkpoint` can be null.
  void append_file(Source source, const RecordFile::Checkpoint* checkpoint, bool must_be_closed);
  void append_continuation(const std::filesystem::path& path,
                           const RecordFile::Checkpoint* checkpoint);

  std::string name_;
  std::deque<Source> sources_;
  std::vector<BlockEntry> blocks_;
};

}  // namespace skylease
