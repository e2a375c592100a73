// How a machine with an empty directory finds its cluster from the key file alone, or agrees on the
// start time of a new one. See journal/specification.md.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "runtime/launcher/launcher.hpp"

namespace skylease::runtime {

inline constexpr const char* first_contact_command = "read_cluster_files";

/// Answers `first_contact_command` with the files that a new machine of this cluster needs.
nlohmann::json read_cluster_files(const LaunchOptions& options);

struct FirstContact {
  std::filesystem::path scenario_path;  ///< Its hosts are asked if there is no `peer_address`.
  std::string peer_address;
  bool is_joining = false;
  /// Called with what the machine waits for, whenever that changes.
  std::function<void(const std::string&)> wait_handler;
};

/// Returns the start time. If a running machine answers, it first fills the directory as
/// `restore --replace-host` would. Otherwise it waits until all hosts of the scenario are in this
/// function, so that a lost directory never creates a second cluster.
UtcTime make_first_contact(const LaunchOptions& options, const FirstContact& contact);

}  // namespace skylease::runtime
