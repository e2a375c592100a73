// What a launcher asks of a replica of any group. `node` is a controller or a registry replica.
#pragma once

#include "core/node.hpp"
#include "runtime/launcher.pb.h"

namespace skylease::runtime {

// See `raft::Replica` for these.
std::string describe_status(const Node& node);
void raise_term(Node& node, Term min_term);
void force_recovery(Node& node, const wire::ForcedRecovery& recovery);

wire::LayoutAnswer query_layout(Node& node, const wire::LayoutQuery& query);

}  // namespace skylease::runtime
