// The values of `UserSnapshot.state`.
#pragma once

namespace skylease::customer {

inline constexpr const char* inactive_state = "inactive";
inline constexpr const char* requesting_state = "requesting";
inline constexpr const char* refused_state = "refused";
inline constexpr const char* admitted_state = "admitted";
inline constexpr const char* suspended_state = "suspended";
inline constexpr const char* released_state = "released";
inline constexpr const char* deleted_state = "deleted";
/// Of an external user that was never created. Its snapshot has only the user and the time.
inline constexpr const char* absent_state = "absent";

/// A further value of `TerminalListing.state`.
inline constexpr const char* changing_filter = "changing";

}  // namespace skylease::customer
