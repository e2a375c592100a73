#include "registry/service_probe.hpp"

#include <gtest/gtest.h>

#include "checker/records/host_records.hpp"
#include "checker/records/tenures.hpp"

namespace skylease {
namespace {

constexpr int customer_count = 8;
constexpr std::uint32_t min_rate_bps = 100'000;

}  // namespace

ServiceProbe::ServiceProbe(SearchCluster& cluster) : cluster_(cluster) {
  const Network& network = cluster.get_deployment().network;
  wire::HostQuery query;
  for (int index = 0; index < customer_count; ++index) {
    wire::TerminalChange& change = *query.mutable_change_terminals()->add_changes();
    wire::UserInterval& population = *change.mutable_creation()->add_populations();
    population.set_first_user(network.user_count);
    population.set_end_user(network.get_end_user());
    change.mutable_position()->set_lon_deg(5 + index);
    change.mutable_requested_terms()->set_min_rate_bps(min_rate_bps);
    change.mutable_requested_terms()->set_max_links(max_links_per_user);
    change.set_demand_bps(index % 4 == 0 ? 5'000'000 : 0);
  }
  const NodeAddress agent{Role::api_agent, 0};
  cluster.call_node(agent, [&] {
    cluster.find_agent(agent)->handle_query(query, [this](const wire::HostAnswer& answer) {
      for (const wire::HostAnswer& result : answer.results())
        users_.push_back(to_id<UserId>(result.snapshots(0).user()));
    });
  });
  cluster.run_until(cluster.get_time() + 3s);
  start_epoch_ = get_epoch(cluster.get_time());
  std::set<TerminalHostId> hosts;
  for (const UserId user : users_) hosts.insert(network.get_terminal_host(user));
  EXPECT_EQ(hosts.size(), network.customer_host_count);
}

Duration ServiceProbe::find_longest_outage(const HostEpochs& omitted_epochs) const {
  const RunHistory& history = cluster_.get_history();
  std::map<UserId, std::map<Epoch, std::uint64_t>> rates_bps;
  for (const UserId user : users_) rates_bps.try_emplace(user);
  for (const RecordFile* const file : checker::list_instance_files(history)) {
    HistoryReader(*file).visit_rows<GrantRecord>([&](const GrantRecord& row) {
      if (!row.adopted || !rates_bps.contains(row.user)) return;
      for (Epoch epoch = row.start_epoch; epoch < row.end_epoch; ++epoch)
        rates_bps[row.user][epoch] += row.rate_bps;
    });
  }
  Epoch longest_epochs = 0;
  for (auto& [user, rates] : rates_bps) {
    const TerminalHostId host = cluster_.get_deployment().network.get_terminal_host(user);
    for (Epoch epoch = start_epoch_, epoch_count = 0; epoch < get_epoch(history.summary.end);
         ++epoch) {
      if (omitted_epochs.contains({host, epoch})) continue;
      epoch_count = rates[epoch] < min_rate_bps ? epoch_count + 1 : 0;
      longest_epochs = std::max(longest_epochs, epoch_count);
    }
  }
  testing::Test::RecordProperty("longest_outage_epochs", static_cast<int>(longest_epochs));
  return longest_epochs * epoch_duration;
}

std::size_t ServiceProbe::count_takeovers() const {
  std::size_t count = 0;
  for (const auto& [host, tenures] :
       checker::read_tenures(cluster_.get_history(), cluster_.get_deployment().network)) {
    count += tenures.size() - 1;
  }
  return count;
}

}  // namespace skylease
