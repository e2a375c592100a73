#include "history/checkpoint.hpp"

#include <fmt/format.h>

#include <sstream>

#include "core/errors.hpp"
#include "history/file_io.hpp"
#include "history/history_reader.hpp"
#include "history/history_writer.hpp"
#include "history/packed_records.hpp"

namespace skylease::history {
namespace {

namespace fs = std::filesystem;

/// Makes `file` end with its checkpoint, and returns the time of that. Throws InputError.
Time attach_host_checkpoint(RecordFile& file) {
  const fs::path path = get_checkpoint_path(file.path);
  RecordFile::Checkpoint checkpoint{.contents = read_file(path)};
  std::string_view input = checkpoint.contents;
  try {
    const std::optional<Block> block =
        consume_file_header(input) != 0 ? consume_block(input) : std::nullopt;
    if (!block || block->type != BlockType::checkpoint_marker)
      throw FormatError("expected a checkpoint marker");
    Time::rep time_us = 0;
    if (!(std::istringstream(decompress_payload(*block)) >> time_us >> checkpoint.byte_count))
      throw FormatError("expected a time and a byte count");
    file.checkpoint = std::move(checkpoint);
    return Time(time_us);
  } catch (const FormatError& error) {
    throw InputError(fmt::format("{}: {}", path.string(), error.what()));
  }
}

bool is_readable(const RecordFile& file) {
  try {
    const HistoryReader reader(file);
    return true;
  } catch (const InputError&) {
    return false;
  }
}

}  // namespace

fs::path get_checkpoint_path(fs::path record_path) {
  return record_path.replace_extension(".checkpoint");
}

OutputDirectory get_checkpoint_directory(const OutputDirectory& segment) {
  return OutputDirectory(segment.get_root() / "checkpoint");
}

std::string encode_host_checkpoint(Time time, std::uint64_t record_byte_count,
                                   std::string_view closing_blocks) {
  std::string contents = encode_file_header();
  append_block(BlockType::checkpoint_marker, 0,
               fmt::format("{} {}", time.count(), record_byte_count), contents);
  return contents.append(closing_blocks);
}

std::optional<SegmentCheckpoint> read_checkpoint(const OutputDirectory& segment) try {
  const OutputDirectory directory = get_checkpoint_directory(segment);
  SegmentCheckpoint checkpoint{directory.read_summary(), directory.read_serialized_scenario(),
                               segment.list_record_files()};
  RunSummary& summary = checkpoint.summary;
  std::uint32_t host_count = 0;
  for (RecordFile& file : checkpoint.files) {
    const bool is_host = file.node.role == Role::terminal_host;
    host_count += is_host;
    // A running cluster can complete the segment, and pack the file, before it is read.
    if (is_packable(file)) {
      file.contents = read_file(file.path);
      file.is_loaded = true;
    }
    // A host that outlived the crash of another one has closed its file.
    if (is_host && !is_readable(file))
      summary.end = std::min(summary.end, attach_host_checkpoint(file));
    if (!is_readable(file)) return std::nullopt;
    std::error_code error;
    if (const std::uintmax_t size = fs::file_size(file.path, error); !error)
      summary.history_bytes += size;
  }
  summary.end -= access_node_flush_interval;
  if (host_count != summary.terminal_host_count || summary.end <= summary.start)
    return std::nullopt;
  return checkpoint;
} catch (const InputError&) {
  return std::nullopt;
}

}  // namespace skylease::history
