#include "terminal_host/usage_account.hpp"

#include <algorithm>
#include <bit>
#include <limits>
#include <ranges>

#include "terminal/assessment.hpp"
#include "terminal/floor_radio.hpp"

namespace skylease::terminal_host {
namespace {

using customer::OutageCause;

constexpr Epoch never = std::numeric_limits<Epoch>::max();
constexpr int values_per_outage = 3;
/// Each report repeats the whole record, so one with this many outages is closed.
constexpr int max_outages_per_record = 64;
constexpr int max_checkpoint_values_per_record = 3 * 64;
constexpr std::uint64_t min_checkpoint_interval_epochs = 8;
/// Once an access node works again, a suspension can last this long although there is capacity.
constexpr Epoch max_resumption_epochs = restore_deadline / epoch_duration;

/// Returns the first epoch from `epoch` on that gets a checkpoint. Within one of `lapses`, their
/// interval grows to at most an eighth of its age, so a long one has few.
Epoch find_checkpoint(const std::vector<Interruption>& lapses, Epoch epoch) {
  for (const Interruption& lapse : lapses) {
    const Epoch age = std::max<Epoch>(epoch - lapse.start_epoch, 0);
    const auto interval = static_cast<Epoch>(
        std::bit_floor(std::max<std::uint64_t>(age / 8, min_checkpoint_interval_epochs)));
    const Epoch checkpoint = lapse.start_epoch + (age + interval - 1) / interval * interval;
    if (checkpoint < lapse.end_epoch) return checkpoint;
  }
  return never;
}

}  // namespace

GrantSpan::GrantSpan(const terminal::Link& link, Epoch start_epoch, Epoch end_epoch)
    : start_epoch(start_epoch),
      end_epoch(end_epoch),
      version(link.version),
      rate_bps(terminal::get_rate_bps(link.grant)),
      node(link.node),
      beam(link.grant.beam),
      cqi(link.grant.cqi),
      is_copy(link.grant.origin == GrantOrigin::protection) {}

/// The grants of one settlement, joined with what interrupted them.
class UsageAccount::Timeline {
 public:
  Timeline(const UsageAccount& account, const std::vector<GrantSpan>& open_grants,
           const Settlement& settlement)
      : stalls_(settlement.interruptions.get_stalls()), uplink_samples_(account.uplink_samples_) {
    for (const auto* grants : {&account.grants_, &open_grants}) {
      for (const GrantSpan& grant : *grants) {
        const std::size_t first_index = interruptions_.size();
        settlement.interruptions.list_interruptions(
            grant.node, std::max(grant.start_epoch, account.settled_epoch_ - 1),
            settlement.assumes_renewal, interruptions_);
        for (const ChannelFailure& failure : account.channel_failures_) {
          if (failure.node == grant.node && failure.version == grant.version)
            interruptions_.push_back(failure.interruption);
        }
        entries_.push_back({&grant, first_index, interruptions_.size() - first_index});
      }
    }
  }

  /// Returns the first epoch after `epoch` in which the rate or a cause can differ.
  Epoch find_next_change(Epoch epoch) const {
    Epoch next_epoch = never;
    const auto add_bounds = [&](const auto& span) {
      for (const Epoch bound : {span.start_epoch, span.end_epoch}) {
        if (bound > epoch) next_epoch = std::min(next_epoch, bound);
      }
    };
    for (const Entry& entry : entries_) add_bounds(*entry.grant);
    std::ranges::for_each(interruptions_, add_bounds);
    std::ranges::for_each(stalls_, add_bounds);
    const auto sample = std::ranges::upper_bound(uplink_samples_, epoch, {}, &UplinkSample::epoch);
    return sample == uplink_samples_.end() ? next_epoch : std::min(next_epoch, sample->epoch);
  }

  /// A protection copy repeats the bits of the other grants, so it replaces their rate.
  std::uint64_t get_downlink_rate_bps(Epoch epoch) const {
    std::uint64_t sum_bps = 0;
    std::uint64_t copy_bps = 0;
    for (const Entry& entry : entries_) {
      if (!is_working(entry, epoch)) continue;
      if (entry.grant->is_copy) {
        copy_bps = std::max(copy_bps, entry.grant->rate_bps);
      } else {
        sum_bps += entry.grant->rate_bps;
      }
    }
    return std::max(sum_bps, copy_bps);
  }

