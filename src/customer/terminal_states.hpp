// The values of `UserSnapshot.state` for an identifier without a usable terminal.
#pragma once

namespace skylease::customer {

inline constexpr const char* deleted_state = "deleted";
/// Of a customer that was never created. Its snapshot has only the user and the time.
inline constexpr const char* absent_state = "absent";

}  // namespace skylease::customer
