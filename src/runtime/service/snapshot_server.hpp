#pragma once

#include <map>
#include <mutex>
#include <nlohmann/json.hpp>

#include "deployment/deployment.hpp"
#include "runtime/service/operator_socket.hpp"

namespace skylease::runtime {

struct StateSnapshot;

/// Gives other machines this one's files, for a `backup`, and its service records. It uses other
/// threads, so a disk that hangs delays neither the launcher nor its exit.
class SnapshotServer {
 public:
  /// `io` and `deployment` must outlive the server.
  SnapshotServer(asio::io_context& io, const Deployment& deployment,
                 std::filesystem::path state_directory);
  SnapshotServer(const SnapshotServer&) = delete;
  SnapshotServer& operator=(const SnapshotServer&) = delete;
  ~SnapshotServer();

  /// Answers `get_layout_version`, `open_snapshot`, `read_snapshot` and `exchange_usage`. Returns
  /// false for any other request.
  bool try_handle_request(const nlohmann::json& request, const OperatorSocket::Responder& respond);

 private:
  /// Lets a thread that outlives the server discard its result.
  struct Mailbox {
    std::mutex mutex;
    asio::io_context* io = nullptr;
  };
  struct OpenSnapshot {
    std::shared_ptr<StateSnapshot> snapshot;
    asio::steady_timer expiry_timer;
  };

  void run_task(std::function<nlohmann::json()> task, const OperatorSocket::Responder& respond);
  void open_snapshot(Duration timeout, const OperatorSocket::Responder& respond);
  void read_snapshot(const nlohmann::json& request, const OperatorSocket::Responder& respond);
  void set_expiry(std::uint64_t id, Duration delay);

  asio::io_context& io_;
  const Deployment& deployment_;
  std::filesystem::path directory_;
  std::shared_ptr<Mailbox> mailbox_ = std::make_shared<Mailbox>();
  std::map<std::uint64_t, OperatorSocket::Responder> responders_;  ///< Of the running tasks.
  std::map<std::uint64_t, OpenSnapshot> snapshots_;
};

std::string encode_snapshot_chunk(const std::string& bytes);
/// Returns the bytes in the result of `read_snapshot`. They are empty at the end of the file.
std::string decode_snapshot_chunk(const std::string& text);

}  // namespace skylease::runtime
