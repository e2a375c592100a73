#include "terminal/newcomer_throttle.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "protocol/answers.hpp"

namespace skylease::terminal {
namespace {

/// A request waits this long for a window that is still growing, and this long under overload.
constexpr Duration max_queue_wait = 2s;
constexpr Duration max_overload_wait = 500ms;
/// This includes the wait of a permitted request for its transmission.
constexpr Duration max_unsent_wait = max_queue_wait + 3 * epoch_duration;
// A sent request becomes overdue, and that transmission is lost as in the assertion of timing.hpp.
static_assert(max_unsent_wait - max_counted_queue_wait + overdue_request_age +
                  2 * max_request_period + min_receipt_timeout + downlink_timeout + max_round_trip +
                  max_reorder_delay <
              answer_deadline);
/// A request that has no signal, or loses it, frees its slot after these times without a
/// transmission.
constexpr Duration max_unsent_age = 3 * epoch_duration;
constexpr Duration max_transmission_gap = max_overload_retry_delay + max_receipt_timeout;
/// A decision takes this many epochs, so the requests of a window are spread over them.
constexpr std::size_t epochs_per_window = 3;
/// A minimum's decision takes about this many times longer. It counts as a best-effort request
/// for the first part of that time, so that a burst of minimums opens the window as fast.
constexpr std::size_t minimum_duration_factor = 4;
/// In a cluster with up to this multiple of `min_throttled_user_count` users, they need about 1% of
/// a core. Other programs cause its delays, so they do not reduce its windows.
constexpr std::int64_t small_cluster_factor = 16;
/// A class is stalled while this many of its requests are undecided for this long.
constexpr std::ptrdiff_t min_stalled_count = 16;
constexpr Duration min_stalled_age = 2500ms;
/// A working region decides the requests of a limiting window at most this far apart.
constexpr Duration max_decision_gap = 1s;
constexpr double min_logged_overload = 0.4;
/// Smaller hosts share the window of one host with this many users, because they all start
/// before any of them has measured a delay.
constexpr std::uint32_t users_per_initial_window = 50'000;
constexpr Duration log_interval = 2s;

}  // namespace

bool NewcomerThrottle::is_small_cluster() const {
  return std::int64_t{network_.user_count} <=
         small_cluster_factor * limits_.min_throttled_user_count;
}

int NewcomerThrottle::compute_initial_window() const {
  const int limit = limits_.initial_request_window;
  if (is_small_cluster()) return limit;
  const std::int64_t sharing_count = std::min(network_.user_count, users_per_initial_window);
  const std::int64_t own_count = terminals_.get_users().user_count;
  return static_cast<int>(std::min<std::int64_t>(1 + limit * own_count / sharing_count, limit));
}

NewcomerThrottle::RegionState& NewcomerThrottle::get_region(RegionId region) {
  auto entry = regions_.find(region);
  if (entry == regions_.end()) {
    const RequestWindow window(compute_initial_window());
    entry = regions_.emplace(region, RegionState{window}).first;
  }
  return entry->second;
}

bool NewcomerThrottle::has_room(const RegionState& region, RequestClass request_class) const {
  if (std::ssize(unthrottled_users_) < limits_.min_throttled_user_count) return true;
  if (region.is_stalled[request_class]) return false;
  const std::size_t size = region.window.get_size();
  if (region.epoch_permit_count * epochs_per_window >= size) return false;
  // Minimums can wait for the registry for any time, so each class has its own slots.
  return region.undecided[request_class].size() <
         size * (request_class == minimum ? minimum_duration_factor : 1);
}

bool NewcomerThrottle::has_spare_capacity(const RegionState& region,
                                          RequestClass request_class) const {
  return region.window.is_in_slow_start() && !region.is_stalled[request_class] &&

         clock_.get_time() <= region.last_decision_times[request_class] + max_decision_gap;
}

bool NewcomerThrottle::try_permit_request(Terminal& terminal) {
  if (terminal.admission.queue_stage != QueueStage::none)
    return terminal.admission.queue_stage == QueueStage::permitted;
  RegionState& region = get_region(admissions_.queue_request(terminal));
  const RequestClass request_class =
      terminal.admission.terms.min_rate_bps > 0 ? minimum : best_effort;
  const bool yields_to_minimums = !region.queues[minimum].empty() && !region.is_stalled[minimum];
  if (!yields_to_minimums && region.queues[request_class].empty() &&
      has_room(region, request_class)) {
    permit_request(terminal, region, request_class);
    return true;
  }
  region.queues[request_class].push_back({terminal.user, clock_.get_time()});
  return false;
}

bool NewcomerThrottle::try_refuse_late_request(Terminal& terminal) {
  if (clock_.get_time() < terminal.admission.first_transmission + max_unsent_wait) return false;
  admissions_.refuse_queued_request(terminal);
  ++refusal_count_;
  return true;
}

void NewcomerThrottle::permit_request(Terminal& terminal, RegionState& region,
                                      RequestClass request_class) {
  admissions_.permit_request(terminal);
  region.undecided[request_class].push_back({terminal.user, clock_.get_time()});
  ++region.epoch_permit_count;
  if (std::ssize(unthrottled_users_) < limits_.min_throttled_user_count)
    unthrottled_users_.insert(terminal.user);
}

void NewcomerThrottle::process_queue(RegionState& region, RequestClass request_class,
                                     Decisions& decisions) {
  const Duration max_wait = region.window.is_open() ? max_queue_wait : max_overload_wait;
  for (std::deque<Entry>& queue = region.queues[request_class]; !queue.empty(); queue.pop_front()) {
    // A request that has expired during a stall of this host would miss its deadline if sent.
    const Duration wait = clock_.get_time() - queue.front().time;
    const bool is_permitted =
        wait < max_queue_wait + epoch_duration &&
        (has_room(region, request_class) ||
         (wait >= max_queue_wait && has_spare_capacity(region, request_class)));
    if (!is_permitted && wait < max_wait) return;
    Terminal& terminal = terminals_.get_terminal(queue.front().user);
    if (terminal.admission.queue_stage != QueueStage::queued) continue;
    if (!terminal.is_newcomer()) {
      terminal.admission.queue_stage = QueueStage::none;
    } else if (is_permitted) {
      permit_request(terminal, region, request_class);
      decisions.permitted_users.push_back(terminal.user);
    } else {
      admissions_.refuse_queued_request(terminal);
      decisions.refused_users.push_back(terminal.user);
      ++refusal_count_;
    }
  }
}

std::size_t NewcomerThrottle::remove_decided_requests(RegionState& region,
                                                      RequestClass request_class) {
  return std::erase_if(region.undecided[request_class], [&](const Entry& entry) {
    const AdmissionState& admission = terminals_.get_terminal(entry.user).admission;
    if (admission.queue_stage == QueueStage::permitted)
      return clock_.get_time() > entry.time + max_unsent_age;
    if (admission.phase == Phase::admitted || admission.phase == Phase::refused)
      region.last_decision_times[request_class] = clock_.get_time();
    return admission.phase != Phase::requesting || !admission.is_bound ||
           clock_.get_time() > admission.last_transmission + max_transmission_gap;
  });
}

void NewcomerThrottle::update_window(RegionState& region, double overload, bool has_receipt) {
  const auto has_reached_decision_age = [&](const Entry& entry) {
    return get_epoch(get_next_uplink_instant(entry.time)) + Epoch{epochs_per_window} ==
           get_epoch(next_update_time_);
  };
  std::size_t decided_count = 0;
  bool is_limiting = false;
  for (const RequestClass request_class : {minimum, best_effort}) {
    const std::size_t removed_count = remove_decided_requests(region, request_class);
    const std::vector<Entry>& entries = region.undecided[request_class];
    if (request_class == best_effort) {
      decided_count += removed_count;
    } else if (has_receipt) {
      decided_count += std::ranges::count_if(entries, has_reached_decision_age);
    }
    region.is_stalled[request_class] =
        std::ssize(entries) >= min_stalled_count &&
        clock_.get_time() >= entries[min_stalled_count - 1].time + min_stalled_age;
    is_limiting |= !region.queues[request_class].empty() && !region.is_stalled[request_class];
  }
  region.window.update_size(overload, decided_count, is_limiting);
}

NewcomerThrottle::Decisions NewcomerThrottle::handle_timer() {
  Decisions decisions;
  if (clock_.get_time() < next_update_time_) return decisions;
  next_update_time_ = get_next_uplink_instant(clock_.get_time());
  const double host_overload = host_meter_.take_sample(reviews_.get_delay(clock_.get_time()));
  if (std::ranges::any_of(regions_ | std::views::values, &RegionState::has_waiting_requests)) {
    erase_if(unthrottled_users_, [&](UserId user) {
      const Terminal& terminal = terminals_.get_terminal(user);
      return !terminal.is_active() || terminal.admission.phase == Phase::refused;
    });
  }
  for (auto& [id, region] : regions_) {
    const bool has_receipt = region.meter.has_receipt();
    const double region_overload = region.meter.take_sample(admissions_.get_leader_backlog(id));
    update_window(region, is_small_cluster() ? 0 : std::max(host_overload, region_overload),
                  has_receipt);
    region.epoch_permit_count = 0;
    process_queue(region, minimum, decisions);
    process_queue(region, best_effort, decisions);
    log_state(id, region);
  }
  return decisions;
}

void NewcomerThrottle::log_state(RegionId id, RegionState& region) const {
  const std::size_t waiting_count =
      region.queues[minimum].size() + region.queues[best_effort].size();
  const double overload = region.window.get_lasting_overload();
  const bool has_requests = waiting_count > 0 || !region.undecided[best_effort].empty();
  if (!has_requests || overload < min_logged_overload || clock_.get_time() < region.next_log_time)
    return;
  region.next_log_time = clock_.get_time() + log_interval;
  spdlog::info("region {} has an overload of {:.2f}: {} newcomers wait for a window of {}; {}",
               to_index(id), overload, waiting_count, region.window.get_size(),
               host_meter_.describe_sample());
}

Metrics NewcomerThrottle::get_metrics() const {
  double overload = 0;
  for (const RegionState& region : regions_ | std::views::values)
    overload = std::max(overload, region.window.get_lasting_overload());
  return {{"overload_refusals_total", refusal_count_}, {"overload_ratio", overload}};
}

}  // namespace skylease::terminal
