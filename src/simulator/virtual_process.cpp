#include "simulator/virtual_process.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <stdexcept>
#include <tuple>
#include <utility>

#include "deployment/nodes.hpp"
#include "deployment/time_window.hpp"
#include "history/timer_lag.hpp"
#include "terminal_host/terminal_host.hpp"

namespace skylease::simulator {
namespace {

/// A node whose timer stays due would stop virtual time.
constexpr int max_immediate_timer_count = 100'000;

thread_local const VirtualProcess* current_process = nullptr;

constexpr auto arrives_later = [](const Datagram& left, const Datagram& right) {
  return std::tie(left.arrival, left.sender, left.sequence) >
         std::tie(right.arrival, right.sender, right.sequence);
};

}  // namespace

VirtualProcess::VirtualProcess(const Environment& environment, NodeAddress address,
                               wire::NodeConditions conditions, Time start_time)
    : environment_(environment),
      address_(address),
      random_(mix_bits(environment.seed) + to_index(address.role), address.index),
      impairments_(environment.network, address, random_.draw_bits()),
      disk_(Random(random_.draw_bits())),
      history_(address, environment.output_directory),
      now_(start_time),
      timer_(start_time) {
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
  try {
    function();
    const Time timer = node_->get_next_timer();
    timer_ = timer == infinite_time ? timer : std::max(timer, get_time()) - clock_offset_;
  } catch (const std::exception& error) {
    failures_.push_back(
        fmt::format("{} failed at {:.6f} s: {}", get_name(), to_seconds(now_), error.what()));
    kill_node();
  }
  current_process = nullptr;
}

Time VirtualProcess::get_next_event_time() const {
  const Time time = std::max(get_next_due_time(), busy_end_);
  if (!environment_.get_run_time || time == infinite_time) return time;
  return environment_.get_run_time(address_, time);
}

Time VirtualProcess::get_next_due_time() const {
  return paused_ ? get_next_arrival()
                 : std::min({get_next_arrival(), disk_.get_next_completion(), timer_});
}

void VirtualProcess::run_until(Time end) {
  for (Time start = get_next_event_time(); start < end; start = get_next_event_time()) {
    const Time time = get_next_due_time();
    const std::size_t sent_count = outbox_.size();
    if (address_.role == Role::access_node && state_ == State::running && start > now_)
      history::record_timer_lag(start, start - time, history_.get_sink());
    now_ = std::max(now_, start);  // Events are overdue after a pause.
    oldest_arrival_ = get_next_arrival();
    if (time == oldest_arrival_) {
      receive_datagram();
    } else if (time == disk_.get_next_completion()) {
      const auto result = disk_.complete_write(impairments_.get_conditions().disk_full());
      call_node([&] { node_->handle_write_result(result.id, result.succeeded); });
    } else if (state_ == State::starting) {
      start_node();
    } else {
      fire_timer();
    }
    if (!environment_.get_processing_time) continue;
    const int datagram_count =
        static_cast<int>(outbox_.size() - sent_count) + (time == oldest_arrival_ ? 1 : 0);
    busy_end_ = now_ + environment_.get_processing_time(address_, now_, datagram_count);
  }
  oldest_arrival_ = infinite_time;
}

void VirtualProcess::enqueue_datagram(Datagram datagram) {
  inbox_.push_back(std::move(datagram));
  std::ranges::push_heap(inbox_, arrives_later);
}

void VirtualProcess::call_from_launcher(const std::function<void()>& function, Time now) {
  now_ = now;
  call_node(function);
}

void VirtualProcess::execute_command(const FaultCommand& command, Time now) {
  now_ = now;
  switch (command.operation) {
    case FaultCommand::Operation::kill:
      if (auto* host = dynamic_cast<TerminalHost*>(node_.get())) {
        history_.record_crash(*host, terminal::get_host_users(environment_.network, address_.index),
                              now);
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
  now_ = now;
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
  for (const Time arrival : impairments_.draw_arrival_times(envelope, now_)) {
    outbox_.push_back({arrival, address_, next_sequence_++, envelope, false, std::string(payload)});
  }
}

void VirtualProcess::submit_write(DiskWrite write) {
  const Duration slow_sync_duration(impairments_.get_conditions().sync_us());
  disk_.submit_write(std::move(write), now_, std::max(default_sync_duration, slow_sync_duration));
}

void VirtualProcess::start_node() {
  state_ = State::running;
  clock_offset_ = Duration(impairments_.get_conditions().clock_offset_us());
  history_.open_file();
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
  immediate_timer_count_ = 0;
  paused_datagrams_.clear();
  disk_.discard_unsynced_writes(now_);
  if (address_.role != Role::terminal_host) history_.close_file();
}

void VirtualProcess::resume_node() {
  paused_ = false;
  for (Datagram& datagram : std::exchange(paused_datagrams_, {})) {
    enqueue_datagram(std::move(datagram));
  }
}

void VirtualProcess::fire_timer() {
  call_node([&] {
    if (immediate_timer_count_ >= max_immediate_timer_count) {
      throw std::logic_error(fmt::format("get_next_timer() is still due after {} timer calls",
                                         immediate_timer_count_));
    }
    node_->handle_timer();
  });
  immediate_timer_count_ = timer_ == now_ ? immediate_timer_count_ + 1 : 0;
}

void VirtualProcess::receive_datagram() {
  std::ranges::pop_heap(inbox_, arrives_later);
  Datagram datagram = std::move(inbox_.back());
  inbox_.pop_back();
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
  call_node([&] { node_->handle_message(datagram.envelope, datagram.payload); });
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
