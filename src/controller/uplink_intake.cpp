#include "controller/uplink_intake.hpp"

#include "core/timing.hpp"
#include "core/work.hpp"

namespace skylease::controller {
namespace {

constexpr std::size_t typical_row_bytes = 28;
constexpr std::size_t max_rows_per_batch =
    max_payload_bytes / std::tuple_size_v<RowCodec<AdmissionRequest>::Values>;

}  // namespace

UplinkIntake::UplinkIntake(Environment& environment, scheduler::Planner& planner,
                           const ProposalQueue& proposals, DownlinkQueue& downlinks,
                           AdmissionService& admissions, ServedUsers& users,
                           TransferService& transfers)
    : environment_(environment),
      planner_(planner),
      proposals_(proposals),
      downlinks_(downlinks),
      admissions_(admissions),
      users_(users),
      transfers_(transfers) {}

bool UplinkIntake::handle_uplink(AccessNodeId node, const wire::Uplink& uplink,
                                 Assignment assignment) {
  wire::UplinkBatchOutline outline;
  if (uplink.region() != to_index(environment_.region) ||
      uplink.terminal_host() >= environment_.network.get_terminal_host_count() ||
      !outline.ParseFromString(uplink.batch()) || outline.batch_id() == 0) {
    return false;
  }
  const Source source{node, to_id<TerminalHostId>(uplink.terminal_host())};
  if (std::is_lt(assignments_.observe_assignment(source.host, assignment))) {
    downlinks_.add_assignment(node, source.host, assignments_.get_assignment(source.host));
    return true;
  }
  if (uplink.urgent()) downlinks_.mark_urgent(node, source.host);
  if (users_loaded_) {
    if (outline.requests().empty()) return apply_batch(source, uplink.batch(), false);
    if (!apply_only_reports(source, outline)) return false;
    outline.clear_reports();
    downlinks_.add_receipt(node, source.host, outline.batch_id());
  }
  expire_batches();
  queue_.push_back({source, environment_.get_time(), users_loaded_, outline.SerializeAsString()});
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

void UplinkIntake::expire_batches() {
  const auto is_expired = [now = environment_.get_time()](const QueuedBatch& batch) {
    return now >= batch.arrival + (batch.has_receipt ? overdue_request_age : batch_lifetime);
  };
  for (; !queue_.empty() && is_expired(queue_.front()); queue_.pop_front()) {
    queued_byte_count_ -= queue_.front().bytes.size();
    ++environment_.counters.dropped_uplinks;
  }
}

bool UplinkIntake::has_due_batches() const {
  return !queue_.empty() && (proposals_.has_room(max_rows_per_batch) ||
                             environment_.get_time() >= queue_.front().arrival + max_room_wait);
}

void UplinkIntake::process_queue(Time deadline) {
  users_loaded_ = true;
  for (; has_due_batches() && environment_.get_time() < deadline; queue_.pop_front()) {
    const QueuedBatch& batch = queue_.front();
    queued_byte_count_ -= batch.bytes.size();
    if (!apply_batch(batch.source, batch.bytes, batch.has_receipt)) {
      ++environment_.counters.malformed_messages;
    }
  }
}

std::size_t UplinkIntake::estimate_queued_row_count() const {
  return queued_byte_count_ / typical_row_bytes;
}

bool UplinkIntake::apply_batch(Source source, const std::string& bytes, bool has_receipt) {
  const auto belongs_to_host = [&](const TerminalReport& report) {
    return environment_.is_user_of_host(report.user, source.host);
  };
  if (!batch_.ParseFromString(bytes)) return false;
  const auto reports = decode_rows<TerminalReport>(batch_.reports());
  const auto requests = decode_rows<AdmissionRequest>(batch_.requests());
  if (!reports || !requests || !std::ranges::all_of(*reports, belongs_to_host) ||
      !std::ranges::all_of(*requests, belongs_to_host, &AdmissionRequest::report)) {
    return false;
  }
  if (!has_receipt) downlinks_.add_receipt(source.node, source.host, batch_.batch_id());
  charge_work(Work::uplink_row, reports->size() + requests->size());
  apply_requests(*requests, {batch_.batch_id(), source.node});
  apply_reports(*reports, batch_.batch_id(), source.node);
  return true;
}

void UplinkIntake::apply_requests(std::span<const AdmissionRequest> requests,
                                  const RequestOrigin& origin) {
  for (const AdmissionRequest& request : requests) {
    environment_.ledger.prefetch_index(request.report.user);
    proposals_.prefetch_index(request.report.user);
    planner_.prefetch_index(request.report.user);
    users_.prefetch_request(request.report.user);
  }
  for (const AdmissionRequest& request : requests) {
    environment_.ledger.prefetch_entry(request.report.user);
    proposals_.prefetch_proposal(request.report.user);
    planner_.prefetch_users({&request.report, 1});
  }
  for (const AdmissionRequest& request : requests) admissions_.handle_request(request, origin);
}

void UplinkIntake::apply_reports(std::span<const TerminalReport> reports, std::uint64_t version,
                                 AccessNodeId node) {
  planner_.prefetch_users(reports);
  for (const TerminalReport& report : reports) {
    users_.handle_report(report, version, node);
    const scheduler::UserState* user = report.moving ? planner_.find_user(report.user) : nullptr;
    if (user && user->report_version == version) transfers_.handle_report(report);
  }
  environment_.counters.reports += reports.size();
}

}  // namespace skylease::controller
