#pragma once

#include <gmock/gmock.h>

#include <array>
#include <limits>
#include <map>
#include <utility>
#include <vector>

#include "radio/link_budget.hpp"
#include "terminal/scripted_messages.hpp"
#include "terminal/terminal_group.hpp"

namespace skylease::terminal {

inline constexpr UserId user{0};
inline constexpr UserId other_user{1};
inline constexpr TileId second_region_tile{1000};
inline constexpr int node_count = 4;
inline constexpr Cqi granted_cqi = 9;

/// All users have the same channel. Beam 0 covers them until `beam_end_epoch`, beam 1 always.
struct ScriptedRadio : Radio {
  void set_epoch(Epoch epoch) override { observation.expiry_epoch = epoch + valid_epochs; }
  Observation get_observation(UserId /*user*/) override { return observation; }
  BeamMask get_beams(UserId id, AccessNodeId /*node*/, Epoch epoch) override {
    if (on_measurement) on_measurement(id);
    return epoch < beam_end_epoch ? 0b11 : 0b10;
  }
  Cqi get_cqi(UserId id, AccessNodeId node, BeamMask beams, Epoch epoch) override {
    return (beams & get_beams(id, node, epoch)) != 0 ? cqis[to_index(node)] : 0;
  }
  std::vector<AccessNodeId> find_candidate_nodes(UserId /*user*/) override { return candidates; }

  std::vector<AccessNodeId> candidates{AccessNodeId{0}, AccessNodeId{1}, AccessNodeId{2},
                                       AccessNodeId{3}};

  Observation observation{.position = to_position({0, 0})};
  Epoch valid_epochs = 1;  ///< Of an observation.
  std::array<Cqi, node_count> cqis{10, 10, 10, 10};
  Epoch beam_end_epoch = std::numeric_limits<Epoch>::max();
  std::function<void(UserId)> on_measurement;
};

inline Grant make_grant(UnitRange range = {0, 10}, std::uint8_t renewal_epochs = 1,
                        UserId id = user) {
  return {.user = id, .cqi = granted_cqi, .renewal_epochs = renewal_epochs, .ranges = {range}};
}

inline Grant make_standby(Cqi cqi = 0) { return {.user = user, .cqi = cqi}; }

inline Floor make_floor(std::uint32_t rate_bps, Cqi cqi = granted_cqi, BeamIndex beam = 0) {
  return {beam, cqi, get_beam_units(rate_bps, cqi, {})};
}

inline Grant make_floor_grant(Floor floor, GrantOrigin origin = GrantOrigin::plan,
                              FloorKind kind = FloorKind::confirmed) {
  return {.user = user,
          .beam = floor.beam,
          .cqi = floor.cqi,
          .origin = origin,
          .renewal_epochs = 3,
          .ranges = {{0, floor.unit_count}},
          .floor = {origin == GrantOrigin::plan ? floor : Floor{}, floor.unit_count, kind}};
}

/// Returns what an access node announces for a granted `claim`.
inline Grant make_claimed_grant(const Claim& claim) {
  const FloorKind kind =
      claim.kind == ClaimKind::minimum ? FloorKind::confirmed : FloorKind::first_unit;
  Grant grant = make_floor_grant(claim.floor, GrantOrigin::restore,
                                 claim.floor.is_empty() ? FloorKind::none : kind);
  grant.user = claim.user;
  grant.ranges = {{0, claim.cap_units}};
  if (claim.kind != ClaimKind::minimum) grant.renewal_epochs = 1;
  return grant;
}

/// `lower_units` are held by a floor that every test user outranks.
inline BeamRoom make_room(int free_units, std::uint32_t lower_units = 0) {
  return {free_units, {{{FloorKind::confirmed, 0, 1000, UserId{9}}, lower_units}}, {RegionId{0}}};
}

template <typename Row>
struct Transmission {
  Time time{};
  AccessNodeId node{};
  RegionId region{};
  Row row;
};

inline std::ostream& operator<<(std::ostream& stream, const Transmission<Claim>& sent) {
  const Claim& claim = sent.row;
  return stream << "kind " << to_index(claim.kind) << " to node " << to_index(sent.node) << " at "
                << sent.time / 1ms << " ms: beam " << +claim.floor.beam << ", cqi "
                << +claim.floor.cqi << ", floor " << claim.floor.unit_count << ", cap "
                << claim.cap_units;
}

MATCHER_P2(IsClaim, node_index, kind, "") {
  return arg.node == to_id<AccessNodeId>(node_index) && arg.row.kind == kind;
}

/// Lets all users send their first requests in the same epoch.
inline Tunables make_unthrottled_tunables() {
  Tunables tunables;
  tunables.load_limits.min_throttled_user_count = 1'000'000;
  return tunables;
}

class GroupFixture : public testing::Test {
 protected:
  explicit GroupFixture(const Tunables& tunables = {}, std::uint32_t user_count = 2)
      : network{.satellites = std::vector<Satellite>(node_count),
                .regions = std::vector<Region>(2),
                .region_runs = {{TileId{0}, RegionId{0}}, {second_region_tile, RegionId{1}}},
                .user_count = user_count,
                .users_per_host = user_count},
        group(network, radio, {to_address(TerminalHostId{0}), tunables}, context) {}

  void deliver_message(const SentMessage& message) {
    group.handle_message(message.envelope, message.payload);
  }

  /// Runs the timers, collects the sent rows, and returns receipts if `returns_receipts` is set.
  void run_until(Time end) {
    do {
      run_node_until(group, context, std::min(end, context.now + 1ms));
      for (const SentMessage& sent : std::exchange(context.messages, {})) {
        collect_rows(decode_message(sent));
      }
      deliver_due_receipts();
    } while (context.now < end);
  }

