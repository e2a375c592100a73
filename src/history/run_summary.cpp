#include "history/run_summary.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "core/errors.hpp"
#include "core/json_integer.hpp"

namespace skylease {

NLOHMANN_JSON_SERIALIZE_ENUM(Role, {{Role::controller, "controller"},
                                    {Role::access_node, "access_node"},
                                    {Role::gateway, "gateway"},
                                    {Role::terminal_host, "terminal_host"},
                                    {Role::registry, "registry"},
                                    {Role::api_agent, "api_agent"}})
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CpuCores, controllers, access_nodes, gateways, terminal_hosts)

static void to_json(nlohmann::json& object, const NodeAddress& address) {
  object = {{"role", address.role}, {"index", address.index}};
}

static void from_json(const nlohmann::json& object, NodeAddress& address) {
  address = {object.at("role"), decode_integer<std::uint32_t>(object.at("index"))};
}

static void to_json(nlohmann::json& object, const VotingRecord& record) {
  object = {{"time_us", record.time.count()}, {"replica", record.replica}};
}

static void from_json(const nlohmann::json& object, VotingRecord& record) {
  record = {Time(decode_integer<Time::rep>(object.at("time_us"))), object.at("replica")};
}

namespace {

using nlohmann::json;

constexpr int summary_version = 1;

json encode_fault(const FaultRecord& fault) {
  json object = {{"start_us", fault.start.count()},    {"action", fault.action},
                 {"node_name", fault.node_name},       {"peers", fault.peers},
                 {"cuts_inbound", fault.cuts_inbound}, {"cuts_outbound", fault.cuts_outbound}};
  if (fault.end != infinite_time) object["end_us"] = fault.end.count();
  if (fault.sync_duration > 0us) object["sync_us"] = fault.sync_duration.count();
  if (fault.empties_disk) object["empties_disk"] = true;
  if (fault.node) object["node"] = *fault.node;
  if (fault.region) object["region"] = *fault.region;
  return object;
}

Duration decode_duration(const json& value) {
  return Duration(decode_integer<Duration::rep>(value));
}

FaultRecord decode_fault(const json& object) {
  FaultRecord fault{.start = decode_duration(object.at("start_us")),
                    .end = decode_duration(object.value("end_us", json(infinite_time.count()))),
                    .action = object.at("action"),
                    .node_name = object.at("node_name"),
                    .peers = object.at("peers"),
                    .cuts_inbound = object.at("cuts_inbound"),
                    .cuts_outbound = object.at("cuts_outbound"),
                    .sync_duration = decode_duration(object.value("sync_us", json(0))),
                    .empties_disk = object.value("empties_disk", false)};
  if (object.contains("node")) fault.node = object.at("node").get<NodeAddress>();
  if (object.contains("region"))
    fault.region = RegionId{decode_integer<std::uint16_t>(object.at("region"))};
  return fault;
}

void add_new_records(const RunSummary& source, RunSummary& total) {
  std::ranges::copy(source.voting_replicas, std::back_inserter(total.voting_replicas));
  for (const FaultRecord& fault : source.faults) {
    if (std::ranges::count(total.faults, fault) == 0) total.faults.push_back(fault);
  }
}

}  // namespace

std::string serialize_run_summary(const RunSummary& summary) {
  json faults = json::array();
  for (const FaultRecord& fault : summary.faults) faults.push_back(encode_fault(fault));
  const json object = {{"version", summary_version},
                       {"end_us", summary.end.count()},
                       {"simulated", summary.simulated},
                       {"models_cpu_time", summary.models_cpu_time},
                       {"audited_regions", summary.audited_regions},
                       {"machine_names", summary.machine_names},
                       {"terminal_host_count", summary.terminal_host_count},
                       {"policy", summary.policy},
                       {"invalid_reasons", summary.invalid_reasons},
                       {"process_count", summary.process_count},
                       {"cpu_cores", summary.cpu_cores},
                       {"peak_memory_mib", summary.peak_memory_mib},
                       {"clock_error_ms", summary.clock_error_ms},
                       {"faults", faults},
                       {"start_us", summary.start.count()},
                       {"session", summary.session},
                       {"history_bytes", summary.history_bytes},
                       {"voting_replicas", summary.voting_replicas}};
  return object.dump(2, ' ', false, json::error_handler_t::replace) + "\n";
}

