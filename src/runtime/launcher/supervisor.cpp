#include "runtime/launcher/supervisor.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <asio/post.hpp>
#include <map>
#include <thread>

#include "core/errors.hpp"
#include "customer/registry_members.hpp"
#include "deployment/nodes.hpp"
#include "runtime/directories/replica_locks.hpp"
#include "runtime/launcher/control_channel.hpp"
#include "runtime/launcher/progress_printer.hpp"
#include "runtime/node/supervised_arguments.hpp"
#include "runtime/system/child_process.hpp"

namespace skylease::runtime {
namespace {

constexpr Duration stop_timeout = 60s;
/// A replica needs no orderly stop to keep its log. With `replica_exit_timeout` and
/// `backlog_timeout`, this is well below the default timeout of `down`.
constexpr Duration replica_stop_timeout = 15s;
constexpr Duration replica_exit_timeout = 2s;
constexpr Duration backlog_timeout = 2s;
constexpr Duration exit_poll_interval = 10ms;
/// Well below the control channel's message limit.
constexpr std::size_t files_chunk_bytes = 32 << 10;

/// An exception must not end the wait for the node's later events.
void deliver_answer(const AnswerHandler& handler, wire::NodeAnswer answer) try {
  handler(std::move(answer));
} catch (const std::exception& error) {
  print_line(fmt::format("cannot handle the answer of a node: {}", error.what()));
}

}  // namespace

struct Supervisor::Process {
  Process(asio::io_context& io, NodeAddress address, FileDescriptor socket)
      : node(address), channel(std::move(socket)), watcher(io, channel.get_descriptor()) {}

