// Reads the admitted minimums of a region from its leader, without blocking the launcher.
#pragma once

#include "runtime/launcher/process_observer.hpp"
#include "runtime/service/operator_socket.hpp"

namespace skylease::runtime {

/// Answers a request with the keys `region` and `first_user`. The response has the `rows` of the
/// ledger entries before `next_user`, which equals `first_user` if no leader has answered.
/// `observer` must outlive the queries.
void read_minimums(const Network& network, ProcessObserver& observer, const nlohmann::json& request,
                   const OperatorSocket::Responder& respond);

}  // namespace skylease::runtime
