#include "terminal/group_claimer.hpp"

#include <algorithm>
#include <bit>

#include "core/random.hpp"
#include "core/work.hpp"
#include "protocol/user_group.hpp"

namespace skylease::terminal {
namespace {

/// Both turns lie within this many epochs of a request, unless they wait for units.
constexpr Epoch turn_horizon_epochs = 3 + grant_confirmation_epochs;

/// This many consecutive users choose the same new standby, and so share signals and rows.
constexpr std::uint32_t users_per_standby_choice = 64;
constexpr Epoch lateness_memory_epochs = 10;
/// A new standby stays in view for at least this long. A power of two.
constexpr Epoch standby_horizon_epochs = 32;

/// True if no map of the node has been late since `epoch`.
bool has_punctual_maps(const NodeState& node, Epoch epoch) {
  return is_renewing(node) && (node.lapses.empty() || node.lapses.back().start_epoch < epoch);
}

}  // namespace

std::optional<BeamIndex> GroupClaimer::find_lasting_beam(UserId user, AccessNodeId node) const {
  const Epoch epoch = clock_.get_current_epoch();
  for (BeamMask mask = radio_.get_beams(user, node, epoch + 1); mask != 0; mask &= mask - 1) {
    const auto beam = static_cast<BeamIndex>(std::countr_zero(mask));
    if (radio_.get_lowest_cqi(user, node, beam, epoch + 1, epoch + turn_horizon_epochs) >=
        group_cqi)
      return beam;
  }
  return std::nullopt;
}

void GroupClaimer::queue_request(UserId user, AccessNodeId node, BeamIndex beam) {
  if (requests_.empty()) next_flush_ = get_next_uplink_instant(clock_.get_time() - 1us);
  requests_[node][beam].push_back(user);
  ++request_count_;
  charge_work(Work::group_member);
}

bool GroupClaimer::try_request_turns(const Terminal& terminal, unsigned attempt,
                                     const CongestionMonitor& congestion) {
  // Users start at different links, to spread the turns over the nodes.
  const std::size_t first_index = to_index(terminal.user) + attempt;
  for (const auto is_eligible : {is_renewing, is_running}) {
    for (std::size_t offset = 0; offset < terminal.links.size(); ++offset) {
      const Link& link = terminal.links[(first_index + offset) % terminal.links.size()];
      const NodeState& node = nodes_.get_node(link.node);
      if (!link.held || link.has_units() || !is_eligible(node) || congestion.is_saturated(node))
        continue;
      const std::optional<BeamIndex> beam = find_lasting_beam(terminal.user, link.node);
      if (!beam) continue;
      queue_request(terminal.user, link.node, *beam);
      return true;
    }
  }
  return false;
}

bool GroupClaimer::has_late_link(const Terminal& terminal,
                                 const CongestionMonitor& congestion) const {
  return std::ranges::any_of(terminal.links, [&](const Link& link) {
    const NodeState& node = nodes_.get_node(link.node);
    return link.held && node.is_serving() && !node.keeps_pausing && congestion.is_saturated(node);
  });
}

bool GroupClaimer::try_request_unlinked_turns(const Terminal& terminal, unsigned attempt,
                                              const CongestionMonitor& congestion) {
  const auto is_live = [&](const Link& link) {
    const NodeState& node = nodes_.get_node(link.node);
    return link.held &&
           (is_running(node) || (node.is_serving() && congestion.is_worth_awaiting(node)));
  };
  const auto occupies_slot = [&](const Link& link) {
    return is_live(link) ||
           (link.held && link.has_units() && nodes_.get_node(link.node).is_serving());
  };
  if (!terminal.get_token() || terminal.admission.is_changing ||
      std::ranges::count_if(terminal.links, occupies_slot) >= terminal.admission.terms.max_links)
    return false;
  const UserId user = terminal.user;
  const Epoch epoch = clock_.get_current_epoch();
  // Where nodes lack CPU time, new links would make the last punctual ones late too. A user whose
  // own node still runs therefore moves only to a node without any recent lateness.
  const bool has_live_link = std::ranges::any_of(terminal.links, is_live);
  std::vector<AccessNodeId> nodes = radio_.find_candidate_nodes(user);
  std::erase_if(nodes, [&](AccessNodeId node_id) {
    const NodeState& node = nodes_.get_node(node_id);
    return !has_punctual_maps(node, epoch - (has_live_link ? lateness_memory_epochs : 0)) ||
           (has_live_link && congestion.is_late(node)) || terminal.find_link(node_id);
  });
  // Candidates can be out of view, so a rotation would favour the ones that follow those.
  const std::uint64_t seed = std::uint64_t{to_index(user) / users_per_standby_choice} << 32;
  for (std::uint64_t draw = seed + (attempt << 16); !nodes.empty(); ++draw, nodes.pop_back()) {
    const AccessNodeId node = std::exchange(nodes[mix_bits(draw) % nodes.size()], nodes.back());
    if (!radio_.has_signal(user, node, get_test_epoch(epoch, standby_horizon_epochs))) continue;
    const std::optional<BeamIndex> beam = find_lasting_beam(user, node);
    if (!beam || !claims_.try_claim_standby(terminal, node)) continue;
    queue_request(user, node, *beam);
    return true;
  }
  return false;
}

void GroupClaimer::flush_requests() {
  if (requests_.empty() || clock_.get_time() < next_flush_) return;
  claims_.flush_requests();
  for (auto& [node, beams] : std::exchange(requests_, {})) {
    wire::Message message;
    std::size_t byte_count = 0;
    for (auto& [beam, users] : beams) {
      std::ranges::sort(users);
      users.erase(std::ranges::unique(users).begin(), users.end());
      for (std::span<const UserId> rest = users; !rest.empty();) {
        const std::size_t user_count = std::min(rest.size(), max_group_user_count);
        wire::UserGroup group = encode_group(beam, rest.first(user_count));
        rest = rest.subspan(user_count);
        const std::size_t group_bytes = group.ByteSizeLong() + max_field_overhead_bytes;
        if (byte_count + group_bytes > row_budget_bytes) {
          sender_.send_message(node, std::exchange(message, {}));
          byte_count = 0;
        }
        byte_count += group_bytes;
        *message.mutable_group_request()->add_groups() = std::move(group);
      }
    }
    sender_.send_message(node, message);
  }
}

void GroupClaimer::add_grant(GroupGrant grant) {
  grants_[grant.first_row.version].grants.push_back(std::move(grant));
}

bool GroupClaimer::record_turns(Time slice_end, const TurnCallback& on_turn) {
  const Epoch epoch = clock_.get_current_epoch();
  for (auto entry = grants_.begin(); entry != grants_.end() && entry->first <= epoch;) {
    auto& [grants, recorded_count] = entry->second;
    while (recorded_count < grants.size()) {
      if (clock_.read_precise_time() >= slice_end) return false;
      record_grant(grants[recorded_count++], on_turn);
    }
    entry = entry->first < epoch ? grants_.erase(entry) : std::next(entry);
  }
  return true;
}

void GroupClaimer::record_grant(const GroupGrant& grant, const TurnCallback& on_turn) {
  charge_work(Work::group_member, grant.users.size());
  GrantRecord row = grant.first_row;
  terminals_.visit_terminals(grant.users, [&](Terminal& terminal) {
    const Link* link = terminal.find_link(row.access_node);
    row.user = terminal.user;
    row.adopted = grant.first_row.adopted && link && link->held &&
                  link->start <= get_epoch_start(row.version);
    context_.get_history().add_record(row);
    ++row.units.first_unit;
    on_turn(terminal, row);
  });
}

std::optional<Grant> GroupClaimer::find_turn(UserId user, AccessNodeId node) const {
  const auto entry = grants_.find(clock_.get_current_epoch());
  if (entry == grants_.end()) return std::nullopt;
  for (const auto& [row, users, is_usable] : entry->second.grants) {
    if (row.access_node != node || !row.adopted) continue;
    const auto member = std::ranges::lower_bound(users, user);
    if (member == users.end() || *member != user) continue;
    const auto unit = static_cast<std::uint16_t>(row.units.first_unit + (member - users.begin()));
    Grant grant{user, row.region, row.beam, group_cqi, row.origin, 1, {{unit, 1}}};
    grant.bandwidth = nodes_.get_bandwidth(node);
    return grant;
  }
  return std::nullopt;
}

}  // namespace skylease::terminal
