#pragma once

#include <map>
#include <set>
#include <tuple>
#include <vector>

#include "deployment/cluster_observer.hpp"
#include "deployment/deployment.hpp"
#include "runtime/hosts/host_channel.hpp"
#include "runtime/launcher/launcher_journal.hpp"
#include "runtime/launcher/supervisor.hpp"

namespace skylease::runtime {

/// Answers the fault schedule's questions about local and remote nodes.
///
/// Every machine runs the whole schedule, so all must resolve a selector alike, although one may
/// already have killed the leader that another asks about. A node is therefore queried once per
/// step time, by its own launcher, which gives that stored answer to all others.
class ProcessObserver final : public ClusterObserver {
 public:
  /// `hosts` and `journal` are null in a run on one machine.
  ProcessObserver(asio::io_context& io, const RunClock& clock, const Deployment& deployment,
                  Supervisor& supervisor, HostChannel* hosts, LauncherJournal* journal);

  /// Restores the observations of an earlier launcher.
  void add_observations(const std::vector<wire::Observation>& observations);
  /// Sets the scheduled time of the step that asks next.
  void set_step_time(Time time) { step_time_ = time; }

  /// Must not be called while a query waits.
  void discard_observations(Time min_step_time);
  bool has_remote_hosts() const { return hosts_ != nullptr; }

  /// Queries a local or remote node outside any step, without waiting. Calls `handler` once, which
  /// can be in this call. Its answer is empty after 1 s. A remote node can get `query` repeatedly.
  void send_query(NodeAddress node, const wire::NodeQuery& query, AnswerHandler handler);

  // These run the event loop while they wait, so they must not be called from a handler.
  /// Returns each node's answer, or an empty one.
  std::vector<wire::NodeAnswer> query_nodes(const std::vector<NodeAddress>& nodes,
                                            const wire::NodeQuery& query = {});
  Metrics read_metrics(NodeAddress address) override;
  std::vector<std::uint32_t> count_min_rate_users(std::size_t population_index) override;

 private:
  struct Entry {
    wire::Observation observation;
    bool is_local_query_sent = false;
    std::set<std::size_t> waiting_hosts;
  };

  struct PendingQuery {
    wire::Observation request;
    AnswerHandler handler;
    Time start_time{};
  };

  void finish_query(std::uint64_t query_id, wire::NodeAnswer answer);
  Time check_pending_queries();
  void send_remote_request(const wire::Observation& request);
  std::vector<Entry*> observe_nodes(const std::vector<NodeAddress>& nodes,
                                    const wire::NodeQuery& query);
  Entry& get_entry(const wire::Observation& observation);
  void request_answer(Entry& entry);
  void store_answer(Entry& entry, const wire::NodeAnswer& answer);
  void handle_observation(std::size_t host_index, const wire::Observation& observation);

  asio::io_context& io_;
  const RunClock& clock_;
  const Deployment& deployment_;
  Supervisor& supervisor_;
  HostChannel* hosts_;
  LauncherJournal* journal_;
  Time step_time_{};
  /// By step time, node key and serialized query.
  std::map<std::tuple<std::int64_t, std::uint32_t, std::string>, Entry> entries_;
  std::map<std::uint64_t, PendingQuery> pending_queries_;  ///< By identifier, so by start time.
  /// Starts above the identifiers of earlier launchers of this machine.
  std::uint64_t last_query_id_ = std::chrono::system_clock::now().time_since_epoch().count();
  RepeatingTimer query_timer_{io_, clock_, [this] { return check_pending_queries(); }};
};

}  // namespace skylease::runtime
