#include "runtime/directories/first_start.hpp"

#include <fmt/format.h>

#include "core/errors.hpp"
#include "history/file_io.hpp"
#include "history/segments.hpp"
#include "raft/log_file.hpp"
#include "runtime/directories/state_directory.hpp"

namespace skylease::runtime {
namespace {

namespace fs = std::filesystem;

/// `segments` has this name while the layout is incomplete. It marks `layout_names` as removable.
constexpr const char* marker_name = "segments.new";
constexpr std::array layout_names = {"cluster", "history", "data", "logs", "scenario.bin"};

bool has_layout_entry(const fs::path& root) {
  return std::ranges::any_of(
      layout_names, [&](const char* name) { return fs::exists(fs::symlink_status(root / name)); });
}

/// Includes the partial temporary file of `create_empty_log`.
bool is_empty_log(const fs::path& path) {
  const std::string empty_log = raft::encode_file({});
  return path.filename().string().starts_with(raft::log_file_name) &&
         fs::file_size(path) <= empty_log.size() && empty_log.starts_with(history::read_file(path));
}

void reject_node_data(const ClusterDirectory& directory) {
  for (const fs::path& parent : {directory.get_root() / "data", directory.get_cluster_path()}) {
    if (!fs::exists(parent)) continue;
    for (fs::recursive_directory_iterator entry(parent), end; entry != end; ++entry) {
      const fs::path owner = entry->path().parent_path();
      if (!entry->is_regular_file() || owner == directory.get_cluster_path() ||
          directory.is_derived_entry(owner) || is_empty_log(*entry))
        continue;
      throw InputError(fmt::format("{} is missing, but {} exists; a first start would discard it",
                                   get_state_path(directory.get_root()).string(),
                                   entry->path().string()));
    }
  }
}

void discard_failed_start(const ClusterDirectory& directory) {
  const fs::path& root = directory.get_root();
  const bool has_segments = history::is_state_directory(root);
  if (!has_segments && !fs::is_directory(root / marker_name)) return;
  reject_node_data(directory);
  if (has_segments) fs::rename(history::get_segments_path(root), root / marker_name);
  for (const char* name : layout_names) fs::remove_all(root / name);
  fs::remove_all(root / marker_name);
}

}  // namespace

void create_state_layout(const ClusterDirectory& directory, std::string_view serialized_scenario) {
  const fs::path& root = directory.get_root();
  discard_failed_start(directory);
  // `create_exclusively` refuses entries that exist already, and no marker may cover them.
  if (!has_layout_entry(root)) {
    fs::create_directory(root / marker_name);
    sync_path(root);
  }
  try {
    directory.create_exclusively(serialized_scenario);
  } catch (const InputError&) {
    if (!has_layout_entry(root)) fs::remove(root / marker_name);
    throw;
  }
  sync_path(directory.get_scenario_path());
  fs::rename(root / marker_name, history::get_segments_path(root));
  sync_path(root);
}

void create_empty_log(const fs::path& path) {
  fs::create_directory(path);
  sync_path(path.parent_path());
  store_private_file(path / raft::log_file_name, raft::encode_file({}));
}

bool has_empty_log(const DiskImage& disk) {
  // A larger file has entries, and is not worth decoding twice.
  constexpr std::size_t max_empty_log_bytes = 1 << 20;
  const auto file = disk.find(raft::log_file_name);
  if (file == disk.end() || file->second.size() > max_empty_log_bytes) return false;
  const raft::DecodedFile decoded = raft::decode_file(file->second);
  return decoded.condition != raft::FileCondition::corrupt && !decoded.state.data_lost &&
         decoded.state.log.get_last_index() == 0;
}

void create_initial_logs(const ClusterDirectory& directory, const Network& network,
                         std::span<const NodeAddress> nodes) {
  for (const NodeAddress node : nodes) {
    if (!is_replica(node.role)) continue;
    const auto [region, member_index] = network.locate_replica(node);
    if (member_index < network.count_slots(region)) create_empty_log(directory.get_data_path(node));
  }
}

}  // namespace skylease::runtime