  std::uint64_t get_uplink_rate_bps(Epoch epoch) const {
    std::vector<UplinkRange> ranges;
    std::uint64_t copy_bps = 0;
    for (const Entry& entry : entries_) {
      const GrantSpan& grant = *entry.grant;
      std::optional<UplinkChannel> channel =
          is_working(entry, epoch) ? find_uplink(grant, epoch) : std::nullopt;
      if (!channel) continue;
      channel->downlink_cqi = std::max(channel->downlink_cqi, grant.cqi);
      const std::size_t first_index = ranges.size();
      for (const UnitRange units : grant.ranges) ranges.push_back({*channel, grant.cqi, units});
      if (!grant.is_copy) continue;
      copy_bps =
          std::max(copy_bps, compute_uplink_rate_bps(std::span(ranges).subspan(first_index)));
      ranges.resize(first_index);
    }
    return std::max(copy_bps, compute_uplink_rate_bps(ranges));
  }

  bool is_stalled(Epoch epoch) const {
    return std::ranges::any_of(stalls_, [&](const auto& stall) { return stall.contains(epoch); });
  }

  /// Returns why the grants that worked in the previous epoch do not suffice in `epoch`.
  OutageCause find_loss_cause(Epoch epoch) const {
    // With the same units on the downlink, only the uplink's channel can have become worse.
    const bool has_faded = !uplink_samples_.empty() &&
                           get_downlink_rate_bps(epoch) == get_downlink_rate_bps(epoch - 1) &&
                           get_uplink_rate_bps(epoch) < get_uplink_rate_bps(epoch - 1);
    OutageCause cause = has_faded ? OutageCause::fade : OutageCause::grant_withdrawn;
    for (const Entry& entry : entries_) {
      const bool starts = entry.grant->start_epoch == epoch;
      if (is_working(entry, epoch) || !(starts || is_working(entry, epoch - 1))) continue;
      for (const Interruption& interruption : get_interruptions(entry)) {
        // The first map that says `no_gateway` already renews nothing in the epoch that follows.
        const bool has_just_ended =
            interruption.cause == OutageCause::gateway_loss && interruption.end_epoch == epoch;
        if (interruption.contains(epoch) || has_just_ended)
          cause = std::min(cause, interruption.cause);
      }
    }
    return cause;
  }

 private:
  struct Entry {
    const GrantSpan* grant = nullptr;
    std::size_t first_interruption_index = 0;
    std::size_t interruption_count = 0;
  };

  std::span<const Interruption> get_interruptions(const Entry& entry) const {
    return std::span(interruptions_)
        .subspan(entry.first_interruption_index, entry.interruption_count);
  }

  /// A review can follow the start of its grant, so the first sample also holds before its epoch.
  std::optional<UplinkChannel> find_uplink(const GrantSpan& grant, Epoch epoch) const {
    std::optional<UplinkChannel> channel;
    for (const UplinkSample& sample : uplink_samples_) {
      if (sample.beam == std::pair(grant.node, grant.beam) && (!channel || sample.epoch <= epoch))
        channel = sample.channel;
    }
    return channel;
  }

  bool is_working(const Entry& entry, Epoch epoch) const {
    return entry.grant->start_epoch <= epoch && epoch < entry.grant->end_epoch &&
           std::ranges::none_of(get_interruptions(entry), [&](const Interruption& interruption) {
             return interruption.contains(epoch) && interruption.voids_grants();
           });
  }

