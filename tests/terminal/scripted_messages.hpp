// Builds the messages that a terminal host receives, and decodes those that it sends.
#pragma once

#include <string>
#include <vector>

#include "core/timing.hpp"
#include "protocol/answers.hpp"
#include "protocol/messages.pb.h"
#include "protocol/rows.hpp"
#include "support/fake_context.hpp"

namespace skylease::terminal {

constexpr Time get_map_time(Epoch epoch) { return get_epoch_start(epoch) - 30ms; }

inline void run_node_until(Node& node, FakeContext& context, Time end) {
  while (node.get_next_timer() <= end) {
    context.now = std::max(context.now, node.get_next_timer());
    node.handle_timer();
  }
  context.now = std::max(context.now, end);
}

struct MapContent {
  std::vector<Grant> grants;
  std::vector<UserId> removed_users;
  Term term = 1;
  bool complete = true;
  bool no_gateway = false;
  bool gateway_overdue = false;
  bool probe_missed = false;
  std::size_t first_range = 0;  ///< Of each grant's row.
  bool was_interrupted = false;
  std::vector<wire::GroupGrant> group_grants;
  Duration interruption_age = max_drop_detection_time;  ///< If the map states an interruption.
};

/// The sending end of one session of grant maps.
struct MapSession {
  AccessNodeId node{};
  std::uint64_t incarnation = 1;
  std::optional<Epoch> first_epoch;
  std::uint64_t sequence = 0;

  SentMessage make_map(Epoch epoch, const MapContent& content = {}) {
    wire::GrantMap map;
    map.set_epoch(epoch);
    map.set_sent_us((get_map_time(epoch) - 5ms).count());
    for (const Grant& grant : content.grants)
      append_grant(*map.mutable_grants(), grant, content.first_range);
    for (const UserId user : content.removed_users) map.add_removed_users(to_index(user));
    map.mutable_group_grants()->Add(content.group_grants.begin(), content.group_grants.end());
    map.add_terms()->set_term(content.term);
    map.set_complete(content.complete);
    map.set_no_gateway(content.no_gateway);
    map.set_probe_missed(content.probe_missed);
    map.set_was_interrupted(content.was_interrupted);
    if (content.no_gateway || content.gateway_overdue || content.was_interrupted)
      map.set_interruption_age_ms(content.interruption_age / 1ms);
    map.set_gateway_overdue(content.gateway_overdue);

    first_epoch = first_epoch.value_or(epoch);
    wire::Message message;
    wire::MapSegment& segment = *message.mutable_map_segment();
    segment.set_incarnation(incarnation);
    segment.set_session(*first_epoch);
    segment.mutable_segment()->set_sequence(++sequence);
    segment.mutable_segment()->set_payload(map.SerializeAsString());
    return {{to_address(node), to_address(TerminalHostId{0})}, message.SerializeAsString()};
  }
};

struct DownlinkContent {
  std::vector<std::uint64_t> batch_ids;
  std::vector<Answer> answers;
  Term term = 1;
  RegionId region{};
  Duration backlog{};
  Duration request_backlog{};
  std::uint32_t stall_percent = 0;
};

inline SentMessage make_downlink(AccessNodeId node, const DownlinkContent& content) {
  wire::Message message;
  wire::Downlink& downlink = *message.mutable_downlink();
  downlink.set_region(to_index(content.region));
  downlink.set_term(content.term);
  downlink.set_backlog_ms(content.backlog / 1ms);
  downlink.set_request_backlog_ms(content.request_backlog / 1ms);
  downlink.set_stall_percent(content.stall_percent);
  for (const std::uint64_t id : content.batch_ids) downlink.add_received_batch_ids(id);
  for (const Answer& answer : content.answers) append_answer(downlink, answer);
  return {{to_address(node), to_address(TerminalHostId{0})}, message.SerializeAsString()};
}

struct DecodedMessage {
  AccessNodeId node{};
  wire::Message message;
  std::uint64_t batch_id = 0;  ///< 0 unless the message is an uplink.
  std::vector<TerminalReport> reports;
  std::vector<AdmissionRequest> requests;
  std::vector<Claim> claims;
};

inline DecodedMessage decode_message(const SentMessage& sent) {
  DecodedMessage decoded{.node = to_id<AccessNodeId>(sent.envelope.destination.index)};
  wire::UplinkBatch batch;
  SKYLEASE_ASSERT(decoded.message.ParseFromString(sent.payload));
  SKYLEASE_ASSERT(batch.ParseFromString(decoded.message.uplink().batch()));
  decoded.batch_id = batch.batch_id();
  decoded.reports = decode_rows<TerminalReport>(batch.reports()).value();
  decoded.requests = decode_rows<AdmissionRequest>(batch.requests()).value();
  decoded.claims = decode_rows<Claim>(decoded.message.claim_request().claims()).value();
  return decoded;
}

}  // namespace skylease::terminal
