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

}  // namespace

void LayoutService::request_replacements(Epoch epoch) const {
  const Region& region = environment_.network.get_region(environment_.region);
  replacer_.request_replacements(epoch, region.first_epoch == Region::inactive,
                                 environment_.get_time());
}

wire::LayoutAnswer LayoutService::answer_query(const wire::LayoutQuery& query,
                                               const SplitSweeper* sweeper) {
  raft::Replica& replica = environment_.replica;
  wire::LayoutAnswer answer = replacer_.answer_query(query);
  if (const auto next = changes_.find(query.change_count()); next != changes_.end()) {
    *answer.mutable_next_change() = next->second;
  }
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
