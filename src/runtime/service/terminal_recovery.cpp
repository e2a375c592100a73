#include "runtime/service/terminal_recovery.hpp"

#include "controller/controller.hpp"
#include "controller/ledger.hpp"
#include "terminal_host/external_terminals.hpp"
#include "terminal_host/wire_terms.hpp"

namespace skylease::runtime {
namespace {

constexpr int entries_per_page = 16;
constexpr int terminals_per_query = 256;

/// The entry with the highest sequence number, by user. Of equal ones, each leads to the region
/// that holds the user.
using NewestEntries = std::map<std::uint32_t, wire::LedgerTerminal>;

void describe_entry(const controller::LedgerEntry& entry, wire::LedgerTerminal& row) {
  row.set_sequence(entry.sequence);
  row.set_is_admitted(entry.is_served() || entry.state == controller::LedgerState::transferred);
  wire::ExternalTerminal& terminal = *row.mutable_terminal();
  terminal.set_user(to_index(entry.user));
  terminal.mutable_position()->set_lat_deg(entry.lat_deg);
  terminal.mutable_position()->set_lon_deg(entry.lon_deg);
  *terminal.mutable_terms() = terminal_host::to_wire_terms(entry.terms);
}

/// Returns false if the leader of `region` did not answer.
bool merge_region_entries(const Network& network, ProcessObserver& observer, RegionId region,
                          const wire::UserInterval& users, NewestEntries& entries) {
  if (network.get_region(region).first_epoch == Region::inactive) return true;
  std::vector<NodeAddress> replicas;
  for (const ControllerId replica : network.get_region(region).replicas) {
    if (!network.get_controller(replica).is_removed) replicas.push_back(to_address(replica));
  }
  wire::NodeQuery query;
  *query.mutable_ledger_users() = users;
  while (query.ledger_users().first_user() < users.end_user()) {
    const std::vector<wire::NodeAnswer> answers = observer.query_nodes(replicas, query);
    const auto answer = std::ranges::find_if(answers, &wire::NodeAnswer::has_ledger_page);
    if (answer == answers.end()) return false;
    for (const wire::LedgerTerminal& entry : answer->ledger_page().entries()) {
      wire::LedgerTerminal& newest = entries[entry.terminal().user()];
      if (entry.sequence() <= newest.sequence()) continue;
      newest = entry;
      newest.set_region(to_index(region));
    }
    query.mutable_ledger_users()->set_first_user(answer->ledger_page().next_user());
  }
  return true;
}

bool recover_population(const Network& network, ProcessObserver& observer, NodeAddress host,
                        std::uint32_t population_index) {
  wire::NodeQuery query;
  wire::TerminalRecovery& recovery = *query.mutable_host()->mutable_recover_terminals();
  recovery.set_population_index(population_index);
  const auto send_query = [&] { return observer.query_nodes({host}, query).front().host(); };
  const wire::HostAnswer answer = send_query();
  if (!answer.has_unused_users()) return false;
  NewestEntries entries;
  for (std::size_t index = 0; index < network.regions.size(); ++index) {
    if (!merge_region_entries(network, observer, to_id<RegionId>(index), answer.unused_users(),
                              entries))
      return false;
  }
  while (!entries.empty()) {
    recovery.clear_entries();
    while (!entries.empty() && recovery.entries_size() < terminals_per_query) {
      *recovery.add_entries() = std::move(entries.extract(entries.begin()).mapped());
    }
    if (!send_query().has_unused_users()) return false;
  }
  return true;
}

}  // namespace

wire::LedgerPage read_ledger_page(const Node& replica, const wire::UserInterval& users) {
  const controller::Ledger& ledger = get_replica_ledger(replica);
  wire::LedgerPage page;
  std::uint32_t user = users.first_user();
  for (; user < users.end_user() && page.entries_size() < entries_per_page; ++user) {
    if (const controller::LedgerEntry* entry = ledger.find_entry(to_id<UserId>(user))) {
      describe_entry(*entry, *page.add_entries());
    }
  }
  page.set_next_user(user);
  return page;
}

bool recover_external_terminals(const Deployment& deployment, ProcessObserver& observer,
                                NodeAddress host) {
  const terminal::UserRange users = terminal::get_host_users(deployment.network, host.index);
  const std::vector<Population>& populations = deployment.world.get_populations();
  for (std::uint32_t index = 0; index < populations.size(); ++index) {
    if (populations[index].spec.external &&
        terminal_host::get_population_users(populations[index], users).user_count > 0 &&
        !recover_population(deployment.network, observer, host, index)) {
      return false;
    }
  }
  return true;
}

}  // namespace skylease::runtime
