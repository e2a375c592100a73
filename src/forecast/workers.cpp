#include "forecast/workers.hpp"

#include <tbb/parallel_for.h>
#include <tbb/task_arena.h>

#include <atomic>

#include "core/tbb_sanitizer_limit.hpp"
#include "core/work.hpp"

namespace skylease::forecast {
namespace {

constexpr int max_thread_count = 8;
/// The simulator assumes that the forecast gets this many cores.
constexpr std::size_t simulated_core_count = 4;
/// Less work takes about as long as waking the threads.
constexpr std::size_t min_parallel_work = 20'000;

}  // namespace

void Workers::run_tasks(std::size_t task_count, std::size_t task_work,
                        const std::function<void(std::size_t)>& run_task) const {
  if (!is_parallel_ || task_count < 2 || task_count * task_work < min_parallel_work) {
    for (std::size_t index = 0; index < task_count; ++index) run_task(index);
    return;
  }
  static tbb::task_arena arena(std::min(max_thread_count, tbb::info::default_concurrency()));
  std::atomic<std::int64_t> charged_ns = 0;
  const auto run_charged_task = [&](std::size_t index) {
    const std::chrono::nanoseconds start = get_charged_time();
    run_task(index);
    const std::chrono::nanoseconds charge = get_charged_time() - start;
    charge_time(-charge);
    charged_ns += charge.count();
  };
  // Isolation keeps a simulator's thread from running another node's task while it waits.
  arena.execute([&] {
    tbb::this_task_arena::isolate(
        [&] { tbb::parallel_for(std::size_t{0}, task_count, run_charged_task); });
  });
  charge_time(std::chrono::nanoseconds(charged_ns / std::min(task_count, simulated_core_count)));
}

}  // namespace skylease::forecast