  const std::vector<Interruption>& stalls_;
  const std::vector<UplinkSample>& uplink_samples_;
  std::vector<Entry> entries_;
  std::vector<Interruption> interruptions_;
};

UsageAccount::UsageAccount(const terminal::Terminal& terminal, TerminalLabels labels, Epoch epoch,
                           bool is_resumed)
    : user_(terminal.user),
      settled_epoch_(epoch),
      labels_{std::move(labels)},
      outage_cause_(OutageCause::first_grant) {
  if (!is_resumed) return;
  set_minimums(terminal, epoch);
  had_minimum_ = has_minimum(latest_inputs_);
  if (had_minimum_) outage_cause_ = OutageCause::platform_down;
}

void UsageAccount::set_input(Input input, std::uint32_t value, Epoch epoch) {
  if (std::exchange(latest_inputs_[input], value) == value) return;
  changes_.insert(std::ranges::upper_bound(changes_, epoch, {}, &InputChange::epoch),
                  {epoch, value, input});
}

void UsageAccount::set_minimums(const terminal::Terminal& terminal, Epoch epoch) {
  const terminal::AdmissionState& admission = terminal.admission;
  ContractRates rates = terminal.is_admitted() ? admission.terms.get_rates() : ContractRates{};
  bool is_owed = terminal.is_admitted() && admission.get_owed_rate_bps(epoch) > 0;
  const auto lower_rates = [&](std::uint32_t downlink_bps, std::uint32_t uplink_bps) {
    rates.min_downlink_bps = std::min(rates.min_downlink_bps, downlink_bps);
    rates.min_uplink_bps = std::min(rates.min_uplink_bps, uplink_bps);
  };
  // A higher minimum applies some epochs after its acknowledgement.
  if (admission.get_owed_rate_bps(epoch) < admission.terms.min_rate_bps)
    lower_rates(latest_inputs_[min_downlink_bps], latest_inputs_[min_uplink_bps]);
  // The network can apply a lower one before the terminal has the answer to its request.
  if (admission.is_changing && admission.transmitted_sequence == admission.sequence) {
    const ContractRates requested = admission.requested_terms.get_rates();
    lower_rates(requested.min_downlink_bps, requested.min_uplink_bps);
    is_owed = is_owed && admission.requested_terms.min_rate_bps > 0;
  }
  // While a minimum changes from one direction to the other, any working grant counts as service.
  if (is_owed && rates.min_uplink_bps == 0)
    rates.min_downlink_bps = std::max(rates.min_downlink_bps, 1U);
  set_input(generation, admission.sequence, epoch);
  set_input(min_downlink_bps, rates.min_downlink_bps, epoch);
  set_input(min_uplink_bps, rates.min_uplink_bps, epoch);
}

GrantSpan UsageAccount::make_grant(const terminal::Link& link, Epoch start_epoch,
                                   Epoch end_epoch) const {
  GrantSpan grant(link, start_epoch, end_epoch);
  if (!uplink_samples_.empty())
    grant.ranges.assign(link.grant.ranges.begin(), link.grant.ranges.end());
  return grant;
}

void UsageAccount::change_labels(TerminalLabels labels, Epoch epoch) {
  if (labels.fleet != labels_.back().fleet) {
    labels_.push_back(std::move(labels));
    return set_input(fleet_number, latest_inputs_[fleet_number] + 1, epoch);
  }
  labels_.back().name = std::move(labels.name);
}

void UsageAccount::observe_terminal(const TerminalReview& review) {
  const terminal::Terminal& terminal = review.terminal;
  const Epoch epoch = review.epoch;
  set_minimums(terminal, epoch + 1);
  // The time is that of the paired rate, which a change of one direction can leave as it is.
  const bool is_time_new =
      terminal.demand_change_time != std::exchange(demand_time_, terminal.demand_change_time);
  const Epoch demand_epoch = is_time_new ? get_epoch(demand_time_ - 1us) + 1 : epoch + 1;
  set_input(downlink_demand_bps, review.demand.downlink_bps, demand_epoch);
  set_input(uplink_demand_bps, review.demand.uplink_bps, demand_epoch);
  const bool is_owed = has_minimum(latest_inputs_);
  set_input(is_suspended, is_owed && terminal.admission.suspended, epoch + 1);
  set_input(has_working_node, is_owed && review.has_working_node, epoch + 1);
  const auto has_signal = [&](AccessNodeId node) {
    return review.radio.has_signal(user_, node, epoch);
  };
  set_input(is_uncovered,
            is_owed && std::ranges::none_of(terminal.links, &terminal::Link::held) &&
                std::ranges::none_of(review.radio.find_candidate_nodes(user_), has_signal),
            epoch);
  observe_channel(terminal, review.radio, epoch);
  if (review.demand.uplink_bps > 0) observe_uplinks(review);
}

void UsageAccount::observe_uplinks(const TerminalReview& review) {
  const terminal::Observation observation = review.radio.get_observation(user_);
  for (const terminal::Link& link : review.terminal.links) {
    if (!link.held || !link.has_units()) continue;
    const Cqi cqi =
        review.radio.get_cqi(user_, link.node, to_beam_mask(link.grant.beam), review.epoch);
    const UplinkSample sample{
        review.epoch,
        {link.node, link.grant.beam},
        terminal::make_uplink_channel(review.network, link.node, cqi, observation)};
    const auto samples = std::views::reverse(uplink_samples_);
    const auto last = std::ranges::find(samples, sample.beam, &UplinkSample::beam);
    if (last == samples.end() || last->channel != sample.channel) uplink_samples_.push_back(sample);
  }
}

/// Keeps the samples that an unsettled epoch can need.
void UsageAccount::discard_uplink_samples(const std::vector<GrantSpan>& open_grants) {
  std::vector<UplinkSample> samples;
  const bool has_traffic = settled_inputs_[uplink_demand_bps] > 0 || !changes_.empty();
  for (const UplinkSample& sample : uplink_samples_) {
    const auto has_beam = [&](const GrantSpan& grant) {
      return sample.beam == std::pair(grant.node, grant.beam);
    };
    if (sample.epoch < settled_epoch_) {
      std::erase_if(samples, [&](const UplinkSample& other) { return other.beam == sample.beam; });
      if (!has_traffic ||
          (std::ranges::none_of(grants_, has_beam) && std::ranges::none_of(open_grants, has_beam)))
        continue;
    }
    samples.push_back(sample);
  }
  uplink_samples_ = std::move(samples);
}

void UsageAccount::observe_channel(const terminal::Terminal& terminal, terminal::Radio& radio,
                                   Epoch epoch) {
  for (ChannelFailure& failure : channel_failures_)
    failure.interruption.end_epoch = std::min(failure.interruption.end_epoch, epoch);
  std::erase_if(channel_failures_, [](const ChannelFailure& failure) {
    return failure.interruption.start_epoch >= failure.interruption.end_epoch;
  });
  const auto test_grant = [&](const GrantSpan& grant) {
    if (grant.start_epoch > epoch || grant.end_epoch < epoch ||
        radio.get_cqi(user_, grant.node, to_beam_mask(grant.beam), epoch) >= grant.cqi)
      return;
    const auto previous = std::ranges::find_if(channel_failures_, [&](const ChannelFailure& other) {
      return other.node == grant.node && other.version == grant.version &&
             other.interruption.end_epoch >= epoch;
    });
    if (previous != channel_failures_.end()) {
      previous->interruption.end_epoch = never;
      return;
    }
    const OutageCause cause =
        radio.get_observation(user_).faded ? OutageCause::fade : OutageCause::signal_loss;
    channel_failures_.push_back({{epoch, never, cause}, grant.version, grant.node});
  };
  std::ranges::for_each(grants_, test_grant);
  for (const terminal::Link& link : terminal.links) {
    if (link.held && link.has_units()) test_grant(GrantSpan(link, link.start_epoch, never));
  }
}

Epoch UsageAccount::apply_changes() {
  auto change = changes_.begin();
  for (; change != changes_.end() && change->epoch <= settled_epoch_; ++change) {
    settled_inputs_[change->input] = change->value;
    if (change->input == fleet_number) labels_.erase(labels_.begin());
    if (change->input == has_working_node)
      shortage_epoch_ = change->value ? change->epoch + max_resumption_epochs : never;
  }
  changes_.erase(changes_.begin(), change);
  return std::min(changes_.empty() ? never : changes_.front().epoch,
                  shortage_epoch_ > settled_epoch_ ? shortage_epoch_ : never);
}

std::optional<OutageCause> UsageAccount::update_outage(const Timeline& timeline, bool is_served) {
  if (!has_minimum(settled_inputs_)) {
    outage_cause_ = OutageCause::first_grant;
    return std::nullopt;
  }
  if (is_served) return outage_cause_ = std::nullopt;
  if (settled_inputs_[is_uncovered]) {
    outage_cause_ = OutageCause::coverage_return;
    return OutageCause::no_coverage;
  }
  if (timeline.is_stalled(settled_epoch_)) return outage_cause_ = OutageCause::platform_down;
  if (!outage_cause_) outage_cause_ = timeline.find_loss_cause(settled_epoch_);
  // A terminal is also suspended if it finds no beam at all, which is no lack of capacity.
  const bool lacks_capacity = outage_cause_ == OutageCause::grant_withdrawn ||
                              outage_cause_ == OutageCause::first_grant ||
                              settled_epoch_ >= shortage_epoch_;
  return settled_inputs_[is_suspended] && lacks_capacity ? OutageCause::suspended : outage_cause_;
}

void UsageAccount::report_record(const Settlement& settlement) {
  if (std::exchange(is_record_changed_, false)) settlement.report_record(*record_);
}

void UsageAccount::select_record(bool has_traffic, const Settlement& settlement) {
  const bool has_minimum = UsageAccount::has_minimum(settled_inputs_);
  if (record_ &&
      (record_->has_minimum() != has_minimum || record_->fleet() != labels_.front().fleet ||
       record_->outages_size() >= values_per_outage * max_outages_per_record ||
       record_->checkpoints_size() >= max_checkpoint_values_per_record ||
       settled_epoch_ >= settlement.calendar.get_next_day_epoch(record_->start_epoch()))) {
    record_->set_has_ended_minimum(record_->has_minimum() && !has_minimum);
    if (record_->has_ended_minimum()) record_->set_end_generation(settled_inputs_[generation]);
    is_record_changed_ |= record_->has_ended_minimum();
    report_record(settlement);
    record_.reset();
  }
  if (!record_ && (has_minimum || has_traffic)) {
    record_.emplace();
    record_->set_subject(to_index(user_));
    record_->set_start_epoch(settled_epoch_);
    record_->set_fleet(labels_.front().fleet);
    record_->set_revision(labels_.front().revision);
    record_->set_generation(settled_inputs_[generation]);
    record_->set_has_minimum(has_minimum);
    record_->set_had_minimum_before(had_minimum_);
  }
  had_minimum_ = has_minimum;
}

void UsageAccount::add_checkpoint() {
  if (settled_epoch_ == record_->start_epoch()) return;
  record_->add_checkpoints(settled_epoch_ - record_->start_epoch());
  record_->add_checkpoints(record_->downlink_rate_sum_bps());
  record_->add_checkpoints(record_->uplink_rate_sum_bps());
}

void UsageAccount::add_outage(Epoch end_epoch, OutageCause cause) {
  auto& values = *record_->mutable_outages();
  const auto offset = static_cast<std::uint32_t>(settled_epoch_ - record_->start_epoch());
  const auto epoch_count = static_cast<std::uint32_t>(end_epoch - settled_epoch_);
  if (const int last = values.size() - values_per_outage;
      last >= 0 && values[last] + values[last + 1] == offset &&
      values[last + 2] == to_index(cause)) {
    values[last + 1] += epoch_count;
    return;
  }
  for (const std::uint32_t value : {offset, epoch_count, std::uint32_t{to_index(cause)}})
    values.Add(value);
}

void UsageAccount::settle_epochs(Epoch end_epoch, const std::vector<GrantSpan>& open_grants,
                                 const Settlement& settlement) {
  const Timeline timeline(*this, open_grants, settlement);
  const std::vector<Interruption>& lapses = settlement.interruptions.get_lease_lapses();
  while (settled_epoch_ < end_epoch) {
    const Epoch next_epoch =
        std::min({end_epoch, apply_changes(), timeline.find_next_change(settled_epoch_),
                  find_checkpoint(lapses, settled_epoch_ + 1),
                  settlement.calendar.get_next_day_epoch(settled_epoch_)});
    const std::uint64_t downlink_bps = timeline.get_downlink_rate_bps(settled_epoch_);
    const std::uint64_t uplink_bps =
        uplink_samples_.empty() ? 0 : timeline.get_uplink_rate_bps(settled_epoch_);
    const std::optional<OutageCause> cause =
        update_outage(timeline, downlink_bps >= settled_inputs_[min_downlink_bps] &&
                                    uplink_bps >= settled_inputs_[min_uplink_bps]);
    const auto sum_rate = [&](std::uint64_t rate_bps, Input demand) {
      return std::min<std::uint64_t>(rate_bps, settled_inputs_[demand]) *
             (next_epoch - settled_epoch_);
    };
    const std::uint64_t downlink_sum_bps = sum_rate(downlink_bps, downlink_demand_bps);
    const std::uint64_t uplink_sum_bps = sum_rate(uplink_bps, uplink_demand_bps);
    const bool has_traffic = downlink_sum_bps + uplink_sum_bps > 0;
    select_record(has_traffic, settlement);
    if (had_minimum_ || has_traffic) {
      if (find_checkpoint(lapses, settled_epoch_) == settled_epoch_) add_checkpoint();
      if (cause) add_outage(next_epoch, *cause);
      record_->set_name(labels_.front().name);
      record_->set_end_epoch(next_epoch);
      record_->set_downlink_rate_sum_bps(record_->downlink_rate_sum_bps() + downlink_sum_bps);
      record_->set_uplink_rate_sum_bps(record_->uplink_rate_sum_bps() + uplink_sum_bps);
      is_record_changed_ = true;
    }
    settled_epoch_ = next_epoch;
  }
  report_record(settlement);
  // The cause of an outage depends on the epoch before it.
  std::erase_if(grants_, [&](const GrantSpan& grant) { return grant.end_epoch < settled_epoch_; });
  std::erase_if(channel_failures_, [&](const ChannelFailure& failure) {
    return failure.interruption.end_epoch < settled_epoch_;
  });
  if (!uplink_samples_.empty()) discard_uplink_samples(open_grants);
  if (grants_.size() < grants_.capacity() / 4) grants_.shrink_to_fit();
}

bool UsageAccount::is_idle() const {
  return count_pending_changes() == 0 && !had_minimum_ && !has_minimum(latest_inputs_);
}

}  // namespace skylease::terminal_host
