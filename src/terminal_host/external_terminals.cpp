#include "terminal_host/external_terminals.hpp"

#include <fmt/format.h>
#include <malloc.h>

#include "core/errors.hpp"
#include "terminal/persistence.hpp"
#include "terminal_host/wire_terms.hpp"
#include "topology/tiles.hpp"

namespace skylease::terminal_host {
namespace {

/// An overloaded host still accepts 40 changes per second.
constexpr int overloaded_change_token_count = 50;
/// Bounds the time for which `free_deleted_terminals` blocks the host.
constexpr std::size_t max_free_attempts_per_call = 2048;
/// The heap is trimmed once this many terminals are freed, and four for each that remains.
constexpr std::size_t min_trim_terminal_count = 1024;

LatLon to_lat_lon(const wire::TerminalPosition& position) {
  return {position.lat_deg(), position.lon_deg()};
}

/// Returns the point at which the radio has `position`.
Vec3 round_position(const wire::TerminalPosition& position) {
  ExternalRecord record;
  set_position(record, to_lat_lon(position));
  return to_position(get_lat_lon(record));
}

SettingsField get_changed_field(const wire::HostQuery& command) {
  if (command.has_set_name()) return SettingsField::name;
  if (command.has_set_fleet()) return SettingsField::fleet;
  if (command.has_delete_terminal()) return SettingsField::existence;
  if (command.has_set_position()) return SettingsField::position;
  return command.has_set_demand_bps() ? SettingsField::demand : SettingsField::admission;
}

}  // namespace

TileId get_position_tile(const wire::TerminalPosition& position) {
  return get_tile(round_position(position));
}

terminal::UserRange get_population_users(const Population& population, terminal::UserRange users) {
  const std::uint32_t begin = std::max(users.first_user, population.first_user);
  const std::uint32_t end =
      std::min(users.first_user + users.user_count, population.get_end_user());
  return {begin, std::max(begin, end) - begin};
}

void ExternalTerminals::extend_users(std::uint32_t user) {
  if (user - users_.first_user >= users_.user_count) {
    throw InputError(fmt::format("the stored terminal of user {} is of another host", user));
  }
  radio_.extend_users(user + 1);
  terminals_.extend_users(to_id<UserId>(user));
}

void ExternalTerminals::add_terminal(const wire::ExternalTerminal& terminal) {
  const auto user = to_id<UserId>(terminal.user());
  extend_users(terminal.user());
  wire::ExternalTerminal& added = settings_[user] = terminal;
  max_revision_ = std::max(max_revision_, terminal.revision());
  terminals_.get_change_tracker().enable_write_ahead(user);
  record_terminal(added);
  if (!added.is_deleted() && !added.name().empty()) set_name(added, added.name());
  if (added.is_deleted()) deleted_users_.push_back(user);
}

void ExternalTerminals::free_deleted_terminals() {
  for (const UserId user : terminals_.take_allocated_users()) {
    if (tombstones_.contains_user(user)) deleted_users_.push_back(user);
  }
  for (std::size_t count = std::min(deleted_users_.size(), max_free_attempts_per_call); count > 0;
       --count) {
    const UserId user = deleted_users_.front();
    deleted_users_.pop_front();
    // The tables of a pool have a fixed size.
    if (world_.is_customer(user) && find_settings(user)->is_deleted() && !try_free_terminal(user))
      deleted_users_.push_back(user);
  }
  if (freed_count_ < std::max(min_trim_terminal_count, 4 * settings_.size())) return;
  freed_count_ = 0;
  ::malloc_trim(0);
}

bool ExternalTerminals::try_free_terminal(UserId user) {
  const terminal::ChangeTracker& changes = terminals_.get_change_tracker();
  if (!changes.is_saved(changes.get_last_batch(user)) || !terminals_.is_quiescent(user))
    return false;
  if (const auto settings = settings_.extract(user)) {
    wire::StoredAdmission admission;
    terminal::encode_admission(terminals_.get_terminal(user), admission);
    tombstones_.add_tombstone(settings.mapped(), admission);
    ++freed_count_;
    radio_.remove_vehicle(user);
    world_.get_external_users().remove_records(user);
  }
  terminals_.free_terminal(user);
  return true;
}

void ExternalTerminals::reload_terminal(UserId user) {
  if (!tombstones_.contains_user(user)) return;
  const wire::TerminalLogRecord rows = tombstones_.decode_rows(user);
  tombstones_.remove_tombstone(user);
  terminals_.restore_admission(rows.admissions(0));
  add_terminal(rows.external_terminals(0));
}

std::vector<std::pair<std::uint32_t, std::int64_t>> ExternalTerminals::list_revisions(
    std::uint32_t first_user, std::uint32_t end_user) const {
  std::vector<std::pair<std::uint32_t, std::int64_t>> revisions;
  for (const wire::ExternalTerminal& settings : list_settings(first_user, end_user))
    revisions.emplace_back(settings.user(), settings.revision());
  for (std::uint32_t user = first_user; user < std::min(end_user, tombstones_.get_end_user());
       ++user) {
    if (tombstones_.contains_user(to_id<UserId>(user)))
      revisions.emplace_back(user, tombstones_.get_revision(to_id<UserId>(user)));
  }
  return revisions;
}

void ExternalTerminals::release_name(const wire::ExternalTerminal& terminal) {
  const auto user = to_id<UserId>(terminal.user());
  if (users_by_name_.erase(terminal.name()) == 0) return;
  terminal::ChangeTracker& changes = terminals_.get_change_tracker();
  changes.mark_changed(user);
  std::erase_if(released_names_, [&](const auto& entry) { return changes.is_saved(entry.first); });
  released_names_[changes.get_last_batch(user)].insert(terminal.name());
}

bool ExternalTerminals::has_unsaved_release(const std::string& name) const {
  return std::ranges::any_of(released_names_, [&](const auto& entry) {
    return !terminals_.get_change_tracker().is_saved(entry.first) && entry.second.contains(name);
  });
}

void ExternalTerminals::set_name(wire::ExternalTerminal& terminal, const std::string& name) {
  const NameRecord record{to_id<UserId>(terminal.user()), name};
  if (find_user(terminal.name()) == record.user) release_name(terminal);
  if (!name.empty()) users_by_name_[name] = record.user;
  terminal.set_name(record.name);
  context_.get_history().add_name(record);
}

bool ExternalTerminals::is_recorded(const wire::ExternalTerminal& terminal) const {
  const terminal::Terminal& state = terminals_.get_terminal(to_id<UserId>(terminal.user()));
  return !terminal.is_deleted() || state.admission.is_bound || !state.links.empty();
}

std::optional<UserId> ExternalTerminals::create_terminal(const wire::TerminalCreation& creation) {
  const terminal::UserRange users =
      get_population_users(world_.get_populations().at(creation.population_index()), users_);
  const UserId end_user = users.get_user(users.user_count);
  wire::ExternalTerminal terminal;
  terminal.set_user(std::max({users.first_user, creation.min_user(), tombstones_.get_end_user()}));
  if (const auto next = settings_.lower_bound(end_user); next != settings_.begin()) {
    terminal.set_user(std::max(terminal.user(), std::prev(next)->second.user() + 1));
  }
  if (terminal.user() >= to_index(end_user)) return std::nullopt;
  *terminal.mutable_position() = creation.position();
  terminal.set_is_stationary(true);
  add_terminal(terminal);
  const auto user = to_id<UserId>(terminal.user());
  advance_revision(settings_[user], SettingsField::existence);
  return user;
}

void ExternalTerminals::recover_entry(RegionId region, const Answer& entry,
                                      const LatLon& position) {
  reload_terminal(entry.user);
  if (!settings_.contains(entry.user)) {
    wire::ExternalTerminal terminal;
    terminal.set_user(to_index(entry.user));
    terminal.mutable_position()->set_lat_deg(position.lat_deg);
    terminal.mutable_position()->set_lon_deg(position.lon_deg);
    add_terminal(terminal);
  }
  const bool is_admitted = entry.kind == AnswerKind::admitted;
  // The destination has not decided a redirected request, and can still admit it.
  const bool is_bound = is_admitted || entry.kind == AnswerKind::redirected;
  // The stored admission has a token, and leads to the same entry. A restart has raised its
  // sequence number, so only that of the token shows whether `entry` is newer.
  const terminal::Terminal& state = terminals_.get_terminal(entry.user);
  if (is_bound && state.is_admitted() && state.admission.sequence > entry.sequence &&
      (state.admission.token.sequence >= entry.sequence ||
       (is_admitted && state.admission.region == region && state.admission.terms == entry.terms))) {
    return;
  }
  wire::ExternalTerminal& terminal = settings_[entry.user];
  if (!terminal.has_terms()) *terminal.mutable_terms() = to_wire_terms(entry.terms);
  record_terminal(terminal);
  terminals_.recover_admission(entry.user, {.terms = entry.terms,
                                            .sequence = entry.sequence,
                                            .region = region,
                                            .phase = is_admitted ? terminal::Phase::admitted
                                                     : is_bound  ? terminal::Phase::requesting
                                                                 : terminal::Phase::released,
                                            .is_bound = is_bound});
  if (terminal.is_deleted()) terminals_.release_admission(entry.user);
  apply_demand(terminal);
}

bool ExternalTerminals::lacks_change(const wire::ExternalTerminal& copy) const {
  const wire::ExternalTerminal* const current = find_settings(to_id<UserId>(copy.user()));
  return current == nullptr || has_newer_field(copy, *current);
}

bool ExternalTerminals::recover_copies(std::vector<wire::ExternalTerminal> copies,
                                       const std::optional<Answer>& entry,
                                       const std::function<void()>& recover_admission) {
  std::erase_if(copies, [this](const wire::ExternalTerminal& copy) { return !lacks_change(copy); });
  if (copies.empty()) return false;
  const auto user = to_id<UserId>(copies.front().user());
  reload_terminal(user);
  const wire::ExternalTerminal* const current = find_settings(user);
  wire::ExternalTerminal terminal =
      current == nullptr ? copies.front() : decode_copy(make_copy(user)).value();
  bool needs_revision = false;
  for (wire::ExternalTerminal& copy : copies)
    needs_revision |= merge_settings(terminal, std::move(copy));
  if (current != nullptr && find_user(current->name()) == user) set_name(settings_[user], "");
  const bool requests = terminal.requests_admission();
  terminal.clear_requests_admission();
  const bool repeats_release = entry && entry->sequence < terminal.release_sequence();
  terminal.clear_release_sequence();
  const std::uint32_t change_refusal = terminal.change_refusal();
  terminal.clear_change_refusal();
  terminal.set_has_recovered_position(true);
  terminal.set_has_refused_change(change_refusal > 0);
  add_terminal(terminal);
  if (needs_revision) advance_revision(settings_[user], std::nullopt);
  // The radio has the outdated position until the next epoch.
  if (current != nullptr) terminals_.defer_reports(user, get_epoch(context_.get_time()) + 1);
  // This raises the sequence number above those of the lost terminal.
  if (current == nullptr) terminals_.recover_admission(user, {});
  recover_admission();
  if (!requests || repeats_release) terminals_.release_admission(user);
  if (requests) {
    request_admission(terminal);
    if (change_refusal > 0)
      terminals_.restore_change_refusal(user, to_id<AdmissionReason>(change_refusal));
  }
  apply_demand(terminal);
  return true;
}

wire::TerminalCopy ExternalTerminals::make_copy(UserId user) const {
  wire::ExternalTerminal terminal = *find_settings(user);
  wire::TerminalCopy copy;
  copy.set_user(terminal.user());
  copy.set_revision(terminal.revision());
  terminal.clear_user();
  terminal.clear_revision();
  terminal.clear_has_recovered_position();
  const terminal::AdmissionState& admission = terminals_.get_terminal(user).admission;
  if (admission.has_queued_request) terminal.set_release_sequence(admission.sequence);
  if (terminal.has_refused_change()) {
    *terminal.mutable_terms() = to_wire_terms(admission.get_requested_terms());
    terminal.set_change_refusal(to_index(admission.change_refusal));
  }
  terminal.clear_has_refused_change();
  terminal.set_requests_admission(requests_admission(user));
  copy.set_settings(terminal.SerializeAsString());
  return copy;
}

bool ExternalTerminals::try_accept_change(const wire::TerminalChange& change) {
  const wire::ExternalTerminal* const terminal = find_settings(to_id<UserId>(change.user()));
  if (terminal == nullptr || terminal->is_deleted()) return true;
  bool changes_tile = false;
  bool changes_admission = false;
  for (const wire::HostQuery& command : change.commands()) {
    changes_tile |= command.has_set_position() && get_position_tile(command.set_position()) !=
                                                      get_position_tile(terminal->position());
    changes_admission |= command.has_request_admission() || command.has_release_admission() ||
                         command.has_delete_terminal();
  }
  const Time now = context_.get_time();
  if ((changes_tile || changes_admission) && terminals_.is_overloaded())
    return change_tokens_.take_tokens(now, overloaded_change_token_count);
  return !changes_tile || change_tokens_.take_tokens(now, 1);
}

std::optional<std::string> ExternalTerminals::apply_command(const wire::HostQuery& command) {
  const auto user = to_id<UserId>(command.user());
  if (!world_.is_external(user)) {
    return fmt::format("user {} belongs to population \"{}\", which is not external",
                       command.user(),
                       world_.get_populations()[world_.get_population_index(user)].spec.name);
  }
  const wire::ExternalTerminal* const current = find_settings(user);
  if (current == nullptr) return fmt::format("no terminal was created for user {}", command.user());
  if (current->is_deleted()) {
    if (command.has_delete_terminal()) return std::nullopt;
    return fmt::format("the terminal of user {} was deleted", command.user());
  }
  wire::ExternalTerminal& terminal = settings_[user];
  if (command.has_set_name()) {
    set_name(terminal, command.set_name());
  } else if (command.has_set_fleet()) {
    terminal.set_fleet(command.set_fleet());
  } else if (command.has_delete_terminal()) {
    release_name(terminal);
    terminal.set_is_deleted(true);
    deleted_users_.push_back(user);
    terminals_.release_admission(user);
  } else if (command.has_set_position()) {
    move_terminal(terminal, command.set_position());
  } else if (command.has_set_demand_bps()) {
    terminal.set_demand_bps(command.set_demand_bps());
  } else if (command.has_request_admission()) {
    *terminal.mutable_terms() = command.request_admission();
    terminal.clear_has_refused_change();
    if (!requests_admission(user)) terminal.set_is_stationary(true);
    record_terminal(terminal);
    request_admission(terminal);
  } else {
    terminals_.release_admission(user);
  }
  apply_demand(terminal);
  advance_revision(terminal, get_changed_field(command));
  return std::nullopt;
}

void ExternalTerminals::advance_revision(wire::ExternalTerminal& terminal,
                                         std::optional<SettingsField> changed_field) {
  max_revision_ = std::max(max_revision_ + 1, context_.get_time().count());
  raise_revision(terminal, max_revision_, changed_field);
  terminals_.get_change_tracker().mark_changed(to_id<UserId>(terminal.user()));
}

bool ExternalTerminals::try_record_refused_change(const terminal::Terminal& state) {
  // A restored refusal counts only after an answer, because the terminal can be outdated.
  if (state.admission.change_refusal == AdmissionReason::none || !state.is_admitted() ||
      state.admission.is_changing || state.admission.next_transmission != infinite_time) {
    return false;
  }
  const auto found = settings_.find(state.user);
  if (found == settings_.end() || found->second.has_refused_change()) return false;
  found->second.set_has_refused_change(true);
  advance_revision(found->second, std::nullopt);
  return true;
}

bool ExternalTerminals::try_record_finished_release(const terminal::Terminal& state,
                                                    bool awaits_recovery) {
  if (state.admission.has_queued_request) {
    users_with_queued_request_.insert(state.user);
    return false;
  }
  if (users_with_queued_request_.erase(state.user) == 0 || awaits_recovery || !state.is_active())
    return false;
  const auto found = settings_.find(state.user);
  if (found == settings_.end()) return false;
  advance_revision(found->second, std::nullopt);
  return true;
}

void ExternalTerminals::restore_terminals(
    const google::protobuf::RepeatedPtrField<wire::ExternalTerminal>& rows) {
  for (const wire::ExternalTerminal& row : rows) {
    settings_[to_id<UserId>(row.user())] = row;
  }
  for (const auto& [user, terminal] : settings_) {
    add_terminal(terminal);
    apply_demand(terminal);
  }
}

void ExternalTerminals::record_opening_rows() {
  const ExternalUsers& external_users = world_.get_external_users();
  for (const auto& [user, terminal] : settings_) {
    if (!is_recorded(terminal)) continue;
    if (!terminal.name().empty()) context_.get_history().add_name({user, terminal.name()});
    const ExternalRecord* const current =
        external_users.find_record(user, get_epoch(context_.get_time()));
    const ExternalRecord* const next = external_users.find_last_record(user);
    context_.get_history().add_record(*current);
    if (next != current) context_.get_history().add_record(*next);
  }
}

void ExternalTerminals::record_terminal(const wire::ExternalTerminal& terminal) {
  const auto user = to_id<UserId>(terminal.user());
  const Epoch epoch = get_epoch(context_.get_time());
  // The channel is constant within an epoch, and an existing terminal has measured this one.
  ExternalRecord record{.epoch = world_.has_terminal(user) ? epoch + 1 : epoch, .user = user};
  set_position(record, to_lat_lon(terminal.position()));
  if (terminal.has_terms()) record.terms = to_service_terms(terminal.terms());
  world_.get_external_users().add_record(record);
  world_.get_external_users().discard_records(user, epoch);
  if (is_recorded(terminal)) context_.get_history().add_record(record);
  radio_.schedule_move(user, record.epoch, !terminal.is_stationary());
  radio_.set_entry_epochs(user, terminal.previous_entry_epoch(), terminal.entry_epoch());
  terminals_.request_review(user);
}

bool ExternalTerminals::has_started_request(const terminal::Terminal& state) const {
  const terminal::AdmissionState& admission = state.admission;
  return admission.is_bound ||
         (admission.next_transmission < get_epoch_start(admission.min_request_epoch) &&
          admission.min_request_epoch == get_epoch(context_.get_time()));
}

void ExternalTerminals::move_terminal(wire::ExternalTerminal& terminal,
                                      const wire::TerminalPosition& position) {
  if (to_lat_lon(position) == to_lat_lon(terminal.position())) return;
  const auto user = to_id<UserId>(terminal.user());
  const Epoch move_epoch = get_epoch(context_.get_time()) + 1;
  *terminal.mutable_position() = position;
  // No region keeps the position of an unbound or released terminal, and its next request has the
  // new one.
  const terminal::Terminal& state = terminals_.get_terminal(user);
  terminal.set_is_stationary(!state.is_active() || !has_started_request(state));
  if (terminal.is_stationary()) terminals_.delay_requests(user, move_epoch);
  // This move replaces one that has not taken effect.
  if (terminal.entry_epoch() == move_epoch)
    terminal.set_entry_epoch(terminal.previous_entry_epoch());
  if (!terminal.is_stationary() &&
      radio_.crosses_tile_or_cell_edge(world_.get_position(user, move_epoch - 1),
                                       round_position(position), move_epoch)) {
    terminal.set_previous_entry_epoch(terminal.entry_epoch());
    terminal.set_entry_epoch(move_epoch);
  }
  record_terminal(terminal);
}

void ExternalTerminals::handle_review(const terminal::Terminal& state) {
  if (!state.is_active() || has_started_request(state)) return;
  const auto found = settings_.find(state.user);
  if (found == settings_.end() || found->second.is_stationary()) return;
  found->second.set_is_stationary(true);
  const Epoch move_epoch = world_.get_external_users().find_last_record(state.user)->epoch;
  radio_.schedule_move(state.user, std::max(move_epoch, get_epoch(context_.get_time())),
                       /*has_moved=*/false);
  terminals_.get_change_tracker().mark_changed(state.user);
}

/// The request waits for the last move, so that it is decided at the new position.
void ExternalTerminals::request_admission(const wire::ExternalTerminal& terminal) {
  const auto user = to_id<UserId>(terminal.user());
  const ExternalUsers& users = world_.get_external_users();
  const ExternalRecord& last = *users.find_last_record(user);
  const LatLon position = get_lat_lon(*users.find_record(user, get_epoch(context_.get_time())));
  const bool has_pending_move = position != get_lat_lon(last);
  const Vec3 origin = to_position(position);
  const Vec3 destination = to_position(get_lat_lon(last));
  const bool enters_new_area =
      has_pending_move && radio_.crosses_tile_or_cell_edge(origin, destination, last.epoch);
  terminals_.request_admission(user, to_service_terms(terminal.terms()),
                               has_pending_move ? last.epoch : 0, enters_new_area);
}

bool ExternalTerminals::requests_admission(UserId user) const {
  const terminal::Terminal& state = terminals_.get_terminal(user);
  return state.is_active() || state.admission.has_queued_request;
}

/// As with generated load, a user offers nothing after a release.
void ExternalTerminals::apply_demand(const wire::ExternalTerminal& terminal) {
  const auto user = to_id<UserId>(terminal.user());
  terminals_.set_demand(user, requests_admission(user) ? terminal.demand_bps() : 0);
}

}  // namespace skylease::terminal_host
