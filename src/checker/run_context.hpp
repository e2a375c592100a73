#pragma once

#include <set>
#include <string>
#include <vector>

#include "checker/containers/interval_set.hpp"
#include "checker/ground_truth/backhaul_traffic.hpp"
#include "checker/ground_truth/connectivity.hpp"
#include "checker/ground_truth/controller_paths.hpp"
#include "checker/ground_truth/ephemeris.hpp"
#include "checker/ground_truth/node_lags.hpp"
#include "checker/ground_truth/transmissions.hpp"
#include "checker/records/tenures.hpp"
#include "history/run_history.hpp"
#include "scenario/scenario.hpp"

namespace skylease::checker {

/// The deadlines of the promises.
inline constexpr Duration restore_timeout = 2s;
inline constexpr Duration answer_timeout = 5s;
inline constexpr Epoch restore_timeout_epochs = restore_timeout / epoch_duration;
inline constexpr Epoch epochs_per_second = 1s / epoch_duration;

/// What is true for all users of a run. Immutable and thread-safe.
struct RunContext {
  /// The arguments must outlive this object. Throws InputError if they do not belong together.
  RunContext(const Scenario& scenario, const Network& network, const World& world,
             const RunHistory& history, int deadline_percent = 100);

  /// Returns `deadline_percent` of the deadline `promised`.
  Duration scale_deadline(Duration promised) const { return promised * deadline_percent / 100; }

  /// Whether a partial cut can leave an access node without a path to a quorum.
  bool has_isolations() const { return !controller_paths.front().isolations.empty(); }

  /// Returns nothing for a host without standbys.
  std::span<const Tenure> get_tenures(TerminalHostId host) const {
    return tenures.contains(host) ? tenures.at(host) : std::span<const Tenure>();
  }
  /// Whether no instance of `host` has rows, because its machine recorded nothing.
  bool is_unrecorded(TerminalHostId host) const {
    return !tenures.contains(host) && std::ranges::count(unrecorded_hosts, to_index(host)) > 0;
  }

  /// Returns a name such as "satellite:main.3.7 (access node 97)".
  std::string describe_access_node(AccessNodeId node) const;

  const Scenario& scenario;
  const Network& network;
  const World& world;
  const RunHistory& history;
  int deadline_percent;
  EpochSpan epochs;            ///< All whole epochs of the run.
  EpochSpan measured_epochs;   ///< Those after the warm-up.
  EpochSpan final_epochs;      ///< Those of the last second.
  EpochSet unobserved_epochs;  ///< When terminals without history can have held any unit.
  std::vector<const RecordFile*> host_files;      ///< Of each host's instance 0.
  std::vector<const RecordFile*> instance_files;  ///< Those, and the files of standbys.
  std::set<NodeAddress> recorded_nodes;           ///< Those with any file.
  Tenures tenures;
  std::vector<std::uint32_t> unrecorded_hosts;  ///< See `list_unrecorded_hosts`.
  /// The address of a terminal host stands for the instance that has the duty.
  Connectivity connectivity;
  GatewayReach gateway_reach;
  BackhaulTraffic backhaul;
  Ephemeris ephemeris;
  Transmissions transmissions;
  NodeLags node_lags;
  EpochVector<std::vector<ActiveFade>> active_fades;
  std::vector<TimeSet> operating_times;  ///< By access node: when it runs and reaches a gateway.
  std::vector<EpochSet> operating_epochs;
  std::vector<TimeSet> no_quorum_times;           ///< By region: when the deadlines do not run.
  std::vector<TimeSet> no_registry_times;         ///< By region; see `find_no_registry_times`.
  std::vector<ControllerPaths> controller_paths;  ///< By region.
  std::vector<Epoch> split_end_epochs;            ///< By region; see `find_split_end`.
};

/// Returns when `node` has no record file.
TimeSet find_unrecorded_times(const RunContext& context, AccessNodeId node);

}  // namespace skylease::checker
