#include "terminal_host/usage_account.hpp"

#include <algorithm>
#include <limits>

#include "terminal/assessment.hpp"

namespace skylease::terminal_host {
namespace {

using customer::OutageCause;

constexpr Epoch never = std::numeric_limits<Epoch>::max();
constexpr int values_per_outage = 3;
/// Each report repeats the whole record, so one with this many outages is closed.
constexpr int max_outages_per_record = 64;

/// The network can apply a lower minimum before the terminal has the answer to its request.
std::uint32_t get_owed_rate_bps(const terminal::Terminal& terminal, Epoch epoch) {
  if (!terminal.is_admitted()) return 0;
  const terminal::AdmissionState& admission = terminal.admission;
  const std::uint32_t owed_bps = admission.get_owed_rate_bps(epoch);
  if (admission.transmitted_sequence != admission.sequence) return owed_bps;
  return std::min(owed_bps, admission.get_requested_terms().min_rate_bps);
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
      : stalls_(settlement.interruptions.get_stalls()) {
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
    return next_epoch;
  }

  /// A protection copy repeats the bits of the other grants, so it replaces their rate.
  std::uint64_t get_rate_bps(Epoch epoch) const {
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

  bool is_stalled(Epoch epoch) const {
    return std::ranges::any_of(stalls_, [&](const auto& stall) { return stall.contains(epoch); });
  }

  /// Returns why the grants that worked in the previous epoch do not suffice in `epoch`.
  OutageCause find_loss_cause(Epoch epoch) const {
    OutageCause cause = OutageCause::grant_withdrawn;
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

  bool is_working(const Entry& entry, Epoch epoch) const {
    return entry.grant->start_epoch <= epoch && epoch < entry.grant->end_epoch &&
           std::ranges::none_of(get_interruptions(entry), [&](const Interruption& interruption) {
             return interruption.contains(epoch) && interruption.voids_grants();
           });
  }

  const std::vector<Interruption>& stalls_;
  std::vector<Entry> entries_;
  std::vector<Interruption> interruptions_;
};

UsageAccount::UsageAccount(const terminal::Terminal& terminal, std::string fleet, Epoch epoch,
                           bool is_resumed)
    : user_(terminal.user),
      settled_epoch_(epoch),
      fleets_{std::move(fleet)},
      outage_cause_(OutageCause::first_grant) {
  if (!is_resumed) return;
  set_input(min_rate_bps, get_owed_rate_bps(terminal, epoch), epoch);
  had_minimum_ = latest_inputs_[min_rate_bps] > 0;
  if (had_minimum_) outage_cause_ = OutageCause::platform_down;
}

void UsageAccount::set_input(Input input, std::uint32_t value, Epoch epoch) {
  if (std::exchange(latest_inputs_[input], value) == value) return;
  changes_.insert(std::ranges::upper_bound(changes_, epoch, {}, &InputChange::epoch),
                  {epoch, value, input});
}

void UsageAccount::change_fleet(std::string fleet, Epoch epoch) {
  if (fleet == fleets_.back()) return;
  fleets_.push_back(std::move(fleet));
  set_input(fleet_number, latest_inputs_[fleet_number] + 1, epoch);
}

void UsageAccount::observe_terminal(const terminal::Terminal& terminal, terminal::Radio& radio,
                                    Epoch epoch) {
  const std::uint32_t owed_bps = get_owed_rate_bps(terminal, epoch + 1);
  set_input(min_rate_bps, owed_bps, epoch + 1);
  set_input(demand_bps, terminal.demand_bps, get_epoch(terminal.demand_change_time - 1us) + 1);
  set_input(is_suspended, owed_bps > 0 && terminal.admission.suspended, epoch + 1);
  const auto has_signal = [&](AccessNodeId node) { return radio.has_signal(user_, node, epoch); };
  set_input(is_uncovered,
            owed_bps > 0 && std::ranges::none_of(terminal.links, &terminal::Link::held) &&
                std::ranges::none_of(radio.find_candidate_nodes(user_), has_signal),
            epoch);
  observe_channel(terminal, radio, epoch);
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
    if (change->input == fleet_number) fleets_.erase(fleets_.begin());
  }
  changes_.erase(changes_.begin(), change);
  return changes_.empty() ? never : changes_.front().epoch;
}

std::optional<OutageCause> UsageAccount::update_outage(const Timeline& timeline, bool is_served) {
  if (settled_inputs_[min_rate_bps] == 0) {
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
  return settled_inputs_[is_suspended] ? OutageCause::suspended : outage_cause_;
}

void UsageAccount::report_record(const Settlement& settlement) {
  if (std::exchange(is_record_changed_, false)) settlement.report_record(*record_);
}

void UsageAccount::select_record(bool has_traffic, const Settlement& settlement) {
  const bool has_minimum = settled_inputs_[min_rate_bps] > 0;
  if (record_ &&
      (record_->has_minimum() != has_minimum || record_->fleet() != fleets_.front() ||
       record_->outages_size() >= values_per_outage * max_outages_per_record ||
       settled_epoch_ >= settlement.calendar.get_next_day_epoch(record_->start_epoch()))) {
    record_->set_has_ended_minimum(record_->has_minimum() && !has_minimum);
    is_record_changed_ |= record_->has_ended_minimum();
    report_record(settlement);
    record_.reset();
  }
  if (!record_ && (has_minimum || has_traffic)) {
    record_.emplace();
    record_->set_subject(to_index(user_));
    record_->set_start_epoch(settled_epoch_);
    record_->set_fleet(fleets_.front());
    record_->set_has_minimum(has_minimum);
    record_->set_had_minimum_before(had_minimum_);
  }
  had_minimum_ = has_minimum;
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
  while (settled_epoch_ < end_epoch) {
    const Epoch next_epoch =
        std::min({end_epoch, apply_changes(), timeline.find_next_change(settled_epoch_),
                  settlement.calendar.get_next_day_epoch(settled_epoch_)});
    const std::uint64_t rate_bps = timeline.get_rate_bps(settled_epoch_);
    const auto delivered_bps = std::min<std::uint64_t>(rate_bps, settled_inputs_[demand_bps]);
    const std::optional<OutageCause> cause =
        update_outage(timeline, rate_bps >= settled_inputs_[min_rate_bps]);
    select_record(delivered_bps > 0, settlement);
    if (had_minimum_ || delivered_bps > 0) {
      if (cause) add_outage(next_epoch, *cause);
      record_->set_end_epoch(next_epoch);
      record_->set_downlink_rate_sum_bps(record_->downlink_rate_sum_bps() +
                                         delivered_bps * (next_epoch - settled_epoch_));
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
  if (grants_.size() < grants_.capacity() / 4) grants_.shrink_to_fit();
}

bool UsageAccount::is_idle() const {
  return count_pending_changes() == 0 && !had_minimum_ && latest_inputs_[min_rate_bps] == 0;
}

}  // namespace skylease::terminal_host
