// Finds the moments at which a user lost a link or was handed over.
#pragma once

#include <vector>

#include "checker/records/user_timeline.hpp"

namespace skylease::checker {

/// The access node of a held link stopped being usable.
struct LinkDrop {
  Time time{};
  AccessNodeId access_node{};
  bool planned = false;  ///< The satellite set.
  bool carried_units = false;
};

/// A satellite set on the user's tile.
struct Setting {
  AccessNodeId satellite{};
  Epoch epoch = 0;

  auto operator<=>(const Setting&) const = default;
};

std::vector<LinkDrop> find_link_drops(const UserTimeline& user);

/// Returns the epochs in which a beam stopped serving the active user because the network moved the
/// user or the beam moved on, other than by one of `drops`.
std::vector<Epoch> find_handovers(const UserTimeline& user, const std::vector<LinkDrop>& drops);

/// Returns the settings of satellites that the user held a link to in the 10 s before.
std::vector<Setting> find_settings(const UserTimeline& user);

}  // namespace skylease::checker
