#include "usage/obligations.hpp"

#include <algorithm>
#include <functional>
#include <optional>
#include <span>

namespace skylease::usage {
namespace {

using wire::UsageRecord;

/// A change takes effect when its host applies it, unless that is later than this after its commit.
constexpr Epoch max_application_delay_epochs = 2s / epoch_duration;
/// The same for a host that was not serving at the commit, so that a restart hides no outage.
constexpr Epoch max_handover_delay_epochs = 5;

/// A host's records show that it applied the change with this generation or revision, or a later
/// one, in `epoch`.
struct Application {
  Epoch epoch = 0;
  std::uint64_t number = 0;
  Epoch max_delay_epochs = max_application_delay_epochs;
};

struct Event {
  /// In their order within one epoch.
  enum class Kind : std::uint8_t { service_end, change, recovery, service_start };

  Epoch epoch = 0;
  Kind kind{};
  const UsageRecord* record = nullptr;
  const UsageRecord* next_service = nullptr;  ///< For `service_end`.
};

class ApplicationIndex {
 public:
  explicit ApplicationIndex(std::vector<Application> applications)
      : applications_(std::move(applications)) {
    std::ranges::stable_sort(applications_, {}, &Application::epoch);
    for (const Application& application : applications_) {
      if (application.number == 0 && application.max_delay_epochs == max_application_delay_epochs)
        unnumbered_epochs_.push_back(application.epoch);
    }
    std::uint64_t highest_number = 0;
    std::erase_if(applications_, [&](const Application& application) {
      return std::exchange(highest_number, std::max(highest_number, application.number)) >=
             application.number;
    });
  }

  /// Returns the epoch in which a host applied `change`, if that replaces `commit_epoch`.
  std::optional<Epoch> find_epoch(const UsageRecord& change, std::uint64_t number,
                                  Epoch commit_epoch) const {
    const auto unnumbered =
        std::ranges::lower_bound(unnumbered_epochs_, commit_epoch - max_handover_delay_epochs);
    if (unnumbered != unnumbered_epochs_.end() &&
        *unnumbered <= commit_epoch + max_application_delay_epochs)
      return *unnumbered;
    const auto first = std::ranges::lower_bound(applications_, number, {}, &Application::number);
    if (first == applications_.end()) return std::nullopt;
    const bool is_prompt = std::abs(first->epoch - commit_epoch) <= first->max_delay_epochs;
    const bool has_better_clock = change.is_time_unconfirmed() && first->number == number &&
                                  first->max_delay_epochs == max_application_delay_epochs;
    return is_prompt || has_better_clock ? std::optional(first->epoch) : std::nullopt;
  }

