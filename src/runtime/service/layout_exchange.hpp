// How a launcher proposes layout changes and learns the committed ones. See docs/growth.md.
#pragma once

#include <map>
#include <span>

#include "deployment/layout_policy.hpp"
#include "runtime/hosts/host_channel.hpp"
#include "runtime/launcher/launcher.hpp"
#include "runtime/launcher/supervisor.hpp"

namespace skylease::runtime {

/// Polls the local controllers and the other launchers, without blocking. It also proposes the
/// changes that the answers call for.
class LayoutExchange {
 public:
  /// `hosts` is null on one machine. The launcher updates `deployment` as it applies changes.
  LayoutExchange(asio::io_context& io, const RunClock& clock, const Deployment& deployment,
                 Supervisor& supervisor, HostChannel* hosts);

  void start_polling() { timer_.schedule_call(clock_.get_time()); }

  /// The proposal can be lost, or lose against another with the same `index`.
  void propose_change(std::size_t index, const LayoutChange& change);
  /// Returns all committed changes that are known, applied or not.
  const std::vector<LayoutChange>& get_changes() const { return changes_; }
  /// Call when all local nodes have loaded the changes in the deployment.
  void confirm_changes();

  /// Returns the name of a host that runs controllers and does not answer.
  std::optional<std::string> find_silent_host() const;

 private:
  struct Contact {
    Time time{};
    std::size_t applied_count = 0;
  };

  wire::LayoutGossip make_gossip() const;
  Time poll_sources();
  void query_controllers(const wire::LayoutQuery& query);
  void handle_gossip(std::size_t host_index, const wire::LayoutGossip& gossip);
  void learn_change(const wire::NumberedChange& change);
  bool is_recent(const Contact& contact) const;

  const RunClock& clock_;
  const Deployment& deployment_;
  Supervisor& supervisor_;
  HostChannel* hosts_;
  std::vector<LayoutChange> changes_ = deployment_.scenario.changes;
  std::size_t applied_count_ = changes_.size();
  std::set<ControllerId> polled_controllers_;  ///< Those whose answer is outstanding.
  LayoutAnswers answers_;
  std::map<std::size_t, Contact> contacts_;  ///< By host index.
  RepeatingTimer timer_;
};

/// Adds the changes that the other launchers have to `scenario`, for a machine with an empty
/// directory. With `joining_host`, it also makes the cluster add that host.
void fetch_layout_changes(const LaunchOptions& options, const std::optional<HostSpec>& joining_host,
                          Scenario& scenario);

}  // namespace skylease::runtime
