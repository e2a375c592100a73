#include "membership/member_replacer.hpp"

namespace skylease {
namespace {

bool is_removed(const Network& network, const Region& region, std::size_t member_index) {
  return member_index < region.replicas.size() &&
         network.get_controller(region.replicas[member_index]).is_removed;
}

/// A restored log can precede a move that the layout has completed. Its membership then has a
/// replica that never starts again, so the successor takes that slot. The replica is not voting,
/// so it wins only with the votes of all members, and thus only with the newest log.
void replace_removed_members(const Network& network, const Region& region, raft::Replica& replica,
                             Time now) {
  if (replica.is_voting() || replica.is_data_lost() || replica.get_leader() ||
      replica.get_term() <= replica.get_last_position().first)
    return;
  raft::Membership membership{replica.get_membership().slots};
  for (std::size_t index = 0; index < region.replicas.size(); ++index) {
    std::size_t& member_index = membership.slots[network.get_slot(region, index)];
    if (member_index < index && is_removed(network, region, member_index)) member_index = index;
  }
  if (membership.slots != replica.get_membership().slots)
    replica.force_recovery(replica.get_term(), /*is_voting=*/false, membership, now);
}

}  // namespace

void MemberReplacer::request_replacements(Epoch epoch, bool is_group_unused, Time now) const {
  const Region& region = network_.get_region(region_);
  raft::Membership latest = raft::Membership::make_initial(network_.count_slots(region));
  for (std::size_t index = latest.slots.size(); index < region.replicas.size(); ++index) {
    const ReplicaAddition& addition =
        network_.get_controller(region.replicas[index]).addition.value();
    if (addition.first_epoch > epoch) continue;
    latest.slots[addition.slot] = index;
    const bool is_approved =
        !approved_replacements_ || std::ranges::count(approved_replacements_->controllers(),
                                                      to_index(region.replicas[index])) > 0;
    // After a restore, a member can be one that the layout has already removed.
    const bool repeats_move =
        !is_removed(network_, region, index) &&
        is_removed(network_, region, replica_.get_membership().slots[addition.slot]);
    if (!is_approved && !repeats_move) continue;
    replica_.request_replacement({addition.slot, index}, now);
  }
  // A machine that started with the removal has no key for this replica, and can run its successor.
  if (replica_.is_ready() && network_.get_controller(*network_.find_placement(address_)).is_removed)
    replica_.resign_leadership(now);
  if (is_group_unused) replica_.set_founding_membership(latest);
  if (region.first_epoch == Region::inactive) replica_.replace_founding_members(latest);
  replace_removed_members(network_, region, replica_, now);
}

wire::LayoutAnswer MemberReplacer::answer_query(const wire::LayoutQuery& query) {
  if (query.has_approved_replacements()) approved_replacements_ = query.approved_replacements();
  wire::LayoutAnswer answer;
  for (const std::size_t index : replica_.get_committed_membership().slots)
    answer.add_committed_members(index);
  return answer;
}

}  // namespace skylease
