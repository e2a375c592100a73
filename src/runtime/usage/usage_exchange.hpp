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

inline constexpr Duration usage_call_timeout = 5s;

/// Lets another thread end or watch a sequence of calls to peers.
struct UsageCallMonitor {
  std::function<bool()> should_stop;
  std::function<void()> report_progress;
};

enum class ExchangeResult : std::uint8_t {
  failed,   ///< The peer did not answer, or is of a release without records.
  partial,  ///< The store still lacks some of the peer's records.
  complete
};

/// Exchanges records with `peer` until both have the same, or for a limited time. Blocks, and
/// throws DatabaseError.
ExchangeResult exchange_usage(StoreHandle& store, Endpoint peer, const std::vector<Key>& run_keys,
                              const UsageCallMonitor& monitor);

/// Writes records to the store of another machine, from which they spread to all. It needs no disk.
class UsageForwarder {
 public:
  /// Returns whether a peer has stored `records`, whose sequence numbers rise from call to call.
  bool forward_records(const usage::Records& records, const UsagePeers& peers,
                       const UsageCallMonitor& monitor);

 private:
  bool send_records(std::span<const wire::UsageRecord> records, const std::vector<Key>& run_keys,
                    const UsageCallMonitor& monitor);

  /// Each change of `peer_` draws another `origin_`, because only the previous peer is sure to have
  /// all records of the previous origin.
  std::optional<Endpoint> peer_;
  std::uint64_t origin_ = 0;
  wire::UsageExchange last_answer_;
};

/// The peer's side. Blocks, and throws DatabaseError or InputError.
nlohmann::json answer_usage_exchange(const std::filesystem::path& store_path,
                                     const nlohmann::json& request);

}  // namespace skylease::runtime
