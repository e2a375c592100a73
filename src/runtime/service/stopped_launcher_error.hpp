#pragma once

#include "core/errors.hpp"

namespace skylease::runtime {

/// No launcher runs in the state directory of a request.
struct StoppedLauncherError : InputError {
  using InputError::InputError;
};

}  // namespace skylease::runtime
