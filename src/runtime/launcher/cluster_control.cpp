#include "runtime/launcher/cluster_control.hpp"

#include <asio/post.hpp>
#include <condition_variable>

#include "runtime/launcher/fault_executor.hpp"

namespace skylease::runtime {
namespace {

/// Scheduled fault steps can run between two batches of queries.
constexpr std::size_t query_batch_size = 64;
constexpr const char* stopped_message = "the cluster has stopped";

/// Shared with the answer handlers, which can run after the caller's timeout.
class AnswerCollector {
 public:
  explicit AnswerCollector(std::size_t count) : answers_(count), missing_count_(count) {}

  void store_answer(std::size_t index, wire::NodeAnswer&& answer) {
    const std::lock_guard lock(mutex_);
    if (index < answers_.size()) answers_[index] = std::move(answer);
    if (--missing_count_ == 0) completed_.notify_one();
  }

  std::vector<wire::NodeAnswer> take_answers(Duration timeout) {
    std::unique_lock lock(mutex_);
    completed_.wait_for(lock, timeout, [this] { return missing_count_ == 0; });
    return std::exchange(answers_, {});
  }

 private:
  std::mutex mutex_;
  std::condition_variable completed_;
  std::vector<wire::NodeAnswer> answers_;
  std::size_t missing_count_;
};

}  // namespace

std::shared_ptr<const DeploymentSnapshot> ClusterControl::get_snapshot() const {
  const std::lock_guard lock(mutex_);
  return snapshot_;
}

void ClusterControl::publish_deployment(const Deployment& deployment) {
  const std::lock_guard lock(mutex_);
  snapshot_ = std::make_shared<const DeploymentSnapshot>(
      DeploymentSnapshot{deployment, supervisor_.list_nodes()});
}

void ClusterControl::start_query(NodeAddress node, wire::NodeQuery query, Duration timeout,
                                 QueryHandler handler) {
  std::unique_lock lock(mutex_);
  if (is_closed_) {
    lock.unlock();
    return handler(std::nullopt);
  }
  unsent_queries_.push_back({node, std::move(query), timeout, std::move(handler)});
  if (unsent_queries_.size() == 1) asio::post(io_, [this] { send_queries(); });
}

void ClusterControl::send_queries() {
  std::unique_lock lock(mutex_);
  std::vector<UnsentQuery> queries = std::exchange(unsent_queries_, {});
  lock.unlock();
  for (auto& [node, query, timeout, handler] : queries) {
    if (!supervisor_.is_running(node)) {
      handler(std::nullopt);
      continue;
    }
    const std::uint64_t id = ++last_query_id_;
    SentQuery& sent =
        sent_queries_.try_emplace(id, std::move(handler), asio::steady_timer(io_, timeout))
            .first->second;
    sent.second.async_wait([this, id](std::error_code error) {
      if (!error) finish_query(id, {});
    });
    supervisor_.query_node(node, query, std::bind_front(&ClusterControl::finish_query, this, id));
  }
}

void ClusterControl::finish_query(std::uint64_t id, wire::NodeAnswer&& answer) {
  if (const auto sent = sent_queries_.extract(id)) sent.mapped().first(std::move(answer));
}

void ClusterControl::run_task(std::function<void()> task) {
  std::future<void> completion;
  {
    const std::lock_guard lock(mutex_);
    if (is_closed_) throw UnavailableError(stopped_message);
    completion = tasks_.emplace_back(std::move(task)).get_future();
    asio::post(io_, [] {});  // Ends the launcher's wait.
  }
  try {
    completion.get();
  } catch (const std::future_error&) {
    throw UnavailableError(stopped_message);
  }
}

std::vector<wire::NodeAnswer> ClusterControl::query_nodes(std::span<const NodeAddress> nodes,
                                                          const wire::NodeQuery& query,
                                                          Duration timeout) {
  const auto collector = std::make_shared<AnswerCollector>(nodes.size());
  for (std::size_t index = 0; index < nodes.size();) {
    run_task([&, end = std::min(index + query_batch_size, nodes.size())] {
      for (; index < end; ++index) {
        const auto handler = std::bind_front(&AnswerCollector::store_answer, collector, index);
        if (observer_.has_remote_hosts() && !supervisor_.is_local(nodes[index])) {
          observer_.send_query(nodes[index], query, handler);
          continue;
        }
        supervisor_.query_node(nodes[index], query, handler);
      }
    });
  }
  return collector->take_answers(timeout);
}

NodeSet ClusterControl::inject_fault(const FaultSpec& fault) {
  NodeSet targets;
  run_task([&] { targets = executor_.inject_fault(fault); });
  return targets;
}

std::vector<FaultRecord> ClusterControl::list_faults(Time min_end) {
  std::vector<FaultRecord> records;
  run_task([&] {
    std::ranges::copy_if(executor_.get_records(), std::back_inserter(records),
                         [&](const FaultRecord& record) { return record.end >= min_end; });
  });
  return records;
}

bool ClusterControl::has_tasks() const {
  const std::lock_guard lock(mutex_);
  return !tasks_.empty();
}

void ClusterControl::run_pending_tasks() {
  std::unique_lock lock(mutex_);
  auto tasks = std::exchange(tasks_, {});
  lock.unlock();
  for (auto& task : tasks) task();
}

void ClusterControl::close() {
  std::unique_lock lock(mutex_);
  is_closed_ = true;
  tasks_.clear();
  const std::vector<UnsentQuery> queries = std::exchange(unsent_queries_, {});
  lock.unlock();
  for (const UnsentQuery& query : queries) query.handler(std::nullopt);
  while (!sent_queries_.empty()) finish_query(sent_queries_.begin()->first, {});
}

}  // namespace skylease::runtime
