#pragma once

#include <memory>

#include "core/node.hpp"
#include "core/work.hpp"

namespace skylease::benchmarks {

struct NodeTimes {
  std::chrono::nanoseconds loop_time{};  ///< Includes the modelled cost of datagrams.
  std::chrono::nanoseconds longest_call{};
  std::chrono::nanoseconds task_time{};
  std::chrono::nanoseconds longest_task{};
  std::size_t datagram_count = 0;  ///< Sent.
  std::size_t written_bytes = 0;
  std::size_t largest_write_bytes = 0;
};

/// Runs a node in the simulator, and charges the wall time of its calls and tasks in place of the
/// cost model's. Only the system calls of a datagram keep their modelled cost.
class MeasuredNode final : public Node, private NodeContext {
 public:
  /// `make_node` gets the context of the measured node. `times` must outlive this object.
  MeasuredNode(NodeContext& context, NodeTimes& times, const auto& make_node)
      : context_(context), times_(times) {
    measure_call([&] { node_ = make_node(static_cast<NodeContext&>(*this)); });
  }

  void handle_message(const Envelope& envelope, std::string_view payload) override {
    // The simulator has charged the datagram and its parsing.
    charge_time(-get_cost(Work::datagram_byte, payload.size()));
    times_.loop_time += get_cost(Work::datagram);
    measure_call([&] { node_->handle_message(envelope, payload); });
  }
  void handle_timer() override {
    measure_call([&] { node_->handle_timer(); });
  }
  void handle_write_result(std::uint64_t write_id, bool succeeded) override {
    measure_call([&] { node_->handle_write_result(write_id, succeeded); });
  }
  Time get_next_timer() const override { return node_->get_next_timer(); }
  Metrics get_metrics() const override { return node_->get_metrics(); }

 private:
  class Stopwatch {
   public:
    /// Replaces the charges since the construction by the wall time, and returns that.
    std::chrono::nanoseconds charge_wall_time() const {
      const std::chrono::nanoseconds time = std::chrono::steady_clock::now() - start_;
      charge_time(time - (get_charged_time() - start_charge_));
      return time;
    }

   private:
    std::chrono::steady_clock::time_point start_ = std::chrono::steady_clock::now();
    std::chrono::nanoseconds start_charge_ = get_charged_time();
  };

  static std::chrono::nanoseconds get_cost(Work kind, std::size_t count = 1) {
    const std::chrono::nanoseconds start_charge = get_charged_time();
    charge_work(kind, count);
    const std::chrono::nanoseconds cost = get_charged_time() - start_charge;
    charge_time(-cost);
    return cost;
  }

  void measure_call(const auto& call) {
    const std::chrono::nanoseconds previous_time = times_.loop_time;
    stopwatch_ = {};
    call();
    times_.loop_time += stopwatch_.charge_wall_time();
    times_.longest_call = std::max(times_.longest_call, times_.loop_time - previous_time);
  }

  /// Runs `call`, which enters the simulator, without measuring it.
  auto call_simulator(const auto& call) {
    times_.loop_time += stopwatch_.charge_wall_time();
    const auto result = call();
    stopwatch_ = {};
    return result;
  }

  Time get_time() override {
    return call_simulator([&] { return context_.get_time(); });
  }
  Time get_record_time() override { return get_time(); }
  Duration get_input_delay() override {
    return call_simulator([&] { return context_.get_input_delay(); });
  }
  void send_message(const Envelope& envelope, std::string_view payload) override {
    ++times_.datagram_count;
    times_.loop_time += call_simulator([&] {
      context_.send_message(envelope, payload);
      charge_time(-get_cost(Work::datagram_byte, payload.size()));
      return get_cost(Work::datagram);
    });
  }
  TaskId start_task(TaskLane lane, const std::function<void()>& task) override {
    const auto measure_task = [task, &times = times_] {
      const Stopwatch stopwatch;
      task();
      const std::chrono::nanoseconds time = stopwatch.charge_wall_time();
      times.task_time += time;
      times.longest_task = std::max(times.longest_task, time);
    };
    return call_simulator([&] { return context_.start_task(lane, measure_task); });
  }
  bool is_task_complete(TaskId task) override {
    return call_simulator([&] { return context_.is_task_complete(task); });
  }
  void submit_write(DiskWrite write) override {
    times_.written_bytes += write.data.size();
    times_.largest_write_bytes = std::max(times_.largest_write_bytes, write.data.size());
    context_.submit_write(std::move(write));
  }
  std::uint64_t draw_random() override { return context_.draw_random(); }
  RecordSink& get_history() override { return context_.get_history(); }

  NodeContext& context_;
  NodeTimes& times_;
  Stopwatch stopwatch_;
  std::unique_ptr<Node> node_;
};

}  // namespace skylease::benchmarks
