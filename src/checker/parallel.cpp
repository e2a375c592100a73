#include "checker/parallel.hpp"

#include <tbb/parallel_for.h>

#include <algorithm>

#include "core/tbb_sanitizer_limit.hpp"

namespace skylease::checker {

void run_batches(std::size_t count, std::size_t batch_size, Threading threading,
                 const std::function<void(std::size_t, std::size_t)>& task) {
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
  run_batches(users.get_length(), get_users_per_batch(context.network), threading,
              [&](std::uint32_t start, std::uint32_t end) {
                task({users.start + start, users.start + end});
              });
}

}  // namespace skylease::checker
