#pragma once

#include <filesystem>
#include <optional>

#include "core/identifiers.hpp"
#include "core/time.hpp"
#include "orbit/orbit.hpp"

namespace skylease::runtime {

class RoleAdapter;

/// The descriptors that a supervised node inherits from its launcher.
inline constexpr int inherited_socket_descriptor = 3;
inline constexpr int inherited_channel_descriptor = 4;
inline constexpr int inherited_clock_descriptor = 5;

struct NodeProcessOptions {
  std::filesystem::path output_directory;
  NodeAddress address;
  bool first_start = false;
  /// A supervised node gets its socket, its clock and its impairments from a launcher.
  bool supervised = false;
  bool receives_files = false;  ///< The launcher sends `NodeFiles` before `start`.
  /// The wall-clock instant of time 0 for a node that runs alone. The default is now.
  std::optional<UtcTime> start_time;
};

/// Runs one node in this process until SIGINT or SIGTERM.
void run_node_process(const NodeProcessOptions& options, RoleAdapter& adapter);

}  // namespace skylease::runtime
