#include "history/history_reader.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "core/errors.hpp"
#include "history/output_directory.hpp"
#include "history/random_access_file.hpp"

namespace skylease {
namespace {

constexpr std::size_t scan_bytes = 1 << 15;

}  // namespace

HistoryReader::HistoryReader(const RecordFile& file)
    : name_(file.path.empty() ? get_file_stem(file.node) : file.path.string()) {
  const auto& paths = file.continuation_paths;
  const auto get_checkpoint = [&](bool is_last) {
    return is_last && file.checkpoint ? &*file.checkpoint : nullptr;
  };
  append_file({file.is_loaded ? "" : file.path, file.contents}, get_checkpoint(paths.empty()),
              file.node.role == Role::terminal_host);
  for (const std::filesystem::path& path : paths)
    append_continuation(path, get_checkpoint(&path == &paths.back()));
}

void HistoryReader::append_file(Source source, const RecordFile::Checkpoint* checkpoint,
                                bool must_be_closed) {
  if (checkpoint) {
    source.max_byte_count = checkpoint->byte_count;
    if (append_blocks(sources_.emplace_back(source), /*must_be_closed=*/false) !=
        checkpoint->byte_count) {
      throw_input_error(
          fmt::format("truncated: its checkpoint follows byte {}", checkpoint->byte_count));
    }
    source = {.contents = checkpoint->contents};
  }
  append_blocks(sources_.emplace_back(std::move(source)), must_be_closed);
}

/// Leaves the rows that the writer would have recorded without the rotation.
void HistoryReader::append_continuation(const std::filesystem::path& path,
                                        const RecordFile::Checkpoint* checkpoint) {
  const auto find_marker = [this](std::size_t first_index, history::BlockType marker) {
    const auto found =
        std::ranges::find(blocks_.begin() + first_index, blocks_.end(), marker, &BlockEntry::type);
    if (found == blocks_.end()) throw_input_error("expected a rotation marker");
    return found;
  };
  blocks_.erase(find_marker(0, history::BlockType::closing_marker), blocks_.end());
  const std::size_t first_index = blocks_.size();
  name_ = path.string();
  append_file({path}, checkpoint, /*must_be_closed=*/true);
  blocks_.erase(blocks_.begin() + first_index,
                find_marker(first_index, history::BlockType::opening_marker));
}

std::uint64_t HistoryReader::append_blocks(Source& source, bool must_be_closed) {
  std::string buffer;
  std::string_view input;
  std::uint64_t input_end = 0;
  const auto extend_input = [&] {
    const std::string bytes = source.read_bytes(input_end, std::max(scan_bytes, input.size()));
    input_end += bytes.size();
    buffer = std::string(input) + bytes;
    input = buffer;
    return !bytes.empty();
  };
  try {
    extend_input();
    source.file_version = history::consume_file_header(input);
    for (bool has_input = source.file_version != 0; has_input; has_input = extend_input()) {
      while (const auto block = history::consume_block(input)) {
        const auto size = static_cast<std::uint32_t>(block->stored_payload.size());
        blocks_.push_back({&source, input_end - input.size() - size, size,
                           static_cast<std::uint16_t>(block->row_count), block->type,
                           block->compressed});
      }
    }
  } catch (const history::FormatError& error) {
    throw_input_error(fmt::format("{} at byte {}", error.what(), input_end - input.size()));
  }
  const bool closed =
      input.empty() && !blocks_.empty() && blocks_.back().type == history::BlockType::end_marker;
  if (must_be_closed && !closed) {
    throw_input_error(fmt::format("truncated: no end marker at byte {}", input_end));
  }
  return input_end - input.size();
}

std::string HistoryReader::Source::read_bytes(std::uint64_t offset, std::size_t max_size) const {
  max_size = std::min<std::uint64_t>(max_size, max_byte_count - offset);
  if (path.empty()) return std::string(contents.substr(offset, max_size));
  std::string bytes(max_size, '\0');
  bytes.resize(history::RandomAccessFile(path).read_at(offset, bytes));
  return bytes;
}

std::string HistoryReader::BlockEntry::read_payload() const {
  return history::decompress_payload(
      {type, compressed, row_count, source->read_bytes(payload_offset, stored_bytes)});
}

void HistoryReader::throw_input_error(std::string_view problem) const {
  throw InputError(fmt::format("{}: {}", name_, problem));
}

}  // namespace skylease
