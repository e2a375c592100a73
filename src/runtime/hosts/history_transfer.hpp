// Copies the results of a run from all hosts to the first one, over TCP.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "core/time.hpp"
#include "runtime/network/keys.hpp"
#include "runtime/network/udp_socket.hpp"

namespace skylease::runtime {

/// The same on all hosts of a run.
struct TransferOptions {
  Endpoint collector;
  Key run_key{};
  std::vector<std::string> host_names;
  /// The longest time without progress.
  Duration timeout = 60s;
};

/// Sends the history, logs and summary in `directory`, retrying until the collector has stored
/// them. Throws `std::runtime_error` after the timeout.
void send_history(const TransferOptions& options, std::size_t host_index,
                  const std::filesystem::path& directory);

/// Stores what the other hosts send in `directory/hosts/NAME`. Returns the names of the hosts whose
/// files did not arrive completely.
std::vector<std::string> receive_histories(const TransferOptions& options,
                                           const std::filesystem::path& directory);

}  // namespace skylease::runtime
