#include "runtime/node/node_process.hpp"

#include <malloc.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>
#include <sys/stat.h>

#include <csignal>
#include <thread>

#include "core/errors.hpp"
#include "history/segments.hpp"
#include "runtime/directories/cluster_directory.hpp"
#include "runtime/directories/replica_locks.hpp"
#include "runtime/node/background_logging.hpp"
#include "runtime/node/heap_reserve.hpp"
#include "runtime/node/node_file_reader.hpp"
#include "runtime/node/node_loop.hpp"
#include "runtime/node_key.hpp"
#include "runtime/system/daemon.hpp"
#include "runtime/system/output_lock.hpp"
#include "runtime/system/time_slice.hpp"

namespace skylease::runtime {
namespace {

/// A terminal host with 50,000 users records this much in several minutes.
constexpr std::size_t max_output_backlog_bytes = std::size_t{64} << 20;
constexpr Duration port_release_timeout = 10s;
constexpr Duration bind_retry_interval = 20ms;
/// Shorter than the kernel's default with four or more CPUs, so that a host applies the maps that
/// have arrived before the access nodes on its machine send more.
constexpr Duration host_time_slice = 700us;

/// Must precede the creation of threads, which inherit the signal mask.
FileDescriptor create_signal_descriptor() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal : {SIGINT, SIGTERM, SIGCONT}) sigaddset(&signals, signal);
  check_system_call(::sigprocmask(SIG_BLOCK, &signals, nullptr), "sigprocmask");
  return FileDescriptor(
      check_system_call(::signalfd(-1, &signals, SFD_NONBLOCK | SFD_CLOEXEC), "signalfd"));
}

FileDescriptor open_node_socket(const NodeProcessOptions& options,
                                const wire::ClusterConfig& config) {
  if (options.supervised) {
    // The launcher has no socket for a replica whose previous process still had the port.
    FileDescriptor inherited(inherited_socket_descriptor);
    struct stat status {};
    check_system_call(::fstat(inherited.get(), &status), "fstat");
    if (S_ISSOCK(status.st_mode)) return inherited;
  }
  const std::optional<Endpoint> endpoint = find_endpoint(config, options.address);
  if (!endpoint) {
    throw InputError(fmt::format("--index {}: the cluster in {} has no {}", options.address.index,
                                 options.output_directory.string(),
                                 get_file_stem(options.address)));
  }
  // The kernel can release the previous process's lock before its port.
  const auto deadline = std::chrono::steady_clock::now() + port_release_timeout;
  while (true) {
    try {
      return bind_udp_socket(*endpoint);
    } catch (const InputError&) {
      if (!options.supervised || std::chrono::steady_clock::now() >= deadline) throw;
    }
    std::this_thread::sleep_for(bind_retry_interval);
  }
}

wire::LauncherCommand wait_for_command(ControlChannel& launcher) {
  wire::LauncherCommand command;
  for (pollfd input{launcher.get_descriptor(), POLLIN}; !launcher.receive_message(command);) {
    if (launcher.is_closed()) throw std::runtime_error("the launcher exited before the start");
    ::poll(&input, 1, -1);
  }
  return command;
}

wire::NodeStart wait_for_start(ControlChannel& launcher) {
  wire::NodeEvent event;
  event.set_loaded(true);
  launcher.send_message(event);
  return wait_for_command(launcher).start();
}

RunClock make_clock(const NodeProcessOptions& options, const wire::NodeStart& start) {
  if (options.supervised) {
    return RunClock(RunClock::Instant(Duration(start.monotonic_origin_us())),
                    start.has_clock_correction() ? std::make_shared<ClockCorrection>(
                                                       FileDescriptor(inherited_clock_descriptor))
                                                 : nullptr);
  }
  return options.start_time ? RunClock::from_start_time(*options.start_time)
                            : RunClock::from_current_time(Time::zero());
}

/// The launcher keeps the socket open while its node is dead, to reserve the port.
void discard_datagrams(UdpSocket& socket) {
  constexpr int max_batch_count = 4096;
  for (int index = 0; index < max_batch_count && !socket.receive_batch().empty(); ++index) {
  }
}

std::size_t get_reserve_bytes(const Network& network, NodeAddress address) {
  if (address.role != Role::controller) return 0;
  const RegionId region = network.controllers.at(address.index).region;
  return get_replica_reserve_bytes(network.get_region(region).subscriber_count);
}

/// No node sends a datagram per nanosecond, so this exceeds the numbers of earlier incarnations.
std::uint64_t get_first_sequence() {
  return std::chrono::system_clock::now().time_since_epoch() / 1ns;
}

}  // namespace

