// Reads the admitted minimums and the bookings from the leaders, without blocking the launcher.
#pragma once

#include "runtime/launcher/process_observer.hpp"
#include "runtime/service/operator_socket.hpp"

namespace skylease::runtime {

/// Answers a request with the keys `region` and `first_user`. The response has the `rows` of the
/// ledger entries before `next_user`, which equals `first_user` if no leader has answered.
/// `observer` must outlive the queries.
void read_minimums(const Network& network, ProcessObserver& observer, const nlohmann::json& request,
                   const OperatorSocket::Responder& respond);
/// Answers a request with the key `first_id` through the API agent `agent`. The response has the
/// bytes of one page as a `wire::BookingAnswer`, or is null if no leader has answered.
void read_bookings(NodeAddress agent, ProcessObserver& observer, const nlohmann::json& request,
                   const OperatorSocket::Responder& respond);

}  // namespace skylease::runtime
