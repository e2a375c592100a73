// What a terminal keeps across a restart. Each change of a stored member needs a call of
// `ChangeTracker::mark_changed`. See journal/terminal-durability.md.
#pragma once

#include "terminal/persistence.pb.h"
#include "terminal/terminal.hpp"
#include "topology/network.hpp"

namespace skylease::terminal {

void encode_admission(const Terminal& terminal, wire::StoredAdmission& row);
/// Throws InputError if `row` is invalid.
AdmissionState decode_admission(const wire::StoredAdmission& row);
/// Throws InputError if `row` is invalid, or not that of one of `users`.
AdmissionState decode_admission(const wire::StoredAdmission& row, const Network& network,
                                UserRange users);

}  // namespace skylease::terminal
