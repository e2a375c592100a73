#include "runtime/launcher/pause_monitor.hpp"

#include <sys/wait.h>

#include "deployment/nodes.hpp"

namespace skylease::runtime {
namespace {

constexpr Duration poll_interval = 50ms;
/// The processes of a machine get their signals one after another.
constexpr Duration max_signal_spread = 500ms;

}  // namespace

PauseMonitor::PauseMonitor(asio::io_context& io, const RunClock& clock,
                           const Supervisor& supervisor)
    : clock_(clock),
      supervisor_(supervisor),
      continue_signal_(io, SIGCONT),
      timer_(io),
      last_poll_time_(clock.get_time()) {
  watch_launcher();
  poll_nodes();
}

void PauseMonitor::append_pauses(Time min_end, std::vector<FaultRecord>& faults) const {
  for (const Stop& stop : stops_) {
    if (stop.includes_launcher && stop.record.end >= min_end) faults.push_back(stop.record);
  }
}

void PauseMonitor::watch_launcher() {
  continue_signal_.async_wait([this](std::error_code error, int /*signal*/) {
    if (error) return;
    launcher_resume_time_ = clock_.get_time();
    poll_nodes();
    watch_launcher();
  });
}

void PauseMonitor::poll_nodes() {
  const Time now = clock_.get_time();
  for (siginfo_t child{};
       ::waitid(P_ALL, 0, &child, WSTOPPED | WCONTINUED | WNOHANG) == 0 && child.si_pid != 0;
       child = {}) {
    handle_state_change(child.si_pid, child.si_code == CLD_STOPPED, now);
  }
  for (Stop& stop : stops_) {
    FaultRecord& record = stop.record;
    if (!supervisor_.find_node(stop.pid)) record.end = std::min(record.end, now);
    stop.includes_launcher |= record.start <= launcher_resume_time_ &&
                              launcher_resume_time_ - max_signal_spread <= record.end;
  }
  std::erase_if(stops_, [&](const Stop& stop) {
    return !stop.includes_launcher && stop.record.end < now - max_signal_spread;
  });
  last_poll_time_ = now;
  timer_.expires_after(poll_interval);
  timer_.async_wait([this](std::error_code error) {
    if (!error) poll_nodes();
  });
}

/// A process that was stopped and continued since the last poll reports only the latter.
void PauseMonitor::handle_state_change(pid_t pid, bool is_stopped, Time now) {
  const std::optional<NodeAddress> node = supervisor_.find_node(pid);
  if (!node) return;
  auto stop = std::ranges::find_if(stops_, [&](const Stop& other) {
    return other.pid == pid && other.record.end == infinite_time;
  });
  if (stop == stops_.end()) {
    const Network& network = supervisor_.get_network();
    FaultRecord record{last_poll_time_, infinite_time, "pause", get_node_name(network, *node),
                       node};
    if (node->role == Role::controller) record.region = network.controllers[node->index].region;
    stop = stops_.insert(stop, {pid, std::move(record)});
  }
  if (!is_stopped) stop->record.end = now;
}

}  // namespace skylease::runtime
