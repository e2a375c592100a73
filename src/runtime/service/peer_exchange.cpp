#include "runtime/service/peer_exchange.hpp"

#include <boost/algorithm/hex.hpp>
#include <nlohmann/json.hpp>

#include "core/errors.hpp"
#include "scenario/customers.hpp"

namespace skylease::runtime {
namespace {

using namespace specification;
using Json = nlohmann::json;

constexpr const char* command_name = "exchange_caches";
/// The first applies while this machine reaches the registry.
constexpr Duration slow_interval = 1s;
constexpr Duration fast_interval = 100ms;
constexpr Duration call_timeout = 5s;

Json encode_cache(const wire::CacheContents& contents) {
  return {{"cache", boost::algorithm::hex(contents.SerializeAsString())}};
}

}  // namespace

Json make_cache_request(const wire::CacheContents& contents) {
  Json request = encode_cache(contents);
  request["command"] = command_name;
  return request;
}

wire::CacheContents decode_cache(const Json& result) {
  wire::CacheContents contents;
  if (!contents.ParseFromString(boost::algorithm::unhex(result.at("cache").get<std::string>())))
    throw InputError("the cache of another host cannot be decoded");
  return contents;
}

void PeerExchange::start_exchanges() {
  if (environment_.setup.host) timer_.schedule_call(environment_.get_time());
}

bool PeerExchange::handle_request(const Json& request, const OperatorSocket::Responder& respond) {
  if (request.at("command") != command_name) return false;
  const wire::CacheContents other = decode_cache(request);
  client_.merge_cache(other);
  wire::CacheContents own = client_.describe_cache(decode_versions(other.versions()));
  own.set_customer_host_count(get_customer_host_count(environment_.deployment.scenario));
  respond([&] { return encode_cache(own); });
  return true;
}

Time PeerExchange::start_next_exchange() {
  const Time now = environment_.get_time();
  const std::size_t host_count = environment_.setup.host->launcher_endpoints.size();
  host_index_ = (host_index_ + 1) % host_count;
  if (host_index_ != environment_.get_host_index()) exchange_caches(host_index_, std::nullopt);
  return now + (client_.find_cluster_status(now) ? slow_interval : fast_interval);
}

/// The other machine need not know this one, and so cannot ask for its newer parts.
void PeerExchange::exchange_caches(std::size_t host_index,
                                   const std::optional<Versions>& peer_versions) {
  const MachineSetup& setup = environment_.setup;
  call_launcher(environment_.io, setup.host->launcher_endpoints[host_index],
                setup.keys.list_run_keys(),
                make_cache_request(client_.describe_cache(peer_versions)), call_timeout,
                [=, this](const std::function<Json()>& get_result) {
                  wire::CacheContents other;
                  try {
                    other = decode_cache(get_result());
                  } catch (const std::runtime_error&) {
                    return;  // `status` names the machines that are down.
                  }
                  client_.merge_cache(other);
                  const Versions versions = decode_versions(other.versions());
                  if (!peer_versions && has_newer_part(get_versions(client_.get_parts()), versions))
                    exchange_caches(host_index, versions);
                });
}

}  // namespace skylease::runtime
