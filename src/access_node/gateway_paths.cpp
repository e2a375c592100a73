#include "access_node/gateway_paths.hpp"

#include <algorithm>
#include <boost/container/flat_set.hpp>

#include "core/random.hpp"
#include "core/timing.hpp"
#include "topology/avoidance.hpp"
#include "topology/backhaul.hpp"
#include "topology/relay_paths.hpp"

namespace skylease::access_node {
namespace {

/// A third of the round trips on a lossy relay can be lost or late. This many probes per epoch then
/// all fail for two epochs once in 10^7.
constexpr std::size_t lossy_probe_count = 8;
/// Three clocks outvote a wrong one.
constexpr std::size_t preferred_gateway_count = 3;

/// A cut has occurred if this many epochs of probes in a row got no reply.
constexpr std::size_t cut_round_count = 3;
constexpr std::size_t max_tracked_round_count = 16;

/// During a CPU shortage, every step after a silence waits this much longer.
constexpr Epoch shortage_silence_epochs = 4;
static_assert((min_disconnect_epochs + shortage_silence_epochs + 1) * epoch_duration <=
              cut_detection_time);

constexpr std::size_t later_search_probe_count = 4;
/// After a stall, or when maps are advanced, rounds of probes are closer than an epoch. Those that
/// count as silence must leave time for a reply, unless the node has had none since it slept.
constexpr Duration min_count_interval = max_round_trip / failover_epochs;

/// Nodes that start together review in different epochs, because a review triples their probes.
Time get_next_review_time(AccessNodeId id, Time now) {
  constexpr auto interval_epochs =
      static_cast<std::uint64_t>(gateway_review_interval / epoch_duration);
  const std::uint64_t elapsed_epochs =
      (mix_bits(to_index(id)) / 2 + get_epoch(now)) % interval_epochs;
  return now + gateway_review_interval - static_cast<Epoch>(elapsed_epochs) * epoch_duration;
}

}  // namespace

GatewayPaths::GatewayPaths(const Identity& self, EpochClock& clock)
    : self_(self),
      clock_(clock),
      ranking_(rank_gateways(self.network, self.id, clock.get_time())),
      active_(ranking_.at(0)),
      next_review_time_(self.context.get_time()) {}

void GatewayPaths::send_probes(bool samples_clock) {
  // The replies to the probes before a long pause of this node have timed out in its own queue.
  if (self_.context.get_time() - clock_request_timeout + min_count_interval > next_count_time_ &&
      !is_reply_overdue())
    suspend_probing();
  probing_ = true;
  if (const Time now = self_.context.get_time(); now >= next_count_time_ || !active_confirmed_) {
    next_count_time_ = now + min_count_interval;
    active_silence_.count_epoch();
    total_silence_.count_epoch();
  }
  announces_past_cut_ = std::exchange(has_unannounced_cut_, false);
  if (unanswered_rounds_.size() < max_tracked_round_count)
    unanswered_rounds_.push_back(self_.context.get_time());
  if (is_reply_overdue()) unanswered_rounds_.clear();
  if (is_bent_pipe(self_.network, self_.id)) follow_visibility();
  fail_over_if_due();
  const bool reviews = self_.context.get_time() >= next_review_time_ && clock_.is_synchronized();
  if (reviews) {
    update_ranking();
    next_review_time_ = get_next_review_time(self_.id, self_.context.get_time());
  }

  boost::container::flat_set<GatewayId> gateways{active_};
  for (const GatewayId gateway : draining_gateways_) {
    if (reviews && is_visible(gateway)) gateways.insert(gateway);
  }
  const bool suspects_active =
      active_silence_.get_count() >= backup_probe_epochs || self_.context.get_time() < loss_expiry_;
  if (suspects_active) gateways.insert(find_backup_gateway());
  if (suspects_active || reviews || samples_clock) {
    gateways.insert(ranking_.begin(),
                    ranking_.begin() + std::min(preferred_gateway_count, ranking_.size()));
  }
  if (total_silence_.get_count() >= failover_epochs) {
    const bool is_first = total_silence_.get_count() == failover_epochs &&
                          ranking_.size() <= self_.limits.first_search_probe_count;
    const std::size_t probe_count =
        is_first ? self_.limits.first_search_probe_count : later_search_probe_count;
    for (std::size_t count = 0; count < probe_count; ++count) {
      gateways.insert(ranking_[search_rank_++ % ranking_.size()]);
    }
  }
  // A node that stays disconnected asks its other gateways only in some epochs.
  const Epoch search_interval_epochs = std::max<Epoch>(
      get_backoff_factor(self_.network, self_.limits),
      std::min(1 + total_silence_.get_count() / search_backoff_epochs, max_search_interval_epochs));
  if (total_silence_.get_count() > get_disconnect_epochs() &&
      total_silence_.get_count() % search_interval_epochs != 0) {
    gateways = {active_};
  }
  const bool is_redundant = suspects_active && is_connected() && !is_overloaded();
  redundancy_start_ =
      is_redundant ? std::min(redundancy_start_, self_.context.get_time()) : infinite_time;
  const std::size_t probe_count = std::max(gateways.size(), is_redundant ? lossy_probe_count : 0);
  for (std::size_t index = 0; index < probe_count; ++index) {
    clock_.request_time(to_address(*gateways.nth(index % gateways.size())));
  }
}

void GatewayPaths::note_cpu_shortage() {
  shortage_expiry_ = self_.context.get_time() + node_lateness_duration;
  overload_expiry_ = std::max(overload_expiry_, shortage_expiry_);
  loss_expiry_ = Time::min();
}

void GatewayPaths::handle_timeout_extension(GatewayId gateway, Duration extension) {
  if (extension == 0ms || gateway != active_) return;
  gateway_overload_.add_announcement(extension, self_.context.get_time());
  note_cpu_shortage();
}

Epoch GatewayPaths::get_tolerated_epochs() const {
  return has_cpu_shortage() ? shortage_silence_epochs : 0;
}

void GatewayPaths::set_draining(GatewayId gateway, bool is_draining) {
  const bool was_draining = std::erase(draining_gateways_, gateway) > 0;
  if (is_draining) draining_gateways_.push_back(gateway);
  if (is_draining == was_draining) return;
  update_ranking();
  next_review_time_ = self_.context.get_time();
}

void GatewayPaths::update_ranking() {
  ranking_ = rank_gateways(self_.network, self_.id, clock_.get_time());
  if (!visible_gateways_.empty())
    std::erase_if(ranking_, [this](GatewayId gateway) { return !is_visible(gateway); });
  if (ranking_.empty()) ranking_ = visible_gateways_;  // They are about to be in use.
  std::stable_partition(ranking_.begin(), ranking_.end(), [this](GatewayId gateway) {
    return std::ranges::count(draining_gateways_, gateway) == 0;
  });
}

bool GatewayPaths::is_visible(GatewayId gateway) const {
  return visible_gateways_.empty() || std::ranges::binary_search(visible_gateways_, gateway);
}

// The replies to these probes decide the map after the next.
void GatewayPaths::follow_visibility() {
  const Epoch interval_start = get_interval_start(get_epoch(clock_.get_time()) + 2);
  if (std::exchange(visibility_epoch_, interval_start) == interval_start) return;
  visible_gateways_ = list_reachable_gateways(self_.network, self_.id, interval_start);
  update_ranking();
  if (candidate_ && !is_visible(*candidate_)) candidate_.reset();
  if (!is_visible(active_)) activate_gateway(ranking_.front());
}

// Delayed replies that arrive during a cut shorten the silence, and a high mean round trip extends
// the timeout. Either can hide a cut until the first reply after it.
void GatewayPaths::detect_past_cut(Duration round_trip, Time gateway_time) {
  const Time now = self_.context.get_time();
  // Paused gateways answer every probe in the end, so only the times in their replies show the gap.
  const bool were_paused =
      unanswered_rounds_.size() >= cut_round_count &&
      now - unanswered_rounds_.front() > max_round_trip &&
      gateway_time > last_gateway_time_ + min_disconnect_epochs * epoch_duration;
  // A relay that holds all datagrams loses none. Reordering does not delay two whole rounds.
  const bool were_held =
      !unanswered_rounds_.empty() && unanswered_rounds_.front() >= redundancy_start_ &&
      now - self_.context.get_input_delay() - unanswered_rounds_.front() - 2 * epoch_duration >=
          min_round_trip_;
  last_gateway_time_ = std::min(std::max(last_gateway_time_, gateway_time), clock_.get_time());
  const std::size_t round_count =
      std::erase_if(unanswered_rounds_, [&](Time sent) { return sent <= now - round_trip; });
  const bool was_silent = total_silence_.get_count() >= failover_epochs &&
                          now - last_reply_time_ > min_disconnect_epochs * epoch_duration;
  has_unannounced_cut_ |=
      (round_count > cut_round_count || was_silent || were_paused || were_held) &&
      !is_reply_overdue() && !has_cpu_shortage();
  last_reply_time_ = now;
}

bool GatewayPaths::is_late(Duration round_trip) const {
  return round_trip - min_round_trip_ > max_round_trip;
}

// A lossy relay delays only some replies. Overloaded gateways delay all of them, and redundant
// probes would prolong the overload.
void GatewayPaths::detect_overload(Duration round_trip) {
  const Time now = self_.context.get_time();
  min_round_trip_ = std::min(min_round_trip_, round_trip);
  lateness_start_ = is_late(round_trip) ? std::min(lateness_start_, now) : infinite_time;
  if (now - max_reorder_delay > lateness_start_) overload_expiry_ = now + loss_memory;
}

void GatewayPaths::handle_reply(GatewayId gateway, Duration round_trip, Time gateway_time) {
  const bool had_missed_probe = has_missed_probe();
  const Time sent = self_.context.get_time() - round_trip;
  detect_past_cut(round_trip, gateway_time);
  // The wait in this node's queue, as during its own pause, says nothing about the relay.
  round_trip -= std::min(self_.context.get_input_delay(), round_trip);
  detect_overload(round_trip);
  // The replies of a gateway that was paused must not delay the detection of the next cut.
  const Duration mean = mean_round_trip_.value_or(std::min<Duration>(round_trip, epoch_duration));
  mean_round_trip_ = (7 * mean + std::min(round_trip, 2 * mean)) / 8;
  const bool is_delayed = round_trip > 2 * mean + epoch_duration;
  if (had_missed_probe || total_silence_.get_count() >= failover_epochs || is_delayed) {
    loss_expiry_ = self_.context.get_time() + loss_memory;
  }
  // A delayed or overtaken reply says nothing about a cut that began since.
  const bool is_stale = is_delayed && is_connected() && !is_overloaded();
  // The probes of one round leave together, so a late reply to an answered round adds nothing.
  const Duration min_advance = is_late(round_trip) ? epoch_duration / 2 : -epoch_duration / 2;
  if (!is_stale && sent - min_advance > newest_answered_probe_) {
    total_silence_.reset(get_tolerated_epochs());
    liveness_time_ = self_.context.get_time();
  }
  newest_answered_probe_ = std::max(newest_answered_probe_, sent);
  if (!is_visible(gateway)) return;
  if (get_rank(gateway) <= get_rank(active_)) {
    activate_gateway(gateway);
  } else if (!candidate_ || get_rank(gateway) < get_rank(*candidate_)) {
    candidate_ = gateway;
  }
  fail_over_if_due();
}

void GatewayPaths::suspend_probing() {
  probing_ = false;
  active_confirmed_ = false;
  has_unannounced_cut_ = announces_past_cut_ = false;
  unanswered_rounds_.clear();
  active_silence_.reset();
  total_silence_.reset();
  candidate_.reset();
}

void GatewayPaths::activate_gateway(GatewayId gateway) {
  if (gateway != active_) ++switch_count_;
  active_ = gateway;
  active_confirmed_ = probing_;
  active_silence_.reset(get_tolerated_epochs());
  candidate_.reset();
}

void GatewayPaths::fail_over_if_due() {
  if (candidate_ && active_silence_.get_count() >= failover_epochs) activate_gateway(*candidate_);
}

bool GatewayPaths::has_missed_probe() const {
  // Late replies to older rounds can still arrive in a cut, but no relay loses a redundant round.
  if (!unanswered_rounds_.empty() && unanswered_rounds_.front() >= redundancy_start_ &&
      mean_round_trip_ < max_round_trip &&
      self_.context.get_time() - self_.context.get_input_delay() - unanswered_rounds_.front() >
          max_round_trip)
    return true;
  // A slow or lossy relay explains one silent epoch. It postpones the disconnection, but minimums
  // must not wait for that.
  const bool is_reliable = self_.context.get_time() >= loss_expiry_ &&
                           mean_round_trip_.value_or(epoch_duration) < epoch_duration * 3 / 4;
  const Epoch epoch_count = is_reliable ? 1 : gateway_overdue_epochs;
  // After a stall, two rounds of probes can be less than a round trip apart.
  return total_silence_.get_count() >= epoch_count &&
         self_.context.get_time() - liveness_time_ >= epoch_count * epoch_duration;
}

Epoch GatewayPaths::get_disconnect_epochs() const {
  // The backup needs a round trip to answer, however slow the relay is.
  const Duration reply_timeout = mean_round_trip_.value_or(0us) * 6 / 5;
  const Epoch disconnect_epochs = backup_probe_epochs + reply_timeout / epoch_duration + 1;
  return std::max(min_disconnect_epochs, disconnect_epochs);
}

std::size_t GatewayPaths::get_rank(GatewayId gateway) const {
  return std::ranges::find(ranking_, gateway) - ranking_.begin();
}

/// Returns the next gateway in another zone. Those ranked above the active one have not replied.
GatewayId GatewayPaths::find_backup_gateway() const {
  const std::size_t active_rank = get_rank(active_);
  const ZoneId active_zone = self_.network.get_gateway(active_).zone;
  for (std::size_t offset = 1; offset < ranking_.size(); ++offset) {
    const GatewayId gateway = ranking_[(active_rank + offset) % ranking_.size()];
    if (self_.network.get_gateway(gateway).zone != active_zone) return gateway;
  }
  return ranking_[(active_rank + 1) % ranking_.size()];
}

GatewayId GatewayPaths::get_gateway_for_attempt(std::size_t attempt) const {
  if (attempt % 2 == 0) return active_;
  return ranking_[(get_rank(find_backup_gateway()) + attempt / 2) % ranking_.size()];
}

void GatewayPaths::add_metrics(Metrics& metrics) const {
  metrics["gateway_connected"] = is_connected();
  metrics["active_gateway"] = to_index(active_);
  metrics["gateway_switches_total"] = switch_count_;
}

}  // namespace skylease::access_node
