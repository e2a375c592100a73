#pragma once

namespace skylease::runtime {

/// The text of the InputError for an `update_network` whose scenario is outdated.
inline constexpr char conflict_message[] =
    "another change of the cluster came first, so this one has had no effect";

}  // namespace skylease::runtime
