#pragma once

#include <nlohmann/json_fwd.hpp>

#include "runtime/service/operator_socket.hpp"
#include "runtime/service/registry_reporter.hpp"

namespace skylease::runtime {

nlohmann::json make_cache_request(const wire::CacheContents& contents);
/// Decodes the result of such a request.
wire::CacheContents decode_cache(const nlohmann::json& result);

/// Compares this machine's cache with those of the others in turn. A machine with an old layout or
/// old keys cannot reach the registry, and gets the newer parts in this way.
class PeerExchange {
 public:
  PeerExchange(const ServiceEnvironment& environment, specification::Client& client)
      : environment_(environment), client_(client) {}

  void start_exchanges();
  /// Returns false, without effect, unless `request` is from `make_cache_request`.
  bool handle_request(const nlohmann::json& request, const OperatorSocket::Responder& respond);

 private:
  Time start_next_exchange();
  void exchange_caches(std::size_t host_index,
                       const std::optional<specification::Versions>& peer_versions);

  const ServiceEnvironment& environment_;
  specification::Client& client_;
  std::size_t host_index_ = environment_.get_host_index();  ///< Of the last exchange.
  RepeatingTimer timer_{environment_.io, environment_.clock,
                        [this] { return start_next_exchange(); }};
};

}  // namespace skylease::runtime
