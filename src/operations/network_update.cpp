#include "operations/network_update.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "core/errors.hpp"
#include "runtime/service/change_conflict.hpp"
#include "runtime/service/element_catalog.hpp"
#include "runtime/service/operator_socket.hpp"
#include "scenario/network_update.hpp"

namespace skylease::operations {
namespace {

using nlohmann::json;

json wait_for_rollout(const ClusterClient& client, bool waits_for_hosts) {
  json rollout;
  client.wait_for([&] {
    rollout = runtime::send_operator_request(
        client.get_directory(),
        {{"command", "describe_rollout"}, {"waits_for_hosts", waits_for_hosts}});
    const std::string blocker = rollout.at("blocker");
    if (blocker.empty()) return std::optional<std::string>();
    return std::optional(blocker + (waits_for_hosts ? " (the change is committed)"
                                                    : " (this command has had no effect)"));
  });
  return rollout;
}

template <typename Node>
void restore_lifetimes(const std::vector<Node>& previous, const std::vector<Node>& updated,
                       std::vector<Node>& present) {
  for (std::size_t index = 0; index < previous.size(); ++index) {
    if (present.at(index).lifetime == updated[index].lifetime)
      present[index].lifetime = previous[index].lifetime;
  }
}

}  // namespace

SilentHosts wait_for_current_network(const ClusterClient& client) {
  const json rollout = wait_for_rollout(client, /*waits_for_hosts=*/false);
  return {rollout.value("silent_hosts", std::vector<std::string>()),
          rollout.value("network_blocker", "")};
}

bool try_update_network(const ClusterClient& client, const Scenario& scenario,
                        std::optional<Epoch> first_epoch, const std::string& element_files) {
  try {
    runtime::send_operator_request(client.get_directory(),
                                   {{"command", "update_network"},
                                    {"epoch", first_epoch.value_or(0)},
                                    {"element_files", element_files},
                                    {"scenario", serialize_scenario(scenario)}});
  } catch (const InputError& error) {
    if (std::string_view(error.what()) == runtime::conflict_message) return false;
    throw;
  }
  const json rollout = wait_for_rollout(client, /*waits_for_hosts=*/true);
  for (const std::string host : rollout.at("silent_hosts"))
    fmt::print(stderr, "warning: host {} does not answer, and gets the change on its return\n",
               host);
  if (const std::string error = rollout.at("write_error"); !error.empty()) {
    throw std::runtime_error(
        "the change is in force but not stored on this machine, whose launcher retries: " + error);
  }
  if (!first_epoch) return true;
  const Duration lead = get_epoch_start(*first_epoch) - from_seconds(rollout.at("reload_time_s"));
  if (lead < orbit_cache_horizon) {
    throw std::runtime_error(
        fmt::format("the update is applied, but the nodes had reloaded only {:.1f} s before its "
                    "epoch; handovers near it can be late",
                    to_seconds(lead)));
  }
  return true;
}

void cancel_retirements(const ClusterClient& client, const Scenario& previous,
                        const Scenario& updated) {
  client.wait_for([&]() -> std::optional<std::string> {
    wait_for_current_network(client);
    Scenario scenario = client.read_scenario();
    restore_lifetimes(previous.satellites, updated.satellites, scenario.satellites);
    restore_lifetimes(previous.ground_cells, updated.ground_cells, scenario.ground_cells);
    ++scenario.revision;
    // The epoch only bounds the time of the commit.
    const Epoch epoch = get_epoch(client.get_time() + 2 * min_update_lead);
    if (try_update_network(client, scenario, epoch, runtime::encode_element_files({})))
      return std::nullopt;
    return "the retirements are committed, and other changes delay their cancellation";
  });
}

}  // namespace skylease::operations
