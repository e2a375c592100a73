// Lets a command undo its drains and release other machines' locks before a signal ends it.
#pragma once

#include <functional>

namespace skylease::operations {

/// Calls `operation`, during which SIGINT, SIGTERM and SIGHUP only make `throw_if_interrupted`
/// throw. The signal ends the process once `operation` has ended, or at once if it is repeated.
void run_interruptibly(const std::function<void()>& operation);
/// Throws `std::runtime_error` after such a signal.
void throw_if_interrupted();

}  // namespace skylease::operations
