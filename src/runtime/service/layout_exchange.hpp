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

  /// A machine that has missed an `apply` downloads `text` with the network.
  void set_element_catalog(std::string text);

  /// The proposal can be lost, or lose against another with the same `index`.
  void propose_change(std::size_t index, const LayoutChange& change);
  /// Returns the committed changes that follow the first `get_applied_count()`.
  const std::vector<wire::NumberedChange>& get_unapplied_changes() const {
    return unapplied_changes_;
  }
  std::size_t get_applied_count() const { return applied_count_; }
  std::size_t get_change_count() const { return applied_count_ + unapplied_changes_.size(); }
  /// Call when all local nodes have loaded the changes in the deployment.
  void confirm_changes();
  /// Whether an unapplied change retires this host. No other host waits for it then, but a leader
  /// on it would never add the replacements.
  bool has_unapplied_retirement() const;
  /// Whether another host has newer changes at the indexes of this one's. See lost_layout.hpp.
  bool has_lost_changes() const { return has_lost_changes_; }

  /// Returns the name of a host that does not answer, and takes controllers or may have nodes that
  /// still serve.
  std::optional<std::string> find_silent_host() const;
  /// Returns the name of a host whose nodes may serve, but may lack a change. No region is
  /// activated meanwhile, because those nodes could not reach it.
  std::optional<std::string> find_unconfirmed_host() const;
  /// Returns the indexes of the other hosts that have a node, take controllers, or answer.
  std::set<std::size_t> list_peer_hosts() const;
  /// Returns the name of a running host whose nodes lack a change, and would not reach a new
  /// leader.
  std::optional<std::string> find_outdated_host() const;
  /// Describes each running host whose network, layout or options differ, with the remedy.
  std::vector<std::string> list_host_differences();

 private:
  struct Contact {
    Time time{};
    wire::LayoutGossip gossip;
  };

  wire::NumberedChange get_change(std::size_t index) const;
  wire::LayoutGossip make_gossip();
  Time poll_sources();
  void propose_automatic_change(Time now);
  void query_controllers(const wire::LayoutQuery& query);
  void query_registry(const wire::LayoutQuery& query);
  std::vector<std::uint32_t> find_registry_members() const;
  void handle_gossip(std::size_t host_index, const wire::LayoutGossip& gossip);
  void learn_change(const wire::NumberedChange& change);
  bool is_answering(std::size_t host_index) const;
  bool may_serve_without_launcher(std::size_t host_index) const;
  bool is_recent(const Contact& contact) const;

  const RunClock& clock_;
  const Deployment& deployment_;
  Supervisor& supervisor_;
  HostChannel* hosts_;
  std::size_t applied_count_ = deployment_.scenario.changes.size();
  std::vector<wire::NumberedChange> unapplied_changes_;
  bool has_lost_changes_ = false;
  std::set<RegionId> unsplittable_regions_;  ///< In the applied layout.
  std::set<NodeAddress> polled_replicas_;    ///< Those whose answer is outstanding.
  LayoutAnswers answers_;
  std::map<std::size_t, Contact> contacts_;  ///< By host index.
  wire::LayoutGossip own_gossip_;            ///< Caches the digests.
  std::string applied_parts_;                ///< The input of its `network_digest`.
  Time max_apply_time_{};                    ///< Of the comparable digest in `own_gossip_`.
  std::string element_catalog_;
  RepeatingTimer timer_;
};

/// As `append_committed_change`, and keeps the term of `change`.
std::optional<std::string> append_numbered_change(const wire::NumberedChange& change,
                                                  Scenario& scenario, Network& network);

/// Adds the network updates, changes and customer hosts that the other launchers have to
/// `scenario`, before the nodes start, and removes the changes that theirs have replaced. With
/// `joining_host`, it also makes the cluster add that host. Returns the element catalogue of the
/// network that it has adopted, or an empty string.
std::string fetch_layout_changes(const LaunchOptions& options,
                                 const std::optional<HostSpec>& joining_host, Scenario& scenario);

}  // namespace skylease::runtime
