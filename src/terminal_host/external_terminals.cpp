#include "terminal_host/external_terminals.hpp"

#include <fmt/format.h>
#include <malloc.h>

#include "core/errors.hpp"
#include "core/hash_tables.hpp"
#include "core/timing.hpp"
#include "customer/decisions.hpp"
#include "customer/positions.hpp"
#include "customer/transitions.hpp"
#include "customer/wire_terms.hpp"
#include "terminal/managed_admission.hpp"
#include "terminal_host/journeys.hpp"

namespace skylease::terminal_host {
namespace {

using customer::to_lat_lon;
using customer::to_service_terms;
using wire::Customer;

/// Bounds the time for which `free_deleted_terminals` blocks the host.
constexpr std::size_t max_free_attempts_per_call = 2048;
/// The heap is trimmed once this many terminals are freed, and four for each that remains.
constexpr std::size_t min_trim_terminal_count = 1024;
/// A move that arrives later than this after its commit can have waited out a takeover.
constexpr Epoch max_feed_delay_epochs = 5;
/// A link that a move has dropped must be restored within this, after the move's arrival.
constexpr Epoch move_restore_epochs = max_feed_delay_epochs + restore_deadline / epoch_duration;

/// Returns the point at which the radio has `position`.
Vec3 round_position(const wire::TerminalPosition& position) {
  ExternalRecord record;
  set_position(record, to_lat_lon(position));
  return to_position(get_lat_lon(record));
}

bool has_moved(const Customer& previous, const Customer& row) {
  return to_lat_lon(previous.position()) != to_lat_lon(row.position());
}

void copy_motion(const Customer& source, Customer& target) {
  target.set_has_moved(source.has_moved());
  target.set_entry_epoch(source.entry_epoch());
  target.set_previous_entry_epoch(source.previous_entry_epoch());
}

void apply_journey_summary(Customer& row) {
  if (customer::has_current_summary(row)) row.set_entry_epoch(row.journey_summary().entry_epoch());
}

/// Returns the terms of the last request that the terminal was given, if any.
std::optional<ServiceTerms> get_last_terms(const Customer& row) {
  if (!row.has_desired_terms()) return std::nullopt;
  return to_service_terms(customer::has_request_in_flight(row) ? row.requested_terms()
                                                               : row.desired_terms());
}

/// The previous instance can have missed this release, which ends the admission that it recorded.
void record_release(NodeContext& context, UserId user, std::uint32_t generation) {
  context.get_history().add_record(AdmissionRecord{.time = context.get_record_time(),
                                                   .user = user,
                                                   .sequence = generation,
                                                   .event = AdmissionEvent::released});
}

}  // namespace

terminal::UserRange get_population_users(const Population& population, terminal::UserRange users) {
  const std::uint32_t begin = std::max(users.first_user, population.first_user);
  const std::uint32_t end =
      std::min(users.first_user + users.user_count, population.get_end_user());
  return {begin, std::max(begin, end) - begin};
}

template <typename Visitor>
void ExternalTerminals::visit_rows(const Visitor& visit) const {
  const customer::CustomerRows& rows = cache_.get_rows();
  for (std::optional<UserId> user = rows.find_next_user(0, UINT32_MAX); user;
       user = rows.find_next_user(to_index(*user) + 1, UINT32_MAX)) {
    visit(*rows.find_row(*user));
  }
}

void ExternalTerminals::extend_users(std::uint32_t user) {
  if (user - users_.first_user >= users_.user_count) {
    throw InputError(fmt::format("the stored terminal of user {} is of another host", user));
  }
  radio_.extend_users(user + 1);
  terminals_.extend_users(to_id<UserId>(user));
}

void ExternalTerminals::store_row(const Customer& row) {
  cache_.store_row(row);
  terminals_.get_change_tracker().mark_changed(to_id<UserId>(row.user()));
}

void ExternalTerminals::restore_late_entry_epochs() {
  for (const auto& [user, entry] : std::exchange(late_entries_, {})) {
    std::optional<Customer> row = cache_.get_rows().find_row(user);
    if (!row || row->entry_epoch() != entry.applied_epoch) continue;
    row->set_entry_epoch(entry.committed_epoch);
    row->set_previous_entry_epoch(std::min(row->previous_entry_epoch(), entry.committed_epoch));
    store_row(*row);
  }
}

void ExternalTerminals::cache_row(Customer row) {
  restore_late_entry_epochs();
  extend_users(row.user());
  apply_journey_summary(row);
  if (const auto previous = cache_.get_rows().find_row(to_id<UserId>(row.user()))) {
    if (row.has_itinerary() && previous->has_itinerary())
      *row.mutable_position() = previous->position();
    row.set_booked_epoch(previous->booked_epoch());
    // A later entry at the same position ends a round trip that this instance has missed.
    if (!has_moved(*previous, row) && previous->generation() == row.generation() &&
        row.entry_epoch() <= previous->entry_epoch())
      copy_motion(*previous, row);
    row.set_entry_epoch(std::max(row.entry_epoch(), previous->entry_epoch()));
  }
  store_row(row);
}

void ExternalTerminals::start_terminals(Time process_start, bool is_takeover) {
  if (is_takeover) takeover_epoch_ = get_epoch(context_.get_time());
  std::vector<UserId> users;
  visit_rows([&](Customer row) {
    const auto user = to_id<UserId>(row.user());
    if (has_journey(row)) {
      resume_journey(row);
      cache_.store_row(row);
    }
    terminals_.get_change_tracker().mark_changed(user);
    if (!is_recorded(row)) {
      if (is_takeover) record_release(context_, user, row.generation());
      return remove_vehicle(user);
    }
    if (row.is_deleted()) deleted_users_.push_back(user);
    users.push_back(user);
    terminals_.manage_admission(user);
    record_terminal(row);
    record_bookings(row);
    if (!row.name().empty()) context_.get_history().add_name({user, row.name()});
  });
  terminals_.complete_restart(process_start);
  for (const UserId user : users) {
    const Customer row = *cache_.get_rows().find_row(user);
    // A terminal without a stored admission has nothing that an earlier release would end.
    if (terminals_.get_terminal(user).admission.phase != terminal::Phase::inactive ||
        row.release_generation() == row.generation()) {
      apply_release(row);
    } else if (is_takeover && row.release_generation() > 0) {
      record_release(context_, user, row.release_generation());
    }
    // The previous process can have shown that admission, so the request is overdue at once.
    if (has_radio_decision(row)) {
      overdue_times_[user] = context_.get_time();
      overdue_queue_.emplace_front(context_.get_time(), user);
    }
    apply_admission(row);
    recover_move_near_takeover(row);
    if (has_journey(row)) schedule_journey(row);
  }
}

void ExternalTerminals::apply_row(Customer row) {
  const auto user = to_id<UserId>(row.user());
  extend_users(row.user());
  const std::optional<Customer> previous = cache_.get_rows().find_row(user);
  if (row.is_deleted() && !world_.has_terminal(user)) {
    remove_vehicle(user);
    return store_row(row);
  }
  if (row.is_deleted()) deleted_users_.push_back(user);
  terminals_.manage_admission(user);
  const Epoch next_epoch = get_epoch(context_.get_time()) + 1;
  apply_journey_summary(row);
  if (!previous && has_journey(row)) resume_journey(row);
  if (row.has_itinerary()) *row.mutable_position() = Follower(row).get_position(next_epoch);
  if (previous) {
    apply_release(row);
    track_move(*previous, row);
    // An overdue request that has its region's acknowledgement shows as admitted, and must stay so.
    if (row.repeat_count() != previous->repeat_count() && is_request_overdue(user) &&
        !has_decision(user) && !has_radio_decision(*previous)) {
      overdue_times_.erase(user);
      start_request_timeout(user);
    }
  }
  const std::uint32_t previous_booked_epoch = previous ? previous->booked_epoch() : 0;
  if (row.has_booking_list()) update_booked_rank(row, previous_booked_epoch, next_epoch);
  if (!previous ||
      previous->booking_list().SerializeAsString() != row.booking_list().SerializeAsString())
    record_bookings(row);
  if (!previous || !world_.has_terminal(user) || has_moved(*previous, row) ||
      previous_booked_epoch != row.booked_epoch() ||
      previous->itinerary().SerializeAsString() != row.itinerary().SerializeAsString() ||
      previous->has_moved() != row.has_moved() ||
      get_last_terms(*previous) != get_last_terms(row)) {
    record_terminal(row);
  }
  if (row.name() != (previous ? previous->name() : ""))
    context_.get_history().add_name({user, row.name()});
  store_row(row);
  apply_release(row);
  apply_admission(row);
  if (previous && previous->entry_epoch() != row.entry_epoch()) recover_move_near_takeover(row);
  if (has_journey(row)) schedule_journey(row);
}

void ExternalTerminals::recover_move_near_takeover(const Customer& row) {
  if (takeover_epoch_ && customer::is_admitted(row) && row.has_moved() &&
      std::abs(row.entry_epoch() - *takeover_epoch_) <= move_restore_epochs)
    terminals_.request_recovery(to_id<UserId>(row.user()));
}

bool ExternalTerminals::has_started_request(const terminal::Terminal& state) const {
  const terminal::AdmissionState& admission = state.admission;
  if (state.is_admitted()) return true;
  return admission.phase == terminal::Phase::requesting &&
         (admission.transmitted_sequence == admission.sequence ||
          (admission.next_transmission < get_epoch_start(admission.min_request_epoch) &&
           admission.min_request_epoch == get_epoch(context_.get_time())));
}

void ExternalTerminals::track_move(const Customer& previous, Customer& row) {
  const auto user = to_id<UserId>(row.user());
  const terminal::Terminal& state = terminals_.get_terminal(user);
  // No region keeps the position of such a terminal, and its next request has the new one.
  const bool is_stationary =
      !has_started_request(state) || (!state.is_admitted() && row.phase() == Customer::REQUESTING &&
                                      row.generation() > state.admission.sequence);
  const Epoch committed_epoch = row.entry_epoch();
  copy_motion(previous, row);
  if (is_stationary) row.clear_has_moved();
  if (!has_moved(previous, row) || !world_.has_terminal(user)) return;
  const Epoch move_epoch = get_epoch(context_.get_time()) + 1;
  // This move replaces one that has not taken effect.
  if (row.entry_epoch() == move_epoch) row.set_entry_epoch(row.previous_entry_epoch());
  if (is_stationary) return terminals_.delay_requests(user, move_epoch);
  row.set_has_moved(true);
  // A terminal's own hysteresis does not survive a restart or takeover.
  if (!row.has_itinerary() && customer::has_current_summary(row) &&
      row.journey_summary().has_entry_position() && committed_epoch <= row.entry_epoch())
    return;
  if (customer::crosses_tile_or_cell_edge(radio_.get_network(),
                                          world_.get_position(user, move_epoch - 1),
                                          round_position(row.position()), move_epoch)) {
    row.set_previous_entry_epoch(row.entry_epoch());
    row.set_entry_epoch(move_epoch);
    late_entries_.erase(user);
    if (!row.has_itinerary() && committed_epoch + max_feed_delay_epochs < move_epoch)
      late_entries_[user] = {committed_epoch, move_epoch};
  }
}

void ExternalTerminals::apply_release(const Customer& row) {
  terminals_.assign_release(to_id<UserId>(row.user()), row.release_generation());
}

void ExternalTerminals::apply_admission(const Customer& row) {
  const auto user = to_id<UserId>(row.user());
  const auto region = to_id<RegionId>(row.region());
  if (row.has_decision())
    terminals_.assign_decision(region, customer::decode_decision(user, row.decision()));
  if (customer::has_request_in_flight(row)) {
    terminals_.assign_request(user, row.generation(), region,
                              to_service_terms(row.requested_terms()),
                              get_first_request_epoch(user));
  }
  if (find_used_sequence(row)) users_with_later_sequence_.insert(user);
  // As with generated load, a user offers nothing after a release.
  const bool is_active = terminals_.get_terminal(user).is_active();
  terminals_.set_demand(user, is_active ? row.demand_bps() : 0,
                        is_active ? row.uplink_demand_bps() : 0);
  if (!row.requests_admission() || !customer::awaits_decision(row)) {
    overdue_times_.erase(user);
  } else if (row.phase() == Customer::RELEASING || has_decision(user)) {
    start_request_timeout(user);
  }
}

/// A request waits for the last move, so that it is decided at the new position.
Epoch ExternalTerminals::get_first_request_epoch(UserId user) const {
  const ExternalUsers& users = world_.get_external_users();
  const ExternalRecord& last = *users.find_last_record(user);
  const ExternalRecord& current = *users.find_record(user, get_epoch(context_.get_time()));
  return get_lat_lon(current) != get_lat_lon(last) ? last.epoch : 0;
}

bool ExternalTerminals::has_radio_decision(const Customer& row) const {
  const terminal::Terminal& state = terminals_.get_terminal(to_id<UserId>(row.user()));
  return customer::has_request_in_flight(row) && state.admission.sequence == row.generation() &&
         state.is_admitted() &&
         (!state.admission.is_changing || row.phase() == Customer::REQUESTING);
}

bool ExternalTerminals::has_decision(UserId user) const {
  const terminal::Terminal& state = terminals_.get_terminal(user);
  return state.is_admitted() && !state.admission.is_changing;
}

void ExternalTerminals::start_request_timeout(UserId user) {
  const Time time = context_.get_time() + terminal::managed_request_timeout;
  if (overdue_times_.try_emplace(user, time).second) overdue_queue_.emplace_back(time, user);
}

void ExternalTerminals::handle_forwarded_request(UserId user) {
  if (overdue_times_.contains(user)) return;
  if (const auto row = cache_.get_rows().find_row(user);
      row && customer::has_request_in_flight(*row))
    start_request_timeout(user);
}

bool ExternalTerminals::is_request_overdue(UserId user) const {
  const auto found = overdue_times_.find(user);
  return found != overdue_times_.end() && context_.get_time() >= found->second;
}

std::vector<UserId> ExternalTerminals::take_overdue_users() {
  std::vector<UserId> users;
  for (; !overdue_queue_.empty() && context_.get_time() >= overdue_queue_.front().first;
       overdue_queue_.pop_front()) {
    const auto [time, user] = overdue_queue_.front();
    const auto found = overdue_times_.find(user);
    if (found == overdue_times_.end() ||
        (time - found->second) % terminal::managed_request_timeout != 0us)
      continue;
    users.push_back(user);
    overdue_queue_.emplace_back(time + terminal::managed_request_timeout, user);
    // The region has answered by radio, and the registry can need a measurement to ask again.
    if (has_decision(user)) terminals_.request_measurement(user);
  }
  shrink_if_sparse(overdue_times_);
  return users;
}

std::optional<std::uint32_t> ExternalTerminals::find_used_sequence(const Customer& row) const {
  const terminal::Terminal& state = terminals_.get_terminal(to_id<UserId>(row.user()));
  const std::uint32_t sequence = state.admission.sequence;
  if (row.revision() == 0 || sequence < row.generation()) return std::nullopt;
  if (sequence > row.generation()) return sequence;
  // The lost history can have used this generation for the opposite.
  const bool is_active = row.phase() == Customer::REFUSED || customer::is_admitted(row) ||
                         customer::has_request_in_flight(row);
  return is_active != state.is_active() ? std::optional(sequence + 1) : std::nullopt;
}

void ExternalTerminals::handle_review(const terminal::Terminal& state) {
  // A region can have told it of a release that its row lacks.
  if (state.admission.is_managed && !state.is_active())
    users_with_later_sequence_.insert(state.user);
}

std::vector<std::pair<UserId, std::uint32_t>> ExternalTerminals::list_used_sequences() {
  std::vector<std::pair<UserId, std::uint32_t>> sequences;
  std::erase_if(users_with_later_sequence_, [&](UserId user) {
    const std::optional<Customer> row = cache_.get_rows().find_row(user);
    const std::optional<std::uint32_t> sequence = row ? find_used_sequence(*row) : std::nullopt;
    if (sequence) sequences.emplace_back(user, *sequence);
    return !sequence;
  });
  return sequences;
}

void ExternalTerminals::remove_vehicle(UserId user) {
  if (world_.is_customer(user)) radio_.remove_vehicle(user);
}

void ExternalTerminals::free_deleted_terminals() {
  const customer::CustomerRows& rows = cache_.get_rows();
  const auto is_deleted = [&](UserId user) {
    const std::optional<Customer> row = rows.find_row(user);
    return row && row->is_deleted();
  };
  for (const UserId user : terminals_.take_allocated_users()) {
    if (!world_.has_terminal(user) && is_deleted(user)) deleted_users_.push_back(user);
  }
  for (std::size_t count = std::min(deleted_users_.size(), max_free_attempts_per_call); count > 0;
       --count) {
    const UserId user = deleted_users_.front();
    deleted_users_.pop_front();
    // The tables of a pool have a fixed size.
    if (!world_.is_customer(user) || !is_deleted(user)) continue;
    if (!terminals_.is_quiescent(user)) {
      deleted_users_.push_back(user);
      continue;
    }
    remove_vehicle(user);
    if (world_.has_terminal(user)) world_.get_external_users().remove_records(user);
    terminals_.free_terminal(user);
    ++freed_count_;
  }
  // `is_quiescent` allocates the terminals that were already freed.
  terminals_.take_allocated_users();
  if (freed_count_ < std::max(min_trim_terminal_count, 4 * rows.get_terminal_count())) return;
  freed_count_ = 0;
  ::malloc_trim(0);
}

bool ExternalTerminals::is_recorded(const Customer& row) const {
  const terminal::Terminal& state = terminals_.get_terminal(to_id<UserId>(row.user()));
  return !row.is_deleted() || state.is_active() || !state.links.empty();
}

void ExternalTerminals::record_opening_rows() {
  const ExternalUsers& external_users = world_.get_external_users();
  visit_rows([&](const Customer& row) {
    const auto user = to_id<UserId>(row.user());
    if (!is_recorded(row) || !world_.has_terminal(user)) return;
    if (!row.name().empty()) context_.get_history().add_name({user, row.name()});
    record_bookings(row);
    const ExternalRecord* const current =
        external_users.find_record(user, get_epoch(context_.get_time()));
    const ExternalRecord* const next = external_users.find_last_record(user);
    context_.get_history().add_record(*current);
    if (next != current) context_.get_history().add_record(*next);
  });
}

void ExternalTerminals::record_terminal(const Customer& row) {
  const auto user = to_id<UserId>(row.user());
  const Epoch epoch = get_epoch(context_.get_time());
  const bool is_new = !world_.has_terminal(user);
  // The channel is constant within an epoch, and an existing terminal has measured this one.
  ExternalRecord record{.epoch = is_new ? epoch : epoch + 1, .user = user};
  record.terminal_type_number = row.terminal_type_number();
  set_position(record, to_lat_lon(row.position()));
  if (const std::optional<ServiceTerms> terms = get_last_terms(row)) record.terms = *terms;
  world_.get_external_users().add_record(record);
  world_.get_external_users().discard_records(user, epoch);
  if (is_recorded(row)) context_.get_history().add_record(record);
  radio_.schedule_move(user, record.epoch, row.has_moved());
  radio_.set_entry_epochs(user, row.previous_entry_epoch(), row.entry_epoch());
  radio_.set_booked_epoch(user, row.booked_epoch());
  terminals_.request_review(user);
}

}  // namespace skylease::terminal_host
