#include "simulator/virtual_process.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <stdexcept>
#include <utility>

#include "core/work.hpp"
#include "deployment/nodes.hpp"
#include "deployment/time_window.hpp"
#include "history/timer_lag.hpp"
#include "terminal_host/terminal_host.hpp"

namespace skylease::simulator {
namespace {

/// A node whose timer stays due would stop virtual time.
constexpr int max_immediate_timer_count = 100'000;

/// Of a node that sleeps until a datagram. It is an estimate; see journal/shared-cpus.md.
constexpr Duration datagram_wake_up_cost = 60us;

thread_local const VirtualProcess* current_process = nullptr;

}  // namespace

VirtualProcess::VirtualProcess(const Environment& environment, NodeAddress address,
                               wire::NodeConditions conditions, Time start_time)
    : environment_(environment),
      address_(address),
      random_(mix_bits(environment.seed) + to_index(address.role), address.index),
      impairments_(environment.network, address, random_.draw_bits(), environment.mesh_cache.get()),
      cpu_(impairments_.get_conditions(), environment.charges_work),
      timer_gate_(make_timer_gate(address.role, start_time)),
      disk_(Random(random_.draw_bits())),
      history_(address, environment.output_directory),
      now_(start_time),
      input_time_(start_time),
      timer_(start_time),
      inbox_(address.role) {
  impairments_.set_conditions(std::move(conditions));
}

const VirtualProcess* VirtualProcess::get_current() { return current_process; }

std::string VirtualProcess::get_name() const {
  return get_node_name(environment_.network, address_);
}

/// Runs `function`, which calls the node. An exception ends the incarnation, as it would a process.
template <typename Function>
void VirtualProcess::call_node(Function&& function) {
  current_process = this;
  cpu_.begin_call(std::max(now_, busy_end_));
  try {
    function();
    flush_messages();
    busy_end_ = get_true_time();
    // A timer that was due already keeps its age, which measures the node's lag.
    const Time earliest = environment_.charges_work ? std::min(timer_, busy_end_) : busy_end_;
    const Time timer = node_->get_next_timer();
    timer_ = timer == infinite_time ? timer : std::max(timer - clock_offset_, earliest);
  } catch (const std::exception& error) {
    failures_.push_back(
        fmt::format("{} failed at {:.6f} s: {}", get_name(), to_seconds(now_), error.what()));
    kill_node();
  }
  cpu_.end_call();
  current_process = nullptr;
}

Time VirtualProcess::get_next_event_time() const {
  return std::min(get_next_start_time(), get_next_departure_time());
}

Time VirtualProcess::get_next_departure_time() const {
  if (paused_ || departures_.empty() ||
      departures_.front().segment_count > cpu_.get_completed_segment_count())
    return infinite_time;
  return departures_.front().time;
}

Time VirtualProcess::get_next_due_time() const {
  const Time arrival = inbox_.get_next_arrival();
  return paused_ ? arrival : std::min({arrival, disk_.get_next_completion(), timer_});
}

Time VirtualProcess::get_next_start_time() const {
  if (cpu_.is_loop_runnable()) return infinite_time;
  const Time time = std::max({get_next_due_time(), busy_end_, now_});
  if (!environment_.get_run_time || time == infinite_time) return time;
  return environment_.get_run_time(address_, time);
}

void VirtualProcess::run_until(Time end) {
  for (Time start = get_next_start_time(); start < end; start = get_next_start_time())
    run_event(start);
  release_departures(end);
}

void VirtualProcess::run_event(Time start) {
  inbox_.drain_socket(start);
  if (address_.role == Role::access_node && state_ == State::running && !paused_)
    lag_start_ = get_next_due_time();
  now_ = start;
  input_time_ = std::min(now_, inbox_.get_next_arrival());
  event_datagram_count_ = 0;
  handle_next_event();
  if (!cpu_.is_loop_runnable()) record_lag();
  if (!environment_.get_processing_time || state_ != State::running) return;
  busy_end_ = std::max(now_, busy_end_) +
              environment_.get_processing_time(address_, now_, event_datagram_count_);
}

void VirtualProcess::record_lag() {
  if (const std::optional<Time> start = std::exchange(lag_start_, std::nullopt))
    history::record_timer_lag(busy_end_, busy_end_ - *start, history_.get_sink());
}

void VirtualProcess::join_cpu_group(double cpu_speed) {
  cpu_.set_expected_speed(cpu_speed);
  inbox_.set_bounded(true);
}

void VirtualProcess::leave_cpu_group() {
  cpu_.set_expected_speed(std::nullopt);
  inbox_.set_bounded(false);
}

void VirtualProcess::complete_segment(std::size_t thread_index, Time now) {
  current_process = this;
  cpu_.complete_segment(thread_index, now);
  current_process = nullptr;
  if (thread_index != VirtualCpu::loop_thread_index) return;
  const auto departures = std::ranges::equal_range(departures_, cpu_.get_completed_segment_count(),
                                                   {}, &Departure::segment_count);
  for (Departure& departure : departures) departure.time = std::max(departure.time, now);
  if (cpu_.is_loop_runnable()) return;
  busy_end_ = std::max(busy_end_, now);
  record_lag();
}

/// With charged work, a node that is behind orders its events as a real process does. Otherwise it
/// handles them in order of time.
void VirtualProcess::handle_next_event() {
  const bool orders_by_time = !environment_.charges_work || paused_ || state_ != State::running;
  const Time limit = orders_by_time ? get_next_due_time() : now_;
  const Time arrival = inbox_.get_next_arrival();
  if (orders_by_time && arrival == limit) return receive_datagram(limit);
  if (disk_.get_next_completion() <= limit) {
    const auto result = disk_.complete_write(impairments_.get_conditions().disk_full());
    call_node([&] { node_->handle_write_result(result.id, result.succeeded); });
  } else if (state_ == State::starting) {
    start_node();
  } else if (orders_by_time || timer_gate_.should_fire_timer(now_, timer_ <= now_, arrival)) {
    fire_timer();
  } else {
    receive_datagram(limit);
  }
}

/// A fault can begin during a call, so its datagrams stay in the process until their time.
void VirtualProcess::release_departures(Time end) {
  for (; get_next_departure_time() < end; departures_.pop_front()) {
    auto& [time, envelope, payload, segment_count] = departures_.front();
    Impairments::ArrivalTimes arrivals = impairments_.draw_arrival_times(envelope, time);
    if (arrivals.empty()) continue;
    if (is_radio_path(envelope)) arrivals.front() += environment_.added_radio_delay;
    for (std::size_t index = 0; index + 1 < arrivals.size(); ++index)
      outbox_.push_back({arrivals[index], address_, next_sequence_++, envelope, false, payload});
    outbox_.push_back(
        {arrivals.back(), address_, next_sequence_++, envelope, false, std::move(payload)});
  }
}

void VirtualProcess::call_from_launcher(const std::function<void()>& function, Time now) {
  now_ = input_time_ = now;
  call_node(function);
}

void VirtualProcess::execute_command(const FaultCommand& command, Time now) {
  now_ = input_time_ = now;
  // Sets the node's clock for the calls that take no time.
  cpu_.begin_call(std::max(now, busy_end_));
  cpu_.end_call();
  switch (command.operation) {
    case FaultCommand::Operation::kill:
      if (auto* host = dynamic_cast<TerminalHost*>(node_.get())) {
        history_.record_crash(
            *host, terminal::get_host_users(environment_.network, to_index(get_host_id(address_))),
            std::max(now, busy_end_));
      }
      kill_node();
      break;
    case FaultCommand::Operation::restart:
      apply_control(command.control);
      state_ = State::starting;
      timer_ = now;
      break;
    case FaultCommand::Operation::pause:
      paused_ = true;
      break;
    case FaultCommand::Operation::resume:
      resume_node();
      break;
    case FaultCommand::Operation::copy_disk:
      disk_copies_[command.copy_id] = disk_.get_image();
      break;
    case FaultCommand::Operation::revert_disk:
      disk_.set_image(disk_copies_.at(command.copy_id));
      break;
    case FaultCommand::Operation::erase_disk:
      disk_.set_image({});
      break;
    case FaultCommand::Operation::control:
      apply_control(command.control);
      break;
  }
}

std::vector<RecordFile> VirtualProcess::stop_node(Time now) {
  now_ = input_time_ = now;
  if (state_ == State::running && !paused_) {
    call_node([&] { node_->handle_stop(); });
  }
  kill_node();
  history_.close_file();
  return history_.take_files();
}

void VirtualProcess::send_message(const Envelope& envelope, std::string_view payload) {
  if (payload.size() > max_payload_bytes) {
    throw std::length_error(fmt::format("payload of {} bytes exceeds max_payload_bytes = {}",
                                        payload.size(), max_payload_bytes));
  }
  charge_datagram(payload);
  departures_.push_back({.envelope = envelope, .payload = std::string(payload)});
  if (current_process != this) flush_messages();
}

void VirtualProcess::charge_datagram(std::string_view payload) {
  charge_work(Work::datagram);
  charge_work(Work::datagram_byte, payload.size());
  ++event_datagram_count_;
}

/// Wake-ups matter only where they take CPU time from other nodes.
void VirtualProcess::charge_wake_up(const Datagram& datagram) {
  if (!cpu_.is_shared() || now_ <= busy_end_ || now_ < next_wake_up_ ||
      datagram.envelope.is_deferrable)
    return;
  charge_time(datagram_wake_up_cost);
  next_wake_up_ = now_ + get_batch_interval(address_.role);
}

void VirtualProcess::flush_messages() {
  if (departures_.empty() || departures_.back().time != infinite_time) return;
  const Time now = get_true_time();
  const std::uint64_t segment_count = cpu_.end_segment();
  for (auto entry = departures_.rbegin();
       entry != departures_.rend() && entry->time == infinite_time; ++entry) {
    entry->time = now;
    entry->segment_count = segment_count;
  }
}

void VirtualProcess::submit_write(DiskWrite write) {
  const Duration slow_sync_duration(impairments_.get_conditions().sync_us());
  disk_.submit_write(std::move(write), get_true_time(),
                     std::max(default_sync_duration, slow_sync_duration));
}

void VirtualProcess::start_node() {
  state_ = State::running;
  clock_offset_ = Duration(impairments_.get_conditions().clock_offset_us());
  history_.open_file();
  timer_ = infinite_time;
  call_node([&] {
    node_ = environment_.make_node(
        {.address = address_, .first_start = first_start_, .disk = disk_.get_image()}, *this);
    node_->set_draining(impairments_.get_conditions().draining());
  });
}

void VirtualProcess::kill_node() {
  node_.reset();
  state_ = State::dead;
  paused_ = false;
  first_start_ = false;
  timer_ = infinite_time;
  busy_end_ = Time::min();
  lag_start_.reset();
  cpu_.discard_work();
  departures_.clear();
  immediate_timer_count_ = 0;
  paused_datagrams_.clear();
  disk_.discard_unsynced_writes(now_);
  if (address_.role != Role::terminal_host) history_.close_file();
}

void VirtualProcess::resume_node() {
  paused_ = false;
  for (Departure& departure : departures_) departure.time = std::max(departure.time, now_);
  for (Datagram& datagram : std::exchange(paused_datagrams_, {})) {
    enqueue_datagram(std::move(datagram));
  }
}

void VirtualProcess::fire_timer() {
  timer_ = infinite_time;
  call_node([&] {
    if (immediate_timer_count_ >= max_immediate_timer_count) {
      throw std::logic_error(fmt::format("get_next_timer() is still due after {} timer calls",
                                         immediate_timer_count_));
    }
    charge_work(now_ > busy_end_ ? Work::timer_wake_up : Work::timer_call);
    node_->handle_timer();
  });
  immediate_timer_count_ = timer_ <= busy_end_ ? immediate_timer_count_ + 1 : 0;
}

void VirtualProcess::receive_datagram(Time max_arrival) {
  Datagram datagram = inbox_.pop_datagram(max_arrival);
  if (state_ != State::running ||
      (!datagram.replayed && impairments_.is_cut_on_arrival(datagram.envelope))) {
    return;
  }
  if (paused_) {
    if (paused_datagrams_.size() < max_paused_datagram_count) {
      paused_datagrams_.push_back(std::move(datagram));
    }
    return;
  }
  call_node([&] {
    charge_wake_up(datagram);
    charge_datagram(datagram.payload);
    node_->handle_message(datagram.envelope, datagram.payload);
  });
  if (!datagram.replayed && impairments_.is_capturing(now_)) {
    datagram.arrival = now_;
    captured_datagrams_.push_back(std::move(datagram));
  }
}

void VirtualProcess::apply_control(const wire::NodeControl& control) {
  if (control.has_set_conditions()) {
    impairments_.set_conditions(control.set_conditions());
    if (node_) node_->set_draining(control.set_conditions().draining());
  } else if (control.has_replay()) {
    for (const Datagram& datagram : captured_datagrams_) {
      if (contains_time(control.replay(), datagram.arrival)) {
        enqueue_datagram(
            {now_, address_, next_sequence_++, datagram.envelope, true, datagram.payload});
      }
    }
  } else if (control.has_repeat_requests() && state_ == State::running) {
    call_node(
        [&] { dynamic_cast<TerminalHost&>(*node_).repeat_requests(control.repeat_requests()); });
  }
}

}  // namespace skylease::simulator
