#include "operations/cluster_faults.hpp"

#include <set>

#include "runtime/service/operator_socket.hpp"

namespace skylease::operations {
namespace {

using Json = nlohmann::json;

constexpr Duration change_timeout = 10s;
constexpr Duration listing_timeout = 1s;

/// `targets` is a launcher's list of nodes. The result has those that any host names in its answer.
FaultOutcome change_faults(const std::filesystem::path& state_directory, const Json& targets,
                           Json request, bool concerns_all_hosts) {
  std::set<std::string> target_hosts;
  request["targets"] = Json::array();
  for (const Json& target : targets) {
    target_hosts.insert(target.at("host"));
    request["targets"].push_back(target.at("key"));
  }
  std::vector<Host> hosts = list_hosts(state_directory);
  std::erase_if(hosts, [&](const Host& host) {
    return !concerns_all_hosts && !target_hosts.contains(host.name);
  });
  HostResults answers = broadcast_request(state_directory, hosts, request, change_timeout);
  std::erase_if(answers.errors,
                [&](const auto& entry) { return !target_hosts.contains(entry.first); });
  std::set<std::string> affected_names;
  for (const auto& [host_name, names] : answers.results)
    affected_names.insert(names.begin(), names.end());
  FaultOutcome outcome{.host_errors = std::move(answers.errors)};
  for (const Json& target : targets) {
    if (affected_names.contains(target.at("name"))) outcome.nodes.push_back(target["name"]);
  }
  return outcome;
}

}  // namespace

FaultOutcome inject_fault(const std::filesystem::path& state_directory, const std::string& keys) {
  const Json fault = runtime::send_operator_request(state_directory,
                                                    {{"command", "resolve_fault"}, {"keys", keys}});
  if (fault.contains("mismatch")) throw NoMatchError(fault["mismatch"].get<std::string>());
  FaultOutcome outcome =
      change_faults(state_directory, fault.at("targets"),
                    {{"command", "inject_fault"}, {"keys", keys}, {"time_us", fault.at("time_us")}},
                    fault.at("concerns_all_hosts"));
  outcome.time_s = fault.at("start_s");
  return outcome;
}

FaultOutcome heal_nodes(const std::filesystem::path& state_directory,
                        const std::vector<std::string>& selectors) {
  const Json targets = runtime::send_operator_request(
      state_directory, {{"command", "resolve_heal"}, {"selectors", selectors}});
  // Every launcher runs the whole schedule of the scenario's faults.
  return change_faults(state_directory, targets, {{"command", "heal"}},
                       /*concerns_all_hosts=*/true);
}

Json list_faults(const std::filesystem::path& state_directory, Time min_end) {
  const HostResults answers = broadcast_request(
      state_directory, list_hosts(state_directory),
      {{"command", "list_faults"}, {"min_end_us", min_end.count()}}, listing_timeout);
  std::vector<Json> faults;
  for (const auto& [host_name, records] : answers.results)
    faults.insert(faults.end(), records.begin(), records.end());
  std::ranges::stable_sort(faults, {},
                           [](const Json& fault) { return fault.at("start_s").get<double>(); });
  return {{"faults", faults}, {"unreachable_hosts", answers.errors}};
}

}  // namespace skylease::operations
