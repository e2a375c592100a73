#include "controller/uplink_intake.hpp"

#include <utility>

namespace skylease::controller {
namespace {

constexpr std::size_t typical_row_bytes = 28;
constexpr std::size_t max_queued_bytes = 1'500'000 * typical_row_bytes;
constexpr std::size_t max_request_bytes_per_tick = 1000 * typical_row_bytes;

}  // namespace

UplinkIntake::UplinkIntake(Environment& environment, scheduler::Planner& planner,
                           const ProposalQueue& proposals, DownlinkQueue& downlinks,
                           AdmissionService& admissions, TransferService& transfers)
    : environment_(environment),
      planner_(planner),
      proposals_(proposals),
      downlinks_(downlinks),
      admissions_(admissions),
      transfers_(transfers) {}

bool UplinkIntake::handle_uplink(AccessNodeId node, const wire::Uplink& uplink) {
  wire::UplinkBatchOutline outline;
  if (uplink.region() != to_index(environment_.region) ||
      uplink.terminal_host() >= environment_.network.get_terminal_host_count() ||
      !outline.ParseFromString(uplink.batch()) || outline.batch_id() == 0) {
    return false;
  }
  const Source source{node, to_id<TerminalHostId>(uplink.terminal_host())};
  const auto overdue_requests = decode_rows<OverdueRequest>(outline.overdue_requests());
  if (!overdue_requests || !std::ranges::all_of(*overdue_requests, [&](const auto& request) {
        return is_user_of_host(request.user, source.host);
      })) {
    return false;
  }
  for (const OverdueRequest& request : *overdue_requests) {
    admissions_.handle_overdue_request(request, node);
  }
  const bool can_take_requests =
      queue_.empty() && proposals_.has_room() && recent_request_bytes_ < max_request_bytes_per_tick;
  const bool knows_all_users = users_loaded_ && environment_.replica.has_applied_earlier_terms();
  if (knows_all_users && (outline.requests().empty() || can_take_requests)) {
    recent_request_bytes_ += outline.requests().size();
    return apply_batch(source, uplink.batch(), false);
  }
  if (!knows_all_users && proposals_.has_recent_stall()) repeat_answers(source, uplink.batch());
  // Reports can be urgent, so they do not wait with the requests.
  if (users_loaded_ && !apply_only_reports(source, outline)) return false;
  // The first commit can add users, whose reports are then applied from the queue.
  if (knows_all_users) outline.clear_reports();
  if (queued_byte_count_ + queue_.size() * sizeof(QueuedBatch) >= max_queued_bytes) {
    ++environment_.counters.dropped_uplinks;
    return true;
  }
  if (users_loaded_) downlinks_.add_receipt(node, source.host, outline.batch_id());
  queue_.push_back({source, users_loaded_, outline.SerializeAsString()});
  queued_byte_count_ += queue_.back().bytes.size();
  return true;
}

bool UplinkIntake::apply_only_reports(Source source, const wire::UplinkBatchOutline& outline) {
  if (outline.reports().empty()) return true;
  wire::UplinkBatchOutline reports;
  reports.set_batch_id(outline.batch_id());
  reports.set_reports(outline.reports());
  return apply_batch(source, reports.SerializeAsString(), true);
}

void UplinkIntake::repeat_answers(Source source, const std::string& bytes) {
  if (!users_loaded_ || recent_request_bytes_ >= max_request_bytes_per_tick ||
      !batch_.ParseFromString(bytes)) {
    return;
  }
  const auto requests = decode_rows<AdmissionRequest>(batch_.requests());
  if (!requests) return;
  recent_request_bytes_ += requests->size() * typical_row_bytes;
  for (const AdmissionRequest& request : *requests) {
    if (is_user_of_host(request.report.user, source.host)) {
      admissions_.try_repeat_answer(request, make_origin(source));
    }
  }
}

void UplinkIntake::process_queue(Time deadline) {
  if (!std::exchange(users_loaded_, true)) early_batch_count_ = queue_.size();
  recent_request_bytes_ = 0;
  for (; has_queued_batches() && environment_.get_time() < deadline; queue_.pop_front()) {
    const auto& [source, has_receipt, bytes] = queue_.front();
    queued_byte_count_ -= bytes.size();
    if (!apply_batch(source, bytes, has_receipt)) ++environment_.counters.malformed_messages;
    if (early_batch_count_ > 0) --early_batch_count_;
  }
  // The reports that arrived during the vote do not wait for the first commit either.
  for (; early_batch_count_ > 0 && environment_.get_time() < deadline; --early_batch_count_) {
    const QueuedBatch& batch = queue_[early_batch_count_ - 1];
    wire::UplinkBatchOutline outline;
    if (outline.ParseFromString(batch.bytes)) apply_only_reports(batch.source, outline);
  }
}

std::size_t UplinkIntake::estimate_queued_row_count() const {
  return queued_byte_count_ / typical_row_bytes;
}

bool UplinkIntake::is_user_of_host(UserId user, TerminalHostId host) const {
  const Network& network = environment_.network;
  return to_index(user) < network.user_count && network.get_terminal_host(user) == host;
}

RequestOrigin UplinkIntake::make_origin(Source source) const {
  return {batch_.batch_id(), source.node,
          batch_.known_term() > 0 && batch_.known_term() < environment_.replica.get_term()};
}

bool UplinkIntake::apply_batch(Source source, const std::string& bytes, bool has_receipt) {
  const auto belongs_to_host = [&](const TerminalReport& report) {
    return is_user_of_host(report.user, source.host);
  };
  if (!batch_.ParseFromString(bytes)) return false;
  const auto reports = decode_rows<TerminalReport>(batch_.reports());
  const auto requests = decode_rows<AdmissionRequest>(batch_.requests());
  if (!reports || !requests || !std::ranges::all_of(*reports, belongs_to_host) ||
      !std::ranges::all_of(*requests, belongs_to_host, &AdmissionRequest::report)) {
    return false;
  }
  if (!has_receipt) downlinks_.add_receipt(source.node, source.host, batch_.batch_id());
  apply_requests(*requests, make_origin(source));
  apply_reports(*reports, batch_.batch_id(), source.node);
  return true;
}

void UplinkIntake::apply_requests(std::span<const AdmissionRequest> requests,
                                  const RequestOrigin& origin) {
  for (const AdmissionRequest& request : requests) {
    environment_.ledger.prefetch_index(request.report.user);
    proposals_.prefetch_index(request.report.user);
  }
  for (const AdmissionRequest& request : requests) admissions_.handle_request(request, origin);
}

void UplinkIntake::apply_reports(std::span<const TerminalReport> reports, std::uint64_t version,
                                 AccessNodeId node) {
  planner_.prefetch_users(reports);
  for (const TerminalReport& report : reports) {
    admissions_.handle_report(report, version, node);
    const scheduler::UserState* user = report.moving ? planner_.find_user(report.user) : nullptr;
    if (user && user->report_version == version) transfers_.handle_report(report);
  }
  environment_.counters.reports += reports.size();
}

}  // namespace skylease::controller