void run_node_process(const NodeProcessOptions& options, RoleAdapter& adapter) {
  const NodeAddress address = options.address;
  const FileDescriptor signals = create_signal_descriptor();
  ::prctl(PR_SET_NAME,
          fmt::format("skylease-{}", node_command_names[to_index(address.role)]).c_str());

  const ClusterDirectory directory(options.output_directory);
  const FileDescriptor replica_lock = lock_replica(directory, address);
  TaskThread output_thread(max_output_backlog_bytes);
  if (options.supervised) {
    const auto open_log = [path = directory.get_log_path(address)] {
      redirect_output_to_log(path);
    };
    output_thread.wait_for_task(output_thread.submit_task(0, open_log), file_creation_timeout);
  }
  const BackgroundLogging logging(output_thread);

  std::unique_ptr<ControlChannel> launcher;
  if (options.supervised)
    launcher = std::make_unique<ControlChannel>(FileDescriptor(inherited_channel_descriptor));
  NodeFileReader files(directory, address);
  while (launcher && options.receives_files && !files.has_copy())
    files.add_chunk(wait_for_command(*launcher).files_chunk());
  wire::ClusterConfig config = files.read_config();
  UdpSocket socket(open_node_socket(options, config));
  // The peers of a node that runs alone can be other programs, which need not accept bundles.
  if (options.supervised) socket.enable_local_bundles();
  wire::Credential credential = files.read_credential();
  const FileDescriptor lock = lock_output_directory(directory.get_root(), LockMode::shared);
  Network network = files.read_network();
  files.discard_copy();

  NodeOptions node_options{address, get_tunables(config), config.policy(), options.first_start};
  node_options.run_end = Time(config.run_end_us());
  if (holds_token_key(address.role)) {
    node_options.token_key =
        parse_key(credential.token_key(), "the token_key that the launcher wrote");
  }
  const std::unique_ptr<DiskWriter> disk = adapter.load_files(directory, config, node_options);
  HistoryRecorder history(output_thread, address.role, directory.find_unused_history_path(address));

  wire::NodeStart start;
  if (launcher) {
    start = wait_for_start(*launcher);
    if (!options.first_start) discard_datagrams(socket);
    network.start = UtcTime(Duration(start.run_start_us()));
  }
  const RunClock clock = make_clock(options, start);
  const Time min_arrival = options.first_start ? Time::min() : clock.get_time();
  Transport transport(network, std::move(socket),
                      {{address, credential, get_first_sequence(), min_arrival},
                       std::move(config),
                       directory.get_capture_path(address),
                       launcher.get()});
  const std::size_t reserve_bytes = get_reserve_bytes(network, address);
  const auto reload_network = [&] {
    // A node that was paused can read a newer file before it reaches a copy in its queue.
    if (Network updated = files.read_network();
        updated.revision >= network.revision &&
        updated.controllers.size() >= network.controllers.size()) {
      adopt_network_update(std::move(updated), network);
    }
    if (reserve_bytes == 0) ::malloc_trim(0);
  };
  const auto reload_peers = [&](Node& node) {
    wire::Credential updated = files.read_credential();
    load_token_keys(updated, node);
    transport.update_peers(files.read_config(), std::move(updated));
    files.discard_copy();
  };
  NodeLoop loop(
      {address.role, adapter, network, clock, transport, history, signals.get(), disk.get(),
       launcher.get(), reload_network, reload_peers,
       std::bind_front(&NodeFileReader::add_chunk, &files), reserve_bytes > 0,
       address.role == Role::terminal_host && history::is_state_directory(directory.get_root())},
      start.conditions());
  const std::unique_ptr<Node> node = adapter.start_node(network, std::move(node_options), loop);
  load_token_keys(std::exchange(credential, {}), *node);
  // Returns the memory that parsing used, which would otherwise stay resident in every process.
  ::malloc_trim(0);
  // By default, glibc raises this threshold to the size of a log snapshot and keeps its buffers.
  if (address.role == Role::terminal_host && address.index >= network.get_first_customer_host()) {
    ::mallopt(M_MMAP_THRESHOLD, 1 << 20);
    ::mallopt(M_TRIM_THRESHOLD, 4 << 20);
  }
  const std::jthread heap_reserver = reserve_heap(reserve_bytes);
  if (address.role == Role::terminal_host) request_time_slice(host_time_slice);
  spdlog::info("{} started at {:.3f} s, first_start={}", get_node_name(network, address),
               to_seconds(clock.get_time()), options.first_start);
  loop.run_node(*node);
}

}  // namespace skylease::runtime
