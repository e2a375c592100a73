#include "access_node/region_session.hpp"

#include <algorithm>
#include <tuple>
#include <utility>

#include "core/timing.hpp"
#include "protocol/lease_report.hpp"
#include "topology/relay_paths.hpp"

namespace skylease::access_node {
namespace {

/// A leader sends each fence through this many gateways.
constexpr int fence_path_count = 2;
/// Exceeds a lost Hello and the three round trips of a confirmed fence.
constexpr Duration term_request_timeout = 800ms;
static_assert(term_request_timeout > hello_interval + 3 * max_round_trip);
/// A segment also carries a foreign load row of up to 8 bytes for each beam.
std::size_t get_report_budget_bytes(const Identity& self) {
  return row_budget_bytes -
         8 * static_cast<std::size_t>(self.network.get_payload(self.id).get_beam_count());
}

wire::Rejection::Reason to_rejection_reason(PlanResult result) {
  switch (result) {
    case PlanResult::stale_term:
      return wire::Rejection::STALE_TERM;
    case PlanResult::stale_session:
      return wire::Rejection::STALE_SESSION;
    case PlanResult::wrong_incarnation:
      return wire::Rejection::WRONG_INCARNATION;
    case PlanResult::digest_mismatch:
      return wire::Rejection::DIGEST_MISMATCH;
    case PlanResult::malformed:
      return wire::Rejection::MALFORMED;
    case PlanResult::accepted:
      break;
  }
  return wire::Rejection::UNSPECIFIED;
}

}  // namespace

PlanResult RegionSession::check_fence(const wire::Fence& fence) const {
  if (fence.term() < term_) return PlanResult::stale_term;
  if (fence.term() == 0 || fence.session() == 0) return PlanResult::malformed;
  // An earlier incarnation can have accepted a higher term, unless a quorum confirmed this one
  // since.
  if (term_ == 0 && fence.confirmed_incarnation() != self_.incarnation) {
    return PlanResult::wrong_incarnation;
  }
  const SessionId id(fence.term(), fence.session());
  const bool is_newer = fence.provisional() ? fence.term() > term_ && id > highest_opened_id_
                                            : id > SessionId(term_, session_);
  return is_newer || is_open(fence.term(), fence.session()) ? PlanResult::accepted
                                                            : PlanResult::stale_session;
}

PlanResult RegionSession::check_segment(const wire::SessionSegment& segment) const {
  if (segment.term() < term_) return PlanResult::stale_term;
  if (segment.incarnation() != self_.incarnation) return PlanResult::wrong_incarnation;
  return is_open(segment.term(), segment.session()) ? PlanResult::accepted
                                                    : PlanResult::stale_session;
}

void RegionSession::accept_term() {
  std::tie(term_, session_) = open_id_;
  record_result(term_, 0, PlanResult::accepted);
}

void RegionSession::handle_fence(const Envelope& envelope, const wire::Fence& fence) {
  expire_leases();
  const PlanResult result = check_fence(fence);
  if (result != PlanResult::accepted) {
    record_result(fence.term(), 0, result);
    send_rejection(envelope, fence.term(), fence.session(), result);
    return;
  }
  // A repeat that waited in this node's queue was sent before the reply could have arrived.
  if (is_open(fence.term(), fence.session()) && !is_provisional() &&
      self_.context.get_input_delay() > epoch_duration)
    return;
  // The fence of a candidate that has just won is no sign of a lost reply.
  if (!fence.provisional() && is_provisional()) fence_repeat_count_ = -1;
  if (!is_open(fence.term(), fence.session())) {
    route_.set_leader(envelope);
    open_session(fence);
  } else if (fence_reply_ && shared_.serving) {
    if (++fence_repeat_count_ > fence_path_count) route_.note_overdue_reply(envelope);
    if (fence_repeat_count_ < fence_path_count) route_.note_first_fence(envelope);
    send_segment(*fence_reply_);
  } else {
    route_.note_message(envelope);
  }
  if (!fence.provisional()) accept_term();
  if (fence_reply_ && shared_.about_to_serve) send_segment(*fence_reply_);
  flush_stream(false);
}

void RegionSession::handle_advance_fence(const Envelope& envelope, const wire::Fence& fence) {
  expire_leases();
  const bool is_confirmed = term_ > 0 || fence.confirmed_incarnation() == self_.incarnation;
  if (is_confirmed && fence.term() > term_ && !stream_) {
    open_id_ = {fence.term(), 0};
    accept_term();
  }
  wire::Message message;
  wire::FenceReceipt& receipt = *message.mutable_fence_receipt();
  receipt.set_region(to_index(region_));
  receipt.set_incarnation(self_.incarnation);
  receipt.set_highest_term(term_);
  self_.context.send_message({to_address(self_.id), envelope.source, envelope.gateway},
                             message.SerializeAsString());
}

void RegionSession::open_session(const wire::Fence& fence) {
  open_id_ = {fence.term(), fence.session()};
  highest_opened_id_ = std::max(highest_opened_id_, open_id_);
  stream_.emplace(relay_stream_timeouts)
      .set_max_backoff_factor(get_backoff_factor(self_.network, self_.limits));
  fence_repeat_count_ = 0;
  if (!has_leases_) lease_expiry_ = self_.context.get_time() + shared_.lease_duration;

  std::vector<std::string> payloads =
      encode_lease_reports(shared_.links.get_leases().list_leases(region_),
                           get_report_budget_bytes(self_), fence.accepts_standby_lists());
  fence_reply_.emplace().set_sequence(1);
  fence_reply_->set_payload(payloads.front());
  for (std::string& payload : payloads) stream_->enqueue_payload(std::move(payload));
  // A failover has already used much of the time in which these must be adopted.
  report_claims(/*interval_epochs=*/1);
}

void RegionSession::handle_segment(const Envelope& envelope, const wire::SessionSegment& segment) {
  expire_leases();
  const wire::StreamSegment& content = segment.segment();
  if (const PlanResult result = check_segment(segment); result != PlanResult::accepted) {
    if (content.sequence() > 0) record_result(segment.term(), content.sequence(), result);
    send_rejection(envelope, segment.term(), segment.session(), result);
    return;
  }
  if (is_provisional()) accept_term();
  route_.note_timeout_extension(1ms * segment.timeout_extension_ms());
  if (segment.reply_overdue() && shared_.serving) {
    route_.note_overdue_reply(envelope);
  } else {
    route_.note_message(envelope);
  }
  if (content.acknowledged() > 0) fence_reply_.reset();

  const std::vector<std::string> payloads = stream_->receive_segment(content);
  std::uint64_t sequence = stream_->get_delivered_sequence() - payloads.size();
  for (const std::string& payload : payloads) {
    const PlanResult result = apply_plan(payload, ++sequence);
    record_result(term_, sequence, result);
    if (result != PlanResult::accepted) {
      stream_.reset();
      send_rejection(envelope, term_, session_, result);
      return;
    }
  }
  // Behind a backlog, the epoch's heartbeat acknowledges all segments together.
  if (has_leases_ && self_.context.get_input_delay() > epoch_duration) return;
  // Without leases no heartbeat follows that could carry the acknowledgement.
  flush_stream(has_leases_ ? stream_->owes_urgent_acknowledgement()
                           : stream_->owes_acknowledgement());
}

PlanResult RegionSession::apply_plan(const std::string& payload, std::uint64_t sequence) {
  // A healthy session can have a whole window in flight.
  if (stream_->get_backlog() >=
      std::max(self_.limits.max_backlog_segments, ReliableStream::window_segments))
    return PlanResult::stale_session;
  const std::optional<DecodedPlan> plan = decode_plan(self_, payload);
  if (!plan) return PlanResult::malformed;
  const std::optional<std::vector<UserId>> unmet_users =
      shared_.links.apply_plan(region_, *plan, /*starts_session=*/sequence == 1);
  if (!unmet_users) return PlanResult::digest_mismatch;

  ++shared_.counters.accepted_plans;
  has_leases_ = shared_.links.get_leases().has_leases(region_);
  lease_expiry_ = self_.context.get_time() + shared_.lease_duration;
  if (std::ranges::any_of(plan->leases, [](const UserLease& row) { return row.lease.tentative; })) {
    wire::LeaseReport report;
    report.set_applied_sequence(sequence);
    for (const UserId user : *unmet_users) append_row(*report.mutable_unmet_users(), user);
    stream_->enqueue_payload(report.SerializeAsString());
  }
  return PlanResult::accepted;
}

bool RegionSession::accept_downlink(const Envelope& envelope, const wire::Downlink& downlink) {
  if (downlink.term() == 0) return true;  // It says nothing about the leader.
  if (downlink.term() < term_) {
    send_rejection(envelope, downlink.term(), 0, PlanResult::stale_term);
    return false;
  }
  route_.note_downlink();
  // Leases need a session, so a downlink must not postpone the Hello that asks for one.
  if (!needs_leader() || (stream_ && downlink.term() == term_)) route_.note_message(envelope);
  return true;
}

void RegionSession::forward_uplink(std::string payload, const wire::Uplink& uplink) {
  if (!uplink.overdue_requests().empty()) route_.copy_overdue_uplink(payload);
  if (!route_.forward_uplink(std::move(payload), uplink.urgent()))
    ++shared_.counters.dropped_uplinks;
}

void RegionSession::send_heartbeat() {
  if (stream_) flush_stream(true);
}

void RegionSession::expire_leases() {
  if (self_.context.get_time() < lease_expiry_) return;
  shared_.links.expire_region(region_);
  has_leases_ = false;
  lease_expiry_ = infinite_time;
  stream_.reset();
}

void RegionSession::handle_epoch() {
  route_.expire_uplinks();
  if (!stream_) return;
  if (fence_reply_ && shared_.about_to_serve) send_segment(*fence_reply_);
  report_claims(claim_report_interval_epochs);
  const bool heartbeat_due = has_leases_ && ++epochs_since_segment_ >= heartbeat_epochs;
  flush_stream(heartbeat_due || stream_->owes_acknowledgement());
}

void RegionSession::report_claims(int interval_epochs) {
  if (!shared_.serving || stream_->get_backlog() > self_.limits.max_report_backlog_segments) return;
  wire::LeaseReport report;
  split_rows(
      shared_.links.list_due_reports(region_, interval_epochs), *report.mutable_claims(),
      [&] { stream_->enqueue_payload(report.SerializeAsString()); },
      get_report_budget_bytes(self_));
}

void RegionSession::require_term() {
  if (term_ > 0) return;
  route_.expect_reply();
  term_request_deadline_ =
      std::min(term_request_deadline_, self_.context.get_time() + term_request_timeout);
}

bool RegionSession::may_grant_claims() const {
  return term_ > 0 || self_.context.get_time() >= term_request_deadline_;
}

bool RegionSession::is_idle() const {
  return !has_leases_ && !route_.has_recent_uplink() && (!stream_ || stream_->get_backlog() == 0);
}

void RegionSession::record_result(Term term, std::uint64_t sequence, PlanResult result) const {
  self_.context.get_history().add_record(
      PlanRecord{self_.context.get_record_time(), term, sequence, self_.id, region_, result});
}

void RegionSession::send_rejection(const Envelope& envelope, Term term, std::uint64_t session,
                                   PlanResult result) {
  MessageCounters& counters = shared_.counters;
  ++(result == PlanResult::stale_term ? counters.stale_term_messages : counters.other_rejections);
  if (result == PlanResult::malformed) ++counters.malformed_messages;

  wire::Message message;
  wire::Rejection& rejection = *message.mutable_rejection();
  rejection.set_region(to_index(region_));
  rejection.set_term(term);
  rejection.set_session(session);
  rejection.set_reason(to_rejection_reason(result));
  rejection.set_incarnation(self_.incarnation);
  rejection.set_highest_term(term_);
  self_.context.send_message({to_address(self_.id), envelope.source, envelope.gateway},
                             message.SerializeAsString());
}

void RegionSession::send_segment(wire::StreamSegment segment) {
  wire::Message message;
  wire::SessionSegment& body = *message.mutable_session_segment();
  body.set_region(to_index(region_));
  body.set_term(open_id_.first);
  body.set_session(open_id_.second);
  body.set_incarnation(self_.incarnation);
  body.set_draining(shared_.draining);
  body.set_timeout_extension_ms(route_.get_gateway_extension() / 1ms);
  if (segment.sequence() == 0) {
    for (const TerminalHostId host : shared_.unreachable_hosts.get_hosts())
      body.add_unreachable_hosts(to_index(host));
  }
  *body.mutable_segment() = std::move(segment);
  std::vector<ForeignLoad> loads = shared_.links.get_foreign_loads(region_);
  shared_.links.add_backhaul_loads(self_.network.get_beam_count(self_.id), loads);
  for (const ForeignLoad& load : loads) {
    append_row(*body.mutable_foreign_loads(), load);
  }
  route_.send_message(message.SerializeAsString());
  epochs_since_segment_ = 0;
}

/// Sends the segments that are due. If there is none, `must_send` forces an acknowledgement.
void RegionSession::flush_stream(bool must_send) {
  if (!shared_.serving) return;
  const Time now = self_.context.get_time();
  while (std::optional<wire::StreamSegment> segment = stream_->poll_segment(now)) {
    send_segment(std::move(*segment));
    must_send = false;
  }
  if (must_send) send_segment(stream_->make_acknowledgement());
}

}  // namespace skylease::access_node
