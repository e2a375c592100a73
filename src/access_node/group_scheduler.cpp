#include "access_node/group_scheduler.hpp"

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <utility>

#include "access_node/validation.hpp"
#include "core/work.hpp"

namespace skylease::access_node {
namespace {

/// The host has made an individual claim for a user that this many maps have omitted.
constexpr int max_missed_map_count = 3;

/// Assigns the free units of one beam to users in ascending order.
class BeamTurns {
 public:
  void set_free_ranges(std::vector<UnitRange> ranges) {
    for (const UnitRange range : ranges) free_count_ += range.unit_count;
    free_ranges_ = std::move(ranges);
  }
  /// Keeps a unit from first turns, so that no recovery that has begun stays unconfirmed.
  void reserve_repeat() { ++reserved_count_; }

  /// Adds `user` to `grants`. Returns false if no unit is left for it.
  bool try_grant(TerminalHostId host, RegionId region, UserId user, BeamIndex beam, bool is_repeat,
                 std::vector<GroupGrant>& grants) {
    reserved_count_ -= is_repeat;
    if (free_count_ <= (is_repeat ? 0 : reserved_count_)) return false;
    --free_count_;
    if (!grant_index_ || !can_extend(grants[*grant_index_], host, region)) {
      grant_index_ = grants.size();
      last_user_ = {};
      wire::GroupGrant& row = grants.emplace_back(GroupGrant{host}).row;
      row.mutable_group()->set_beam(beam);
      row.set_region(to_index(region));
      row.set_first_unit(free_ranges_.back().first_unit);
    }
    grants[*grant_index_].row.mutable_group()->add_user_deltas(
        to_index(user) - to_index(std::exchange(last_user_, user)));
    ++free_ranges_.back().first_unit;
    if (--free_ranges_.back().unit_count == 0) {
      free_ranges_.pop_back();
      grant_index_.reset();
    }
    return true;
  }

 private:
  static bool can_extend(const GroupGrant& grant, TerminalHostId host, RegionId region) {
    return grant.host == host && grant.row.region() == to_index(region) &&
           std::cmp_less(grant.row.group().user_deltas_size(), max_group_user_count);
  }

  std::vector<UnitRange> free_ranges_;
  int free_count_ = 0;
  int reserved_count_ = 0;
  std::optional<std::size_t> grant_index_;  ///< Of the grant that ends at the next free unit.
  UserId last_user_{};                      ///< Of that grant.
};

}  // namespace

bool GroupScheduler::handle_request(TerminalHostId host, const wire::GroupRequest& request) {
  const std::size_t previous_count = due_turns_.size();
  for (const wire::UserGroup& group : request.groups()) {
    const std::optional<std::vector<UserId>> users = decode_group(group);
    if (!users || std::cmp_greater_equal(group.beam(), self_.network.get_beam_count(self_.id)) ||
        !is_user_of_host(self_, host, users->front()) ||
        !is_user_of_host(self_, host, users->back())) {
      due_turns_.resize(previous_count);
      return false;
    }
    // A node without links can be asleep, and a rate limit does not count turns.
    if (links_.get_placement().get_link_count() == 0 || links_.get_limiter()) continue;
    for (const UserId user : *users)
      due_turns_.push_back({user, static_cast<BeamIndex>(group.beam())});
  }
  return true;
}

void GroupScheduler::reserve_units() {
  std::ranges::copy(std::exchange(repeats_[repeat_index_], {}), std::back_inserter(due_turns_));
  // A second row for one user would give one version of its link two contents.
  std::ranges::sort(due_turns_, {}, [](const Turn& turn) {
    return std::tuple(turn.user, turn.is_repeat, turn.beam);
  });
  due_turns_.erase(std::ranges::unique(due_turns_, {}, &Turn::user).begin(), due_turns_.end());
  boost::container::small_vector<int, default_beam_count> turn_counts(reserved_counts_.size());
  for (const Turn& turn : due_turns_) ++turn_counts[turn.beam];
  const bool has_repeats = !std::ranges::all_of(repeats_, &std::vector<Turn>::empty);
  for (BeamIndex beam = 0; beam < static_cast<BeamIndex>(std::ssize(reserved_counts_)); ++beam) {
    int& count = reserved_counts_[beam];
    count = std::clamp(links_.get_floors().get_free_units(beam) / 2, 0,
                       std::max(turn_counts[beam], has_repeats ? count : 0));
    links_.reserve_turn_units(beam, count);
  }
}

std::vector<GroupGrant> GroupScheduler::take_grants(std::span<const GrantChange> changes) {
  const Placement& placement = links_.get_placement();
  const std::vector<Turn> turns = std::exchange(due_turns_, {});
  charge_work(Work::group_member, turns.size());
  std::vector<std::optional<BeamTurns>> beams(turns.empty() ? 0 : reserved_counts_.size());
  for (const Turn& turn : turns) {
    std::optional<BeamTurns>& beam = beams[turn.beam];
    if (!beam) beam.emplace().set_free_ranges(placement.list_free_ranges(turn.beam));
    if (turn.is_repeat) beam->reserve_repeat();
  }
  std::vector<GroupGrant> grants;
  visit_prefetched(placement, turns, &Turn::user, [&](const Turn& turn) {
    const std::optional<RegionId> region = placement.find_standby_region(turn.user);
    // The claim of the standby can still wait for this map.
    reschedule_turn(
        turn, region && !std::ranges::binary_search(changes, turn.user, {}, &GrantChange::user) &&
                  beams[turn.beam]->try_grant(self_.network.get_terminal_host(turn.user), *region,
                                              turn.user, turn.beam, turn.is_repeat, grants));
  });
  repeat_index_ = (repeat_index_ + 1) % repeats_.size();
  return grants;
}

void GroupScheduler::reschedule_turn(Turn turn, bool is_granted) {
  turn_count_ += is_granted;
  if (is_granted) {
    if (!turn.is_repeat) repeats_[repeat_index_].push_back({turn.user, turn.beam, true});
  } else if (++turn.missed_map_count < max_missed_map_count) {
    due_turns_.push_back(turn);
  }
}

}  // namespace skylease::access_node
