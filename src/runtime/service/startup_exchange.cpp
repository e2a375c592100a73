#include "runtime/service/startup_exchange.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "core/errors.hpp"
#include "runtime/service/peer_exchange.hpp"
#include "runtime/service/stored_parts.hpp"
#include "scenario/customers.hpp"
#include "scenario/host_placement.hpp"

namespace skylease::runtime {
namespace {

using namespace specification;
using Json = nlohmann::json;

/// A machine starts from its cache after this time, and gets newer parts while it runs.
constexpr Duration fetch_timeout = 500ms;
/// For a machine that cannot start without an answer, or only with a warning.
constexpr Duration long_fetch_timeout = 5s;
constexpr Duration join_timeout = 20s;
constexpr Duration join_poll_interval = 200ms;

class StartupExchange {
 public:
  StartupExchange(const LaunchOptions& options, Scenario& scenario)
      : options_(options),
        scenario_(scenario),
        keys_(load_host_keys(options)),
        cache_(read_parts(ClusterDirectory(options.output_directory), scenario), {}) {}

  const Scenario& get_newest() const { return newest_; }
  /// Returns the highest count of the launchers that have answered.
  std::uint32_t get_running_customer_host_count() const { return customer_host_count_; }

  /// Returns the launchers that have answered.
  std::vector<Endpoint> fetch_parts(Duration timeout) {
    std::vector<Endpoint> answering;
    for (std::size_t host_count = 0; host_count != newest_.hosts.size();) {
      host_count = newest_.hosts.size();
      std::vector<Endpoint> endpoints = list_endpoints(newest_.hosts);
      if (const auto own_index = find_named_host(newest_, options_.host->name))
        endpoints.erase(endpoints.begin() + *own_index);
      const std::vector<Json> results =
          call_launchers(io_, endpoints, keys_.list_run_keys(),
                         make_cache_request(cache_.describe_cache(std::nullopt)), timeout);
      answering.clear();
      for (std::size_t index = 0; index < results.size(); ++index) {
        if (results[index].is_null()) continue;
        answering.push_back(endpoints[index]);
        const wire::CacheContents contents = decode_cache(results[index]);
        cache_.merge_cache(contents);
        customer_host_count_ = std::max(customer_host_count_, contents.customer_host_count());
      }
      load_newer_parts(cache_.get_parts(), newest_);
    }
    return answering;
  }

  /// Returns why `host` has not joined yet.
  std::string propose_join(const HostSpec& host, Endpoint peer) {
    const std::string signing_id = decode_key_phase(cache_.get_parts()[keys_part]).signing_id();
    if (!signing_id.empty() && !keys_.accepts_key(signing_id)) {
      throw InputError(
          "--join: the cluster is in a key rotation, and does not sign with the key of "
          "--key-file; complete the rotation, or use --peer with an empty directory");
    }
    // A launcher that cannot bind its port must fail before its join is committed.
    if (!find_named_host(newest_, host.name)) bind_udp_socket(list_endpoints({&host, 1}).front());
    const auto call_peer = [&](const Json& request) {
      return call_launchers(io_, {&peer, 1}, keys_.list_run_keys(), request, long_fetch_timeout)[0];
    };
    // The peer sets the time, because this machine has only its wall clock.
    Json proposal = call_peer({{"command", "prepare_layout_change"},
                               {"change", serialize_layout_change(make_join_change(host))}});
    if (proposal.is_null()) return "no host answers";
    if (proposal.contains("blocker")) return proposal["blocker"];
    proposal["command"] = "propose_layout_change";
    const auto clock = RunClock::from_current_time(Time::zero());
    while (call_peer(proposal) == "pending" && clock.get_time() < long_fetch_timeout)
      std::this_thread::sleep_for(join_poll_interval);
    return "the registry has not committed the change";
  }

