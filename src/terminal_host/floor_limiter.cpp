#include "terminal_host/floor_limiter.hpp"

#include <ranges>

#include "radio/link_budget.hpp"
#include "terminal/assessment.hpp"

namespace skylease::terminal_host {
namespace {

/// A map shows the result of a claim or release within this time.
constexpr Duration map_delay = 4 * epoch_duration;
/// Outlasts a floor that was claimed on a suspicion, and the overlap of a planned handover.
constexpr Duration max_excess_time = 2s;
/// The excess time shrinks by this much per epoch, so an excess can last a fifth of the time.
constexpr Duration excess_refund = epoch_duration / 4;

/// Returns the smallest part of `floor` that carries `rate_bps`, or all of it.
Floor trim_floor(Floor floor, std::int64_t rate_bps, Bandwidth bandwidth) {
  if (rate_bps <= 0) return {};
  floor.unit_count =
      std::min(floor.unit_count, terminal::get_beam_units(rate_bps, floor.cqi, bandwidth));
  return floor;
}

/// A floor is rounded up to whole units, so its last unit is no excess.
std::int64_t get_rate_without_last_unit(Floor floor, Bandwidth bandwidth) {
  if (!floor.is_empty()) --floor.unit_count;
  return get_rate_bps(floor, bandwidth);
}

/// The token of a higher minimum can precede its acknowledgement.
std::int64_t get_allowed_bps(const terminal::Terminal& terminal) {
  const std::optional<AdmissionToken> token = terminal.get_token();
  return std::max(terminal.admission.terms.min_rate_bps, token ? token->min_rate_bps : 0);
}

}  // namespace

auto FloorLimiter::UserLinks::get_link(AccessNodeId node) -> NodeLink& {
  const auto found = std::ranges::find(links, node, &NodeLink::node);
  return found != links.end() ? *found : links.emplace_back(NodeLink{node});
}

std::int64_t FloorLimiter::get_mapped_bps(const NodeLink& link) const {
  return get_rate_bps(link.floor, network_.get_bandwidth(link.node));
}

void FloorLimiter::update_links(UserId user, UserLinks& own, Time now) const {
  for (NodeLink& link : own.links) {
    link = {.node = link.node,
            .claim_time = link.claim_time,
            .eviction_time = link.eviction_time,
            .claimed_bps = now < link.claim_time + map_delay ? link.claimed_bps : 0,
            .is_released = link.is_released};
  }
  const Epoch epoch = get_epoch(now);
  for (const terminal::Link& mapped : terminals_.get_terminal(user).links) {
    const Grant& grant = mapped.grant;
    if (grant.cqi == 0 || grant.origin == GrantOrigin::protection ||
        grant.floor.kind == FloorKind::offered || terminals_.has_node_failed(mapped.node, epoch)) {
      continue;
    }
    const Floor floor = grant.floor.kind == FloorKind::confirmed ? grant.get_floor() : Floor{};
    const bool is_planned = grant.origin == GrantOrigin::plan;
    const bool is_durable =
        terminal::count_working_epochs(radio_, user, mapped.node, grant.get_floor(), epoch) ==
        claim_lead_epochs;
    // A planned share that carries nothing is the reason for a claim.
    if (is_planned && floor.is_empty() && !(mapped.has_units() && is_durable)) continue;
    NodeLink& link = own.get_link(mapped.node);
    link.floor = floor;
    link.is_in_map = true;
    link.is_planned = is_planned;
    link.is_durable = is_durable;
  }
  std::erase_if(own.links, [&](const NodeLink& link) {
    return !link.is_in_map && now >= link.claim_time + map_delay;
  });
}

void FloorLimiter::reduce_link(UserId user, NodeLink& link, Floor floor, Time now) {
  const terminal::AdmissionState& admission = terminals_.get_terminal(user).admission;
  Claim claim{.user = user, .region = admission.region};
  if (floor.is_empty() || link.is_released) {
    link.eviction_time = now;
    link.is_released = true;
  } else {
    claim.kind = ClaimKind::minimum;
    claim.floor = floor;
    claim.cap_units = floor.unit_count;
    claim.entry_epoch = admission.entry_epoch;
    claim.weight = admission.terms.weight;
  }
  unsent_reductions_[link.node].push_back(claim);
  ++release_count_;
}

bool FloorLimiter::admit_claim(AccessNodeId node, Claim& claim, UserLinks& own, Time now) {
  const terminal::Terminal& terminal = terminals_.get_terminal(claim.user);
  std::vector<NodeLink*> others;
  for (NodeLink& link : own.links) {
    const bool is_planned_share =
        link.is_planned && link.floor.is_empty() && now >= link.claim_time + map_delay;
    if (link.node != node && now >= link.eviction_time + map_delay && !is_planned_share)
      others.push_back(&link);
  }
  // Those that the program has released go first, then refused claims, failing links, and the
  // oldest.
  std::ranges::stable_sort(others, {}, [](const NodeLink* link) {
    return std::tuple(!link->is_released, link->is_in_map, link->is_durable, link->claim_time);
  });
  const bool has_budget = own.excess_time < max_excess_time;
  const std::ptrdiff_t max_other_count =
      (has_budget ? 2 : 1) * terminal.admission.terms.max_links - 1;
  auto kept = std::span(others).last(std::min(std::ssize(others), max_other_count));

  const Bandwidth bandwidth = network_.get_bandwidth(node);
  if (claim.is_minimum() && !claim.floor.is_empty()) {
    const std::int64_t allowed_bps = get_allowed_bps(terminal);
    const terminal::Link* const mapped = terminal.find_link(node);
    // Without budget, only a plan or a failing floor justifies an overlap.
    if (!has_budget && !(mapped && mapped->grant.floor.planned == claim.floor)) {
      std::int64_t missing_bps = allowed_bps;
      for (const NodeLink* const link : kept)
        missing_bps -= link->is_durable ? get_mapped_bps(*link) : 0;
      claim.floor = trim_floor(claim.floor, missing_bps, bandwidth);
      if (claim.floor.is_empty()) return false;
    }
    const auto sum_rates = [&] {
      std::int64_t sum_bps = get_rate_without_last_unit(claim.floor, bandwidth);
      for (const NodeLink* const link : kept) {
        sum_bps +=
            std::max(link->claimed_bps,
                     get_rate_without_last_unit(link->floor, network_.get_bandwidth(link->node)));
      }
      return sum_bps;
    };
    while (!kept.empty() && sum_rates() >= 2 * allowed_bps) kept = kept.subspan(1);
  }
  for (NodeLink* const link : std::span(others).first(others.size() - kept.size()))
    reduce_link(claim.user, *link, {}, now);

  NodeLink& link = own.get_link(node);
  link.claim_time = now;
  link.eviction_time = terminal::initial_time;
  link.is_released = false;
  link.claimed_bps = claim.is_minimum() ? get_rate_without_last_unit(claim.floor, bandwidth) : 0;
  std::ranges::stable_partition(own.links,
                                [node](const NodeLink& other) { return other.node != node; });
  return true;
}

void FloorLimiter::limit_claims(AccessNodeId node, wire::ClaimRequest& request, Time now) {
  const Time sent{request.sent_us()};
  Time& request_time = request_times_.try_emplace(node, sent).first->second;
  request_time = std::max(request_time, sent);
  radio_.set_epoch(get_epoch(now));
  std::vector<Claim> claims = decode_rows<Claim>(request.claims()).value();
  request.clear_claims();
  for (Claim& claim : claims) {
    if (claim.kind != ClaimKind::revocation) {
      UserLinks& own = users_[claim.user];
      update_links(claim.user, own, now);
      if (claim.is_release() || (claim.cap_units == 0 && claim.floor.is_empty())) {
        for (NodeLink& link : own.links) link.is_released |= link.node == node;
      } else if (!admit_claim(node, claim, own, now)) {
        continue;
      }
    }
    append_row(*request.mutable_claims(), claim);
  }
  send_reductions(now);
}

auto FloorLimiter::find_excess(UserId user, UserLinks& own) const -> Reductions {
  std::vector<NodeLink*> links;
  for (NodeLink& link : own.links | std::views::reverse) {
    if (link.is_in_map) links.push_back(&link);
  }
  const terminal::Terminal& terminal = terminals_.get_terminal(user);
  const std::int64_t allowed_bps = get_allowed_bps(terminal);
  std::ranges::stable_sort(links, std::greater{}, [&](const NodeLink* link) {
    return std::tuple(!link->is_released, !link->floor.is_empty(), link->is_durable,
                      std::min(get_mapped_bps(*link), allowed_bps), link->is_planned,
                      link->claim_time);
  });
  Reductions reductions;
  std::int64_t missing_bps = allowed_bps;
  int kept_count = 0;
  for (NodeLink* const link : links) {
    Floor floor = link->floor;
    // The leader decides how long its own floors overlap.
    if (!floor.is_empty() && !link->is_planned)
      floor = trim_floor(floor, missing_bps, network_.get_bandwidth(link->node));
    if (kept_count >= terminal.admission.terms.max_links ||
        floor.is_empty() != link->floor.is_empty()) {
      // A release does not end a lease.
      if (!link->is_planned || !link->floor.is_empty()) reductions.emplace_back(link, Floor{});
      continue;
    }
    if (floor != link->floor) reductions.emplace_back(link, floor);
    missing_bps -= get_mapped_bps(*link);
    ++kept_count;
  }
  return reductions;
}

void FloorLimiter::release_lasting_excess(Time now) {
  radio_.set_epoch(get_epoch(now));
  for (auto entry = users_.begin(); entry != users_.end();) {
    auto& [user, own] = *entry;
    update_links(user, own, now);
    const Reductions reductions = find_excess(user, own);
    own.excess_time = std::max(
        Duration::zero(), own.excess_time + (reductions.empty() ? -excess_refund : epoch_duration));
    if (own.excess_time >= max_excess_time) {
      for (const auto& [link, floor] : reductions) reduce_link(user, *link, floor, now);
    }
    // A later plan can make any claimed link an excess.
    const bool is_settled = own.excess_time == Duration::zero() &&
                            std::ranges::all_of(own.links, [&](const NodeLink& link) {
                              return link.is_planned && now >= link.claim_time + max_excess_time;
                            });
    entry = is_settled && own.links.size() <= 1 ? users_.erase(entry) : std::next(entry);
  }
  send_reductions(now);
}

void FloorLimiter::send_reductions(Time now) {
  for (const auto& [node, claims] : std::exchange(unsent_reductions_, {})) {
    wire::Message message;
    wire::ClaimRequest& request = *message.mutable_claim_request();
    // A later time would make the node ignore the program's requests that are under way.
    Time& request_time = request_times_.try_emplace(node, now - epoch_duration).first->second;
    request_time = std::max(request_time, now - epoch_duration);
    request.set_sent_us(request_time.count());
    for (std::size_t index = 0, byte_count = 0; index < claims.size(); ++index) {
      byte_count += append_row(*request.mutable_claims(), claims[index]);
      const auto token = terminals_.get_terminal(claims[index].user).get_token();
      if (token && claims[index].is_minimum())
        byte_count += append_row(*request.mutable_tokens(), *token);
      if (byte_count < row_budget_bytes && index + 1 < claims.size()) continue;
      terminals_.forward_message(node, message);
      request.clear_claims();
      request.clear_tokens();
      byte_count = 0;
    }
  }
}

}  // namespace skylease::terminal_host
