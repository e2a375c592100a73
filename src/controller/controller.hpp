#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "core/node.hpp"
#include "raft/membership.hpp"
#include "topology/network.hpp"

namespace skylease {
namespace controller {
class Ledger;
}

namespace wire {
class LayoutAnswer;
class LayoutQuery;
class LedgerAnswer;
class LedgerQuery;
}  // namespace wire

/// Starts one replica of a region's controller. `network` and `context` must outlive it.
std::unique_ptr<Node> make_controller(const Network& network, NodeOptions options,
                                      NodeContext& context);

// `node` is a result of `make_controller`. See `raft::Replica` for both functions.
std::string describe_replica_status(const Node& node);
/// See `raft::Replica::raise_term`.
void raise_replica_term(Node& node, Term min_term);
void force_replica_recovery(Node& node, Term min_term, bool is_voting,
                            const raft::Membership& membership);
/// Returns the entries that the replica `node` has applied.
const controller::Ledger& get_replica_ledger(const Node& node);

/// Also proposes `query.proposal`, if `node` leads.
wire::LayoutAnswer answer_layout_query(Node& node, const wire::LayoutQuery& query);

/// Returns nothing unless `node` is a ready leader.
std::optional<wire::LedgerAnswer> answer_ledger_query(Node& node, const wire::LedgerQuery& query);

struct LeaderAudit {
  Term term = 0;
  std::vector<LedgerRecord> rows;  ///< One for each user that the leader lists anywhere.
};

/// Returns nothing unless `node` leads its region and has loaded all users. Changes nothing.
std::optional<LeaderAudit> audit_leader(const Node& node);

}  // namespace skylease
