#include "runtime/service/snapshot_server.hpp"

#include <fmt/format.h>
#include <sodium/utils.h>

#include <asio/post.hpp>
#include <future>
#include <thread>

#include "runtime/directories/state_snapshot.hpp"
#include "runtime/usage/usage_exchange.hpp"

namespace skylease::runtime {
namespace {

using Json = nlohmann::json;

/// The launchers at both ends parse a chunk on their main threads, in some milliseconds.
constexpr std::size_t chunk_bytes = 1 << 20;
/// An open snapshot keeps the space of replaced files.
constexpr Duration max_idle_duration = 60s;
constexpr int base64_variant = sodium_base64_VARIANT_ORIGINAL;
/// A disk that hangs must not cost a thread for each exchange of service records.
constexpr std::size_t max_task_count = 32;

}  // namespace

std::string encode_snapshot_chunk(const std::string& bytes) {
  std::string text(sodium_base64_encoded_len(bytes.size(), base64_variant), '\0');
  sodium_bin2base64(text.data(), text.size(), reinterpret_cast<const unsigned char*>(bytes.data()),
                    bytes.size(), base64_variant);
  text.pop_back();
  return text;
}

std::string decode_snapshot_chunk(const std::string& text) {
  std::string bytes(text.size(), '\0');
  std::size_t size = 0;
  if (sodium_base642bin(reinterpret_cast<unsigned char*>(bytes.data()), bytes.size(), text.data(),
                        text.size(), nullptr, &size, nullptr, base64_variant) != 0)
    throw std::runtime_error("a chunk of the snapshot is not Base64");
  bytes.resize(size);
  return bytes;
}

SnapshotServer::SnapshotServer(asio::io_context& io, const Deployment& deployment,
                               std::filesystem::path state_directory)
    : io_(io), deployment_(deployment), directory_(std::move(state_directory)) {
  mailbox_->io = &io;
}

SnapshotServer::~SnapshotServer() {
  const std::lock_guard lock(mailbox_->mutex);
  mailbox_->io = nullptr;
}

bool SnapshotServer::try_handle_request(const Json& request,
                                        const OperatorSocket::Responder& respond) {
  const Json& command = request.at("command");
  if (command == "get_layout_version") {
    respond([this] {
      return Json::array({deployment_.scenario.revision, deployment_.scenario.changes.size()});
    });
  } else if (command == "open_snapshot") {
    open_snapshot(from_seconds(request.at("timeout_s").get<double>()), respond);
  } else if (command == "read_snapshot") {
    read_snapshot(request, respond);
  } else if (command == usage_exchange_command) {
    if (responders_.size() >= max_task_count)
      throw std::runtime_error(fmt::format("{} requests wait for the disk", responders_.size()));
    run_task(std::bind_front(answer_usage_exchange, usage::get_store_path(directory_), request),
             respond);
  } else {
    return false;
  }
  return true;
}

void SnapshotServer::run_task(std::function<Json()> task,
                              const OperatorSocket::Responder& respond) {
  const std::uint64_t id = generate_seed();
  responders_.emplace(id, respond);
  std::thread([this, id, mailbox = mailbox_, task = std::move(task)] {
    const std::shared_future<Json> result = std::async(std::launch::deferred, task);
    result.wait();
    const std::lock_guard lock(mailbox->mutex);
    if (!mailbox->io) return;
    asio::post(*mailbox->io, [this, id, result] {
      responders_.extract(id).mapped()([&] { return result.get(); });
    });
  }).detach();
}

void SnapshotServer::open_snapshot(Duration timeout, const OperatorSocket::Responder& respond) {
  const std::uint64_t id = generate_seed();
  const auto snapshot = std::make_shared<StateSnapshot>();
  snapshots_.emplace(id, OpenSnapshot{snapshot, asio::steady_timer(io_)});
  set_expiry(id, timeout + max_idle_duration);
  run_task(
      [id, snapshot, timeout, directory = directory_] {
        *snapshot = open_state_snapshot(directory, timeout);
        Json sizes = Json::object();
        for (const auto& [name, file] : snapshot->files) sizes[name] = file.size;
        return Json{{"id", id},
                    {"sizes", std::move(sizes)},
                    {"unreadable_replicas", snapshot->unreadable_replicas}};
      },
      respond);
}

void SnapshotServer::read_snapshot(const Json& request, const OperatorSocket::Responder& respond) {
  const std::uint64_t id = request.at("id");
  if (!snapshots_.contains(id)) {
    throw std::runtime_error(
        fmt::format("the snapshot has expired after {} s without a read, or the launcher has "
                    "restarted",
                    to_seconds(max_idle_duration)));
  }
  set_expiry(id, max_idle_duration);
  run_task(
      [snapshot = snapshots_.at(id).snapshot, name = request.at("name").get<std::string>(),
       offset = request.at("offset").get<std::size_t>()] {
        return Json(
            encode_snapshot_chunk(snapshot->files.at(name).read_bytes(offset, chunk_bytes)));
      },
      respond);
}

void SnapshotServer::set_expiry(std::uint64_t id, Duration delay) {
  asio::steady_timer& timer = snapshots_.at(id).expiry_timer;
  timer.expires_after(delay);
  timer.async_wait([this, id](std::error_code error) {
    if (!error) snapshots_.erase(id);
  });
}

}  // namespace skylease::runtime
