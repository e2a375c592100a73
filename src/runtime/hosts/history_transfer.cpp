#include "runtime/hosts/history_transfer.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <atomic>
#include <fstream>
#include <future>
#include <list>
#include <thread>

#include "runtime/directories/cluster_directory.hpp"
#include "runtime/directories/record_framing.hpp"
#include "runtime/hosts/frame_cipher.hpp"
#include "runtime/hosts/host_calls.hpp"
#include "runtime/launcher.pb.h"

namespace skylease::runtime {
namespace {

namespace fs = std::filesystem;
using asio::ip::tcp;
using Clock = std::chrono::steady_clock;

constexpr std::size_t chunk_bytes = max_frame_bytes / 2;
constexpr std::size_t max_connection_count = 16;
constexpr Duration connect_retry_interval = 250ms;
constexpr Duration accept_interval = 10ms;
/// A sender's greeting follows its connection at once. The connections without one then end faster
/// than they are accepted.
constexpr Duration min_greeting_time = accept_interval * max_connection_count / 2;

/// Encrypted frames on one blocking connection. The functions throw `std::runtime_error`.
class FrameStream {
 public:
  FrameStream(tcp::iostream stream, const TransferOptions& options)
      : stream_(std::move(stream)),
        timeout_(options.timeout),
        cipher_(derive_key(options.run_key, "history transfer, version 2")) {}

  void send_frame(const wire::TransferFrame& frame) {
    std::string bytes;
    append_record(cipher_.seal_frame(frame.SerializeAsString()), bytes);
    stream_.expires_after(timeout_);
    stream_ << bytes << std::flush;
    check_stream();
  }

  wire::TransferFrame receive_frame() {
    stream_.expires_after(timeout_);
    boost::endian::little_uint32_t size = 0;
    stream_.read(reinterpret_cast<char*>(size.data()), sizeof size);
    std::string sealed(size <= max_frame_bytes ? size.value() : 0, '\0');
    stream_.read(sealed.data(), std::ssize(sealed));
    check_stream();
    const std::optional<std::string_view> body = cipher_.open_frame(sealed);
    wire::TransferFrame frame;
    if (!body || !frame.ParseFromArray(body->data(), static_cast<int>(body->size()))) {
      throw std::runtime_error("a frame is not authentic");
    }
    return frame;
  }

 private:
  void check_stream() const {
    if (!stream_) throw std::runtime_error(stream_.error().message());
  }

  tcp::iostream stream_;
  Duration timeout_;
  FrameCipher cipher_;
};

/// Returns all files except the nodes' disks, configuration and keys.
std::vector<fs::path> list_result_files(const ClusterDirectory& directory) {
  std::vector<fs::path> paths;
  for (fs::recursive_directory_iterator entry(directory.get_root()), end; entry != end; ++entry) {
    if (entry->path() == directory.get_cluster_path() ||
        entry->path() == directory.get_data_path({}).parent_path()) {
      entry.disable_recursion_pending();
    } else if (entry->is_regular_file()) {
      paths.push_back(entry->path());
    }
  }
  return paths;
}

void send_files(FrameStream& stream, const fs::path& directory) {
  for (const fs::path& path : list_result_files(ClusterDirectory(directory))) {
    std::ifstream file(path, std::ios::binary);
    wire::TransferFrame frame;
    frame.mutable_chunk()->set_path(path.lexically_relative(directory));
    std::string& data = *frame.mutable_chunk()->mutable_data();
    std::uintmax_t remaining_bytes = fs::file_size(path);
    do {
      data.resize(std::min<std::uintmax_t>(remaining_bytes, chunk_bytes));
      if (!file.read(data.data(), std::ssize(data))) {
        throw std::runtime_error(fmt::format("cannot read {}", path.string()));
      }
      stream.send_frame(frame);
      remaining_bytes -= data.size();
    } while (remaining_bytes > 0);
  }
  stream.send_frame({});
  stream.receive_frame();
}

void store_chunk(const wire::FileChunk& chunk, const fs::path& directory) {
  const fs::path path = fs::path(chunk.path()).lexically_normal();
  if (path.empty() || path.is_absolute() || *path.begin() == "..") {
    throw std::runtime_error(fmt::format("path '{}' leaves the directory", chunk.path()));
  }
  fs::create_directories((directory / path).parent_path());
  write_all(open_file(directory / path, O_WRONLY | O_CREAT | O_APPEND), chunk.data());
}

/// Receives each connection on its own thread.
class Collector {
 public:
  Collector(const TransferOptions& options, const fs::path& directory)
      : options_(options), directory_(directory) {}

