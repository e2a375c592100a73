#include "runtime/launcher/progress_printer.hpp"

#include <fmt/format.h>

#include <span>

#include "runtime/system/task_thread.hpp"

namespace skylease::runtime {
namespace {

constexpr TaskThread::Sequence max_backlog_line_count = 10'000;
/// Unless standard error blocks, a line is written when `print_line` returns.
constexpr Duration line_timeout = 100ms;

std::mutex printing_mutex;
std::optional<TaskThread> printing_thread;
TaskThread::Sequence last_line = 0;

}  // namespace

BackgroundPrinting::BackgroundPrinting() {
  const std::lock_guard lock(printing_mutex);
  printing_thread.emplace();
  last_line = 0;
}

BackgroundPrinting::~BackgroundPrinting() {
  const std::lock_guard lock(printing_mutex);
  printing_thread.reset();
}

std::string abbreviate_names(std::span<const std::string_view> names) {
  constexpr std::size_t max_name_count = 3;
  const auto shown = names.first(std::min(names.size(), max_name_count));
  const std::size_t hidden_count = names.size() - shown.size();
  return fmt::format("{}{}", fmt::join(shown, ", "),
                     hidden_count > 0 ? fmt::format(" and {} more", hidden_count) : "");
}

void print_line(std::string_view text) {
  const auto write_line = [line = fmt::format("{}\n", text)] { std::fputs(line.c_str(), stderr); };
  const std::lock_guard lock(printing_mutex);
  if (!printing_thread) return write_line();
  if (!printing_thread->is_complete(last_line - std::min(last_line, max_backlog_line_count)))
    return;
  const bool is_idle = printing_thread->is_complete(last_line);
  last_line = printing_thread->submit_task(text.size(), write_line);
  if (is_idle) printing_thread->wait_for_task(last_line, line_timeout);
}

void ProgressPrinter::request_status_line() {
  if (!unanswered_hosts_.empty()) return;
  unanswered_hosts_ = supervisor_.list_nodes();
  std::erase_if(unanswered_hosts_,
                [](NodeAddress node) { return node.role != Role::terminal_host; });
  if (unanswered_hosts_.empty()) return print_timed_line("running");
  sums_.clear();
  query_next_host();
}

// A host visits all of its terminals for the answer. All hosts at once would occupy every CPU.
void ProgressPrinter::query_next_host() {
  supervisor_.query_node(unanswered_hosts_.back(), {},
                         std::bind_front(&ProgressPrinter::add_answer, this));
}

void ProgressPrinter::add_answer(const wire::NodeAnswer& answer) {
  for (const auto& [name, value] : answer.metrics()) sums_[name] += value;
  unanswered_hosts_.pop_back();
  if (!unanswered_hosts_.empty()) return query_next_host();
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
