#include "terminal/newcomer_throttle.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

namespace skylease::terminal {
namespace {

/// A request waits this long for a window that is still growing, and this long under overload.
constexpr Duration max_queue_wait = 2s;
constexpr Duration max_overload_wait = 500ms;
// A sent request becomes overdue, and that transmission is lost as in the assertion of timing.hpp.
static_assert(max_queue_wait + epoch_duration - max_counted_queue_wait + overdue_request_age +
                  2 * max_request_period + min_receipt_timeout + downlink_timeout + max_round_trip +
                  max_reorder_delay <
              answer_deadline);
/// A request that has no signal, or loses it, frees its slot after these times.
constexpr Duration max_unsent_age = 3 * epoch_duration;
constexpr Duration max_undecided_age = 10s;
/// A decision takes this many epochs, so the requests of a window are spread over them.
constexpr std::size_t epochs_per_window = 3;
/// A minimum's decision takes about this many times longer. It counts as a best-effort request
/// for the first part of that time, so that a burst of minimums opens the window as fast.
constexpr std::size_t minimum_duration_factor = 4;
/// The lowest size of the windows of a host below `min_throttled_user_count`.
constexpr std::size_t small_host_window_size = 96;
constexpr double min_logged_overload = 0.4;
constexpr Duration log_interval = 2s;

}  // namespace

NewcomerThrottle::RegionState& NewcomerThrottle::get_region(RegionId region) {
  auto entry = regions_.find(region);
  if (entry == regions_.end()) {
    const RequestWindow window(std::max(limits_.initial_request_window / 32, 1));
    entry = regions_.emplace(region, RegionState{window}).first;
  }
  return entry->second;
}

bool NewcomerThrottle::has_room(const RegionState& region, RequestClass request_class) const {
  const bool is_small_host = host_meter_.get_link_count() < limits_.min_throttled_user_count / 2.0;
  const std::size_t size =
      std::max(region.window.get_size(), is_small_host ? small_host_window_size : 0);
  if (region.epoch_permit_count * epochs_per_window >= size) return false;
  // Minimums can wait for the registry for any time, so each class has its own slots.
  return region.undecided[request_class].size() <
         size * (request_class == minimum ? minimum_duration_factor : 1);
}

bool NewcomerThrottle::try_permit_request(Terminal& terminal) {
  if (terminal.admission.queue_stage != QueueStage::none)
    return terminal.admission.queue_stage == QueueStage::permitted;
  RegionState& region = get_region(admissions_.queue_request(terminal));
  const RequestClass request_class =
      terminal.admission.terms.min_rate_bps > 0 ? minimum : best_effort;
  if (region.queues[minimum].empty() && region.queues[request_class].empty() &&
      has_room(region, request_class)) {
    permit_request(terminal, region, request_class);
    return true;
  }
  region.queues[request_class].push_back({terminal.user, clock_.get_time()});
  return false;
}

void NewcomerThrottle::permit_request(Terminal& terminal, RegionState& region,
                                      RequestClass request_class) {
  admissions_.permit_request(terminal);
  region.undecided[request_class].push_back({terminal.user, clock_.get_time()});
  ++region.epoch_permit_count;
}

void NewcomerThrottle::process_queue(RegionState& region, RequestClass request_class,
                                     Decisions& decisions) {
  const Duration max_wait = region.window.is_open() ? max_queue_wait : max_overload_wait;
  for (std::deque<Entry>& queue = region.queues[request_class]; !queue.empty(); queue.pop_front()) {
    // A request that has expired during a stall of this host would miss its deadline if sent.
    const Duration wait = clock_.get_time() - queue.front().time;
    const bool is_permitted =
        wait < max_queue_wait + epoch_duration && has_room(region, request_class);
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

std::size_t NewcomerThrottle::remove_decided_requests(std::vector<Entry>& entries) {
  return std::erase_if(entries, [&](const Entry& entry) {
    const AdmissionState& admission = terminals_.get_terminal(entry.user).admission;
    const Duration age = clock_.get_time() - entry.time;
    if (admission.queue_stage == QueueStage::permitted) return age > max_unsent_age;
    return admission.phase != Phase::requesting || !admission.is_bound || age > max_undecided_age;
  });
}

NewcomerThrottle::Decisions NewcomerThrottle::handle_timer() {
  Decisions decisions;
  if (clock_.get_time() < next_update_time_) return decisions;
  next_update_time_ = get_next_uplink_instant(clock_.get_time());
  const double host_overload = host_meter_.take_sample(reviews_.get_delay(clock_.get_time()));
  for (auto& [id, region] : regions_) {
    const double region_overload = region.meter.take_sample(admissions_.get_leader_backlog(id));
    remove_decided_requests(region.undecided[minimum]);
    const auto has_reached_decision_age = [&](const Entry& entry) {
      return get_epoch(get_next_uplink_instant(entry.time)) + Epoch{epochs_per_window} ==
             get_epoch(next_update_time_);
    };
    region.window.update_size(
        std::max(host_overload, region_overload),
        remove_decided_requests(region.undecided[best_effort]) +
            std::ranges::count_if(region.undecided[minimum], has_reached_decision_age),
        /*is_limiting=*/!std::ranges::all_of(region.queues, &std::deque<Entry>::empty));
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
