#include "api_agent/live_states.hpp"

#include <memory>

#include "customer/snapshots.hpp"

namespace skylease::api_agent {

void add_live_states(const Network& network, HostClient& hosts,
                     const std::vector<wire::UserSnapshot*>& snapshots,
                     std::function<void()> handler) {
  std::map<TerminalHostId, std::vector<wire::UserSnapshot*>> groups;
  for (wire::UserSnapshot* const snapshot : snapshots) {
    if (!customer::can_have_live_state(*snapshot)) continue;
    const TerminalHostId host = network.get_terminal_host(to_id<UserId>(snapshot->user()));
    snapshot->set_is_host_silent(true);
    if (!hosts.is_silent(host)) groups[host].push_back(snapshot);
  }
  if (groups.empty()) return handler();
  const auto state = std::make_shared<std::pair<std::size_t, std::function<void()>>>(
      groups.size(), std::move(handler));
  for (const auto& [host, group] : groups) {
    wire::HostQuery query;
    for (const wire::UserSnapshot* const snapshot : group)
      query.mutable_get_live_states()->add_users(snapshot->user());
    hosts.query_host(host, query, rpc::default_silence_timeout,
                     [state, group = group](std::optional<wire::HostAnswer> answer) {
                       if (answer && answer->snapshots_size() == std::ssize(group)) {
                         for (int index = 0; index < answer->snapshots_size(); ++index) {
                           group[index]->clear_is_host_silent();
                           customer::add_live_state(answer->snapshots(index), *group[index]);
                         }
                       }
                       if (--state->first == 0) state->second();
                     });
  }
}

}  // namespace skylease::api_agent
