#include "access_node/timeout_responder.hpp"

#include "protocol/answers.hpp"

namespace skylease::access_node {

static_assert(fits_deadline(overdue_request_age + max_request_period +
                                TimeoutResponder::replica_silence_timeout + epoch_duration,
                            answer_deadline));

void TimeoutResponder::add_requests(const wire::Uplink& uplink) {
  auto requests = decode_rows<OverdueRequest>(uplink.overdue_requests());
  if (!requests) return;
  const auto host = to_id<TerminalHostId>(uplink.terminal_host());
  std::erase_if(*requests, [](const OverdueRequest& request) { return request.is_admitted; });
  if (requests->empty()) return;
  std::vector<Batch>& batches = batches_[to_id<RegionId>(uplink.region())];
  if (batches.size() < self_.limits.max_queued_uplinks) {
    batches.push_back(
        {self_.context.get_time() + replica_silence_timeout, host, std::move(*requests)});
  }
}

void TimeoutResponder::send_due_answers() {
  // The replies of the replicas can be waiting in this node's input.
  if (self_.context.get_input_delay() > epoch_duration) return;
  const Time now = self_.context.get_time();
  for (auto& [region, batches] : batches_) {
    const auto end = std::ranges::upper_bound(batches, now, {}, &Batch::due_time);
    for (auto batch = batches.begin(); batch != end; ++batch) send_answers(region, *batch);
    batches.erase(batches.begin(), end);
  }
  std::erase_if(batches_, [](const auto& entry) { return entry.second.empty(); });
}

void TimeoutResponder::send_answers(RegionId region, const Batch& batch) const {
  Random random(self_.context.draw_random());
  std::vector<Answer> answers;
  answers.reserve(batch.requests.size());
  for (const OverdueRequest& request : batch.requests)
    answers.push_back(make_timeout_refusal(request.user, request.sequence, random));
  split_answers(region, batch.host, answers,
                [&](wire::Message& message) { router_.send_message(batch.host, message); });
}

}  // namespace skylease::access_node
