// Replication of service records between launchers. See docs/service-records.md.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "runtime/network/keys.hpp"
#include "runtime/network/udp_socket.hpp"
#include "runtime/usage/store_handle.hpp"

namespace skylease::runtime {

inline constexpr const char* usage_exchange_command = "exchange_usage";

/// The other machines' launchers, and the keys of calls to them.
struct UsagePeers {
  std::vector<Endpoint> endpoints;
  std::vector<Key> run_keys;
};

/// Exchanges records with `peer` until both have the same, or `should_stop`. Returns false if the
/// peer fails, as does one of an earlier release. Blocks, and throws DatabaseError.
bool exchange_usage(StoreHandle& store, Endpoint peer, const std::vector<Key>& run_keys,
                    const std::function<bool()>& should_stop);

/// The peer's side. Blocks, and throws DatabaseError or InputError.
nlohmann::json answer_usage_exchange(const std::filesystem::path& store_path,
                                     const nlohmann::json& request);

}  // namespace skylease::runtime
