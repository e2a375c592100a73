#include "protocol/user_group.hpp"

#include <utility>

namespace skylease {

wire::UserGroup encode_group(BeamIndex beam, std::span<const UserId> users) {
  wire::UserGroup group;
  group.set_beam(beam);
  group.mutable_user_deltas()->Reserve(static_cast<int>(users.size()));
  std::uint32_t previous_index = 0;
  for (const UserId user : users)
    group.add_user_deltas(to_index(user) - std::exchange(previous_index, to_index(user)));
  return group;
}

std::optional<std::vector<UserId>> decode_user_deltas(const PackedValues& deltas) {
  std::vector<UserId> users;
  users.reserve(deltas.size());
  std::uint32_t index = 0;
  for (const std::uint32_t delta : deltas) {
    index += delta;
    if (!users.empty() && index <= to_index(users.back())) return std::nullopt;
    users.push_back(to_id<UserId>(index));
  }
  return users;
}

std::optional<std::vector<UserId>> decode_group(const wire::UserGroup& group) {
  if (group.beam() >= max_beams_per_node || group.user_deltas().empty()) return std::nullopt;
  return decode_user_deltas(group.user_deltas());
}

}  // namespace skylease
