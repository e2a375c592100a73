// Runs the terminals of an enrolled outside host against a cluster, and prints the rate that each
// is granted in every epoch. Usage: terminal_example ENROLMENT_FILE
#include <fmt/core.h>

#include "model_radio.hpp"

using namespace skylease;

namespace {

/// A modem would instead tune its receiver to the units of each link.
void print_grants(terminal::TerminalGroup& terminals, const Network& network, UserId user,
                  Epoch epoch) {
  std::uint64_t rate_bps = 0;
  std::string names;
  for (const terminal::Link& link : terminals.get_terminal(user).links) {
    if (!link.held || !link.has_units() || terminals.get_expiry_epoch(link) <= epoch) continue;
    names += " " + get_node_name(network, to_address(link.node));
    // A protection copy repeats the bits of the other links.
    const std::uint64_t link_bps = terminal::get_rate_bps(link.grant);
    rate_bps = link.grant.origin == GrantOrigin::protection ? std::max(rate_bps, link_bps)
                                                            : rate_bps + link_bps;
  }
  fmt::print("epoch {} user {}: {} bit/s{}\n", epoch, to_index(user), rate_bps, names);
}

}  // namespace

int main(int argc, char** argv) try {
  if (argc != 2) throw std::runtime_error("usage: terminal_example ENROLMENT_FILE");
  terminal::OutsideHost host(terminal::read_enrolment(argv[1]), 10s);
  ModelRadio radio(host);
  host.start_terminals(radio);
  while (true) {
    // The maps for an epoch have arrived by its start.
    const Epoch epoch = get_epoch(host.get_time()) + 1;
    host.run_until(get_epoch_start(epoch));
    for (const auto& [user, row] : host.get_customers()) {
      if (!row.is_deleted()) print_grants(host.get_terminals(), host.get_network(), user, epoch);
    }
    std::fflush(stdout);
  }
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 2;
}
