#pragma once

#include <string>
#include <vector>

#include "core/tunables.hpp"
#include "topology/network.hpp"

namespace skylease {

struct GatewayInput {
  std::string name;
  std::string zone;  ///< Gateways with an empty `zone` are clustered into `zone-0`, `zone-1`, ...
  Vec3 position;
  /// See `GatewaySite`. Added gateways follow all others, have a zone and host no controller.
  Epoch first_epoch = 0;
  std::uint32_t revision = 0;
  std::vector<GatewayMove> moves;
  std::optional<std::uint64_t> capacity_bps;  ///< Absent: unlimited.

  bool operator==(const GatewayInput&) const = default;
};

struct NetworkInputs {
  UtcTime start{};
  double elevation_mask_deg = 25;
  double gso_avoidance_deg = 0;
  FrequencyPlan frequency_plan = FrequencyPlan::eight_colours;
  std::vector<Payload> payloads;
  std::vector<TerminalType> terminal_types;
  std::vector<Satellite> satellites;
  std::vector<GroundCell> cells;
  std::vector<GatewayInput> gateways;
  /// In any order; entries of one tile are summed. The total is the network's `user_count`.
  std::vector<TileSubscribers> subscribers;
  /// Users are divided evenly over the fewest terminal hosts that respect this limit.
  std::uint32_t max_users_per_host = 50'000;
  /// `satellites` and `cells` ascend by their own revisions, which are at most this one.
  std::uint32_t revision = 0;
  std::uint32_t customer_host_count = 0;
  std::uint32_t api_agent_count = 0;
  std::uint32_t standby_count = 0;
};

/// Returns the satellites of `shell` plane by plane, named `name.PLANE.INDEX`.
std::vector<Satellite> make_walker_satellites(const std::string& name, const WalkerShell& shell);

/// Derives zones, regions and controller placement, deterministically. Throws `InputError` if
/// there is no gateway or a count exceeds the range of its identifier.
Network build_network(NetworkInputs inputs, const Tunables& tunables);

}  // namespace skylease
