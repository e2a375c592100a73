#include "runtime/node/node_loop.hpp"

#include <malloc.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/signalfd.h>

#include <array>
#include <csignal>

#include "access_node/access_node.hpp"
#include "core/errors.hpp"
#include "core/timing.hpp"
#include "deployment/event_order.hpp"
#include "deployment/node_set.hpp"
#include "history/timer_lag.hpp"
#include "runtime/system/child_process.hpp"

namespace skylease::runtime {
namespace {

/// The longest time that messages are delivered for before the socket is drained again.
constexpr Duration delivery_slice = 500us;
/// While messages wait, they get this many times the time that the launcher's queries have taken.
constexpr int message_to_query_time_ratio = 4;
/// After an interruption of this length, the socket can no longer be assumed to be empty.
constexpr Duration min_stall = 2ms;
constexpr Duration late_timer_threshold = 20ms;
/// An access node that has waited long for a CPU wakes for only one message between two timers, and
/// then reads its socket at this interval.
constexpr Duration shortage_poll_interval = epoch_duration / 2;
/// A leader acts on most messages only at its next tick. After this many in one epoch, a controller
/// therefore wakes for none while its timer is that near.
constexpr int busy_message_count = 30;
constexpr Duration rotation_poll_interval = 10ms;
constexpr Duration max_sleep = 1h;
constexpr Duration trim_interval = 20s;
constexpr Duration replica_trim_interval = 5s;

Time round_up_time(Time time, Duration interval) {
  return time == infinite_time ? time : time + (interval - time % interval) % interval;
}

wire::BeamRanges read_beam_ranges(const BeamInspector& inspector, BeamIndex beam) {
  wire::BeamRanges ranges;
  for (const Grant& grant : inspector.list_grants(beam)) {
    for (const UnitRange& range : grant.ranges) {
      ranges.add_users(to_index(grant.user));
      ranges.add_first_units(range.first_unit);
      ranges.add_unit_counts(range.unit_count);
      ranges.add_origins(to_index(grant.origin));
    }
  }
  return ranges;
}

bool can_answer_query(Role role, const wire::NodeQuery& query) {
  if (query.has_ledger()) return role == Role::controller;
  if (query.has_layout()) return is_replica(role);
  if (query.has_specification()) return role == Role::api_agent;
  if (query.host().has_read_usage() && role == Role::registry) return true;
  if (query.has_host()) return role == Role::terminal_host || role == Role::api_agent;
  return role == Role::terminal_host || !query.has_population_index();
}

/// An access node without work sends no probes, and so cannot notice such a fault itself.
bool cuts_all_gateways(const wire::NodeConditions& conditions, const Network& network) {
  for (NodeAddress gateway{Role::gateway, 0}; network.contains_node(gateway); ++gateway.index) {
    const auto is_cut = [&](const auto& cut) { return matches_node(cut.peers(), gateway); };
    if (std::ranges::none_of(conditions.cuts(), is_cut)) return false;
  }
  return true;
}

}  // namespace

NodeLoop::NodeLoop(const Resources& resources, const wire::NodeConditions& conditions)
    : resources_(resources), clock_offset_(conditions.clock_offset_us()), random_(generate_seed()) {
  set_conditions(conditions);
}

void NodeLoop::send_message(const Envelope& envelope, std::string_view payload) {
  resources_.transport.send_message(envelope, payload, get_record_time());
}

TaskId NodeLoop::start_task(TaskLane lane, const std::function<void()>& task) {
  std::unique_ptr<Lane>& state = lanes_[to_index(lane)];
  if (!state) state = std::make_unique<Lane>();
  state->last_task = state->thread.submit_task(0, task);
  return {lane, state->last_task};
}

bool NodeLoop::is_task_complete(TaskId task) {
  return lanes_[to_index(task.lane)]->thread.is_complete(task.sequence);
}

void NodeLoop::submit_write(DiskWrite write) {
  SKYLEASE_ASSERT(resources_.disk != nullptr);
  resources_.disk->submit_write(std::move(write));
}

void NodeLoop::run_node(Node& node) {
  Transport& transport = resources_.transport;
  TimerGate timer_gate = make_timer_gate(resources_.role, get_record_time());
  Time due_time = infinite_time;  // Of the timer, by the node's clock.
  bool has_fired_timer = false;
  node.set_draining(is_draining_);
  while (!is_stopping_) {
    flush_output(node);
    if (resources_.role == Role::access_node) {
      const Time node_time = get_record_time() + clock_offset_;
      const Time next_timer = node.get_next_timer();
      const bool is_deferred = due_time <= node_time && next_timer <= node_time;
      if (std::exchange(has_fired_timer, false) || !is_deferred) {
        history::record_timer_lag(node_time - clock_offset_,
                                  node_time - std::min(due_time, node_time),
                                  resources_.history.get_writer());
        due_time = std::max(next_timer, node_time);
      }
    }
    const Readiness ready = wait_for_events(node);
    if (ready.signal) handle_signal();
    if (const Time now = get_record_time();
        ready.launcher && (now >= query_pause_end_ || transport.get_next_arrival() > now)) {
      // A command must not overtake the messages that were deferred before it.
      if (defers_messages(resources_.role) && !ready.is_outdated) {
        drain_sockets(ready, get_record_time());
        deliver_messages(node, get_record_time());
      }
      handle_commands(node);
      min_delivery_time_ = get_record_time();
    }
    if (ready.disk) {
      for (const WriteResult& result : resources_.disk->take_results()) {
        node.handle_write_result(result.id, result.succeeded);
      }
      min_delivery_time_ = get_record_time();
    }

    const Time drain_time = get_record_time();
    const bool is_socket_empty = drain_sockets(ready, drain_time);
    deliver_messages(node, get_record_time());

    const Time now = get_record_time();
    const bool is_queue_complete = is_socket_empty && now - drain_time < min_stall;
    const Time oldest_arrival = is_queue_complete ? transport.get_next_arrival() : Time::min();
    const Time timer = node.get_next_timer();
    if (timer_gate.should_fire_timer(now, timer <= now + clock_offset_, oldest_arrival)) {
      if (now > 0s && timer < now + clock_offset_ - late_timer_threshold) ++late_timer_count_;
      last_timer_time_ = timer - clock_offset_;
      node.handle_timer();
      has_fired_timer = true;
      trim_heap_if_due(node, now);
    }
    if (resources_.writes_checkpoints && resources_.history.is_checkpoint_due(now)) {
      resources_.history.write_checkpoint(now,
                                          [&] { resources_.adapter.record_closing_rows(node); });
    }
  }
  stop_node(node);
  // A host submits its unsaved state in `handle_stop`.
  if (resources_.role == Role::terminal_host) resources_.disk->wait_until_idle();
}

NodeLoop::Readiness NodeLoop::wait_for_events(const Node& node) {
  const Transport& transport = resources_.transport;
  const bool is_rotating = resources_.history.is_rotating();
  const ControlChannel* const launcher = is_rotating ? nullptr : resources_.launcher;
  const Time now = get_record_time();
  const Time node_time = now + clock_offset_;
  // Half as many wake-ups save 30% of a gateway's CPU time.
  const bool doubles_batches =
      resources_.role == Role::gateway && wake_ups_.has_high_mean_latency();
  const Duration batch_interval = get_batch_interval(resources_.role) * (doubles_batches ? 2 : 1);
  const Duration departure_interval = resources_.role == Role::gateway ? batch_interval : 1ms;
  Duration timeout =
      std::clamp(node.get_next_timer(), node_time, node_time + max_sleep) - node_time;
  const bool defers = timeout <= epoch_duration && transport.can_defer(now);
  Time arrival = defers ? transport.get_next_urgent_arrival() : transport.get_next_arrival();
  const bool awaits_tick = now < busy_end_ && timeout <= leader_tick_interval && arrival > now;
  if (awaits_tick) arrival = infinite_time;
  const Time transport_time =
      std::min(round_up_time(arrival, batch_interval),
               round_up_time(transport.get_next_departure(), departure_interval));
  timeout = std::clamp(transport_time, now, now + timeout) - now;
  if (is_rotating) timeout = std::min(timeout, rotation_poll_interval);
  const bool polls_socket = resources_.role == Role::access_node &&
                            wake_ups_.has_recent_long_latency(now) &&
                            urgent_input_time_ >= last_timer_time_ && timeout <= epoch_duration;
  if (polls_socket || doubles_batches) ++shortage_poll_count_;
  if (polls_socket) {
    if (timeout > shortage_poll_interval) timeout /= 2;
  } else if (is_receiving_burst_ && !awaits_tick) {
    timeout = std::min(timeout, batch_interval);
  }

  const bool watches_socket = !polls_socket && !awaits_tick && timeout > batch_interval;
  const short launcher_events =
      launcher && launcher->get_unsent_count() > 0 ? POLLIN | POLLOUT : POLLIN;
  std::array<pollfd, 5> descriptors{{
      {watches_socket ? transport.get_descriptor() : -1, POLLIN},
      {resources_.signal_descriptor, POLLIN},
      {resources_.disk ? resources_.disk->get_descriptor() : -1, POLLIN},
      {launcher ? launcher->get_descriptor() : -1, launcher_events},
      {watches_socket && !defers ? transport.get_deferred_descriptor() : -1, POLLIN},
  }};
  const timespec interval{timeout / 1s, timeout % 1s / 1ns};
  const int result = ::ppoll(descriptors.data(), descriptors.size(), &interval, nullptr);
  if (result < 0 && errno != EINTR) check_system_call(result, "ppoll");
  ++iteration_count_;
  min_delivery_time_ = now;
  wait_end_ = now + timeout;

  const Duration elapsed = get_record_time() - now;
  if (timeout > 0us ? elapsed >= timeout : elapsed >= min_stall)
    wake_ups_.add_latency(elapsed - timeout, now + elapsed);
  is_receiving_burst_ = descriptors[0].revents != 0 && elapsed < batch_interval / 4;
  // After a stall, the result of ppoll can be older than datagrams in the socket.
  const bool is_outdated = elapsed >= timeout + min_stall;
  return {.socket = !watches_socket || is_outdated || descriptors[0].revents != 0,
          .signal = descriptors[1].revents != 0,
          .disk = descriptors[2].revents != 0,
          .launcher = descriptors[3].revents != 0,
          .is_outdated = is_outdated};
}

bool NodeLoop::drain_sockets(const Readiness& ready, Time now) {
  const bool is_first_empty = !ready.socket || resources_.transport.drain_socket(now);
  const bool are_empty =
      resources_.transport.drain_deferred_socket(resources_.clock) && is_first_empty;
  if (are_empty) socket_empty_time_ = now;
  return are_empty;
}

// An arrival time is from the sender's clock, so it must not move `input_time_` back.
void NodeLoop::advance_input_time() {
  input_time_ =
      std::clamp(resources_.transport.get_next_arrival(), input_time_, socket_empty_time_);
}

void NodeLoop::deliver_messages(Node& node, Time now) {
  advance_input_time();
  while (const std::optional<ReceivedMessage> message = resources_.transport.take_message(now)) {
    // Only the intended wait is hidden from the node, so that it still notices a stall.
    if (message->envelope.is_deferrable && defers_messages(resources_.role)) {
      deferral_ =
          std::max(std::min(wait_end_, now) - std::max(message->due_time, min_delivery_time_), 0us);
    }
    if (!message->envelope.is_deferrable) urgent_input_time_ = now;
    if (resources_.role == Role::controller) count_message(now);
    node.handle_message(message->envelope, message->payload);
    advance_input_time();
    const Time end = get_record_time();
    min_delivery_time_ = end - std::exchange(deferral_, 0us);
    if (end - now >= delivery_slice) return;
  }
}

void NodeLoop::count_message(Time now) {
  if (std::exchange(counted_epoch_, get_epoch(now)) != get_epoch(now)) message_count_ = 0;
  if (++message_count_ == busy_message_count) busy_end_ = now + 2 * epoch_duration;
}

/// A satellite's heap peaks over a city, and a leader's with a burst of admissions. Without this,
/// they would keep that size for good.
void NodeLoop::trim_heap_if_due(const Node& node, Time now) {
  if (resources_.role == Role::access_node) {
    if (now < next_trim_time_ && node.get_next_timer() != infinite_time) return;
    next_trim_time_ = now + trim_interval;
  } else {
    // It takes milliseconds, which must not delay a planning pass or a backlog.
    if (!is_replica(resources_.role) || resources_.has_heap_reserve || now < next_trim_time_ ||
        now - get_epoch_start(get_epoch(now)) < latest_send_offset || get_input_delay() > min_stall)
      return;
    next_trim_time_ = now + replica_trim_interval;
  }
  flush_output(node);
  ::malloc_trim(0);
}

void NodeLoop::flush_output(const Node& node) {
  resources_.history.write_due_rows(get_record_time(), node.get_next_timer() != infinite_time);
  resources_.transport.flush_output(get_record_time());
}

// SIGCONT only ends the wait: ppoll does not count the time for which a process was stopped.
void NodeLoop::handle_signal() {
  signalfd_siginfo signal{};
  const ssize_t size = ::read(resources_.signal_descriptor, &signal, sizeof signal);
  if (size > 0 && signal.ssi_signo != SIGCONT) is_stopping_ = true;
}

void NodeLoop::handle_commands(Node& node) {
  ControlChannel& launcher = *resources_.launcher;
  launcher.flush_messages();
  wire::LauncherCommand command;
  Duration query_duration{};
  // The launcher takes the next answer to mean that the previous record file is complete.
  while (query_duration < delivery_slice && !resources_.history.is_rotating() &&
         launcher.receive_message(command)) {
    if (command.control().has_set_conditions()) {
      set_conditions(command.control().set_conditions());
      node.set_draining(is_draining_);
    } else if (command.control().has_replay()) {
      resources_.transport.replay_messages(command.control().replay(), get_record_time());
    } else if (command.has_next_history_path()) {
      rotate_history(node, command.next_history_path());
    } else if (command.has_files_chunk()) {
      resources_.add_files_chunk(command.files_chunk());
    } else if (command.reload_network()) {
      for (const std::unique_ptr<Lane>& lane : lanes_) {
        if (lane) lane->thread.wait_for_task(lane->last_task);
      }
      resources_.reload_network();
      resources_.reload_peers(node);
      node.handle_network_change();
    } else if (command.reload_keys()) {
      resources_.reload_peers(node);
    } else if (command.has_control() || command.has_force_recovery()) {
      resources_.adapter.handle_command(node, command);
    } else {
      const Time start = get_record_time();
      handle_query(node, command.query(), command.query_id());
      query_duration += get_record_time() - start;
    }
  }
  if (query_duration >= delivery_slice) {
    query_pause_end_ =
        get_record_time() + std::min(message_to_query_time_ratio * query_duration, epoch_duration);
  }
  if (launcher.is_closed()) is_stopping_ = true;
}

void NodeLoop::rotate_history(Node& node, const std::filesystem::path& path) {
  HistoryWriter& writer = resources_.history.get_writer();
  if (resources_.role != Role::terminal_host) return resources_.history.rotate_file(path);
  const Time start = get_record_time();
  writer.add_marker(history::BlockType::closing_marker);
  resources_.adapter.record_closing_rows(node);
  resources_.history.rotate_file(path);
  resources_.adapter.record_opening_rows(node);
  writer.add_marker(history::BlockType::opening_marker);
  spdlog::info("rotated the history in {:.1f} ms", (get_record_time() - start) / 1.0ms);
}

void NodeLoop::set_conditions(const wire::NodeConditions& conditions) {
  resources_.transport.set_conditions(conditions);
  is_draining_ = conditions.draining();
  is_cut_from_gateways_ = cuts_all_gateways(conditions, resources_.network);
  if (resources_.disk) {
    resources_.disk->set_faults({Duration(conditions.sync_us()), conditions.disk_full()});
  }
}

void NodeLoop::handle_query(Node& node, const wire::NodeQuery& query, std::uint64_t query_id) {
  const auto send_answer = [this, query_id](wire::NodeAnswer answer) {
    wire::NodeEvent event;
    event.set_query_id(query_id);
    *event.mutable_answer() = std::move(answer);
    resources_.launcher->send_message(event);
  };
  if (!can_answer_query(resources_.role, query)) return send_answer({});
  if (!resources_.adapter.handle_query(node, query, send_answer))
    send_answer(answer_query(node, query));
}

wire::NodeAnswer NodeLoop::answer_query(Node& node, const wire::NodeQuery& query) const {
  wire::NodeAnswer answer;
  if (auto* const inspector = dynamic_cast<BeamInspector*>(&node)) {
    for (BeamIndex beam = 0; beam < static_cast<BeamIndex>(inspector->get_beam_count()); ++beam) {
      answer.add_occupied_units(inspector->get_occupied_unit_count(beam));
    }
    if (query.load()) {
      answer.set_link_count(inspector->get_link_count());
      answer.set_is_isolated(inspector->is_isolated() || is_cut_from_gateways_);
      return answer;
    }
    if (query.has_schedule()) {
      answer.set_schedule(inspector->read_schedule(query.schedule()));
      return answer;
    }
    if (query.has_beam()) {
      *answer.mutable_beam_ranges() = read_beam_ranges(*inspector, query.beam());
      return answer;
    }
  }
  resources_.adapter.add_status(node, answer);
  Metrics metrics = node.get_metrics();
  metrics.merge(resources_.transport.get_counters().to_metrics());
  metrics["cpu_seconds_total"] = to_seconds(read_cpu_time(::getpid()));
  metrics["draining"] = is_draining_;
  metrics["history_failing"] = resources_.history.is_failing();
  metrics["loop_iterations_total"] = iteration_count_;
  metrics["loop_shortage_polls_total"] = shortage_poll_count_;
  metrics["loop_late_timers_total"] = late_timer_count_;
  answer.mutable_metrics()->insert(metrics.begin(), metrics.end());
  return answer;
}

void NodeLoop::stop_node(Node& node) {
  wire::NodeEvent event;
  *event.mutable_final_metrics() = answer_query(node, {});
  resources_.adapter.record_audit(node, resources_.history.get_writer());
  node.handle_stop();
  resources_.history.close_file();

  const auto& metrics = event.final_metrics().metrics();
  std::string text;
  for (const auto& [name, value] : Metrics(metrics.begin(), metrics.end())) {
    text += fmt::format(" {}={}", name, value);
  }
  spdlog::info("stopped at {:.3f} s; final metrics:{}", to_seconds(get_record_time()), text);
  if (ControlChannel* const launcher = resources_.launcher) {
    launcher->send_message(event);
    for (pollfd output{launcher->get_descriptor(), POLLOUT}; launcher->get_unsent_count() > 0;) {
      ::poll(&output, 1, -1);
      launcher->flush_messages();
    }
  }
}

}  // namespace skylease::runtime