 private:
  std::vector<Application> applications_;  ///< Each is the first with at least its number.
  std::vector<Epoch> unnumbered_epochs_;   ///< From a release that stated no numbers.
};

/// Returns the services that began before their instance was superseded.
std::vector<const UsageRecord*> list_services_on_duty(const TerminalRecords& records) {
  std::vector<const UsageRecord*> services;
  for (const UsageRecord& service : records.services) {
    if (service.start_epoch() < records.host.find_supersession(service.assignment()))
      services.push_back(&service);
  }
  return services;
}

const UsageRecord* find_service(const std::vector<const UsageRecord*>& services, Epoch epoch) {
  const auto next = std::ranges::upper_bound(services, epoch, {}, &UsageRecord::start_epoch);
  return next != services.begin() && epoch < next[-1]->end_epoch() ? next[-1] : nullptr;
}

/// Returns one event per change. An unconfirmed clock dates none after its successor.
std::vector<Event> list_commits(const Records& changes) {
  std::vector<Event> events(changes.size());
  Epoch epoch = never;
  for (std::size_t index = changes.size(); index-- > 0;) {
    const UsageRecord& change = changes[index];
    epoch = std::min(change.is_time_unconfirmed() ? epoch : never, change.start_epoch());
    events[index] = {epoch, Event::Kind::change, &change};
  }
  return events;
}

/// Adds the recoveries and the starts of `services` to `changes`, which keep their order.
std::vector<Event> merge_events(std::vector<Event> changes, std::vector<Event> others,
                                const TerminalRecords& records,
                                const std::vector<const UsageRecord*>& services) {
  for (std::size_t index = 1; index < changes.size(); ++index)
    changes[index].epoch = std::max(changes[index].epoch, changes[index - 1].epoch);
  others.insert(others.end(), changes.begin(), changes.end());
  for (const UsageRecord& recovery : records.recoveries)
    others.push_back({recovery.start_epoch(), Event::Kind::recovery, &recovery});
  for (const UsageRecord* const service : services)
    others.push_back({service->start_epoch(), Event::Kind::service_start, service});
  std::ranges::stable_sort(others, {},
                           [](const Event& event) { return std::pair(event.epoch, event.kind); });
  return others;
}

bool is_discarded(const UsageRecord* change, const UsageRecord& recovery) {
  return change && change->revision() > recovery.revision() &&
         change->revision() < recovery.assignment();
}

/// Ends the last of `periods` in `epoch`, unless it is empty or has the same value.
template <typename Value>
void start_period(std::vector<Period<Value>>& periods, Epoch epoch, Value value,
                  const auto& are_equal) {
  if (!periods.empty() && periods.back().epochs.start >= epoch) periods.pop_back();
  if (!periods.empty() && are_equal(periods.back().value, value)) {
    periods.back().epochs.end = never;
    return;
  }
  if (!periods.empty()) periods.back().epochs.end = epoch;
  periods.push_back({{periods.empty() ? std::numeric_limits<Epoch>::min() : epoch, never}, value});
}

/// Returns the changes that start, confirm or end a minimum, each at the epoch of its effect.
std::vector<Event> list_minimum_changes(const TerminalRecords& records,
                                        const std::vector<const UsageRecord*>& services) {
  std::vector<Application> starts;
  std::vector<Application> ends;
  for (const UsageRecord& service : records.services) {
    if (!service.has_minimum()) continue;
    starts.push_back(
        {service.start_epoch(), service.generation(),
         service.had_minimum_before() ? max_handover_delay_epochs : max_application_delay_epochs});
    if (service.has_ended_minimum())
      ends.push_back({service.end_epoch(), service.end_generation()});
  }
  const ApplicationIndex start_index(std::move(starts));
  const ApplicationIndex end_index(std::move(ends));
  std::vector<Event> commits = list_commits(records.changes);
  std::erase_if(commits, [](const Event& commit) {
    return !commit.record->has_minimum() && !commit.record->has_ended_minimum();
  });
  std::vector<Event> changes;
  for (std::size_t index = 0; index < commits.size(); ++index) {
    Event event = commits[index];
    const UsageRecord& change = *event.record;
    if (change.has_minimum() != change.had_minimum_before()) {
      const std::optional<Epoch> epoch = (change.has_minimum() ? start_index : end_index)
                                             .find_epoch(change, change.generation(), event.epoch);
      const bool is_soon_undone =
          index + 1 < commits.size() &&
          commits[index + 1].record->has_minimum() != change.has_minimum() &&
          commits[index + 1].epoch <= event.epoch + max_application_delay_epochs;
      // The host got both changes before the first had an effect.
      if (!epoch && is_soon_undone && (change.has_minimum() || find_service(services, event.epoch)))
        continue;
      event.epoch = epoch.value_or(event.epoch);
    }
    changes.push_back(event);
  }
  return changes;
}

/// Applies the events of one terminal in order of time.
class ObligationTracker {
 public:
  ObligationTracker(const TerminalRecords& records, Epoch current_epoch)
      : records_(records), current_epoch_(current_epoch) {}

  std::vector<Period<Obligation>> list_periods() && {
    std::vector<Event> ends;
    for (std::size_t index = 0; index < services_.size(); ++index) {
      const UsageRecord& service = *services_[index];
      const UsageRecord* const next = index + 1 < services_.size() ? services_[index + 1] : nullptr;
      const Epoch end = std::min(service.end_epoch(), find_end_of_duty(service));
      if (service.has_minimum() && (!next || end <= next->start_epoch()))
        ends.push_back({end, Event::Kind::service_end, &service, next});
    }
    set_obligation(std::numeric_limits<Epoch>::min(), Obligation::none);
    for (const Event& event : merge_events(changes_, std::move(ends), records_, services_)) {
      if (event.epoch >= uncertainty_end_) end_obligation(uncertainty_end_);
      apply_event(event);
    }
    if (uncertainty_end_ != never) end_obligation(uncertainty_end_);
    return std::move(periods_);
  }

 private:
  Epoch find_end_of_duty(const UsageRecord& service) const {
    return records_.host.find_supersession(service.assignment());
  }
  bool is_admission_committed() const { return last_change_ && last_change_->has_minimum(); }
  bool is_release_committed() const { return last_change_ && !last_change_->has_minimum(); }

  void set_obligation(Epoch epoch, Obligation obligation) {
    uncertainty_end_ = never;
    start_period(periods_, epoch, obligation, std::equal_to());
  }
  void end_obligation(Epoch epoch) {
    set_obligation(epoch, is_release_committed() ? Obligation::released : Obligation::none);
  }

  void apply_event(const Event& event) {
    const UsageRecord& record = *event.record;
    switch (event.kind) {
      case Event::Kind::change:
        last_change_ = &record;
        ++applied_change_count_;
        return set_obligation(event.epoch,
                              record.has_minimum() ? Obligation::owed : Obligation::released);
      case Event::Kind::recovery:
        if (is_discarded(last_change_, record)) discard_last_change(event.epoch);
        return;
      case Event::Kind::service_start:
        return start_service(event.epoch, record);
      case Event::Kind::service_end:
        if (periods_.back().value == Obligation::owed) end_service(event);
    }
  }

