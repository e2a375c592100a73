#include "operations/host_requests.hpp"

#include <fmt/format.h>

#include <future>

#include "runtime/service/operator_socket.hpp"

namespace skylease::operations {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Host, name, is_local, is_retired, is_unused)

std::vector<Host> list_hosts(const std::filesystem::path& state_directory) {
  return runtime::send_operator_request(state_directory, {{"command", "list_hosts"}});
}

nlohmann::json send_host_request(const std::filesystem::path& state_directory,
                                 const std::string& host_name, nlohmann::json request,
                                 Duration timeout) {
  request["host"] = host_name;
  request["timeout_s"] = to_seconds(timeout);
  return runtime::send_operator_request(state_directory, std::move(request));
}

HostResults broadcast_request(const std::filesystem::path& state_directory,
                              const std::vector<Host>& hosts, const nlohmann::json& request,
                              Duration timeout) {
  std::vector<std::future<nlohmann::json>> futures;
  futures.reserve(hosts.size());
  for (const Host& host : hosts) {
    futures.push_back(std::async(std::launch::async, send_host_request, state_directory, host.name,
                                 request, timeout));
  }
  HostResults outcome;
  for (std::size_t index = 0; index < hosts.size(); ++index) {
    try {
      outcome.results.emplace(hosts[index].name, futures[index].get());
    } catch (const std::runtime_error& error) {
      if (hosts[index].name.empty()) throw;
      if (!hosts[index].is_retired) outcome.errors[hosts[index].name] = error.what();
    }
  }
  return outcome;
}

std::string describe_host_errors(const HostErrors& errors) {
  std::vector<std::string> parts;
  parts.reserve(errors.size());
  for (const auto& [name, error] : errors) parts.push_back(fmt::format("host {}: {}", name, error));
  return fmt::format("{}", fmt::join(parts, "; "));
}

}  // namespace skylease::operations
