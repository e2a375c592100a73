#include "runtime/service/node_file_writer.hpp"

#include <asio/post.hpp>

#include "runtime/service/stored_parts.hpp"

namespace skylease::runtime {
namespace {

constexpr Duration stall_timeout = 2s;
constexpr Duration retry_interval = 1s;

}  // namespace

void NodeFileWriter::record_deployment(const Network& previous,
                                       std::span<const NodeAddress> added_nodes,
                                       const std::string& element_catalog) {
  scenario_change_count_ = ++change_count_;
  if (!element_catalog.empty()) element_catalog_ = element_catalog;
  std::ranges::copy(list_restored_replicas(environment_.state, previous,
                                           environment_.deployment.network, added_nodes),
                    std::back_inserter(empty_logs_));
}

void NodeFileWriter::record_peers() { peer_change_count_ = ++change_count_; }

bool NodeFileWriter::is_stalled() const {
  return result_.valid() && environment_.get_time() >= write_time_ + stall_timeout;
}

bool NodeFileWriter::has_work() const {
  if (!are_files_current() && (!error_.empty() || is_stalled())) return true;
  if (result_.valid()) return result_.wait_for(0s) == std::future_status::ready;
  return !is_complete() &&
         (error_.empty() || environment_.get_time() >= write_time_ + retry_interval);
}

void NodeFileWriter::run_work() {
  if (result_.valid() && result_.wait_for(0s) == std::future_status::ready) finish_write();
  if (!are_files_current() && (!error_.empty() || is_stalled())) {
    environment_.supervisor.set_file_source(make_file_source());
    published_count_ = change_count_;
  }
  if (!result_.valid() && has_work()) start_write();
}

void NodeFileWriter::wait_until_idle() {
  for (run_work(); result_.valid(); run_work()) {
    environment_.run_disk_task([result = result_] { result.wait(); });
    if (!error_.empty()) return;  // The repetitions can last indefinitely.
  }
}

void NodeFileWriter::flush_files() {
  wait_until_idle();
  write_time_ -= retry_interval;
  wait_until_idle();
  run_work();
}

std::function<wire::NodeFiles(NodeAddress)> NodeFileWriter::make_file_source() const {
  const Deployment& deployment = environment_.deployment;
  wire::NodeFiles files;
  files.set_network(serialize_network(deployment.network));
  *files.mutable_config() =
      make_machine_config(deployment, environment_.options, environment_.setup);
  return [files = std::move(files), keys = environment_.setup.keys,
          peers = deployment.nodes](NodeAddress node) mutable {
    *files.mutable_credential() = keys.make_credential(node, peers);
    return files;
  };
}

void NodeFileWriter::start_write() {
  const Deployment& deployment = environment_.deployment;
  std::optional<Scenario> parts;
  std::optional<Network> network;
  if (!is_scenario_stored()) {
    specification::copy_parts(deployment.scenario, parts.emplace());
    network = deployment.network;
  }
  // The task has copies, because the launcher continues meanwhile.
  std::packaged_task<void()> task(
      [&state = environment_.state, &directory = environment_.directory, parts = std::move(parts),
       network = std::move(network), catalog = element_catalog_, empty_logs = empty_logs_,
       writes_peers = stored_count_ < peer_change_count_,
       config = make_machine_config(deployment, environment_.options, environment_.setup),
       keys = environment_.setup.keys, peers = deployment.nodes,
       nodes = environment_.supervisor.list_nodes()] {
        if (parts) store_parts(state, directory, *parts, catalog, empty_logs);
        if (writes_peers) write_peer_files(directory, config, keys, nodes, peers);
        // A node that restarts loads the network at once, so no write that can fail follows.
        if (network) directory.write_network(*network);
      });
  result_ = task.get_future();
  writing_count_ = change_count_;
  write_time_ = environment_.get_time();
  thread_ = std::jthread([task = std::move(task), &io = environment_.io]() mutable {
    task();
    asio::post(io, [] {});  // Wakes the launcher.
  });
}

void NodeFileWriter::finish_write() {
  try {
    std::exchange(result_, {}).get();
  } catch (const std::runtime_error& error) {
    if (std::exchange(error_, error.what()).empty())
      environment_.progress.print_timed_line(
          "cannot store the network, so nodes get it from memory: " + error_);
    return;
  }
  stored_count_ = writing_count_;
  if (!std::exchange(error_, {}).empty())
    environment_.progress.print_timed_line("stored the network");
  if (!is_complete()) return;
  published_count_ = change_count_;
  element_catalog_.clear();
  empty_logs_.clear();
  environment_.supervisor.set_file_source(nullptr);
}

}  // namespace skylease::runtime
