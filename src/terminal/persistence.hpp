// What a terminal host keeps across a restart. See docs/terminal.md.
#pragma once

#include <string>
#include <string_view>

#include "terminal/terminal_table.hpp"

namespace skylease::terminal {

/// `is_final` states that the terminals send nothing after this call.
std::string encode_admissions(const TerminalTable& terminals, bool is_final);

/// Call it before any other input. `bytes` is the last stored result of `encode_admissions`, or
/// empty if that is lost. Throws InputError if `bytes` is damaged or belongs to other users.
void restore_admissions(TerminalTable& terminals, ReviewQueue& reviews, const Network& network,
                        Time now, std::string_view bytes);

}  // namespace skylease::terminal
