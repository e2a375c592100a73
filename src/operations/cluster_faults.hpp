// Starts, ends and lists faults on all machines. Each launcher applies them to its own nodes.
#pragma once

#include "core/errors.hpp"
#include "operations/host_requests.hpp"

namespace skylease::operations {

class NoMatchError : public InputError {
 public:
  using InputError::InputError;
};

struct FaultOutcome {
  double time_s = 0;
  std::vector<std::string> nodes;  ///< The affected ones. Empty if they are resolved later.
  HostErrors host_errors;          ///< Of the hosts that have targets, or can have some later.
};

/// `keys` are those of a `[[faults]]` entry, in TOML, with times relative to now. Throws
/// NoMatchError, without an effect, if its `target` or `peer` matches no node.
FaultOutcome inject_fault(const std::filesystem::path& state_directory, const std::string& keys);
/// Ends the faults other than drains.
FaultOutcome heal_nodes(const std::filesystem::path& state_directory,
                        const std::vector<std::string>& selectors);
/// Returns the `faults` that have not ended before `min_end`, by start, and `unreachable_hosts`.
nlohmann::json list_faults(const std::filesystem::path& state_directory, Time min_end);

}  // namespace skylease::operations
