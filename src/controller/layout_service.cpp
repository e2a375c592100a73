#include "controller/layout_service.hpp"

#include "controller/log_entry.hpp"
#include "topology/partition.hpp"

namespace skylease::controller {
namespace {

void describe_bisection(const SplitSweeper& sweeper, std::uint32_t min_user_count,
                        wire::LayoutAnswer& answer) {
  std::vector<TileSubscribers> tiles;
  std::uint64_t total_count = 0;
  for (const auto& [tile, user_count] : sweeper.estimate_tile_users()) {
    tiles.push_back({tile, user_count});
    total_count += user_count;
  }
  if (total_count < min_user_count) return;
  const std::optional<topology::Bisection> bisection = topology::bisect_tiles(tiles);
  if (!bisection) return;
  const auto& [axis, offset_km] = bisection->smaller_part;
  wire::RegionBisection& message = *answer.mutable_bisection();
  message.set_axis_x(axis.x);
  message.set_axis_y(axis.y);
  message.set_axis_z(axis.z);
  message.set_offset_km(offset_km);
  message.set_share(bisection->share);
}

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

void LayoutService::request_replacements(Epoch epoch) const {
  const Network& network = environment_.network;
  const Region& region = network.get_region(environment_.region);
  raft::Membership latest = raft::Membership::make_initial(network.count_slots(region));
  for (std::size_t index = latest.slots.size(); index < region.replicas.size(); ++index) {
    const ReplicaAddition& addition =
        network.get_controller(region.replicas[index]).addition.value();
    if (addition.first_epoch > epoch) continue;
    latest.slots[addition.slot] = index;
    const bool is_approved =
        !approved_replacements_ || std::ranges::count(approved_replacements_->controllers(),
                                                      to_index(region.replicas[index])) > 0;
    // After a restore, a member can be one that the layout has already removed.
    const bool repeats_move =
        !is_removed(network, region, index) &&
        is_removed(network, region, environment_.replica.get_membership().slots[addition.slot]);
    if (!is_approved && !repeats_move) continue;
    environment_.replica.request_replacement({addition.slot, index}, environment_.get_time());
  }
  // A machine that started with the removal has no key for this replica, and can run its successor.
  if (environment_.replica.is_ready() &&
      network.controllers[environment_.options.address.index].is_removed)
    environment_.replica.resign_leadership(environment_.get_time());
  if (region.first_epoch == Region::inactive) environment_.replica.set_founding_membership(latest);
  replace_removed_members(network, region, environment_.replica, environment_.get_time());
}

wire::LayoutAnswer LayoutService::answer_query(const wire::LayoutQuery& query,
                                               const SplitSweeper* sweeper) {
  if (query.has_approved_replacements()) approved_replacements_ = query.approved_replacements();
  raft::Replica& replica = environment_.replica;
  wire::LayoutAnswer answer;
  if (const auto next = changes_.find(query.change_count()); next != changes_.end()) {
    *answer.mutable_next_change() = next->second;
  }
  for (const std::size_t index : replica.get_committed_membership().slots)
    answer.add_committed_members(index);
  if (!sweeper || !replica.is_ready()) return answer;

  answer.set_is_ready_leader(true);
  answer.set_is_splitting(sweeper->is_splitting());
  if (query.has_min_split_user_count() &&
      environment_.ledger.get_entries().size() >= query.min_split_user_count()) {
    describe_bisection(*sweeper, query.min_split_user_count(), answer);
  }
  if (query.has_proposal() && can_take_index(query.proposal()) && replica.can_propose()) {
    wire::ChangeList list;
    *list.add_changes() = query.proposal();
    list.mutable_changes(0)->set_term(replica.get_term());
    std::string entry = encode_change_list(list);
    if (entry.size() <= raft::max_entry_bytes)
      replica.propose_entry(std::move(entry), environment_.get_time());
  }
  return answer;
}

bool LayoutService::can_take_index(const wire::NumberedChange& change) const {
  const auto existing = changes_.find(change.index());
  return existing == changes_.end() || existing->second.previous_term() < change.previous_term();
}

std::string_view LayoutService::apply_changes(std::string_view bytes) {
  const LogEntry entry = parse_log_entry(bytes);
  for (const wire::NumberedChange& change : entry.layout_changes.changes()) {
    if (can_take_index(change)) changes_[change.index()] = change;
  }
  return entry.ledger_batch;
}

std::string LayoutService::prepend_changes(std::string ledger_snapshot) const {
  if (changes_.empty()) return ledger_snapshot;
  wire::ChangeList list;
  for (const auto& [index, change] : changes_) *list.add_changes() = change;
  return encode_change_list(list) + std::move(ledger_snapshot);
}

}  // namespace skylease::controller
