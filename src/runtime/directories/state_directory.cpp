#include "runtime/directories/state_directory.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <charconv>

#include "core/errors.hpp"
#include "deployment/deployment.hpp"
#include "deployment/nodes.hpp"
#include "history/file_io.hpp"
#include "runtime/directories/first_start.hpp"
#include "runtime/directories/replica_locks.hpp"
#include "runtime/launcher/progress_printer.hpp"
#include "runtime/network/keys.hpp"
#include "runtime/node_key.hpp"
#include "runtime/service/element_catalog.hpp"
#include "runtime/service/scenario_edits.hpp"
#include "scenario/fault_arguments.hpp"
#include "scenario/utc_time.hpp"
#include "specification/parts.hpp"

namespace skylease::runtime {
namespace {

namespace fs = std::filesystem;

constexpr const char* state_name = "state.bin";
constexpr const char* token_key_name = "token.key";
/// An empty file with this prefix names a second in which the launcher ran with a full disk.
constexpr std::string_view time_marker_prefix = "ran-at-";
constexpr Duration drain_write_timeout = 2s;
constexpr Duration event_poll_interval = 5ms;

fs::path get_lock_path(const fs::path& root) { return root / "launcher.lock"; }

/// The file is empty, so a disk without free blocks can store it.
fs::path get_first_start_marker_path(const fs::path& root, const HostOptions& host) {
  return root / ("first-start-" +
                 compute_digest(fmt::format("{} {}", host.name, format_utc_time(host.start_time))));
}

/// Returns the markers by their time.
std::map<Time, fs::path> list_time_markers(const fs::path& root) {
  std::map<Time, fs::path> markers;
  std::error_code ignored;  // The state file has an earlier time.
  for (fs::directory_iterator entry(root, ignored), end; entry != end; entry.increment(ignored)) {
    const std::string name = entry->path().filename();
    if (std::uint32_t time_s = 0;
        name.starts_with(time_marker_prefix) &&
        std::from_chars(name.data() + time_marker_prefix.size(), name.data() + name.size(), time_s)
                .ec == std::errc())
      markers[std::chrono::seconds(time_s)] = entry->path();
  }
  return markers;
}

/// Unlike a modification time, a name is the same in a copy of the directory.
void replace_time_marker(const fs::path& root, Time time) {
  const std::map<Time, fs::path> markers = list_time_markers(root);
  const fs::path path = root / fmt::format("{}{}", time_marker_prefix, time / 1s);
  std::error_code ignored;  // The lock file has the time too.
  for (const auto& [marker_time, marker] : markers) fs::rename(marker, path, ignored);
  if (markers.empty()) ::mknod(path.c_str(), S_IFREG | 0600, 0);
}

}  // namespace

bool is_launcher_running(const fs::path& root) { return is_file_locked(get_lock_path(root)); }

FileDescriptor lock_state_directory(const fs::path& root) {
  std::error_code error;
  if (fs::exists(root / backup_manifest_name, error)) {
    throw InputError(fmt::format("--state {} is a backup; use `skylease restore`", root.string()));
  }
  if (fs::create_directories(root, error); error) {
    throw InputError(fmt::format("--state {}: {}", root.string(), error.message()));
  }
  FileDescriptor lock = try_lock_file(get_lock_path(root));
  if (lock.get() < 0) {
    throw InputError(fmt::format("--state {}: the cluster is already running", root.string()));
  }
  return lock;
}

fs::path get_state_path(const fs::path& root) {
  return ClusterDirectory(root).get_cluster_path() / state_name;
}

wire::ServiceState read_state(const fs::path& path) {
  wire::ServiceState state;
  if (!state.ParseFromString(history::read_file(path)) || state.version() < 1 ||
      state.version() > state_version || !state.has_start_time_us()) {
    throw InputError(
        fmt::format("{}: not a state file of version 1 to {}", path.string(), state_version));
  }
  return state;
}

void reassign_state(const std::string& host_name, wire::ServiceState& state) {
  // It gets no upgrade, because the registry can exist, and its replicas have then lost their logs.
  state.set_version(state_version);
  state.set_host_name(host_name);
  state.clear_drained_node_keys();
  state.clear_is_restored();
  state.clear_min_term();
  // That time is of another machine, and would count as the start of this one's downtime.
  state.clear_last_time_us();
}

Term get_term_bound(Time now) { return (now + startup_duration + 1s).count(); }

StateDirectory::StateDirectory(const fs::path& root, const fs::path& scenario_path,
                               const std::optional<HostOptions>& host)
    : directory_(root) {
  const fs::path state_path = get_state_path(root);
  std::error_code error;
  if (scenario_path.empty() && !fs::exists(state_path, error)) {
    throw InputError(fmt::format("--state {} holds no cluster; a first start needs a scenario file",
                                 root.string()));
  }
  lock_ = lock_state_directory(root);
  if (host) first_start_marker_path_ = get_first_start_marker_path(root, *host);
  if (fs::exists(state_path)) {
    state_ = read_state(state_path);
    remove_first_start_marker();
    lock_identity();
    if (is_restored()) {
      const Time now = std::chrono::floor<Duration>(opening_time_) - get_start_time();
      state_.set_min_term(get_term_bound(std::max(now, Time::zero())));
    }
    try {
      if (!scenario_path.empty()) check_scenario_file(scenario_path);
    } catch (const InputError&) {
      if (!host || host->name != state_.host_name() || host->start_time != get_start_time()) throw;
      has_scenario_difference_ = true;
    }
    directory_.remove_temporary_files();
    for (const char* name : {"data", "logs", "segments"}) fs::create_directory(root / name);
    directory_.create_temporary_directories();
  } else {
    if (host && is_first_start(host)) {
      open_file(first_start_marker_path_, O_RDONLY | O_CREAT);
      sync_path(root);
    }
    Scenario scenario = load_scenario(scenario_path, find_start_time(host));
    reject_cpu_faults(scenario);
    record_input_digests(scenario_path);
    print_input_notices(scenario);
    scenario.run.duration = unlimited_duration;
    const std::string text = serialize_scenario(scenario);
    state_.set_scenario_digest(compute_digest(text));
    for (const std::string& key : list_changed_tunables(scenario.tunables))
      state_.add_changed_tunables(key);
    if (scenario.radio.frequency_plan != RadioSpec{}.frequency_plan)
      state_.add_changed_tunables(frequency_plan_key);
    create_state_layout(directory_, text);
    create_element_catalog(directory_, scenario_path);
  }
  open_file(root / operation_lock_name, O_RDONLY | O_CREAT);
  create_replica_locks(directory_);
  writer_.emplace(directory_.get_cluster_path());
}

/// Unchanged bytes are accepted without loading them, because a new program can read them
/// differently.
void StateDirectory::check_scenario_file(const fs::path& path) {
  const std::string root = directory_.get_root();
  try {
    if (const std::string name = read_scenario().name; name != path.stem()) {
      throw InputError(
          fmt::format("--state {} holds scenario {}, not {}", root, name, path.stem().string()));
    }
    try {
      if (compute_input_digest(path) != state_.input_digest()) reject_edits(path);
    } catch (const InputError& error) {
      // Without these digests, an edit cannot be distinguished from a change of the program.
      if (!state_.part_digests().empty()) throw;
      fmt::print(stderr, "warning: resuming the scenario that an earlier version stored: {}\n",
                 error.what());
    }
    record_input_digests(path);
  } catch (const InputError& error) {
    throw InputError(fmt::format("{}\n`skylease up --state {}` resumes the stored scenario",
                                 error.what(), root));
  }
}

void StateDirectory::record_input_digests(const fs::path& path) {
  state_.set_input_digest(compute_input_digest(path));
  for (const auto& [part, digest] : compute_part_digests(path))
    (*state_.mutable_part_digests())[part] = digest;
}

void StateDirectory::reject_edits(const fs::path& path) const {
  const auto& keys = state_.changed_tunables();
  const Scenario stored = read_scenario();
  std::set<std::string> unchanged_parts;
  for (const auto& [part, digest] : compute_part_digests(path)) {
    if (state_.part_digests().contains(part) && state_.part_digests().at(part) == digest)
      unchanged_parts.insert(part);
  }
  std::optional<std::string> edit =
      find_scenario_edit(path, stored, {keys.begin(), keys.end()}, unchanged_parts);
  if (!edit && !unchanged_parts.contains("satellites"))
    edit = find_catalog_edit(directory_, path, stored);
  if (edit) {
    throw InputError(
        fmt::format("{} or its input files differ from the scenario in --state {}: {}\n"
                    "`skylease apply` changes satellites, cells and gateways; other changes need a "
                    "new state directory",
                    path.string(), directory_.get_root().string(), *edit));
  }
}

Scenario StateDirectory::read_scenario() const {
  Scenario scenario = deserialize_scenario(directory_.read_serialized_scenario());
  specification::assign_initial_versions(scenario);
  return scenario;
}

void StateDirectory::store_scenario(const Scenario& scenario) const {
  DiskWriter writer(directory_.get_root());
  writer.submit_write({.operation = DiskWrite::Operation::replace,
                       .file_name = directory_.get_scenario_path().filename(),
                       .data = serialize_scenario(scenario)});
  writer.wait_until_idle();
}

/// Two copies of one cluster would grant the same units. The lock is the name of an abstract
/// socket, because the copies share no directory.
void StateDirectory::lock_identity() {
  const std::string name =
      "skylease-" + compute_digest(fmt::format("{} {} {}", state_.scenario_digest(),
                                               state_.start_time_us(), state_.host_name()));
  sockaddr_un address{AF_UNIX};
  name.copy(&address.sun_path[1], name.size());
  identity_lock_ =
      FileDescriptor(check_system_call(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0), "socket"));
  const int result =
      ::bind(identity_lock_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address);
  if (result < 0 && errno == EADDRINUSE) {
    throw InputError(fmt::format(
        "--state {}: a copy of this cluster is running from another directory; stop it first",
        directory_.get_root().string()));
  }
  check_system_call(result, "bind");
}

