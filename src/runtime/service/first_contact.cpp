#include "runtime/service/first_contact.hpp"

#include <fmt/format.h>

#include <boost/algorithm/hex.hpp>
#include <nlohmann/json.hpp>

#include "core/errors.hpp"
#include "history/file_io.hpp"
#include "runtime/directories/first_start.hpp"
#include "runtime/directories/state_directory.hpp"
#include "runtime/launcher/machine_setup.hpp"
#include "runtime/service/startup_exchange.hpp"
#include "scenario/host_placement.hpp"

namespace skylease::runtime {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::json;

constexpr const char* start_command = "set_start_time";
constexpr const char* state_name = "state.bin";
/// In `cluster/`. The others there belong to one machine, or are derived.
constexpr std::array shared_file_names = {"element_catalog.json", "previous.keys", state_name};
constexpr Duration call_timeout = 10s;
constexpr Duration poll_interval = 200ms;
/// Lets every machine learn the start time before that, and load its nodes.
constexpr Duration min_start_lead = 5s;
constexpr Duration start_lead_per_satellite = 10ms;

UtcTime store_cluster_files(const LaunchOptions& options, const Json& files, bool is_joining) {
  const auto decode_file = [&](const char* name) {
    return boost::algorithm::unhex(files.at(name).get<std::string>());
  };
  const std::string& name = options.host->name;
  if (files.at("policy") != options.policy) {
    throw InputError(fmt::format("--policy {}: the cluster has {}", options.policy,
                                 files["policy"].get<std::string>()));
  }
  const std::string scenario = decode_file("scenario");
  if (!is_joining && !find_named_host(deserialize_scenario(scenario), name))
    throw InputError(fmt::format("--host {}: the cluster has no such host; use --join", name));
  wire::ServiceState state;
  if (!state.ParseFromString(decode_file(state_name)) || state.version() > state_version)
    throw InputError(fmt::format("the cluster's state format is newer than {}", state_version));
  reassign_state(name, state);

  const ClusterDirectory directory(options.output_directory);
  create_state_layout(directory, scenario);
  // `up` resumes no directory without the last of these files.
  for (const char* file_name : shared_file_names) {
    if (!files.contains(file_name)) continue;
    store_private_file(directory.get_cluster_path() / file_name, file_name == state_name
                                                                     ? state.SerializeAsString()
                                                                     : decode_file(file_name));
  }
  return UtcTime(Duration(state.start_time_us()));
}

UtcTime copy_from_peer(const LaunchOptions& options, const FirstContact& contact, const Key& key) {
  const HostSpec peer{"of --peer", contact.peer_address};
  const std::vector<Endpoint> endpoints =
      list_launcher_endpoints({&peer, 1}, options.host->base_port, [](auto&) { return false; });
  asio::io_context io;
  const Json files =
      call_launchers(io, endpoints, {key}, {{"command", first_contact_command}}, call_timeout)[0];
  if (!files.contains("scenario")) {
    throw std::runtime_error(fmt::format(
        "--peer {}: no running cluster with the key of --key-file answers on TCP port {}",
        contact.peer_address, options.host->base_port));
  }
  return store_cluster_files(options, files, contact.is_joining);
}

/// Answers the other machines that are also waiting.
class StartTimeListener {
 public:
  StartTimeListener(asio::io_context& io, Endpoint endpoint, const Key& key)
      : server_(
            io, endpoint, [key] { return std::vector{key}; },
            std::bind_front(&StartTimeListener::handle_request, this)) {}

  const std::optional<UtcTime>& get_start_time() const { return start_time_; }

 private:
  void handle_request(const std::string& text, const HostCallServer::ResponseSender& respond) {
    const Json request = Json::parse(text);
    if (request.at("command") == start_command)
      start_time_ = UtcTime(Duration(request.at("start_time_us").get<std::int64_t>()));
    respond(Json{{"result", {{"is_waiting", true}}}}.dump());
  }

  std::optional<UtcTime> start_time_;
  HostCallServer server_;
};

UtcTime meet_scenario_hosts(const LaunchOptions& options, const FirstContact& contact,
                            const Key& key) {
  const Scenario scenario = load_scenario(contact.scenario_path);
  const std::vector<HostSpec>& hosts = scenario.hosts;
  const std::optional<std::size_t> own_index = find_named_host(scenario, options.host->name);
  if (!own_index && !contact.is_joining) {
    throw InputError(fmt::format("--host {}: scenario {} has no such [[hosts]] entry",
                                 options.host->name, scenario.name));
  }
  // Hosts that the scenario's changes add have no roles.
  const std::vector<Endpoint> endpoints = list_launcher_endpoints(
      hosts, options.host->base_port, [](const HostSpec& host) { return host.roles.empty(); });
  asio::io_context io;
  const auto work = asio::make_work_guard(io);
  std::optional<StartTimeListener> listener;
  if (own_index) listener.emplace(io, endpoints[*own_index], key);
  for (std::string previous_text; !listener || !listener->get_start_time();) {
    const std::vector<Json> answers =
        call_launchers(io, endpoints, {key}, {{"command", first_contact_command}}, call_timeout);
    if (listener && listener->get_start_time()) break;
    std::vector<std::string> missing_names;
    for (std::size_t index = 0; index < hosts.size(); ++index) {
      if (answers[index].contains("scenario"))
        return store_cluster_files(options, answers[index], contact.is_joining);
      if (answers[index].is_null() && !hosts[index].roles.empty())
        missing_names.push_back(hosts[index].name);
    }
    if (missing_names.empty() && own_index == 0) {
      const auto start = std::chrono::ceil<std::chrono::milliseconds>(
          std::chrono::system_clock::now() + min_start_lead +
          start_lead_per_satellite * std::ssize(scenario.satellites));
      call_launchers(io, endpoints, {key},
                     {{"command", start_command},
                      {"start_time_us", Duration(start.time_since_epoch()).count()}},
                     min_start_lead / 4);
    } else if (const std::string text =
                   fmt::format("waiting for a running cluster, or for the first "
                               "`up` with the same key file on host {}",
                               fmt::join(missing_names, ", "));
               !missing_names.empty() && std::exchange(previous_text, text) != text) {
      contact.wait_handler(text);
    }
    run_until(io, poll_interval, [] { return false; });
  }
  return *listener->get_start_time();
}

}  // namespace

Json read_cluster_files(const LaunchOptions& options) {
  const ClusterDirectory directory(options.output_directory);
  Json files = {{"policy", options.policy},
                {"scenario", boost::algorithm::hex(directory.read_serialized_scenario())}};
  for (const char* name : shared_file_names) {
    const fs::path path = directory.get_cluster_path() / name;
    if (fs::exists(path)) files[name] = boost::algorithm::hex(history::read_file(path));
  }
  return files;
}

UtcTime make_first_contact(const LaunchOptions& options, const FirstContact& contact) {
  if (contact.peer_address.empty() && contact.scenario_path.empty()) {
    throw InputError(
        fmt::format("--state {} holds no cluster; a first start needs a scenario file or --peer",
                    options.output_directory.string()));
  }
  const Key key = read_contact_key(*options.host);
  const FileDescriptor lock = lock_state_directory(options.output_directory);
  return contact.peer_address.empty() ? meet_scenario_hosts(options, contact, key)
                                      : copy_from_peer(options, contact, key);
}

}  // namespace skylease::runtime
