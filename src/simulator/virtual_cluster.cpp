#include "simulator/virtual_cluster.hpp"

#include <oneapi/tbb/parallel_for.h>

#include <algorithm>
#include <atomic>
#include <iterator>
#include <mutex>
#include <numeric>

#include "core/tbb_sanitizer_limit.hpp"

namespace skylease::simulator {

VirtualCluster::VirtualCluster(Environment environment, Time start_time, int thread_count)
    : environment_(std::move(environment)), now_(start_time) {
  check_cpu_groups(environment_.cpu_groups);
  environment_.charges_work |= !environment_.cpu_groups.empty();
  if (thread_count != 1) {
    arena_.emplace(thread_count == 0 ? int{tbb::task_arena::automatic} : thread_count);
  }
}

void VirtualCluster::add_process(NodeAddress address, wire::NodeConditions conditions) {
  auto& indexes = indexes_[to_index(address.role)];
  indexes.resize(std::max<std::size_t>(indexes.size(), address.index + 1));
  indexes[address.index] = processes_.size();
  processes_.push_back(
      std::make_unique<VirtualProcess>(environment_, address, std::move(conditions), now_));
  next_event_times_.push_back(now_);
  mailboxes_.emplace_back();
  mailbox_times_.push_back(infinite_time);
  if (const ActiveGroup* group = find_group(address.role))
    processes_.back()->join_cpu_group(group->scheduler.get_spec().cpu_speed);
}

VirtualCluster::ActiveGroup* VirtualCluster::find_group(Role role) {
  for (const std::unique_ptr<ActiveGroup>& group : groups_) {
    if (std::ranges::count(group->scheduler.get_spec().roles, role) > 0) return group.get();
  }
  return nullptr;
}

/// Ends and starts the CPU groups whose time has come.
void VirtualCluster::update_cpu_groups() {
  const auto has_ended = [&](const auto& group) { return group->scheduler.get_spec().end <= now_; };
  for (std::size_t index = 0; index < processes_.size(); ++index) {
    ActiveGroup* const group = find_group(processes_[index]->get_address().role);
    if (group == nullptr || !has_ended(group)) continue;
    group->scheduler.remove_process(index, now_);
    publish_process(index);
  }
  std::erase_if(groups_, has_ended);
  next_group_change_ = infinite_time;
  for (const CpuGroupSpec& spec : environment_.cpu_groups) {
    if (spec.end <= now_ || spec.roles.empty()) continue;
    next_group_change_ = std::min(next_group_change_, spec.start > now_ ? spec.start : spec.end);
    if (spec.start > now_ || find_group(spec.roles.front()) != nullptr) continue;
    groups_.push_back(std::make_unique<ActiveGroup>(ActiveGroup{{spec, processes_}}));
    for (const std::unique_ptr<VirtualProcess>& process : processes_) {
      if (find_group(process->get_address().role) == groups_.back().get())
        process->join_cpu_group(spec.cpu_speed);
    }
  }
}

std::optional<std::size_t> VirtualCluster::find_index(NodeAddress address) const {
  const auto& indexes = indexes_[to_index(address.role)];
  return address.index < indexes.size() ? indexes[address.index] : std::nullopt;
}

const VirtualProcess* VirtualCluster::find_process(NodeAddress address) const {
  const auto index = find_index(address);
  return index ? processes_[*index].get() : nullptr;
}

/// Calls `visit(index)` for each of `active_indexes_`, in parallel if there are several threads.
template <typename Function>
void VirtualCluster::visit_active_processes(const Function& visit) {
  if (!arena_ || active_indexes_.size() == 1) {
    std::ranges::for_each(active_indexes_, visit);
    return;
  }
  // Threads take one process at a time, because their costs differ by orders of magnitude.
  std::atomic<std::size_t> next_position = 0;
  const auto visit_remaining = [&](std::size_t /*task_index*/) {
    for (std::size_t position = next_position++; position < active_indexes_.size();
         position = next_position++) {
      visit(active_indexes_[position]);
    }
  };
  const auto task_count = std::min<std::size_t>(arena_->max_concurrency(), active_indexes_.size());
  arena_->execute([&] {
    tbb::parallel_for(std::size_t{0}, task_count, visit_remaining, tbb::simple_partitioner());
  });
}

void VirtualCluster::run_until(Time end) {
  while (now_ < end) {
    if (now_ >= next_group_change_) update_cpu_groups();
    Time next_time =
        std::min(std::ranges::min(next_event_times_), std::ranges::min(mailbox_times_));
    for (const std::unique_ptr<ActiveGroup>& group : groups_)
      next_time = std::min(next_time, group->scheduler.get_next_completion());
    now_ = std::min({std::clamp(next_time, now_, end) + min_hop_delay, end, next_group_change_});
    run_window(now_);
  }
}

void VirtualCluster::run_window(Time end) {
  active_indexes_.resize(groups_.size());
  std::iota(active_indexes_.begin(), active_indexes_.end(), processes_.size());
  // The roles with the longest steps start first, so that the short steps fill the gaps.
  for (const Role role : {Role::controller, Role::terminal_host, Role::registry, Role::access_node,
                          Role::gateway, Role::api_agent}) {
    ActiveGroup* const group = find_group(role);
    std::vector<std::size_t>& due_indexes = group ? group->window_indexes : active_indexes_;
    for (const std::optional<std::size_t>& index : indexes_[to_index(role)]) {
      if (index && std::min(next_event_times_[*index], mailbox_times_[*index]) < end) {
        due_indexes.push_back(*index);
      }
    }
  }
  visit_active_processes([&](std::size_t index) {
    if (index < processes_.size()) {
      run_process(index, end);
    } else {
      run_group(*groups_[index - processes_.size()], end);
    }
  });
}

void VirtualCluster::run_process(std::size_t index, Time end) {
  take_mail(index);
  processes_[index]->run_until(end);
  publish_process(index);
}

void VirtualCluster::run_group(ActiveGroup& group, Time end) {
  for (const std::size_t index : group.window_indexes) take_mail(index);
  group.scheduler.run_until(end, group.window_indexes);
  for (const std::size_t index : group.window_indexes) publish_process(index);
  group.window_indexes.clear();
}

void VirtualCluster::take_mail(std::size_t index) {
  Mailbox& mailbox = mailboxes_[index];
  const std::scoped_lock lock(mailbox.mutex);
  for (Datagram& datagram : mailbox.datagrams)
    processes_[index]->enqueue_datagram(std::move(datagram));
  mailbox.datagrams.clear();
  mailbox_times_[index] = infinite_time;
}

/// Stores the next event time of a process that has run, and delivers its outbox.
void VirtualCluster::publish_process(std::size_t sender_index) {
  next_event_times_[sender_index] = processes_[sender_index]->get_next_event_time();
  std::vector<Datagram>& outbox = processes_[sender_index]->get_outbox();
  for (Datagram& datagram : outbox) {
    if (const auto index = find_index(get_next_hop(datagram.envelope, datagram.sender))) {
      const std::scoped_lock lock(mailboxes_[*index].mutex);
      mailbox_times_[*index] = std::min(mailbox_times_[*index], datagram.arrival);
      mailboxes_[*index].datagrams.push_back(std::move(datagram));
    }
  }
  outbox.clear();
}

void VirtualCluster::finish_outside_call(std::size_t index) {
  if (ActiveGroup* const group = find_group(processes_[index]->get_address().role))
    group->scheduler.update_process(index, now_);
  publish_process(index);
}

void VirtualCluster::execute_command(const FaultCommand& command) {
  const std::size_t index = find_index(command.node).value();
  processes_[index]->execute_command(command, now_);
  finish_outside_call(index);
}

void VirtualCluster::call_node(NodeAddress address, const std::function<void()>& function) {
  const std::size_t index = find_index(address).value();
  processes_[index]->call_from_launcher(function, now_);
  finish_outside_call(index);
}

std::vector<RecordFile> VirtualCluster::stop_nodes() {
  active_indexes_.resize(processes_.size());
  std::iota(active_indexes_.begin(), active_indexes_.end(), std::size_t{0});
  std::vector<std::vector<RecordFile>> files_by_process(processes_.size());
  visit_active_processes(
      [&](std::size_t index) { files_by_process[index] = processes_[index]->stop_node(now_); });

  std::vector<RecordFile> files;
  for (std::vector<RecordFile>& process_files : files_by_process) {
    std::ranges::move(process_files, std::back_inserter(files));
  }
  return files;
}

}  // namespace skylease::simulator