Key StateDirectory::load_or_store_token_key(const Key& new_key) const {
  const fs::path path = directory_.get_cluster_path() / token_key_name;
  if (!fs::exists(path)) store_token_key(new_key);
  return parse_key(history::read_file(path), path.string());
}

void StateDirectory::store_token_key(const Key& key) const {
  store_private_file(directory_.get_cluster_path() / token_key_name,
                     std::string(key.begin(), key.end()));
}

bool StateDirectory::is_first_start(const std::optional<HostOptions>& host) const {
  return !has_started() && (!host || opening_time_ < host->start_time);
}

bool StateDirectory::has_incomplete_first_start() const {
  return !has_started() && fs::exists(first_start_marker_path_);
}

void StateDirectory::remove_first_start_marker() const {
  if (!fs::exists(first_start_marker_path_)) return;
  fs::remove(first_start_marker_path_);
  sync_path(directory_.get_root());
}

void StateDirectory::check_restart(const std::string& host_name, UtcTime start_time) const {
  const std::string root = directory_.get_root();
  if (host_name != state_.host_name()) {
    throw InputError(fmt::format("--state {} was first started with --host '{}', not '{}'", root,
                                 state_.host_name(), host_name));
  }
  if (start_time != get_start_time()) {
    throw InputError(fmt::format("--state {} was first started with --start-time {}", root,
                                 format_utc_time(get_start_time())));
  }
  if (std::chrono::floor<Duration>(opening_time_) - unlimited_duration >= start_time) {
    throw InputError(fmt::format(
        "--state {} was first started at {} and expired at {}; start in a new state directory",
        root, format_utc_time(start_time), format_utc_time(start_time + unlimited_duration)));
  }
  const UtcTime last_instant = start_time + Time(state_.last_time_us());
  if (state_.last_time_us() > 0 && std::chrono::system_clock::now() < last_instant - 1s) {
    throw InputError(
        fmt::format("--state {} last ran at {}, which is later than the wall clock; grant versions "
                    "would decrease. Correct the clock",
                    root, format_utc_time(last_instant)));
  }
}

