#include "controller/downlink_queue.hpp"

#include "core/timing.hpp"
#include "protocol/answers.hpp"

namespace skylease::controller {

DownlinkQueue::Pending& DownlinkQueue::find_pending(AccessNodeId node, TerminalHostId host) {
  const auto [entry, inserted] = indexes_.try_emplace({node, host}, indexes_.size());
  if (entry->second == pending_.size()) pending_.emplace_back();
  Pending& pending = pending_[entry->second];
  if (inserted) pending.key = entry->first;
  return pending;
}

void DownlinkQueue::add_receipt(AccessNodeId node, TerminalHostId host, std::uint64_t batch_id) {
  find_pending(node, host).batch_ids.push_back(batch_id);
}

void DownlinkQueue::add_answer(AccessNodeId node, const Answer& answer) {
  if (answer_observer_) answer_observer_(answer);
  find_pending(node, environment_.network.get_terminal_host(answer.user)).answers.push_back(answer);
}

void DownlinkQueue::flush_messages(const Backlog& backlog, const MessageSender& send_message) {
  // Without answers, the memory of a burst is released.
  if (indexes_.empty()) {
    pending_ = std::vector<Pending>();
    return;
  }
  const auto used = std::span(pending_).first(indexes_.size());
  std::ranges::sort(used, {}, &Pending::key);
  wire::Message message;
  wire::Downlink& downlink = *message.mutable_downlink();
  for (Pending& pending : used) {
    message.set_assignment(pending.assignment);
    std::size_t byte_count = pending.assignment > 0 ? sizeof(Assignment) : 0;
    // A routine receipt can wait for the node's next maps without causing a timeout.
    static_assert(max_round_trip + epoch_duration < min_receipt_timeout);
    const bool is_deferrable = !std::exchange(pending.is_urgent, false) &&
                               pending.assignment == 0 && pending.answers.empty() &&
                               backlog.total < epoch_duration;
    const auto send_if_above = [&](std::size_t limit_bytes) {
      if (byte_count <= limit_bytes) return;
      downlink.set_region(to_index(environment_.region));
      downlink.set_term(environment_.replica.get_term());
      downlink.set_terminal_host(to_index(pending.key.second));
      downlink.set_backlog_ms(backlog.total / 1ms);
      downlink.set_request_backlog_ms(backlog.requests / 1ms);
      downlink.set_stall_percent(backlog.stall_percent);
      send_message(pending.key.first, message, is_deferrable);
      downlink.Clear();
      byte_count = 0;
    };
    for (const std::uint64_t batch_id : pending.batch_ids) {
      downlink.add_received_batch_ids(batch_id);
      byte_count += google::protobuf::io::CodedOutputStream::VarintSize64(batch_id);
      send_if_above(row_budget_bytes);
    }
    for (const Answer& answer : pending.answers) {
      byte_count += append_answer(downlink, answer);
      send_if_above(row_budget_bytes);
    }
    send_if_above(0);
    pending.assignment = 0;
    pending.batch_ids.clear();
    pending.answers.clear();
  }
  indexes_.clear();
}

}  // namespace skylease::controller
