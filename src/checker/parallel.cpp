#include "checker/parallel.hpp"

#include <tbb/parallel_for.h>

#include <algorithm>

#include "core/tbb_sanitizer_limit.hpp"

namespace skylease::checker {

void run_batches(std::size_t count, std::size_t max_batch_size, Threading threading,
                 const std::function<void(std::size_t, std::size_t)>& task) {
  const std::size_t thread_count =
      threading == Threading::all_cores ? tbb::this_task_arena::max_concurrency() : 1;
  const std::size_t batch_size = std::min(count / thread_count + 1, max_batch_size);
  const auto run_batch = [&](std::size_t start) {
    task(start, std::min(start + batch_size, count));
  };
  if (threading == Threading::all_cores) {
    tbb::parallel_for(std::size_t{0}, count, batch_size, run_batch, tbb::simple_partitioner());
  } else {
    for (std::size_t start = 0; start < count; start += batch_size) run_batch(start);
  }
}

std::uint32_t get_users_per_batch(const Network& network) {
  // The coverage of a tile costs more in a larger constellation, so more users share it.
  constexpr std::size_t satellites_per_multiple = 750;
  return users_per_task *
         std::clamp<std::size_t>(network.satellites.size() / satellites_per_multiple, 1, 16);
}

void run_user_batches(const RunContext& context, UserSpan users, Threading threading,
                      const std::function<void(UserSpan)>& task) {
  const std::uint32_t batch_size = get_users_per_batch(context.network);
  const std::uint32_t batch_count = (users.get_length() + batch_size - 1) / batch_size;
  run_batches(batch_count, 1, threading, [&](std::uint32_t index, std::size_t) {
    const std::uint32_t start = users.start + index * batch_size;
    task(users.clip_to({start, start + batch_size}));
  });
}

}  // namespace skylease::checker
