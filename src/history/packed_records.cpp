#include "history/packed_records.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "core/errors.hpp"
#include "history/file_io.hpp"
#include "history/history_reader.hpp"

namespace skylease::history {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

/// A larger file wastes under a sixteenth of its 4 KiB blocks on average.
constexpr std::uintmax_t max_packed_file_bytes = 32 << 10;

bool is_closed(const RecordFile& file) try {
  const HistoryReader reader(file);
  return reader.find_block(BlockType::end_marker) < reader.get_block_count();
} catch (const InputError&) {
  return false;  // `check` reports the damage.
}

}  // namespace

bool is_packable(const RecordFile& file) {
  std::error_code error;
  return file.node.role != Role::terminal_host &&
         fs::file_size(file.path, error) <= max_packed_file_bytes;
}

void pack_record_files(const OutputDirectory& segment) {
  json pack = json::object();
  std::vector<fs::path> paths;
  try {
    for (RecordFile& file : segment.list_record_files()) {
      if (!is_packable(file)) continue;
      file.contents = read_file(file.path);
      file.is_loaded = true;
      if (!is_closed(file)) continue;
      pack[file.path.filename()] = json::binary({file.contents.begin(), file.contents.end()});
      paths.push_back(std::move(file.path));
    }
    if (paths.empty()) return;
    std::string bytes;
    json::to_cbor(pack, bytes);
    replace_file(paths.front().parent_path() / pack_name, bytes);
  } catch (const std::runtime_error&) {
    return;  // As on a full disk. The segment is complete without a pack.
  }
  std::error_code error;  // A reader prefers the pack to a file that remains.
  for (const fs::path& path : paths) fs::remove(path, error);
}

std::map<std::string, std::string> read_pack(const fs::path& path) try {
  const json pack = json::from_cbor(read_file(path));
  std::map<std::string, std::string> files;
  for (const auto& [name, value] : pack.get_ref<const json::object_t&>())
    files[name].assign(value.get_binary().begin(), value.get_binary().end());
  return files;
} catch (const json::exception& error) {
  throw InputError(fmt::format("{}: {}", path.string(), error.what()));
}

}  // namespace skylease::history
