// Thread-safe access to a running launcher.
#pragma once

#include <asio/steady_timer.hpp>
#include <atomic>
#include <deque>
#include <functional>
#include <future>
#include <map>
#include <mutex>
#include <span>
#include <stdexcept>
#include <vector>

#include "deployment/deployment.hpp"
#include "deployment/node_set.hpp"
#include "history/run_summary.hpp"
#include "runtime/launcher.pb.h"
#include "runtime/system/run_clock.hpp"

namespace skylease::runtime {

class FaultExecutor;
class ProcessObserver;
class Supervisor;

/// The launcher has stopped, or a node that the caller depends on did not answer.
class UnavailableError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// An immutable copy, which other threads can read while the launcher changes its own.
struct DeploymentSnapshot {
  Deployment deployment;
  std::vector<NodeAddress> local_nodes;  ///< Those of this machine, sorted.
};

/// Passes work from other threads to the launcher's thread. It can outlive the launcher; after
/// `close`, calls that need the launcher throw UnavailableError.
class ClusterControl {
 public:
  /// Gets nothing if the query was not sent, and an empty answer if it is unanswered.
  using QueryHandler = std::function<void(std::optional<wire::NodeAnswer>)>;

  ClusterControl(asio::io_context& io, const RunClock& clock, Supervisor& supervisor,
                 ProcessObserver& observer, FaultExecutor& executor)
      : io_(io), clock_(clock), supervisor_(supervisor), observer_(observer), executor_(executor) {}

  Time get_time() const { return clock_.get_time(); }
  std::shared_ptr<const DeploymentSnapshot> get_snapshot() const;
  /// Queries a local node without blocking, from any thread. `handler` is called once, usually on
  /// the launcher's thread, and must not block.
  void start_query(NodeAddress node, wire::NodeQuery query, Duration timeout, QueryHandler handler);
  /// Whether this machine's service records can lack some that another machine has.
  bool are_records_stale() const { return are_records_stale_; }
  void set_records_stale(bool is_stale) { are_records_stale_ = is_stale; }

  // These block. Any thread except the launcher's may call them.

  /// Runs `task` on the launcher's thread, outside of any Asio handler, and rethrows its exception.
  void run_task(std::function<void()> task);
  /// Returns one answer per node. It is empty if the node is dead, paused, or silent for `timeout`.
  /// A node of another machine has at most 1 s, and can get `query` repeatedly.
  std::vector<wire::NodeAnswer> query_nodes(std::span<const NodeAddress> nodes,
                                            const wire::NodeQuery& query, Duration timeout = 1s);
  /// See `FaultSchedule::inject_fault`; `parse_fault` makes `fault`.
  NodeSet inject_fault(const FaultSpec& fault);
  /// Returns the faults that have not ended before `min_end`.
  std::vector<FaultRecord> list_faults(Time min_end = Time::min());

  // Only the launcher's thread calls these.

  /// Call before any other thread has this object, and after each change of `deployment`.
  void publish_deployment(const Deployment& deployment);
  bool has_tasks() const;
  void run_pending_tasks();
  void close();

 private:
  struct UnsentQuery {
    NodeAddress node;
    wire::NodeQuery query;
    Duration timeout;
    QueryHandler handler;
  };
  using SentQuery = std::pair<QueryHandler, asio::steady_timer>;

  void send_queries();
  void finish_query(std::uint64_t id, wire::NodeAnswer&& answer);

  asio::io_context& io_;
  const RunClock clock_;
  Supervisor& supervisor_;
  ProcessObserver& observer_;
  FaultExecutor& executor_;
  std::map<std::uint64_t, SentQuery> sent_queries_;  ///< Only for the launcher's thread.
  std::uint64_t last_query_id_ = 0;
  std::atomic<bool> are_records_stale_ = false;
  mutable std::mutex mutex_;
  std::vector<UnsentQuery> unsent_queries_;
  std::shared_ptr<const DeploymentSnapshot> snapshot_;
  std::deque<std::packaged_task<void()>> tasks_;
  bool is_closed_ = false;
};

}  // namespace skylease::runtime
