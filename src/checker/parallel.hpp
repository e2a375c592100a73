#pragma once

#include <cstddef>
#include <functional>

#include "checker/checker.hpp"
#include "checker/ground_truth/visibility.hpp"
#include "checker/records/host_records.hpp"

namespace skylease::checker {

/// Users of one task share a `Visibility`. A larger batch shares more and needs more memory.
inline constexpr std::size_t users_per_task = 256;

/// Calls `task(start, end)` for consecutive batches of the indexes below `count`. They are smaller
/// than `max_batch_size` if a thread would otherwise have none.
void run_batches(std::size_t count, std::size_t max_batch_size, Threading threading,
                 const std::function<void(std::size_t, std::size_t)>& task);

/// Returns the number of users that suits one `Visibility`.
std::uint32_t get_users_per_batch(const Network& network);

/// Calls `task` for consecutive batches of `users`, each of that size.
void run_user_batches(const RunContext& context, UserSpan users, Threading threading,
                      const std::function<void(UserSpan)>& task);

}  // namespace skylease::checker
