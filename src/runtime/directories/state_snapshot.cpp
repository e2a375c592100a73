#include "runtime/directories/state_snapshot.hpp"

#include <fcntl.h>

#include "deployment/deployment.hpp"
#include "deployment/nodes.hpp"
#include "runtime/directories/state_directory.hpp"
#include "usage/usage_store.hpp"

namespace skylease::runtime {
namespace {

namespace fs = std::filesystem;

/// A removed replica never starts again, and its disk can have failed.
std::set<fs::path> list_removed_directories(const ClusterDirectory& state) {
  const Scenario scenario = deserialize_scenario(state.read_serialized_scenario());
  if (scenario.changes.empty()) return {};
  const Network network = Deployment(scenario).network;
  std::set<fs::path> paths;
  for (const NodeAddress node : list_all_nodes(network)) {
    if (is_replica(node.role) && get_end_epoch(network, node) != Lifetime::unbounded)
      paths.insert(state.get_data_path(node));
  }
  return paths;
}

/// Access nodes, gateways and API agents store nothing, and a name with a dot is a disk that was
/// set aside.
std::vector<fs::path> list_stored_directories(const ClusterDirectory& state,
                                              const std::set<fs::path>& omitted_paths) {
  std::vector directories{state.get_root(), state.get_cluster_path()};
  for (const fs::path& parent : {state.get_cluster_path(), state.get_root() / "data"}) {
    for (const fs::directory_entry& entry : fs::directory_iterator(parent)) {
      const std::string name = entry.path().filename();
      if (!omitted_paths.contains(entry) && entry.is_directory() &&
          !state.is_derived_entry(entry) && !entry.path().has_extension() &&
          !name.starts_with("access-node-") && !name.starts_with("gateway-") &&
          !name.starts_with("api-agent-")) {
        directories.push_back(entry);
      }
    }
  }
  return directories;
}

/// A running replica can replace or remove a file at any time.
std::error_code find_read_error(const fs::path& path) try {
  if (fs::is_directory(path)) {
    for (const fs::path& entry : fs::directory_iterator(path)) {
      if (entry.filename() == temporary_file_name || entry.filename() == "lost+found" ||
          is_replaced_file(entry))
        continue;
      if (const std::error_code error = find_read_error(entry)) return error;
    }
  } else if (fs::is_regular_file(path)) {
    const FileDescriptor file = open_file(path, O_RDONLY);
    std::string buffer(1 << 16, '\0');
    while (check_system_call(::read(file.get(), buffer.data(), buffer.size()), "read") > 0) {
    }
  }
  return {};
} catch (const std::system_error& error) {
  return error.code() == std::errc::no_such_file_or_directory ? std::error_code() : error.code();
}

FrozenFile freeze_file(FileDescriptor file) {
  const auto size = static_cast<std::size_t>(get_file_version(file).size);
  return {std::move(file), size};
}

/// SQLite changes its file in place, so the snapshot is a temporary copy. The state directory's
/// disk can be full.
FrozenFile copy_service_records(const fs::path& path, const fs::path& temporary_directory) {
  std::string copy_path =
      (temporary_directory.empty() ? fs::temp_directory_path() : temporary_directory) /
      "skylease-usage-XXXXXX";
  FileDescriptor file(check_system_call(::mkostemp(copy_path.data(), O_CLOEXEC), copy_path));
  const std::unique_ptr<const char, int (*)(const char*)> remover(copy_path.c_str(), ::unlink);
  usage::UsageStore(path).write_copy(copy_path);
  return freeze_file(std::move(file));
}

void add_service_records(const fs::path& root, const fs::path& temporary_directory,
                         StateSnapshot& snapshot) {
  const std::string name = usage::get_store_path("");
  if (!fs::exists(root / name)) return;
  if (::access((root / name).parent_path().c_str(), W_OK) == 0 || is_launcher_running(root)) {
    snapshot.files.emplace(name, copy_service_records(root / name, temporary_directory));
    return;
  }
  // SQLite cannot open the store in a read-only directory, where nothing changes its files.
  for (const std::string& file_name : {name, name + "-wal"}) {
    if (fs::exists(root / file_name))
      snapshot.files.emplace(file_name, freeze_file(open_file(root / file_name, O_RDONLY)));
  }
}

}  // namespace

StateSnapshot open_state_snapshot(const fs::path& state_directory, Duration timeout,
                                  const fs::path& temporary_directory) {
  const ClusterDirectory state(fs::canonical(state_directory));
  StateSnapshot snapshot;
  std::set<fs::path> omitted_paths = list_removed_directories(state);
  for (const fs::path& path : fs::directory_iterator(state.get_root() / "data")) {
    const std::string name = path.filename();
    if (!(name.starts_with("controller-") || name.starts_with("registry-")) ||
        path.has_extension() || omitted_paths.contains(path))
      continue;
    if (const std::error_code error = find_read_error(path)) {
      snapshot.unreadable_replicas[path.lexically_relative(state.get_root())] = error.message();
      omitted_paths.insert(path);
    }
  }
  const auto is_stored = [&](const fs::path& path) {
    if (path.parent_path() == state.get_root()) return path == state.get_scenario_path();
    return path.extension() != ".new" && !state.is_derived_entry(path);
  };
  for (auto& [path, file] : open_consistent_files(
           [&] { return list_stored_directories(state, omitted_paths); }, is_stored, timeout))
    snapshot.files.emplace(path.lexically_relative(state.get_root()), std::move(file));
  try {
    add_service_records(state.get_root(), temporary_directory, snapshot);
  } catch (const std::runtime_error& error) {
    snapshot.unreadable_replicas[usage::get_store_path("")] = error.what();
  }
  return snapshot;
}

}  // namespace skylease::runtime
