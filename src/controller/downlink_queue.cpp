#include "controller/downlink_queue.hpp"

#include "protocol/answers.hpp"

namespace skylease::controller {

void DownlinkQueue::add_receipt(AccessNodeId node, TerminalHostId host, std::uint64_t batch_id) {
  pending_[{node, host}].batch_ids.push_back(batch_id);
}

void DownlinkQueue::add_answer(AccessNodeId node, const Answer& answer) {
  if (answer_observer_) answer_observer_(answer);
  pending_[{node, environment_.network.get_terminal_host(answer.user)}].answers.push_back(answer);
}

void DownlinkQueue::flush_messages(
    const Backlog& backlog,
    const std::function<void(AccessNodeId, const wire::Message&)>& send_message) {
  for (const auto& entry : pending_) {
    wire::Message message;
    wire::Downlink& downlink = *message.mutable_downlink();
    message.set_assignment(entry.second.assignment);
    std::size_t byte_count = entry.second.assignment > 0 ? sizeof(Assignment) : 0;
    const auto send_if_above = [&](std::size_t limit_bytes) {
      if (byte_count <= limit_bytes) return;
      downlink.set_region(to_index(environment_.region));
      downlink.set_term(environment_.replica.get_term());
      downlink.set_terminal_host(to_index(entry.first.second));
      downlink.set_backlog_ms(backlog.total / 1ms);
      downlink.set_request_backlog_ms(backlog.requests / 1ms);
      send_message(entry.first.first, message);
      downlink.Clear();
      byte_count = 0;
    };
    for (const std::uint64_t batch_id : entry.second.batch_ids) {
      downlink.add_received_batch_ids(batch_id);
      byte_count += google::protobuf::io::CodedOutputStream::VarintSize64(batch_id);
      send_if_above(row_budget_bytes);
    }
    for (const Answer& answer : entry.second.answers) {
      byte_count += append_answer(downlink, answer);
      send_if_above(row_budget_bytes);
    }
    send_if_above(0);
  }
  pending_.clear();
}

}  // namespace skylease::controller