  NodeAddress node;
  std::optional<pid_t> pid;  ///< Absent while the node has a backlog. Commands wait in `channel`.
  std::vector<std::string> arguments;
  FileDescriptor node_socket;  ///< The node's end of `channel`, until it has a `pid`.
  ControlChannel channel;
  DescriptorWatcher watcher;
  std::map<std::uint64_t, AnswerHandler> answer_handlers;  ///< By `query_id`.
  std::uint64_t last_query_id = 0;
  bool is_loaded = false;
  bool is_started = false;
  bool is_paused = false;
  bool is_killed = false;
  bool is_stopping = false;
};

Supervisor::Supervisor(asio::io_context& io, const Network& network, ClusterDirectory directory,
                       SocketMap sockets, std::size_t cpu_group_size)
    : io_(io),
      network_(network),
      directory_(std::move(directory)),
      sockets_(std::move(sockets)),
      cpu_placement_(place_nodes(network, list_nodes(), list_allowed_cpus(), cpu_group_size)),
      child_exit_signal_(io, SIGCHLD) {
  watch_child_exits();
}

Supervisor::~Supervisor() {
  for (const auto& [pid, node] : nodes_by_pid_) ::kill(pid, SIGKILL);
  const auto deadline = std::chrono::steady_clock::now() + replica_exit_timeout;
  for (const auto& [pid, node] : nodes_by_pid_) {
    const int flags = is_replica(node.role) ? WNOHANG : 0;
    while (TEMP_FAILURE_RETRY(::waitpid(pid, nullptr, flags)) == 0 &&
           std::chrono::steady_clock::now() < deadline)
      std::this_thread::sleep_for(exit_poll_interval);
  }
  const std::lock_guard lock(task_owner_->mutex);
  task_owner_->is_destroyed = true;
}

std::vector<NodeAddress> Supervisor::list_nodes() const {
  std::vector<NodeAddress> nodes;
  for (const auto& [node, socket] : sockets_) nodes.push_back(node);
  return nodes;
}

bool Supervisor::has_process(NodeAddress node) const {
  const auto found = processes_.find(node);
  return found != processes_.end() && !found->second->is_killed;
}

bool Supervisor::is_running(NodeAddress node) const {
  return has_process(node) && !processes_.at(node)->is_paused;
}

bool Supervisor::are_only_replicas_loading() const {
  return std::ranges::all_of(processes_, [](const auto& entry) {
    return entry.second->is_loaded || is_replica(entry.first.role);
  });
}

void Supervisor::clear_failures() {
  failures_.clear();
  failed_nodes_.clear();
}

void Supervisor::spawn_node(NodeAddress node, bool first_start) {
  kill_node(node);
  move_killed_process_to_backlog(node);
  try {
    create_process(node, first_start);
  } catch (const std::exception& error) {
    kill_node(node);
    return report_failure(node, fmt::format("could not be started: {}", error.what()));
  }
  advance_backlog(node);
}

void Supervisor::create_process(NodeAddress node, bool first_start) {
  auto [launcher_end, node_end] = ControlChannel::create_socket_pair();
  auto process = std::make_unique<Process>(io_, node, std::move(launcher_end));
  process->node_socket = std::move(node_end);
  process->arguments = format_supervised_arguments(
      {.output_directory = std::filesystem::absolute(directory_.get_root()),
       .address = node,
       .first_start = first_start,
       .receives_files = has_file_source()});
  ++loading_count_;
  watch_events(*(processes_[node] = std::move(process)));
  send_files(node);
}

void Supervisor::fork_process(Process& process) try {
  const NodeAddress node = process.node;
  // The node opens its log itself, because that can wait for the disk.
  const FileDescriptor null_device = open_file("/dev/null", O_RDWR);
  std::array<int, 6> descriptors{null_device.get(), null_device.get(), STDERR_FILENO};
  descriptors[inherited_socket_descriptor] = sockets_.at(node).get();
  descriptors[inherited_channel_descriptor] = process.node_socket.get();
  descriptors[inherited_clock_descriptor] = clock_correction_->get_descriptor();

  // These roles access large heaps at random, so transparent huge pages save many TLB misses.
  std::vector<std::string> variables;
  if (node.role == Role::controller || node.role == Role::terminal_host) {
    variables.emplace_back("GLIBC_TUNABLES=glibc.malloc.hugetlb=1");
  }
  // It frees hundreds of small messages at once. By default, glibc caches only 7 of each size.
  if (node.role == Role::registry)
    variables.emplace_back("GLIBC_TUNABLES=glibc.malloc.tcache_count=4096");
  const pid_t pid = spawn_child(programs_.get_program(node.role), std::move(process.arguments),
                                descriptors, std::move(variables));
  process.pid = pid;
  process.node_socket = {};
  nodes_by_pid_[pid] = node;
  // All minimums of a large network wait for this process, which needs several CPUs in a burst.
  if (node.role == Role::registry && customer::get_registry_timeout_extension(network_) > 0ms) {
    constexpr int registry_niceness = -15;
    // Fails without the privilege.
    ::setpriority(PRIO_PROCESS, pid, registry_niceness);
  } else if (const auto cpus = cpu_placement_.find(node); cpus != cpu_placement_.end()) {
    // If this fails, the node still runs, on all allowed CPUs.
    ::sched_setaffinity(pid, sizeof cpus->second, &cpus->second);
  }
  if (process.is_paused) ::kill(pid, SIGSTOP);
} catch (const std::exception& error) {
  report_failure(process.node, fmt::format("could not be started: {}", error.what()));
  kill_node(process.node);
}

void Supervisor::submit_disk_task(NodeAddress node, std::function<void()> task) {
  move_killed_process_to_backlog(node);
  backlogs_[node].tasks.push_back(std::move(task));
  advance_backlog(node);
}

void Supervisor::move_killed_process_to_backlog(NodeAddress node) {
  if (const Process* const process = find_process(node); process && process->is_killed)
    backlogs_[node].killed_process = std::move(processes_.extract(node).mapped());
}

void Supervisor::advance_backlog(NodeAddress node) {
  Backlog& backlog = backlogs_[node];
  if (backlog.killed_process || backlog.is_task_running) return;
  if (!backlog.tasks.empty()) {
    start_disk_task(node, backlog.tasks.front());
    backlog.is_task_running = true;
    return backlog.tasks.pop_front();
  }
  backlogs_.erase(node);
  if (Process* const process = find_process(node); process && !process->pid) fork_process(*process);
}

void Supervisor::start_disk_task(NodeAddress node, std::function<void()> task) {
  const Process* const process = find_process(node);
  // A task beside a running process only reads its files.
  const bool needs_lock = !process || !process->pid;
  std::thread([this, node, needs_lock, task = std::move(task), directory = directory_,
               owner = task_owner_] {
    std::optional<std::string> failure;
    try {
      const FileDescriptor replica_lock =
          needs_lock ? lock_replica(directory, node) : FileDescriptor();
      if (const std::lock_guard lock(owner->mutex); owner->is_destroyed) return;
      task();
    } catch (const std::exception& error) {
      failure = error.what();
    }
    if (const std::lock_guard lock(owner->mutex); !owner->is_destroyed)
      asio::post(io_, [this, node, failure] { finish_disk_task(node, failure); });
  }).detach();
}

void Supervisor::finish_disk_task(NodeAddress node, const std::optional<std::string>& failure) {
  backlogs_.at(node).is_task_running = false;
  disk_errors_.erase(node);
  if (failure) {
    print_line(disk_errors_[node] = fmt::format("cannot change the disk of {}: {}",
                                                get_node_name(network_, node), *failure));
  }
  advance_backlog(node);
}

void Supervisor::send_files(NodeAddress node) {
  if (!file_source_) return;
  const std::string bytes = file_source_(node).SerializeAsString();
  for (std::size_t offset = 0; offset < bytes.size(); offset += files_chunk_bytes) {
    wire::LauncherCommand command;
    command.mutable_files_chunk()->set_data(bytes.substr(offset, files_chunk_bytes));
    command.mutable_files_chunk()->set_is_last(offset + files_chunk_bytes >= bytes.size());
    send_command(node, command);
  }
}

void Supervisor::kill_node(NodeAddress node) {
  Process* const process = find_process(node);
  if (!process) return;
  if (!process->pid) return finish_process(std::move(processes_.extract(node).mapped()));
  process->is_killed = true;
  ::kill(*process->pid, SIGKILL);
}

void Supervisor::set_paused(NodeAddress node, bool is_paused) {
  if (Process* const process = find_process(node)) {
    process->is_paused = is_paused;
    if (process->pid) ::kill(*process->pid, is_paused ? SIGSTOP : SIGCONT);
  }
}

void Supervisor::send_command(NodeAddress node, const wire::LauncherCommand& command) {
  if (Process* const process = find_process(node)) {
    if (command.reload_network() || command.reload_keys()) send_files(node);
    process->is_started |= command.has_start();
    process->channel.send_message(command);
    if (process->channel.get_unsent_count() == 1) watch_unsent_commands(*process);
  }
}

void Supervisor::query_node(NodeAddress node, const wire::NodeQuery& query, AnswerHandler handler) {
  if (answer_annotator_ && query.ByteSizeLong() == 0) {
    handler = [this, node, next = std::move(handler)](wire::NodeAnswer&& answer) {
      answer_annotator_(node, answer);
      next(std::move(answer));
    };
  }
  Process* const process = find_process(node);
  // Another host can ask at any time, but a node takes its first command for `start`.
  if (!process || !process->is_started || process->is_paused) return handler({});
  wire::LauncherCommand command;
  command.set_query_id(++process->last_query_id);
  process->answer_handlers[command.query_id()] = std::move(handler);
  *command.mutable_query() = query;
  send_command(node, command);
}

void Supervisor::stop_nodes() {
  // Terminals would record the end of any other node as an outage.
  stop_matching_nodes([](NodeAddress node) { return node.role == Role::terminal_host; });
  stop_matching_nodes([](NodeAddress) { return true; });
  run_until(io_, backlog_timeout, [this] { return backlogs_.empty(); });
}

void Supervisor::remove_node(NodeAddress node) {
  if (Process* const process = find_process(node)) request_stop(*process);
  sockets_.erase(node);
}

void Supervisor::request_stop(Process& process) {
  process.is_stopping = true;
  if (!process.pid || process.is_paused || !process.is_loaded) {
    kill_node(process.node);
  } else {
    ::kill(*process.pid, SIGTERM);
    ::kill(*process.pid, SIGCONT);  // Another program can have stopped it.
  }
}

void Supervisor::stop_matching_nodes(const std::function<bool(NodeAddress)>& matches) {
  std::vector<NodeAddress> nodes;
  for (const auto& [node, process] : processes_) {
    if (matches(node)) nodes.push_back(node);
  }
  for (const NodeAddress node : nodes) request_stop(*processes_.at(node));
  // The replicas' timeout starts when the other nodes no longer compete for the CPUs.
  const auto first_replica = std::ranges::partition(nodes, [](NodeAddress node) {
                               return !is_replica(node.role);
                             }).begin();
  wait_for_stops({nodes.begin(), first_replica}, stop_timeout);
  wait_for_stops({first_replica, nodes.end()}, replica_stop_timeout);
}

void Supervisor::wait_for_stops(std::vector<NodeAddress> nodes, Duration timeout) {
  run_until(io_, timeout, [&] {
    while (!nodes.empty() && !processes_.contains(nodes.back())) nodes.pop_back();
    return nodes.empty();
  });
  for (const NodeAddress node : nodes) {
    if (!processes_.contains(node)) continue;
    report_failure(node, fmt::format("did not stop within {} s", to_seconds(timeout)));
    kill_node(node);
  }
}

PerRole<Duration> Supervisor::read_cpu_times() const {
  PerRole<Duration> cpu_times = exited_cpu_times_;
  for (const auto& [pid, node] : nodes_by_pid_) {
    cpu_times[to_index(node.role)] += read_cpu_time(pid);
  }
  return cpu_times;
}

std::vector<pid_t> Supervisor::list_process_ids() const {
  std::vector<pid_t> pids;
  pids.reserve(nodes_by_pid_.size());
  for (const auto& [pid, node] : nodes_by_pid_) pids.push_back(pid);
  return pids;
}

std::optional<NodeAddress> Supervisor::find_node(pid_t pid) const {
  const auto found = nodes_by_pid_.find(pid);
  return found == nodes_by_pid_.end() ? std::nullopt : std::optional(found->second);
}

Supervisor::Process* Supervisor::find_process(NodeAddress node) {
  const auto found = processes_.find(node);
  return found == processes_.end() ? nullptr : found->second.get();
}

void Supervisor::watch_child_exits() {
  child_exit_signal_.async_wait([this](std::error_code error, int /*signal*/) {
    if (error) return;
    while (reap_child()) {
    }
    watch_child_exits();
  });
}

void Supervisor::watch_events(Process& process) {
  process.watcher.wait_until_ready(DescriptorWatcher::WaitType::wait_read, [this, &process] {
    read_events(process);
    if (!process.channel.is_closed()) watch_events(process);
  });
}

void Supervisor::watch_unsent_commands(Process& process) {
  process.watcher.wait_until_ready(DescriptorWatcher::WaitType::wait_write, [this, &process] {
    process.channel.flush_messages();
    if (process.channel.get_unsent_count() > 0) watch_unsent_commands(process);
  });
}

void Supervisor::read_events(Process& process) {
  wire::NodeEvent event;
  while (process.channel.receive_message(event)) {
    if (event.loaded()) {
      process.is_loaded = true;
      --loading_count_;
    } else if (event.has_answer()) {
      if (const auto entry = process.answer_handlers.extract(event.query_id()))
        deliver_answer(entry.mapped(), std::move(*event.mutable_answer()));
    } else if (event.has_held_datagram()) {
      held_datagram_handler_(event.held_datagram());
    } else {
      Metrics& sums = final_metrics_[to_index(process.node.role)];
      sums["node_count"] += 1;
      for (const auto& [name, value] : event.final_metrics().metrics()) sums[name] += value;
    }
  }
}

bool Supervisor::reap_child() {
  int status = 0;
  rusage usage{};
  const pid_t reaped_pid = TEMP_FAILURE_RETRY(::wait4(-1, &status, WNOHANG, &usage));
  const auto entry = nodes_by_pid_.extract(reaped_pid);
  if (entry.empty()) return reaped_pid > 0;

  const NodeAddress node = entry.mapped();
  const auto backlog = backlogs_.find(node);
  const bool is_replaced = backlog != backlogs_.end() && backlog->second.killed_process;
  std::unique_ptr<Process> process = is_replaced ? std::move(backlog->second.killed_process)
                                                 : std::move(processes_.extract(node).mapped());
  exited_cpu_times_[to_index(node.role)] +=
      to_duration(usage.ru_utime) + to_duration(usage.ru_stime);

  const bool was_killed = process->is_killed && WIFSIGNALED(status) && WTERMSIG(status) == SIGKILL;
  const bool was_stopped = process->is_stopping && status == 0;
  finish_process(std::move(process));
  if (!was_killed && !was_stopped) report_failure(node, describe_wait_status(status));
  if (is_replaced) advance_backlog(node);
  return true;
}

void Supervisor::finish_process(std::unique_ptr<Process> process) {
  read_events(*process);
  for (const auto& [query_id, handler] : process->answer_handlers) deliver_answer(handler, {});
  if (!process->is_loaded) --loading_count_;
}

void Supervisor::report_failure(NodeAddress node, std::string_view description) {
  failed_nodes_.push_back(node);
  failures_.push_back(fmt::format("{} {}; see {}", get_node_name(network_, node), description,
                                  directory_.get_log_path(node).string()));
}

}  // namespace skylease::runtime
