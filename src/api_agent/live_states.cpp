#include "api_agent/live_states.hpp"

#include "customer/snapshots.hpp"

namespace skylease::api_agent {

LiveStateQuery::LiveStateQuery(const Network& network, HostClient& hosts,
                               const std::vector<std::uint32_t>& users) {
  std::map<TerminalHostId, wire::HostQuery> queries;
  for (const std::uint32_t user : users) {
    const TerminalHostId host = network.get_terminal_host(to_id<UserId>(user));
    if (!hosts.is_silent(host)) queries[host].mutable_get_live_states()->add_users(user);
  }
  state_->pending_count = queries.size();
  const auto add_answer = [state = state_](std::optional<wire::HostAnswer> answer) {
    if (answer) {
      for (wire::UserSnapshot& live : *answer->mutable_snapshots())
        state->live_states[live.user()].Swap(&live);
    }
    if (--state->pending_count == 0 && state->completion) state->completion();
  };
  for (const auto& [host, query] : queries)
    hosts.query_host(host, query, rpc::default_silence_timeout, add_answer);
}

void LiveStateQuery::complete_snapshots(std::vector<wire::UserSnapshot*> snapshots,
                                        std::function<void()> handler) const {
  std::erase_if(snapshots,
                [](const auto* snapshot) { return !customer::can_have_live_state(*snapshot); });
  if (snapshots.empty()) return handler();
  state_->completion = [&live_states = state_->live_states, snapshots = std::move(snapshots),
                        handler = std::move(handler)] {
    for (wire::UserSnapshot* const snapshot : snapshots) {
      const auto live = live_states.find(snapshot->user());
      snapshot->set_is_host_silent(live == live_states.end());
      if (live != live_states.end()) customer::add_live_state(live->second, *snapshot);
    }
    handler();
  };
  if (state_->pending_count == 0) state_->completion();
}

void add_live_states(const Network& network, HostClient& hosts,
                     const std::vector<wire::UserSnapshot*>& snapshots,
                     std::function<void()> handler) {
  std::vector<std::uint32_t> users;
  for (const wire::UserSnapshot* const snapshot : snapshots) {
    if (customer::can_have_live_state(*snapshot)) users.push_back(snapshot->user());
  }
  LiveStateQuery(network, hosts, users).complete_snapshots(snapshots, std::move(handler));
}

}  // namespace skylease::api_agent