  void store_parts() try {
    if (customer_host_count_ > get_customer_host_count(scenario_)) {
      Scenario stored = options_.state->read_scenario();
      set_customer_host_count(stored, customer_host_count_);
      options_.state->store_scenario(stored);
      scenario_.populations = std::move(stored.populations);
    }
    adopt_parts(cache_.get_parts(), options_, scenario_);
  } catch (const std::runtime_error& error) {
    if (!find_named_host(scenario_, options_.host->name) ||
        options_.state->has_scenario_difference())
      throw;
    // The launcher gets the parts again, and retries.
    print_line(fmt::format("warning: cannot store the other hosts' changes: {}", error.what()));
  }

 private:
  std::vector<Endpoint> list_endpoints(std::span<const HostSpec> hosts) const {
    return list_launcher_endpoints(hosts, options_.host->base_port, [&](const HostSpec& host) {
      return host.name != options_.host->name;
    });
  }

  const LaunchOptions& options_;
  Scenario& scenario_;
  Scenario newest_ = scenario_;
  KeyRing keys_;
  Client cache_;
  std::uint32_t customer_host_count_ = 0;
  asio::io_context io_;
};

}  // namespace

std::vector<Json> call_launchers(asio::io_context& io, std::span<const Endpoint> endpoints,
                                 const std::vector<Key>& keys, const Json& request,
                                 Duration timeout) {
  struct Calls {
    std::vector<Json> results;
    std::size_t finished_count = 0;
    std::exception_ptr refusal;
  };
  const auto calls = std::make_shared<Calls>();  // A call can outlast `timeout`.
  calls->results.resize(endpoints.size());
  for (std::size_t index = 0; index < endpoints.size(); ++index) {
    call_launcher(io, endpoints[index], keys, request, timeout,
                  [calls, index](const std::function<Json()>& get_result) {
                    ++calls->finished_count;
                    try {
                      calls->results[index] = get_result();
                    } catch (const InputError&) {
                      calls->refusal = std::current_exception();
                    } catch (const std::runtime_error&) {
                      // That machine is down.
                    }
                  });
  }
  io.restart();
  run_until(io, timeout, [&] { return calls->finished_count == endpoints.size(); });
  if (calls->refusal) std::rethrow_exception(calls->refusal);
  return calls->results;
}

bool update_from_other_hosts(const LaunchOptions& options, Scenario& scenario) {
  const bool needs_answer =
      options.state->has_scenario_difference() || !find_named_host(scenario, options.host->name);
  StartupExchange exchange(options, scenario);
  const bool has_answer =
      !exchange.fetch_parts(needs_answer ? long_fetch_timeout : fetch_timeout).empty();
  exchange.store_parts();
  return has_answer;
}

void check_added_customer_hosts(const LaunchOptions& options, Scenario scenario,
                                std::uint32_t host_count) {
  StartupExchange exchange(options, scenario);
  if (exchange.fetch_parts(fetch_timeout).empty()) return;
  if (const std::uint32_t running_count = exchange.get_running_customer_host_count();
      running_count < host_count) {
    throw InputError(fmt::format(
        "--customer-hosts {}: other machines run with {}; run `down` on all machines first",
        host_count, running_count));
  }
}

bool join_cluster(const LaunchOptions& options, const HostSpec& host, Scenario& scenario) {
  StartupExchange exchange(options, scenario);
  const auto clock = RunClock::from_current_time(Time::zero());
  for (std::size_t attempt = 0; true; ++attempt) {
    // The others need not run when a machine that has joined starts again.
    const std::vector<Endpoint> peers = exchange.fetch_parts(
        has_joined(exchange.get_newest(), host) ? fetch_timeout : long_fetch_timeout);
    if (has_joined(exchange.get_newest(), host)) {
      exchange.store_parts();
      return attempt > 0;
    }
    const bool is_last_attempt = clock.get_time() >= join_timeout;
    const std::string blocker =
        peers.empty() ? "no host answers; all hosts need the same key file and options"
                      : exchange.propose_join(host, peers[attempt % peers.size()]);
    if (is_last_attempt) {
      throw std::runtime_error(
          fmt::format("--join: timeout after {} s: {}", to_seconds(join_timeout), blocker));
    }
    std::this_thread::sleep_for(join_poll_interval);
  }
}

}  // namespace skylease::runtime