  /// From `epoch` on, the adjacent services decide, as for a terminal without changes.
  void discard_last_change(Epoch epoch) {
    last_change_ = nullptr;
    if (const UsageRecord* const service = find_service(services_, epoch))
      return start_service(epoch, *service);
    const auto next = std::ranges::upper_bound(services_, epoch, {}, &UsageRecord::start_epoch);
    const UsageRecord* const next_service = next == services_.end() ? nullptr : *next;
    if (next != services_.begin() && next[-1]->has_minimum()) {
      set_obligation(epoch, Obligation::owed);
      end_service({epoch, Event::Kind::service_end, next[-1], next_service});
    } else if (next_service && next_service->had_minimum_before()) {
      set_obligation(epoch, Obligation::owed);
    } else {
      end_obligation(epoch);
    }
  }

  /// A terminal can have its acknowledgement long before the registry commits that.
  void start_service(Epoch epoch, const UsageRecord& service) {
    if (!service.has_minimum()) {
      if (!is_admission_committed()) end_obligation(epoch);
    } else if (!is_release_committed() || service.generation() >= last_change_->generation()) {
      set_obligation(epoch, Obligation::owed);
    }
  }

  void end_service(const Event& event) {
    const UsageRecord& service = *event.record;
    if (service.has_ended_minimum() && service.end_epoch() < find_end_of_duty(service)) {
      // An earlier program states no generation, and its registry writes no change for this end.
      if (!is_admission_committed() || service.end_generation() == 0 ||
          service.end_generation() >= last_change_->generation())
        end_obligation(event.epoch);
      return;
    }
    if (is_admission_committed() || is_minimum_continued(event)) return;
    // A minimum that the next tenure does not mention was released at an unknown time before it,
    // possibly before the downtime. A recent tenure can still mention it.
    set_obligation(event.epoch, Obligation::uncertain);
    if (!records_.host.is_next_tenure_unreported(service.start_epoch(), current_epoch_))
      uncertainty_end_ =
          std::max(event.epoch, records_.host.find_next_tenure(service.start_epoch()));
  }

  /// Whether the next change or service shows that the minimum of `end.record` lasted until then.
  bool is_minimum_continued(const Event& end) const {
    if (end.next_service && end.next_service->had_minimum_before()) return true;
    if (applied_change_count_ == changes_.size()) return false;
    const Event& next = changes_[applied_change_count_];
    return (!end.next_service || next.epoch <= end.next_service->start_epoch()) &&
           (next.record->had_minimum_before() ||
            (next.record->has_minimum() && next.record->generation() <= end.record->generation()));
  }

  const TerminalRecords& records_;
  Epoch current_epoch_;
  const std::vector<const UsageRecord*> services_ = list_services_on_duty(records_);
  const std::vector<Event> changes_ = list_minimum_changes(records_, services_);
  std::size_t applied_change_count_ = 0;
  const UsageRecord* last_change_ = nullptr;  ///< Null once a recovery has discarded it.
  Epoch uncertainty_end_ = never;
  std::vector<Period<Obligation>> periods_;
};

}  // namespace

std::vector<Period<Obligation>> list_obligations(const TerminalRecords& records,
                                                 Epoch current_epoch) {
  return ObligationTracker(records, current_epoch).list_periods();
}

std::vector<Period<const UsageRecord*>> list_fleet_periods(const TerminalRecords& records) {
  const std::vector<const UsageRecord*> services = list_services_on_duty(records);
  std::vector<Application> applications;
  for (std::size_t index = 1; index < services.size(); ++index) {
    const UsageRecord& service = *services[index];
    if (services[index - 1]->end_epoch() == service.start_epoch() &&
        services[index - 1]->fleet() != service.fleet())
      applications.push_back({service.start_epoch(), service.revision()});
  }
  const ApplicationIndex index(std::move(applications));
  std::vector<Event> changes = list_commits(records.changes);
  for (Event& event : changes) {
    event.epoch = index.find_epoch(*event.record, event.record->revision(), event.epoch)
                      .value_or(event.epoch);
  }

  std::vector<Period<const UsageRecord*>> periods;
  const auto set_fleet = [&](Epoch epoch, const UsageRecord* record) {
    start_period(periods, epoch, record, [](const UsageRecord* first, const UsageRecord* second) {
      return first->fleet() == second->fleet();
    });
  };
  const UsageRecord* last_change = nullptr;
  for (const Event& event : merge_events(std::move(changes), {}, records, services)) {
    if (event.kind == Event::Kind::change) {
      set_fleet(event.epoch, last_change = event.record);
    } else if (event.kind == Event::Kind::service_start) {
      if (!last_change || event.record->revision() > last_change->revision())
        set_fleet(event.epoch, event.record);
    } else if (is_discarded(last_change, *event.record)) {
      last_change = nullptr;
      if (const UsageRecord* const service = find_service(services, event.epoch))
        set_fleet(event.epoch, service);
    }
  }
  if (periods.empty() && !records.services.empty()) set_fleet(0, &records.services.front());
  return periods;
}

}  // namespace skylease::usage
