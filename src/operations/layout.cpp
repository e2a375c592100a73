#include "operations/layout.hpp"

#include <fmt/format.h>

#include "runtime/service/operator_socket.hpp"

namespace skylease::operations {

using nlohmann::json;
using runtime::send_operator_request;

json change_layout(const ClusterClient& client, const LayoutChange& change) {
  json proposal;
  client.wait_for([&]() -> std::optional<std::string> {
    if (proposal.is_null()) {
      proposal = send_operator_request(
          client.get_directory(),
          {{"command", "prepare_layout_change"}, {"change", serialize_layout_change(change)}});
      if (proposal.contains("blocker")) return std::exchange(proposal, {})["blocker"];
      proposal["command"] = "propose_layout_change";
    }
    const json state = send_operator_request(client.get_directory(), proposal);
    if (state == "applied") return std::nullopt;
    if (state == "overtaken") proposal = nullptr;
    return "the registry has not committed the change, or the launcher has not applied it; "
           "a committed change continues after this command";
  });
  for (const json& warning : proposal.at("warnings"))
    fmt::print(stderr, "warning: {}\n", warning.get<std::string>());
  wait_for_layout(client);
  return proposal.at("added_replicas");
}

void wait_for_layout(const ClusterClient& client, bool needs_registry) {
  client.wait_for([&] {
    const std::string text = send_operator_request(
        client.get_directory(),
        {{"command", "describe_unfinished_change"}, {"needs_registry", needs_registry}});
    return text.empty() ? std::nullopt
                        : std::optional(text + " (the change continues after this command)");
  });
}

}  // namespace skylease::operations
