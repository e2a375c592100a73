#include "protocol/epoch_clock.hpp"

#include <algorithm>
#include <functional>

#include "core/timing.hpp"
#include "protocol/input_limits.hpp"

namespace skylease {
namespace {

constexpr std::size_t max_request_count = 128;
constexpr std::size_t max_source_count = 9;
constexpr std::size_t max_sample_count = 32;
constexpr int fast_samples_per_midpoint = 30;
constexpr std::uint64_t responses_per_step = 6;
constexpr std::uint64_t responses_per_refinement = 3 * max_sample_count;
/// The offset changes by 1 us per this many microseconds.
constexpr int slew_divisor = 20;
/// Keeps sums of offsets far from overflow.
constexpr std::int64_t max_time_us = std::int64_t{1} << 60;

/// Returns the value with index `rank` among the sorted projections of `votes`.
template <typename Votes, typename Projection>
Duration select_ranked(Votes& votes, std::size_t rank, Projection projection) {
  std::ranges::nth_element(votes, votes.begin() + rank, {}, projection);
  return std::invoke(projection, votes[rank]);
}

}  // namespace

EpochClock::EpochClock(NodeContext& context, NodeAddress self, bool first_start)
    : context_(context),
      self_(self),
      first_start_(first_start),
      start_time_(context.get_time()),
      calibration_end_(first_start ? Time::min() : infinite_time) {}

Duration EpochClock::get_offset(Time local_time) const {
  const Duration limit = std::max(local_time - slew_start_, 0us) / slew_divisor;
  return start_offset_ + std::clamp(target_offset_ - start_offset_, -limit, limit);
}

Time EpochClock::get_time() const {
  const Time now = context_.get_time();
  return now + get_offset(now);
}

Time EpochClock::to_local_time(Time cluster_time) const {
  if (cluster_time == infinite_time) return infinite_time;
  // Bisection is exact despite rounding, so a timer never fires before its cluster time.
  Time low = cluster_time - std::max(start_offset_, target_offset_);
  Time high = cluster_time - std::min(start_offset_, target_offset_);
  while (low < high) {
    const Time middle = low + (high - low) / 2;
    if (middle + get_offset(middle) < cluster_time) {
      low = middle + 1us;
    } else {
      high = middle;
    }
  }
  return low;
}

bool EpochClock::is_synchronized() const {
  const Duration offset = get_offset(context_.get_time());
  return consensus_ && consensus_->is_near(offset) && !is_refuted_by_terminals(offset);
}

bool EpochClock::is_refuted_by_terminals(Duration offset) const {
  return terminal_bounds_ && has_terminal_quorum_ && terminal_bounds_->refutes_offset(offset);
}

/// Returns the bounds of the true offset minus the present one.
EpochClock::Interval EpochClock::get_error_bounds() const {
  if (!consensus_ || is_provisional_) return {-max_clock_error, max_clock_error};
  const Duration offset = get_offset(context_.get_time());
  Interval bounds = proven_consensus_;
  // The peers have errors of their own, which only terminal hosts reveal.
  if (terminal_bounds_ && !terminal_bounds_->contains(offset)) {
    bounds = {std::min(bounds.low, terminal_bounds_->low),
              std::max(bounds.high, terminal_bounds_->high)};
  }
  return {bounds.low - offset, bounds.high - offset};
}

Duration EpochClock::get_max_lag() const {
  return std::clamp(get_error_bounds().high, Duration{}, max_clock_error);
}

Duration EpochClock::get_max_lead() const {
  return std::clamp(-get_error_bounds().low, Duration{}, max_clock_error);
}

Metrics EpochClock::get_metrics() const {
  return {{"clock_synchronized", is_synchronized()},
          {"clock_unconfirmed", !is_confirmed()},
          {"clock_offset_seconds", to_seconds(get_offset(context_.get_time()))}};
}

void EpochClock::request_time(NodeAddress peer) {
  const Time now = context_.get_time();
  std::erase_if(requests_,
                [&](const Request& request) { return now - request.sent > clock_request_timeout; });
  if (requests_.size() == max_request_count) requests_.erase(requests_.begin());
  requests_.push_back({peer, context_.draw_random(), now + context_.get_deferral()});
  wire::Message message;
  message.mutable_time_request()->set_nonce(requests_.back().nonce);
  if (const std::optional<Duration> drift = measure_drift(now))
    message.mutable_time_request()->set_drift_us(drift->count());
  context_.send_message({self_, peer}, message.SerializeAsString());
}

std::optional<Duration> EpochClock::get_round_trip(NodeAddress peer,
                                                   const wire::TimeResponse& response) const {
  const auto request = std::ranges::find(requests_, response.nonce(), &Request::nonce);
  if (request == requests_.end() || request->peer != peer) return std::nullopt;
  const Duration round_trip = context_.get_time() - request->sent;
  if (round_trip > clock_request_timeout) return std::nullopt;
  return round_trip;
}

bool EpochClock::handle_message(const Envelope& envelope, const wire::Message& message) {
  if (message.has_time_response()) {
    handle_response(envelope.source, message.time_response());
    return true;
  }
  if (!message.has_time_request()) return false;
  if (message.time_request().has_drift_us()) {
    drift_reports_.add_report(envelope.source, Duration(message.time_request().drift_us()),
                              context_.get_time());
  }
  wire::Message reply;
  wire::TimeResponse& response = *reply.mutable_time_response();
  response.set_nonce(message.time_request().nonce());
  response.set_time_us(get_time().count());
  response.set_draining(is_draining_);
  response.set_timeout_extension_ms(timeout_extension_ / 1ms);
  response.set_synchronized(is_synchronized());
  response.set_refuted(is_refuted());
  response.set_calibrating(is_calibrating());
  // A controller reaches neither access nodes nor terminal hosts with a time request, so a
  // confirmed gateway is its best source, also while the gateway's own sources calibrate.
  const bool confirms_controller =
      was_confirmed_ && self_.role == Role::gateway && envelope.source.role == Role::controller;
  response.set_provisional(is_calibrating() && is_provisional_ && !confirms_controller);
  context_.send_message({self_, envelope.source, envelope.gateway,
                         /*is_deferrable=*/defers_messages(envelope.source.role)},
                        reply.SerializeAsString());
  return true;
}

void EpochClock::handle_response(NodeAddress peer, const wire::TimeResponse& response) {
  const Time now = context_.get_time();
  const std::optional<Duration> round_trip = get_round_trip(peer, response);
  if (!round_trip || response.time_us() > max_time_us || response.time_us() < -max_time_us) return;
  std::erase_if(requests_,
                [&](const Request& request) { return request.nonce == response.nonce(); });

  // A wait in this node's queue lengthens only one direction, which would shift the midpoint.
  if (context_.get_input_delay() > max_midpoint_error && !needs_samples()) return;

  Source& source = touch_source(peer, now);
  const Quality previous_quality = source.quality;
  source.quality = !response.synchronized() ? Quality::unsynchronized
                   : response.provisional() ? Quality::provisional
                   : response.calibrating() ? Quality::calibrating
                                            : Quality::calibrated;
  if (!response.synchronized() && !response.calibrating() && !response.refuted())
    source.quality = Quality::first_start;
  if (peer.role == Role::terminal_host) {
    source.quality = Quality::terminal;
    terminal_wait_end_ = std::min(terminal_wait_end_, now + clock_settling_time);
  }
  // A response confirms no sample from before the peer's calibration, or from after its restart.
  if (source.quality >= Quality::calibrating && source.quality > previous_quality)
    source.samples.clear();
  const Duration low = Time{response.time_us()} - now;
  source.add_sample({low - clock_sample_tolerance, low + *round_trip + clock_sample_tolerance});
  if (!first_response_time_) first_response_time_ = now;
  if (peer.role == Role::gateway)
    gateway_wait_end_ = std::min(gateway_wait_end_, now + synchronized_peer_timeout);
  ++response_count_;
  update_terminal_bounds();
  update_estimate(now);
}

EpochClock::Source& EpochClock::touch_source(NodeAddress peer, Time now) {
  std::erase_if(sources_,
                [&](const Source& source) { return now - source.updated > clock_source_timeout; });
  const auto source = std::ranges::find(sources_, peer, &Source::peer);
  if (source != sources_.end()) {
    std::rotate(source, source + 1, sources_.end());
  } else {
    if (sources_.size() == max_source_count) {
      sources_.erase(std::ranges::min_element(sources_, {}, &Source::quality));
    }
    sources_.push_back({peer});
  }
  sources_.back().updated = now;
  return sources_.back();
}

void EpochClock::Source::add_sample(Interval sample) {
  // Samples older than the newest contradiction describe a clock that the peer no longer has.
  bounds = sample;
  auto older = samples.rbegin();
  for (; older != samples.rend() && older->overlaps(bounds); ++older) {
    bounds = {std::max(bounds.low, older->low), std::min(bounds.high, older->high)};
  }
  proven_bounds = bounds;
  samples.erase(samples.begin(), older.base());
  samples.push_back(sample);
  if (samples.size() > max_sample_count) samples.erase(samples.begin());
  const auto fast_sample_count = std::ranges::count_if(samples, [](const Interval& interval) {
    return interval.high - interval.low <= max_round_trip;
  });
  if (fast_sample_count < fast_samples_per_midpoint) return;
  const Duration midpoint = bounds.get_midpoint();
  bounds = {std::max(bounds.low, midpoint - max_midpoint_error),
            std::min(bounds.high, midpoint + max_midpoint_error)};
}

bool EpochClock::has_source(Quality quality) const {
  return std::ranges::count(sources_, quality, &Source::quality) > 0;
}

bool EpochClock::needs_terminal_time() const {
  return !is_confirmed() && context_.get_time() - start_time_ >= terminal_time_delay;
}

EpochClock::Quality EpochClock::get_required_quality() const {
  if (was_confirmed_ && !is_calibrating()) {
    return has_source(Quality::calibrated) || !is_refuted() ? Quality::calibrated
                                                            : Quality::terminal;
  }
  // Only a gateway that relays for an access node finds a running clock, and it can be a minority.
  for (const Quality quality : {Quality::calibrated, Quality::terminal, Quality::calibrating}) {
    if (!has_source(quality)) continue;
    if (quality == Quality::terminal && context_.get_time() < terminal_wait_end_) continue;
    // Sources that disagree or answer slowly must not keep others from confirming the clock.
    const Interval majority = find_majority(list_bounds(quality, &Source::bounds));
    if (was_confirmed_ || majority.is_near(majority.get_midpoint())) return quality;
  }
  if (was_confirmed_) return Quality::calibrated;
  return first_start_ ? Quality::first_start : Quality::provisional;
}

std::vector<EpochClock::Interval> EpochClock::list_bounds(Quality quality,
                                                          Interval Source::*bounds) const {
  std::vector<Interval> intervals;
  for (const Source& source : sources_) {
    if (source.quality == quality) intervals.push_back(source.*bounds);
  }
  return intervals;
}

std::vector<EpochClock::Interval> EpochClock::collect_votes(Time now,
                                                            Interval Source::*bounds) const {
  const Quality quality = get_required_quality();
  std::vector<Interval> votes = list_bounds(quality, bounds);
  if (quality == Quality::first_start && !votes.empty()) votes.emplace_back();
  const bool awaits_gateways = self_.role != Role::gateway && now < gateway_wait_end_;
  if (votes.empty() && !consensus_ && !first_start_ && !awaits_gateways) {
    // The whole cluster is restarting, so all wall clocks vote, including this node's.
    votes.emplace_back();
    for (const Source& source : sources_) votes.push_back(source.*bounds);
  }
  return votes;
}

// A strict majority supports each bound, so a minority of wrong peers cannot move either.
EpochClock::Interval EpochClock::find_majority(std::vector<Interval> votes) {
  return {select_ranked(votes, (votes.size() - 1) / 2, &Interval::low),
          select_ranked(votes, votes.size() / 2, &Interval::high)};
}

void EpochClock::update_terminal_bounds() {
  const std::vector<Interval> votes = list_bounds(Quality::terminal, &Source::proven_bounds);
  terminal_bounds_.reset();
  if (votes.empty()) return;
  terminal_bounds_ = find_majority(votes);
  has_terminal_quorum_ = votes.size() > 1 || terminal_bounds_->contains(0us);
}

/// A gateway forwards only what access nodes measured, so that no report circulates.
std::optional<Duration> EpochClock::measure_drift(Time now) const {
  if (!terminal_bounds_ || !was_confirmed_)
    return drift_reports_.find_median(Role::access_node, now);
  if (terminal_bounds_->overlaps(proven_consensus_)) return 0us;
  return proven_consensus_.get_midpoint() - terminal_bounds_->get_midpoint();
}

Duration EpochClock::get_reported_drift(Time now) const {
  return measure_drift(now).value_or(drift_reports_.find_median(Role::gateway, now).value_or(0us));
}

/// Moves `target` toward the terminal hosts' time. `estimate` is the peers' offset.
Duration EpochClock::correct_drift(Duration target, Duration estimate, Time now) const {
  if (terminal_bounds_)
    return proven_consensus_.clamp_offset(terminal_bounds_->clamp_offset(target));
  const Duration drift = get_reported_drift(now);
  if (drift == 0us) return target;
  return proven_consensus_.clamp_offset(estimate -
                                        std::clamp(drift, -max_midpoint_error, max_midpoint_error));
}

void EpochClock::update_estimate(Time now) {
  std::vector<Interval> votes = collect_votes(now, &Source::bounds);
  if (votes.empty() || now - *first_response_time_ < clock_settling_time) return;

  const Quality quality = get_required_quality();
  const bool confirms = !was_confirmed_ && quality != Quality::provisional;
  // A consensus of restarted clocks is no evidence against the first confirmed one.
  const bool has_bounds = consensus_ && !confirms;
  const Interval majority = find_majority(votes);
  const Duration offset = get_offset(now);
  contradicted_ =
      std::ranges::any_of(votes, [&](const Interval& vote) { return !vote.contains(offset); });
  // Slow round trips that agree with the clock's earlier bounds are no evidence against them.
  if (majority.high - majority.low > 2 * max_clock_error ||
      (has_bounds && is_synchronized() && majority.overlaps(*consensus_) &&
       !majority.is_near(offset))) {
    return;
  }
  // One peer does not outvote a calibrated clock, even if all other sources are lost.
  if (votes.size() == 1 && is_confirmed() && !is_calibrating() && majority.refutes_offset(offset) &&
      !(terminal_bounds_ && terminal_bounds_->overlaps(majority))) {
    return;
  }

  // Of two medians, the one nearer to the offset is taken: the other can be a wrong peer's.
  const Duration lower_midpoint =
      select_ranked(votes, (votes.size() - 1) / 2, &Interval::get_midpoint);
  const Duration upper_midpoint = select_ranked(votes, votes.size() / 2, &Interval::get_midpoint);
  const Duration estimate = std::clamp(offset, lower_midpoint, upper_midpoint);
  // Restarted clocks that followed the midpoints of slow round trips to each other would drift
  // away together.
  const bool trusts_midpoint =
      quality > Quality::provisional || majority.high - majority.low <= max_round_trip;
  if (!majority.contains(offset))
    refinement_end_count_ = response_count_ + responses_per_refinement;
  const bool follows_peers =
      is_calibrating() ? !majority.contains(0us) ||
                             (trusts_midpoint && std::chrono::abs(estimate) > max_midpoint_error)
                       : !majority.contains(offset) ||
                             (target_offset_ != 0us && response_count_ < refinement_end_count_);
  if (follows_peers && !has_bounds && response_count_ < responses_per_step) return;
  const Duration target = follows_peers ? estimate : is_calibrating() ? 0us : target_offset_;
  // With a consensus, a clock follows only synchronized peers. It must therefore become
  // synchronized without another sample, or all clocks can wait for each other.
  if (!has_bounds && !majority.is_near(target)) return;
  const bool is_far_off = std::chrono::abs(estimate - offset) > max_clock_error;
  step_time_ = is_far_off ? std::min(step_time_, now + clock_step_delay) : infinite_time;
  const bool tolerates_step = self_.role == Role::gateway ||
                              (is_far_off && (self_.role == Role::controller || is_provisional_));
  const bool can_step = !has_bounds || (is_calibrating() && tolerates_step) || now >= step_time_;
  proven_consensus_ = find_majority(collect_votes(now, &Source::proven_bounds));
  consensus_ = majority;  // This changes which sources `collect_votes` selects.
  target_offset_ = std::clamp(correct_drift(target, estimate, now), majority.high - max_clock_error,
                              majority.low + max_clock_error);
  start_offset_ = can_step ? target_offset_ : offset;
  if (start_offset_ != offset) {
    ++step_count_;
    step_time_ = infinite_time;
  }
  slew_start_ = now;
  is_provisional_ &= quality <= Quality::calibrating;
  was_confirmed_ |= confirms;
  if (confirms) calibration_end_ = std::min(calibration_end_, now + calibration_duration);
  // Gateways follow only a calibrated clock.
  if (quality == Quality::terminal) calibration_end_ = std::min(calibration_end_, now);
}

}  // namespace skylease
