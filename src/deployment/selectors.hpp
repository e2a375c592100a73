#pragma once

#include <functional>
#include <map>
#include <string>
#include <string_view>
#include <utility>

#include "deployment/cluster_observer.hpp"
#include "deployment/deployment.hpp"
#include "deployment/node_set.hpp"

namespace skylease {

/// Whether the result of any of `selectors` depends on the state of the running cluster.
bool depends_on_cluster_state(const SelectorList& selectors);

/// Maps selectors to nodes, including satellites that were not started. Terminal hosts are never
/// selected.
class SelectorResolver {
 public:
  /// Returns false for a node that is killed or paused.
  using LivenessTest = std::function<bool(NodeAddress)>;

  SelectorResolver(const Deployment& deployment, ClusterObserver& observer, LivenessTest is_live)
      : deployment_(deployment), observer_(observer), is_live_(std::move(is_live)) {}

  /// Returns what `selectors` name in the cluster's current state, with users located at `time`.
  NodeSet resolve_selectors(const SelectorList& selectors, Time time) {
    return select_union(selectors, time, Mode::observed);
  }
  /// Returns a superset of what `resolve_selectors` can return, without observing the cluster.
  NodeSet find_candidates(const SelectorList& selectors, Time time) {
    return select_union(selectors, time, Mode::candidates);
  }
  /// Defines the result of `fault:NAME`.
  void set_fault_targets(const std::string& name, NodeSet targets) {
    fault_targets_[name] = std::move(targets);
  }

 private:
  enum class Mode { observed, candidates };

  NodeSet select_union(const SelectorList& selectors, Time time, Mode mode);
  NodeSet select_nodes(std::string_view text, Time time, Mode mode);
  NodeSet filter_nodes(const std::function<bool(NodeAddress)>& predicate) const;
  NodeSet select_colocated_nodes(const NodeSet& nodes) const;
  NodeSet select_replica(RegionId region, bool selects_leader, Mode mode);
  NodeSet select_busiest_satellite(std::size_t population_index, Mode mode);
  NodeSet select_fault_targets(const std::string& name, Mode mode);
  RegionId find_main_region(std::size_t population_index, Time time);

  const Deployment& deployment_;
  ClusterObserver& observer_;
  LivenessTest is_live_;
  std::map<std::string, NodeSet> fault_targets_;
  std::map<std::pair<std::size_t, Epoch>, RegionId> main_regions_;
};

/// Returns the instances of hosts with standbys that `*` or a `host:` of `selectors` names.
NodeSet select_host_instances(const Deployment& deployment, const SelectorList& selectors);

/// Returns the index of the population `name`, which must exist.
std::size_t get_population_index(const Scenario& scenario, std::string_view name);

}  // namespace skylease
