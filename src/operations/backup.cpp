#include "operations/backup.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "core/errors.hpp"
#include "deployment/nodes.hpp"
#include "history/file_io.hpp"
#include "history/segments.hpp"
#include "operations/unreadable_replicas.hpp"
#include "runtime/directories/data_directory.hpp"
#include "runtime/directories/state_directory.hpp"
#include "scenario/utc_time.hpp"

namespace skylease::operations {
namespace {

namespace fs = std::filesystem;
using runtime::ClusterDirectory;

constexpr int backup_version = 1;

struct Manifest {
  int format_version = backup_version;
  std::string time;
  std::map<std::string, std::string> digests;  ///< By relative path.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Manifest, format_version, time, digests)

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

void create_empty_directory(const char* option, const fs::path& path) {
  std::error_code error;
  if (fs::create_directories(path, error); error) {
    throw InputError(fmt::format("{} {}: {}", option, path.string(), error.message()));
  }
  for (const fs::path& entry : fs::directory_iterator(path)) {
    if (entry.filename() == "lost+found") continue;
    throw InputError(fmt::format("{} {} contains '{}'; expected a new or empty directory", option,
                                 path.string(), entry.filename().string()));
  }
  runtime::sync_path(fs::canonical(path).parent_path());
}

void store_file(const fs::path& root, const fs::path& name, std::string_view contents,
                BackupSummary& summary) {
  const fs::path path = root / name;
  if (fs::create_directories(path.parent_path()))
    runtime::sync_path(path.parent_path().parent_path());
  runtime::store_private_file(path, contents);
  ++summary.file_count;
  summary.byte_count += contents.size();
}

Manifest read_verified_manifest(const fs::path& backup_directory) {
  const fs::path path = backup_directory / runtime::backup_manifest_name;
  Manifest manifest;
  try {
    const auto document = nlohmann::json::parse(history::read_file(path));
    if (document.at("format_version") != backup_version) {
      throw InputError(fmt::format("{}: format_version is {}, expected {}", path.string(),
                                   document["format_version"].dump(), backup_version));
    }
    manifest = document;
  } catch (const nlohmann::json::exception& error) {
    throw InputError(fmt::format("{} is damaged: {}", path.string(), error.what()));
  }
  for (const auto& [name, digest] : manifest.digests) {
    const fs::path relative_path = name;
    if (relative_path.is_absolute() || std::ranges::count(relative_path, "..") > 0) {
      throw InputError(fmt::format("{}: {} is outside of the backup", path.string(), name));
    }
    if (runtime::compute_digest(history::read_file(backup_directory / name)) != digest) {
      throw InputError(fmt::format("{} is damaged: its digest differs from that in {}",
                                   (backup_directory / name).string(),
                                   runtime::backup_manifest_name));
    }
  }
  return manifest;
}

void check_host_name(const fs::path& backup_directory, const std::string& host_name) {
  const Scenario scenario =
      deserialize_scenario(ClusterDirectory(backup_directory).read_serialized_scenario());
  if (std::ranges::count(scenario.hosts, host_name, &HostSpec::name) == 0) {
    throw InputError(
        fmt::format("--replace-host {}: the cluster of this backup has no such host", host_name));
  }
}

/// With `requires_majorities`, throws unless each group can do without its unreadable replicas.
BackupSummary write_backup(const fs::path& state_directory, const fs::path& backup_directory,
                           Duration timeout, bool requires_majorities) {
  const ClusterDirectory state(fs::canonical(state_directory));
  create_empty_directory("--output", backup_directory);
  BackupSummary summary{
      format_utc_time(std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now()))};
  Manifest manifest{.time = summary.time};
  const auto is_stored = [&](const fs::path& path) {
    if (path.parent_path() == state.get_root()) return path == state.get_scenario_path();
    return path.extension() != ".new" && !state.is_derived_entry(path);
  };
  std::set<fs::path> omitted_paths = list_removed_directories(state);
  UnreadableReplicas unreadable = find_unreadable_replicas(state);
  std::erase_if(unreadable,
                [&](const auto& entry) { return !omitted_paths.insert(entry.first).second; });
  runtime::visit_consistent_files([&] { return list_stored_directories(state, omitted_paths); },
                                  is_stored, timeout,
                                  [&](const fs::path& path, std::string_view contents) {
                                    const fs::path name = path.lexically_relative(state.get_root());
                                    store_file(backup_directory, name, contents, summary);
                                    manifest.digests[name] = runtime::compute_digest(contents);
                                  });
  if (requires_majorities)
    check_omitted_replicas(state, ClusterDirectory(backup_directory), unreadable);
  for (const auto& [path, error] : unreadable) {
    fmt::print(stderr, "warning: omitted {} ({}); the other replicas of its group have its data\n",
               path.string(), error);
  }
  // An interrupted backup has no manifest.
  runtime::store_private_file(backup_directory / runtime::backup_manifest_name,
                              nlohmann::json(manifest).dump(2));
  return summary;
}

}  // namespace

BackupSummary create_backup(const fs::path& state_directory, const fs::path& backup_directory,
                            Duration timeout) {
  if (std::error_code error; !fs::exists(runtime::get_state_path(state_directory), error)) {
    throw InputError(fmt::format("--state {} holds no cluster", state_directory.string()));
  }
  return write_backup(state_directory, backup_directory, timeout, /*requires_majorities=*/true);
}

fs::path create_upgrade_backup(const fs::path& state_directory) {
  constexpr Duration timeout = 60s;
  fs::path path = state_directory / "before-upgrade";
  const fs::path temporary_path = path.string() + ".new";
  fs::remove_all(temporary_path);
  write_backup(state_directory, temporary_path, timeout, /*requires_majorities=*/false);
  // The earlier program can have run again since an interrupted upgrade.
  fs::remove_all(path);
  fs::rename(temporary_path, path);
  runtime::sync_path(state_directory);
  return path;
}

BackupSummary restore_backup(const fs::path& backup_directory, const fs::path& state_directory,
                             const std::optional<std::string>& host_name, bool is_new_host) {
  const Manifest manifest = read_verified_manifest(backup_directory);
  const fs::path state_name = runtime::get_state_path("");
  wire::ServiceState state = runtime::read_state(backup_directory / state_name);
  // A program before version 3 would ignore `is_restored`. A replaced machine gets no upgrade,
  // because the registry can exist already, and its replicas there have then lost their logs.
  state.set_version(host_name ? runtime::state_version : std::max(state.version(), 3U));
  state.set_is_restored(!host_name);
  if (host_name) {
    if (state.host_name().empty()) {
      throw InputError(fmt::format("--{}-host {}: the cluster of this backup ran without --host",
                                   is_new_host ? "new" : "replace", *host_name));
    }
    if (!is_new_host) check_host_name(backup_directory, *host_name);
    state.set_host_name(*host_name);
    state.clear_drained_node_keys();
    state.clear_min_term();  // The logs of this machine are lost, and not restored.
  }
  create_empty_directory("--state", state_directory);
  for (const char* name : {"data", "logs"}) fs::create_directory(state_directory / name);
  fs::create_directory(history::get_segments_path(state_directory));
  BackupSummary summary{manifest.time};
  for (const auto& [name, digest] : manifest.digests) {
    const bool belongs_to_host = fs::path(name).parent_path().has_parent_path();
    if (name == state_name || (host_name && belongs_to_host)) continue;
    store_file(state_directory, name, history::read_file(backup_directory / name), summary);
  }
  // `up` resumes no directory without this file.
  store_file(state_directory, state_name, state.SerializeAsString(), summary);
  return summary;
}

}  // namespace skylease::operations
