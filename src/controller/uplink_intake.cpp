#include "controller/uplink_intake.hpp"

namespace skylease::controller {
namespace {

constexpr std::size_t max_early_row_count = 400'000;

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
  const Network& network = environment_.network;
  wire::UplinkBatch message;
  if (uplink.region() != to_index(environment_.region) ||
      !message.ParseFromString(uplink.batch()) || message.batch_id() == 0 ||
      uplink.terminal_host() >= network.get_terminal_host_count()) {
    return false;
  }
  const auto host = to_id<TerminalHostId>(uplink.terminal_host());
  const auto belongs_to_host = [&](const TerminalReport& report) {
    return to_index(report.user) < network.user_count &&
           network.get_terminal_host(report.user) == host;
  };
  // Without a receipt, the terminals send again. Decoding those repetitions would take the time
  // that the queue needs to drain.
  const bool has_room = is_open_ ? message.requests().empty() || proposals_.has_room()
                                 : early_row_count_ < max_early_row_count;
  if (!has_room) message.clear_requests();
  auto reports = decode_rows<TerminalReport>(message.reports());
  auto requests = decode_rows<AdmissionRequest>(message.requests());
  if (!reports || !requests || !std::ranges::all_of(*reports, belongs_to_host) ||
      !std::ranges::all_of(*requests, belongs_to_host, &AdmissionRequest::report)) {
    return false;
  }

  Batch batch{node, host, message.batch_id(), has_room, std::move(*requests), std::move(*reports)};
  if (!has_room) ++environment_.counters.dropped_uplinks;
  if (is_open_) {
    apply_batch(batch);
  } else if (has_room) {
    early_row_count_ += 1 + batch.requests.size() + batch.reports.size();
    early_batches_.push_back(std::move(batch));
  }
  return true;
}

void UplinkIntake::apply_early_batches(Time deadline) {
  for (; has_early_batches() && environment_.get_time() < deadline; early_batches_.pop_front()) {
    apply_batch(early_batches_.front());
  }
  is_open_ = !has_early_batches();
}

void UplinkIntake::apply_batch(const Batch& batch) {
  if (batch.is_complete) downlinks_.add_receipt(batch.node, batch.host, batch.id);
  for (const AdmissionRequest& request : batch.requests) {
    admissions_.handle_request(request, batch.id, batch.node);
  }
  planner_.prefetch_users(batch.reports);
  for (const TerminalReport& report : batch.reports) {
    admissions_.handle_report(report, batch.id, batch.node);
    const scheduler::UserState* user = report.moving ? planner_.find_user(report.user) : nullptr;
    if (user && user->report_version == batch.id) transfers_.handle_report(report);
  }
  environment_.counters.reports += batch.reports.size();
}

}  // namespace skylease::controller