void StateDirectory::complete_upgrade(std::span<const NodeAddress> local_nodes) {
  // No node has started since the last attempt, so no log has an entry yet.
  for (const NodeAddress node : local_nodes) {
    if (node.role == Role::registry && state_.version() < first_registry_state_version)
      create_empty_log(directory_.get_data_path(node));
  }
  state_.set_version(state_version);
  write_state();
  wait_until_synced();
  fs::remove_all(directory_.get_cluster_path() / "api");  // The identifiers that version 4 issued.
}

void StateDirectory::record_start(const std::string& host_name, UtcTime start_time) {
  state_.set_version(state_version);
  state_.set_host_name(host_name);
  state_.set_start_time_us(start_time.time_since_epoch().count());
  lock_identity();
  sync_path(directory_.get_root() / "data");
  write_state();
  wait_until_synced();
  remove_first_start_marker();
}

NodeSet StateDirectory::get_drained_nodes() const {
  NodeSet nodes;
  for (const std::uint32_t key : state_.drained_node_keys()) {
    if (const std::optional<NodeAddress> node = parse_node_key(key)) nodes.insert(*node);
  }
  return nodes;
}

void StateDirectory::forget_drains(const NodeSet& nodes) {
  const NodeSet drained = get_drained_nodes();
  state_.clear_drained_node_keys();
  for (const NodeAddress node : drained) {
    if (!nodes.contains(node)) state_.add_drained_node_keys(to_filter_key(node));
  }
}