  void accept_connections() {
    tcp::acceptor acceptor(io_, to_tcp_endpoint(options_.collector));
    acceptor.non_blocking(true);
    fs::create_directories(directory_.get_hosts_path());
    std::list<Connection> connections;
    while (!list_missing_hosts().empty() &&
           Clock::now() < last_progress_time_.load() + options_.timeout) {
      std::this_thread::sleep_for(accept_interval);
      connections.remove_if([](const Connection& each) {
        return each.result.wait_for(0s) == std::future_status::ready;
      });
      if (connections.size() == max_connection_count) {
        end_unauthenticated_connections(connections, Clock::now() - min_greeting_time);
        continue;
      }
      std::error_code error;
      tcp::socket socket = acceptor.accept(error);
      if (error) continue;
      Connection& connection = connections.emplace_back(
          FileDescriptor(::fcntl(socket.native_handle(), F_DUPFD_CLOEXEC, 0)));
      connection.result = std::async(std::launch::async, &Collector::handle_connection, this,
                                     std::move(socket), std::ref(connection.is_authenticated));
    }
    end_unauthenticated_connections(connections, Clock::time_point::max());
  }

  std::vector<std::string> list_missing_hosts() const {
    std::vector<std::string> names(options_.host_names.begin() + 1, options_.host_names.end());
    std::erase_if(names,
                  [&](const auto& name) { return fs::exists(directory_.get_hosts_path() / name); });
    return names;
  }

 private:
  struct Connection {
    explicit Connection(FileDescriptor descriptor) : socket(std::move(descriptor)) {}

    FileDescriptor socket;  ///< A duplicate, which stays valid after the thread has closed its own.
    Clock::time_point accept_time = Clock::now();
    std::atomic<bool> is_authenticated = false;
    std::future<void> result;
  };

  static void end_unauthenticated_connections(const std::list<Connection>& connections,
                                              Clock::time_point max_accept_time) {
    for (const Connection& connection : connections) {
      if (!connection.is_authenticated && connection.accept_time <= max_accept_time)
        ::shutdown(connection.socket.get(), SHUT_RDWR);
    }
  }

  void handle_connection(tcp::socket socket, std::atomic<bool>& is_authenticated) {
    const fs::path partial_path =
        directory_.get_cluster_path() / fmt::format("transfer-{}", generate_seed());
    try {
      FrameStream stream(tcp::iostream(std::move(socket)), options_);
      const std::string& name = options_.host_names.at(stream.receive_frame().host_index());
      is_authenticated = true;
      stream.send_frame({});
      for (auto frame = stream.receive_frame(); frame.has_chunk(); frame = stream.receive_frame()) {
        store_chunk(frame.chunk(), partial_path);
        last_progress_time_ = Clock::now();
      }
      // A host that joined after the end has no record file, and chunks name only files.
      fs::create_directories(partial_path / "history");
      // The directory exists if the sender missed the acknowledgement of an earlier transfer.
      const fs::path final_path = directory_.get_hosts_path() / name;
      if (!fs::exists(final_path)) fs::rename(partial_path, final_path);
      stream.send_frame({});
    } catch (const std::exception& error) {
      spdlog::warn("a history transfer failed: {}", error.what());
    }
    fs::remove_all(partial_path);
  }

  const TransferOptions& options_;
  ClusterDirectory directory_;
  asio::io_context io_;
  std::atomic<Clock::time_point> last_progress_time_ = Clock::now();
};

}  // namespace

void send_history(const TransferOptions& options, std::size_t host_index,
                  const fs::path& directory) {
  // The collector serves a limited number of hosts at a time.
  const Duration timeout = options.timeout * (1 + options.host_names.size() / max_connection_count);
  for (const auto deadline = Clock::now() + timeout;;
       std::this_thread::sleep_for(connect_retry_interval)) {
    try {
      tcp::iostream connection;
      connection.expires_after(options.timeout);
      connection.connect(to_tcp_endpoint(options.collector));
      FrameStream stream(std::move(connection), options);
      wire::TransferFrame greeting;
      greeting.set_host_index(host_index);
      stream.send_frame(greeting);
      stream.receive_frame();
      return send_files(stream, directory);
    } catch (const std::runtime_error& error) {
      if (Clock::now() < deadline) continue;
      throw std::runtime_error(fmt::format("cannot send the history to host {} at {}: {}",
                                           options.host_names.front(), to_string(options.collector),
                                           error.what()));
    }
  }
}

std::vector<std::string> receive_histories(const TransferOptions& options,
                                           const fs::path& directory) {
  Collector collector(options, directory);
  collector.accept_connections();
  return collector.list_missing_hosts();
}

}  // namespace skylease::runtime
