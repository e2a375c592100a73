// What the registry's leader does next about moves, splits and key rotations. It is a function of
// the specification and of what the machines report, so any leader continues any procedure.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "specification/parts.hpp"

namespace skylease::specification {

struct Specification {
  Versions versions{};
  const Scenario& layout;  ///< Only with the hosts and the changes.
  const Network& network;  ///< With this layout.
  const wire::KeyPhase& keys;
};

struct ObservedMachine {
  bool is_answering = false;
  wire::MachineStatus status;  ///< The last one. Empty if this leader has had none.
};

struct Observation {
  Time now{};
  std::vector<ObservedMachine> machines;        ///< By host index; one without hosts.
  std::vector<std::uint32_t> registry_members;  ///< Committed, by slot.
};

struct Action {
  std::optional<LayoutChange> layout_change;
  std::optional<wire::KeyPhase> key_phase;
  wire::ControllerList approved_replacements;  ///< Only these may replace a member now.
  std::string warning;                         ///< Why a region does not split.
};

Action get_next_action(const Specification& specification, const Observation& observation);

/// Returns what `status` and the commands on machine `host_index` show and wait for.
wire::ClusterStatus describe_cluster(const Specification& specification,
                                     const Observation& observation, std::size_t host_index);

}  // namespace skylease::specification