  void send_map(int node_index, Epoch epoch, const MapContent& content = {}) {
    run_until(get_map_time(epoch));
    deliver_message(sessions[node_index].make_map(epoch, content));
  }

  /// Sends maps without changes for the epochs [first_epoch, last_epoch].
  void renew_links(const std::vector<int>& node_indexes, Epoch first_epoch, Epoch last_epoch) {
    for (Epoch epoch = first_epoch; epoch <= last_epoch; ++epoch) {
      for (const int node_index : node_indexes) send_map(node_index, epoch);
    }
  }

  /// Adds a token to an `admitted` answer that has none.
  void send_answer(Answer answer) {
    if (answer.kind == AnswerKind::admitted && !answer.token) {
      answer.token = {answer.user, answer.sequence, answer.terms.min_rate_bps, 1,
                      static_cast<std::uint32_t>(get_epoch(context.now + token_lifetime))};
    }
    deliver_message(make_downlink(AccessNodeId{0}, {.answers = {answer}}));
  }

  void admit_user(const ServiceTerms& terms = {}, std::uint32_t demand_bps = 0, UserId id = user) {
    group.request_admission(id, terms);
    group.set_demand(id, demand_bps);
    run_until(context.now + 50ms);
    send_answer({.user = id, .sequence = 1, .terms = terms});
  }

  void send_claim_reply(AccessNodeId node, const std::vector<ClaimResult>& results) {
    wire::Message message;
    wire::ClaimReply& reply = *message.mutable_claim_reply();
    reply.set_request_us((context.now + 100us).count());
    reply.set_epoch(get_last_mapped_epoch(context.now) + 1);
    for (const ClaimResult& result : results) append_row(*reply.mutable_results(), result);
    if (const std::optional<BeamRoom>& room = rooms[to_index(node)]) {
      for (const RegionId region : room->fenced_regions) reply.add_fenced_regions(to_index(region));
      for (const int beam : {0, 1}) {
        wire::BeamRoom& row = *reply.add_rooms();
        row.set_beam(beam);
        row.set_free_units(room->free_units);
        row.set_reassignable(room->is_reassignable);
        for (const RankedUnits& units : room->lowest_ranks)
          append_row(*row.mutable_lowest_ranks(), units);
      }
    }
    deliver_message(
        {{to_address(node), to_address(TerminalHostId{0})}, message.SerializeAsString()});
  }

  FakeContext context = [] {
    FakeContext initial;
    initial.now = -100ms;
    return initial;
  }();
  ScriptedRadio radio;
  Network network;
  TerminalGroup group;
  std::array<MapSession, node_count> sessions{
      {{AccessNodeId{0}}, {AccessNodeId{1}}, {AccessNodeId{2}}, {AccessNodeId{3}}}};

  /// Of each beam of a node. A node without one answers no query.
  std::array<std::optional<BeamRoom>, node_count> rooms;
  /// The result of each claim of a floor. Without one, results are lost.
  std::optional<ClaimOutcome> claim_outcome = ClaimOutcome::granted;
  bool returns_receipts = true;
  std::array<bool, node_count> reaches_leader{true, true, true, true};
  Term receipt_term = 1;
  Duration receipt_delay{};
  Duration leader_backlog{};
  Duration request_backlog{};
  std::uint32_t leader_stall_percent = 0;
  std::vector<Transmission<TerminalReport>> reports;
  std::vector<Transmission<AdmissionRequest>> requests;
  std::vector<Transmission<Claim>> claims;
  std::vector<Transmission<Claim>> revoked_modulations;  ///< These are not in `claims`.
  int claim_request_count = 0;
  std::vector<Transmission<wire::UserGroup>> group_requests;
  std::vector<wire::MapSegment> map_replies;

 private:
  void answer_claims(const DecodedMessage& decoded) {
    ++claim_request_count;
    std::vector<ClaimResult> results;
    for (const Claim& claim : decoded.claims) {
      if (claim_outcome && !claim.floor.is_empty()) results.push_back({claim.user, *claim_outcome});
    }
    if (!results.empty() || rooms[to_index(decoded.node)]) send_claim_reply(decoded.node, results);
  }

  void collect_rows(const DecodedMessage& decoded) {
    const auto region = to_id<RegionId>(decoded.message.uplink().region());
    const auto append_rows = [&](auto& transmissions, const auto& rows) {
      for (const auto& row : rows)
        transmissions.push_back({context.now, decoded.node, region, row});
    };
    append_rows(reports, decoded.reports);
    append_rows(requests, decoded.requests);
    append_rows(group_requests, decoded.message.group_request().groups());
    for (const Claim& claim : decoded.claims) {
      const bool revokes_modulation = claim.kind == ClaimKind::revocation && claim.floor.cqi > 0;
      append_rows(revokes_modulation ? revoked_modulations : claims, std::array{claim});
    }
    if (decoded.message.has_claim_request()) answer_claims(decoded);
    if (decoded.message.has_map_segment()) map_replies.push_back(decoded.message.map_segment());
    if (decoded.batch_id != 0 && returns_receipts && reaches_leader[to_index(decoded.node)]) {
      receipts_.emplace(context.now + receipt_delay,
                        make_downlink(decoded.node, {{decoded.batch_id},
                                                     {},
                                                     receipt_term,
                                                     region,
                                                     leader_backlog,
                                                     request_backlog,
                                                     leader_stall_percent}));
      deliver_due_receipts();
    }
  }

  void deliver_due_receipts() {
    while (!receipts_.empty() && receipts_.begin()->first <= context.now)
      deliver_message(receipts_.extract(receipts_.begin()).mapped());
  }

  std::multimap<Time, SentMessage> receipts_;
};

}  // namespace skylease::terminal
