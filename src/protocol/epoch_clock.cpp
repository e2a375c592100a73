#include "protocol/epoch_clock.hpp"

#include <algorithm>
#include <functional>

#include "core/timing.hpp"

namespace skylease {
namespace {

constexpr std::size_t max_request_count = 128;
constexpr std::size_t max_source_count = 9;
constexpr std::size_t max_sample_count = 32;
constexpr int fast_samples_per_midpoint = 30;
constexpr std::uint64_t responses_per_step = 6;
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
      calibration_end_(first_start ? Time::min() : context.get_time() + calibration_timeout) {}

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
  return consensus_ && consensus_->is_near(get_offset(context_.get_time()));
}

Duration EpochClock::get_max_lag() const {
  if (!consensus_ || is_provisional_) return max_clock_error;
  return std::clamp(proven_consensus_.high - get_offset(context_.get_time()), Duration{},
                    max_clock_error);
}

Duration EpochClock::get_max_lead() const {
  if (!consensus_ || is_provisional_) return max_clock_error;
  return std::clamp(get_offset(context_.get_time()) - proven_consensus_.low, Duration{},
                    max_clock_error);
}

Metrics EpochClock::get_metrics() const {
  return {{"clock_synchronized", is_synchronized()},
          {"clock_offset_seconds", to_seconds(get_offset(context_.get_time()))}};
}

void EpochClock::request_time(NodeAddress peer) {
  const Time now = context_.get_time();
  std::erase_if(requests_,
                [&](const Request& request) { return now - request.sent > clock_request_timeout; });
  if (requests_.size() == max_request_count) requests_.erase(requests_.begin());
  requests_.push_back({peer, context_.draw_random(), now});
  wire::Message message;
  message.mutable_time_request()->set_nonce(requests_.back().nonce);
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
  wire::Message reply;
  wire::TimeResponse& response = *reply.mutable_time_response();
  response.set_nonce(message.time_request().nonce());
  response.set_time_us(get_time().count());
  response.set_draining(is_draining_);
  response.set_synchronized(is_synchronized());
  response.set_calibrating(is_calibrating());
  response.set_provisional(is_calibrating() && is_provisional_);
  context_.send_message({self_, envelope.source, envelope.gateway}, reply.SerializeAsString());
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
  if (peer.role == Role::terminal_host) source.quality = Quality::terminal;
  if (source.quality == Quality::calibrated) {
    // A response from before the peer's restart must not mark its new clock as calibrated.
    if (previous_quality != Quality::calibrated) source.samples.clear();
    calibration_end_ = std::min(calibration_end_, now + calibration_duration);
  }
  const Duration low = Time{response.time_us()} - now;
  source.add_sample({low - clock_sample_tolerance, low + *round_trip + clock_sample_tolerance});
  if (!first_response_time_) first_response_time_ = now;
  if (peer.role == Role::gateway)
    gateway_wait_end_ = std::min(gateway_wait_end_, now + synchronized_peer_timeout);
  ++response_count_;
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
  for (; older != samples.rend() && older->low <= bounds.high && older->high >= bounds.low;
       ++older) {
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
  return is_calibrating() && !has_source(Quality::calibrated);
}

EpochClock::Quality EpochClock::get_required_quality() const {
  if (has_source(Quality::calibrated) || (consensus_ && !is_calibrating())) {
    return Quality::calibrated;
  }
  if (has_source(Quality::terminal)) return Quality::terminal;
  // Only a gateway that relays for an access node finds a running clock, and it can be a minority.
  return has_source(Quality::calibrating) ? Quality::calibrating : Quality::provisional;
}

std::vector<EpochClock::Interval> EpochClock::collect_votes(Time now,
                                                            Interval Source::*bounds) const {
  const Quality required_quality = get_required_quality();
  std::vector<Interval> votes;
  votes.reserve(sources_.size() + 1);
  for (const Source& source : sources_) {
    if (source.quality == required_quality) votes.push_back(source.*bounds);
  }
  const bool awaits_gateways =
      is_calibrating() && self_.role != Role::gateway && now < gateway_wait_end_;
  if (votes.empty() && !consensus_ && !awaits_gateways) {
    // The whole cluster is starting, so all wall clocks vote, including this node's.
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

void EpochClock::update_estimate(Time now) {
  std::vector<Interval> votes = collect_votes(now, &Source::bounds);
  if (votes.empty() || now - *first_response_time_ < clock_settling_time) return;

  const Interval majority = find_majority(votes);
  const Duration offset = get_offset(now);
  contradicted_ =
      std::ranges::any_of(votes, [&](const Interval& vote) { return !vote.contains(offset); });
  // Slow round trips that agree with the clock are no evidence against its earlier bounds.
  if (majority.high - majority.low > 2 * max_clock_error ||
      (consensus_ && majority.contains(offset) && !majority.is_near(offset))) {
    return;
  }

  // Of two medians, the one nearer to the offset is taken: the other can be a wrong peer's.
  const Duration lower_midpoint =
      select_ranked(votes, (votes.size() - 1) / 2, &Interval::get_midpoint);
  const Duration upper_midpoint = select_ranked(votes, votes.size() / 2, &Interval::get_midpoint);
  const Duration estimate = std::clamp(offset, lower_midpoint, upper_midpoint);
  // Restarted clocks that followed the midpoints of slow round trips to each other would drift
  // away together.
  const bool trusts_midpoint = get_required_quality() > Quality::provisional ||
                               majority.high - majority.low <= max_round_trip;
  const bool follows_peers =
      is_calibrating() ? !majority.contains(0us) ||
                             (trusts_midpoint && std::chrono::abs(estimate) > max_midpoint_error)
                       : follows_peers_ || !majority.contains(offset);
  if (follows_peers && !consensus_ && response_count_ < responses_per_step) return;
  const Duration target = follows_peers ? estimate : 0us;
  // With a consensus, a clock follows only synchronized peers. It must therefore become
  // synchronized without another sample, or all clocks can wait for each other.
  if (!consensus_ && !majority.is_near(target)) return;
  const bool is_far_off = std::chrono::abs(estimate - offset) > max_clock_error;
  const bool tolerates_step = self_.role == Role::gateway ||
                              (is_far_off && (self_.role == Role::controller || is_provisional_));
  const bool can_step = !consensus_ || (is_calibrating() && tolerates_step);
  target_offset_ =
      std::clamp(target, majority.high - max_clock_error, majority.low + max_clock_error);
  start_offset_ = can_step ? target_offset_ : offset;
  if (start_offset_ != offset) ++step_count_;
  slew_start_ = now;
  follows_peers_ = follows_peers;
  proven_consensus_ = find_majority(collect_votes(now, &Source::proven_bounds));
  consensus_ = majority;  // This changes which sources `collect_votes` selects.
  is_provisional_ &= get_required_quality() <= Quality::calibrating;
  // Gateways follow only a calibrated clock.
  if (get_required_quality() == Quality::terminal) calibration_end_ = now;
}

}  // namespace skylease
