#pragma once

#include "controller/ledger.hpp"
#include "protocol/ledger_queries.pb.h"

namespace skylease::controller {

/// Returns a page of the minimums that `ledger` serves among the users [first_user, end_user).
wire::LedgerAnswer list_minimums(const Ledger& ledger, std::uint32_t first_user,
                                 std::uint32_t end_user);

}  // namespace skylease::controller
