// If a machine's state directory was lost or rolled back, only the ledgers still know the external
// terminals that were created last.
#pragma once

#include "core/node.hpp"
#include "runtime/launcher/process_observer.hpp"

namespace skylease::runtime {

/// Returns the first entries of `users` in the ledger of `replica`, as many as fit in a datagram.
wire::LedgerPage read_ledger_page(const Node& replica, const wire::UserInterval& users);

/// Gives `host` the ledger entries of the external identifiers that it has no terminal for. Returns
/// false if `host` or the leader of a region did not answer; the call can then be repeated.
bool recover_external_terminals(const Deployment& deployment, ProcessObserver& observer,
                                NodeAddress host);

}  // namespace skylease::runtime