RunSummary parse_run_summary(std::string_view text) {
  try {
    const json object = json::parse(text);
    if (object.at("version") != summary_version) {
      throw InputError(
          fmt::format("version is {}, expected {}", object.at("version").dump(), summary_version));
    }
    RunSummary summary{.end = decode_duration(object.at("end_us")),
                       .simulated = object.at("simulated"),
                       .policy = object.at("policy"),
                       .invalid_reasons = object.at("invalid_reasons"),
                       .process_count = decode_integer<std::uint32_t>(object.at("process_count")),
                       .cpu_cores = object.at("cpu_cores"),
                       .peak_memory_mib = object.at("peak_memory_mib")};
    summary.models_cpu_time = object.value("models_cpu_time", false);
    for (const json& region : object.value("audited_regions", json::array())) {
      summary.audited_regions.push_back(RegionId{decode_integer<std::uint16_t>(region)});
    }
    object.value("machine_names", json::array()).get_to(summary.machine_names);
    summary.terminal_host_count =
        decode_integer<std::uint32_t>(object.value("terminal_host_count", json(0)));
    summary.clock_error_ms = object.value("clock_error_ms", 0.0);
    summary.start = decode_duration(object.value("start_us", json(0)));
    summary.session = decode_integer<std::uint64_t>(object.value("session", json(0)));
    summary.history_bytes = decode_integer<std::uint64_t>(object.value("history_bytes", json(0)));
    object.value("voting_replicas", json::array()).get_to(summary.voting_replicas);
    for (const json& fault : object.at("faults")) summary.faults.push_back(decode_fault(fault));
    return summary;
  } catch (const json::exception& error) {
    throw InputError(error.what());
  }
}

void merge_run_summary(const RunSummary& share, RunSummary& total) {
  total.end = std::min(total.end, share.end);
  std::ranges::copy(share.invalid_reasons, std::back_inserter(total.invalid_reasons));
  total.process_count += share.process_count;
  total.cpu_cores.controllers += share.cpu_cores.controllers;
  total.cpu_cores.access_nodes += share.cpu_cores.access_nodes;
  total.cpu_cores.gateways += share.cpu_cores.gateways;
  total.cpu_cores.terminal_hosts += share.cpu_cores.terminal_hosts;
  total.models_cpu_time |= share.models_cpu_time;
  std::ranges::copy(share.audited_regions, std::back_inserter(total.audited_regions));
  total.peak_memory_mib += share.peak_memory_mib;
  total.clock_error_ms = std::max(total.clock_error_ms, share.clock_error_ms);
  add_new_records(share, total);
}

void append_run_summary(const RunSummary& next, RunSummary& total) {
  const double next_weight = to_seconds(next.end - total.end) /
                             to_seconds(std::max(next.end - total.start, epoch_duration));
  for (const auto role : {&CpuCores::controllers, &CpuCores::access_nodes, &CpuCores::gateways,
                          &CpuCores::terminal_hosts}) {
    total.cpu_cores.*role = std::lerp(total.cpu_cores.*role, next.cpu_cores.*role, next_weight);
  }
  total.end = next.end;
  std::ranges::copy(next.invalid_reasons, std::back_inserter(total.invalid_reasons));
  total.process_count = next.process_count;
  total.peak_memory_mib = std::max(total.peak_memory_mib, next.peak_memory_mib);
  // Within a session, `next` repeats each fault that had not ended. A new session ends all faults.
  for (FaultRecord& fault : total.faults) {
    if (next.session != total.session) fault.end = std::min(fault.end, next.start);
  }
  std::erase_if(total.faults, [](const FaultRecord& fault) { return fault.end == infinite_time; });
  total.session = next.session;
  add_new_records(next, total);
}

}  // namespace skylease
