#include "runtime/launcher/progress_printer.hpp"

#include <fmt/format.h>

#include <span>

namespace skylease::runtime {

std::string abbreviate_names(std::span<const std::string_view> names) {
  constexpr std::size_t max_name_count = 3;
  const auto shown = names.first(std::min(names.size(), max_name_count));
  const std::size_t hidden_count = names.size() - shown.size();
  return fmt::format("{}{}", fmt::join(shown, ", "),
                     hidden_count > 0 ? fmt::format(" and {} more", hidden_count) : "");
}

void print_line(std::string_view text) { std::fputs(fmt::format("{}\n", text).c_str(), stderr); }

void ProgressPrinter::request_status_line() {
  if (missing_answer_count_ > 0) return;
  std::vector<NodeAddress> hosts = supervisor_.list_nodes();
  std::erase_if(hosts, [](NodeAddress node) { return node.role != Role::terminal_host; });
  if (hosts.empty()) return print_timed_line("running");
  sums_.clear();
  missing_answer_count_ = hosts.size();
  for (const NodeAddress host : hosts) {
    supervisor_.query_node(host, {}, std::bind_front(&ProgressPrinter::add_answer, this));
  }
}

void ProgressPrinter::add_answer(const wire::NodeAnswer& answer) {
  for (const auto& [name, value] : answer.metrics()) sums_[name] += value;
  if (--missing_answer_count_ > 0) return;
  print_timed_line(fmt::format("admitted {:.0f}, refused {:.0f}, minimums served {:.0f} of {:.0f}",
                               sums_["admitted_users"], sums_["refused_users"],
                               sums_["min_rate_users_served"], sums_["min_rate_users"]));
}

void ProgressPrinter::print_fault_changes(const std::vector<FaultRecord>& records) {
  std::map<std::string, std::vector<std::string_view>> names_by_change;
  for (std::size_t index = 0; index < records.size(); ++index) {
    const FaultRecord& record = records[index];
    if (index == printed_ends_.size()) {
      printed_ends_.push_back(record.end);
      names_by_change["fault: " + record.action].emplace_back(record.node_name);
    } else if (std::exchange(printed_ends_[index], record.end) != record.end) {
      names_by_change["fault ended: " + record.action].emplace_back(record.node_name);
    }
  }
  for (const auto& [change, names] : names_by_change) {
    print_timed_line(fmt::format("{} {}", change, abbreviate_names(names)));
  }
}

void ProgressPrinter::print_timed_line(std::string_view text) const {
  const std::string end = end_ == infinite_time ? "" : fmt::format(" / {:g}", to_seconds(end_));
  print_line(fmt::format("[{:6.2f}{} s] {}", to_seconds(clock_.get_time()), end, text));
}

}  // namespace skylease::runtime
