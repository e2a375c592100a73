#include "operations/backup.hpp"

#include <fmt/format.h>

#include <atomic>
#include <future>
#include <nlohmann/json.hpp>

#include "core/errors.hpp"
#include "history/file_io.hpp"
#include "history/segments.hpp"
#include "operations/backup_majorities.hpp"
#include "operations/backup_sources.hpp"
#include "runtime/directories/state_directory.hpp"
#include "runtime/network/digest_builder.hpp"
#include "runtime/network/sealed_key_ring.hpp"
#include "scenario/utc_time.hpp"
#include "usage/usage_store.hpp"

namespace skylease::operations {
namespace {

namespace fs = std::filesystem;
using runtime::ClusterDirectory;

/// Version 2 has the files of other machines. A backup without them keeps version 1, so that an
/// earlier program can restore the state before an upgrade.
constexpr int backup_version = 2;

struct Manifest {
  int format_version = 1;
  std::string time;
  std::map<std::string, std::string> digests;  ///< By relative path.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Manifest, format_version, time, digests)

bool leaves_directory(const fs::path& name) {
  return name.is_absolute() || std::ranges::count(name, "..") > 0;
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

using FileReader = std::function<void(const ChunkHandler&)>;

std::string compute_file_digest(const FileReader& read_file) {
  runtime::DigestBuilder digest;
  read_file([&](std::string_view chunk) { digest.add_bytes(chunk); });
  return digest.finish_digest();
}

/// Returns the file's digest. Concurrent calls may share `summary`.
std::string store_file(const fs::path& root, const fs::path& name, const FileReader& read_file,
                       BackupSummary& summary) {
  for (fs::path directory = root; const fs::path& part : name.parent_path()) {
    directory /= part;
    if (fs::create_directory(directory)) runtime::sync_path(directory.parent_path());
  }
  runtime::DigestBuilder digest;
  runtime::stream_private_file(root / name, [&](const runtime::FileDescriptor& file) {
    read_file([&](std::string_view chunk) {
      runtime::write_all(file, chunk);
      digest.add_bytes(chunk);
      std::atomic_ref(summary.byte_count) += chunk.size();
    });
  });
  ++std::atomic_ref(summary.file_count);
  return digest.finish_digest();
}

Manifest read_verified_manifest(const fs::path& backup_directory) {
  const fs::path path = backup_directory / runtime::backup_manifest_name;
  Manifest manifest;
  try {
    const auto document = nlohmann::json::parse(history::read_file(path));
    if (document.at("format_version") < 1 || document["format_version"] > backup_version) {
      throw InputError(fmt::format("{}: format_version is {}, expected 1 to {}", path.string(),
                                   document["format_version"].dump(), backup_version));
    }
    manifest = document;
  } catch (const nlohmann::json::exception& error) {
    throw InputError(fmt::format("{} is damaged: {}", path.string(), error.what()));
  }
  for (const auto& [name, digest] : manifest.digests) {
    if (leaves_directory(name)) {
      throw InputError(fmt::format("{}: {} is outside of the backup", path.string(), name));
    }
    if (compute_file_digest(std::bind_front(read_chunks, backup_directory / name)) != digest) {
      throw InputError(fmt::format("{} is damaged: its digest differs from that in {}",
                                   (backup_directory / name).string(),
                                   runtime::backup_manifest_name));
    }
  }
  return manifest;
}

std::vector<HostSpec> read_hosts(const fs::path& directory) {
  return deserialize_scenario(ClusterDirectory(directory).read_serialized_scenario()).hosts;
}

/// Returns the directory of `manifest` from which `target` gets its files.
fs::path find_source(const fs::path& backup_directory, const Manifest& manifest,
                     const RestoreTarget& target) {
  using Kind = RestoreTarget::Kind;
  if (!target.host_name) return {};
  const std::string& name = *target.host_name;
  const std::string option =
      fmt::format("--{}host {}", std::array{"", "replace-", "new-"}[to_index(target.kind)], name);
  const std::string own_name =
      runtime::read_state(runtime::get_state_path(backup_directory)).host_name();
  if (own_name.empty())
    throw InputError(option + ": the cluster of this backup ran without --host");
  if (target.kind != Kind::new_host &&
      std::ranges::count(read_hosts(backup_directory), name, &HostSpec::name) == 0)
    throw InputError(option + ": the cluster of this backup has no such host");
  if (target.kind != Kind::stored_host || name == own_name) return {};
  if (!manifest.digests.contains(runtime::get_state_path(get_host_subdirectory(name)))) {
    throw InputError(fmt::format(
        "{}: the backup lacks that machine. Restore a backup that has it, or use --replace-host {} "
        "to start it with empty disks",
        option, name));
  }
  return get_host_subdirectory(name);
}

/// Copies the machines concurrently, and adds their files to `summary`.
Manifest store_snapshots(const std::vector<MachineSnapshot>& machines,
                         const fs::path& backup_directory, BackupSummary& summary) {
  Manifest manifest{machines.size() > 1 ? backup_version : 1, summary.time};
  std::mutex mutex;
  const auto store_snapshot = [&](const MachineSnapshot& machine) {
    for (const std::string& file_name : machine.file_names) {
      const fs::path name = get_host_subdirectory(machine.host_name) / file_name;
      if (leaves_directory(name))
        throw std::runtime_error(fmt::format("{} is outside of the backup", name.string()));
      std::string digest = store_file(backup_directory, name,
                                      std::bind_front(machine.read_file, file_name), summary);
      const std::lock_guard lock(mutex);
      manifest.digests[name] = std::move(digest);
    }
  };
  std::vector<std::future<void>> results;
  results.reserve(machines.size());
  for (const MachineSnapshot& machine : machines)
    results.push_back(std::async(std::launch::async, store_snapshot, std::cref(machine)));
  for (std::future<void>& result : results) result.get();
  return manifest;
}

/// A run key operates every machine, so a backup must not reveal one.
void seal_run_keys(std::vector<MachineSnapshot>& machines) {
  const std::string ring_name = ClusterDirectory("").get_previous_keys_path();
  std::vector<wire::PreviousKeys> rings(machines.size());
  for (std::size_t index = 0; index < machines.size(); ++index) {
    if (std::ranges::count(machines[index].file_names, ring_name) == 0) continue;
    std::string bytes;
    machines[index].read_file(ring_name, [&](std::string_view chunk) { bytes += chunk; });
    if (!rings[index].ParseFromString(bytes))
      throw std::runtime_error(fmt::format("{} is damaged", ring_name));
  }
  rings = runtime::seal_key_rings(std::move(rings));
  for (std::size_t index = 0; index < machines.size(); ++index) {
    machines[index].read_file = [ring_name, ring = rings[index].SerializeAsString(),
                                 read_file = machines[index].read_file](
                                    const std::string& name, const ChunkHandler& handle_chunk) {
      name == ring_name ? handle_chunk(ring) : read_file(name, handle_chunk);
    };
  }
}

/// An interrupted backup has no manifest.
void store_manifest(const fs::path& backup_directory, const Manifest& manifest) {
  runtime::store_private_file(backup_directory / runtime::backup_manifest_name,
                              nlohmann::json(manifest).dump(2));
}

BackupSummary start_backup(const fs::path& backup_directory) {
  create_empty_directory("--output", backup_directory);
  return {
      format_utc_time(std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now()))};
}

}  // namespace

BackupSummary create_backup(const fs::path& state_directory, const fs::path& backup_directory,
                            Duration timeout) {
  if (std::error_code error; !fs::exists(runtime::get_state_path(state_directory), error)) {
    throw InputError(fmt::format("--state {} holds no cluster", state_directory.string()));
  }
  BackupSummary summary = start_backup(backup_directory);
  const std::string own_name =
      runtime::read_state(runtime::get_state_path(state_directory)).host_name();
  const bool reaches_hosts = !own_name.empty() && runtime::is_launcher_running(state_directory);
  ClusterSnapshot cluster =
      reaches_hosts
          ? open_cluster_snapshot(state_directory, timeout, backup_directory)
          : ClusterSnapshot{{open_local_snapshot(state_directory, timeout, backup_directory)}};
  seal_run_keys(cluster.machines);
  const Manifest manifest = store_snapshots(cluster.machines, backup_directory, summary);

  std::map<std::string, std::string> read_errors;
  for (MachineSnapshot& machine : cluster.machines) {
    const std::string& name = machine.host_name.empty() ? own_name : machine.host_name;
    if (!name.empty()) summary.hosts.push_back(name);
    if (const auto error = machine.unreadable_replicas.extract(usage::get_store_path(""))) {
      summary.defects.push_back(
          fmt::format("the backup lacks the service records{} ({}). {}, and repeat the backup",
                      name.empty() ? "" : " of host " + name, error.mapped(),
                      machine.host_name.empty() ? "Repair the disk or free some of its space"
                                                : "Give its launcher's TMPDIR room for them"));
    }
    read_errors.merge(machine.unreadable_replicas);
  }
  if (const auto problem = find_lost_majority(backup_directory, read_errors, {}))
    throw std::runtime_error(*problem + "; repair the disk, or `replace` or `move` the replica");
  for (const auto& [path, error] : read_errors) {
    fmt::print(stderr, "warning: omitted {} ({}); the other replicas of its group have its data\n",
               path, error);
  }
  summary.omitted_hosts = cluster.host_errors;
  if (!own_name.empty() && !reaches_hosts) {
    for (const HostSpec& host : read_hosts(backup_directory)) {
      if (host.name != own_name) summary.omitted_hosts[host.name] = "this machine is stopped";
    }
  }
  if (const auto problem = find_lost_majority(backup_directory, {}, summary.omitted_hosts)) {
    summary.defects.push_back(
        *problem + ". It can lack confirmed changes, and needs `recover` after `restore`" +
        (reaches_hosts ? ""
                       : ". Run `backup` on a running machine. If all are stopped, run it on each, "
                         "and restore each from its own backup"));
  } else if (const auto damage = find_damaged_majority(backup_directory)) {
    summary.defects.push_back(
        *damage + ". It can lack confirmed changes, and needs `recover` after `restore`");
  }
  store_manifest(backup_directory, manifest);
  return summary;
}

fs::path create_upgrade_backup(const fs::path& state_directory) {
  constexpr Duration timeout = 60s;
  fs::path path = state_directory / "before-upgrade";
  const fs::path temporary_path = path.string() + ".new";
  fs::remove_all(temporary_path);
  BackupSummary summary = start_backup(temporary_path);
  const MachineSnapshot snapshot = open_local_snapshot(state_directory, timeout, temporary_path);
  for (const auto& [name, error] : snapshot.unreadable_replicas)
    fmt::print(stderr, "warning: {} lacks {} ({})\n", path.string(), name, error);
  store_manifest(temporary_path, store_snapshots({snapshot}, temporary_path, summary));
  // The earlier program can have run again since an interrupted upgrade.
  fs::remove_all(path);
  fs::rename(temporary_path, path);
  runtime::sync_path(state_directory);
  return path;
}

BackupSummary restore_backup(const fs::path& backup_directory, const fs::path& state_directory,
                             const RestoreTarget& target) {
  const Manifest manifest = read_verified_manifest(backup_directory);
  const fs::path state_name = runtime::get_state_path("");
  const fs::path source = find_source(backup_directory, manifest, target);
  const bool has_empty_disks = target.kind != RestoreTarget::Kind::stored_host;
  wire::ServiceState state = runtime::read_state(backup_directory / source / state_name);
  // A program before version 3 would ignore `is_restored`.
  state.set_version(std::max(state.version(), 3U));
  state.set_is_restored(true);
  if (has_empty_disks) runtime::reassign_state(target.host_name.value(), state);
  create_empty_directory("--state", state_directory);
  for (const char* name : {"data", "logs"}) fs::create_directory(state_directory / name);
  fs::create_directory(history::get_segments_path(state_directory));
  BackupSummary summary{manifest.time};
  for (const auto& [stored_name, digest] : manifest.digests) {
    const fs::path name = fs::path(stored_name).lexically_relative(source);
    const bool belongs_to_host = name.parent_path().has_parent_path();
    if (name == state_name || leaves_directory(name) || *name.begin() == "hosts" ||
        (has_empty_disks && belongs_to_host))
      continue;
    store_file(state_directory, name, std::bind_front(read_chunks, backup_directory / stored_name),
               summary);
  }
  // `up` resumes no directory without this file.
  store_file(
      state_directory, state_name,
      [&](const ChunkHandler& handle_chunk) { handle_chunk(state.SerializeAsString()); }, summary);
  return summary;
}

}  // namespace skylease::operations