void StateDirectory::record_drains(const NodeSet& nodes, bool is_drained,
                                   const std::function<void()>& poll_events) {
  forget_drains(nodes);
  for (const NodeAddress node : is_drained ? nodes : NodeSet())
    state_.add_drained_node_keys(to_filter_key(node));
  write_state();
  const auto deadline = std::chrono::steady_clock::now() + drain_write_timeout;
  while (true) {
    try {
      return writer_->wait_until_idle(event_poll_interval);
    } catch (const std::system_error& error) {
      // A machine with a full or hung disk must still be drained. `record_time` repeats the write.
      if (error.code() != std::errc::timed_out || std::chrono::steady_clock::now() >= deadline)
        return print_line(fmt::format("warning: the drains are not stored yet: {}", error.what()));
    }
    poll_events();
  }
}

void StateDirectory::record_time(Time time) {
  state_.set_last_time_us(time.count());
  const std::vector<WriteResult> results = writer_->take_results();  // The writer logs failures.
  // A modification time needs no free space, and a disk that has just failed a write does not hang.
  if (!std::ranges::all_of(results, &WriteResult::succeeded)) {
    const std::array<timespec, 2> times{{{0, UTIME_OMIT}, {time / 1s, 0}}};
    ::futimens(lock_.get(), times.data());
    replace_time_marker(directory_.get_root(), time);
  }
  if (writer_->is_idle()) write_state();
}

Time StateDirectory::read_last_running_time(Time now) const {
  struct stat status {};
  check_system_call(::fstat(lock_.get(), &status), "fstat");
  // `record_time` stores cluster time. Creating or copying the file stores Unix time instead.
  const std::chrono::seconds stored_time(status.st_mtim.tv_sec);
  Time time = stored_time > now ? get_last_time() : std::max<Time>(get_last_time(), stored_time);
  for (const auto& [marker_time, marker] : list_time_markers(directory_.get_root())) {
    if (marker_time <= now) time = std::max(time, marker_time);
  }
  return time;
}

void StateDirectory::write_state() {
  writer_->submit_write({.operation = DiskWrite::Operation::replace,
                         .file_name = state_name,
                         .data = state_.SerializeAsString()});
}

}  // namespace skylease::runtime
