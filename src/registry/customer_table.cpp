#include "registry/customer_table.hpp"

#include <fmt/format.h>

#include <stdexcept>

#include "customer/bookings.hpp"
#include "customer/transitions.hpp"
#include "registry/obligation_recorder.hpp"

namespace skylease::registry {
namespace {

using Kind = Outcome::Kind;

constexpr int rows_per_snapshot_step = 4096;
/// An encoded outcome has up to 24 bytes.
constexpr std::size_t min_outcome_bytes = 14;

template <typename Message>
Message decode_message(std::string_view bytes) {
  Message message;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) ||
      message.format_version() < log_format_version ||
      message.format_version() > extended_format_version) {
    throw std::runtime_error(fmt::format(
        "the registry's log has a record of {} bytes with format version {}, expected {} to {}",
        bytes.size(), message.format_version(), log_format_version, extended_format_version));
  }
  return message;
}

bool has_extended_fields(const wire::Customer& row) {
  return row.has_booking_list() || row.has_itinerary() || row.has_enrolment() ||
         row.uplink_demand_bps() > 0 || row.desired_terms().has_uplink();
}

}  // namespace

// A program of version 1 stops at the operations of bookings and itineraries in any case.
std::uint32_t get_required_version(const wire::RegistryOperation& operation) {
  const wire::TerminalChange& change = operation.change().change();
  return change.has_enrolment() || change.uplink_demand_bps() > 0 ||
                 change.requested_terms().has_uplink()
             ? extended_format_version
             : log_format_version;
}

void CustomerTable::apply_entry(std::string_view bytes, const OutcomeObserver& observer) {
  const auto entry = decode_message<wire::RegistryEntry>(bytes);
  if (recorder_) recorder_->begin_entry(entry, cursor_);
  if (entry.term() != cursor_.term()) begin_term(entry.term());
  if (entry.visible_revision() > 0) {
    std::erase_if(released_names_, [&](const auto& released) {
      return released.second <= entry.visible_revision();
    });
  }
  outcomes_.set_time(Time(entry.time_us()), entry.time_source());
  summary_epoch_.reset();
  if (entry.updates_journey_summaries()) summary_epoch_ = get_epoch(Time(entry.time_us())) + 1;
  for (const wire::RegistryOperation& operation : entry.operations())
    observer(operation, apply_operation(operation, Time(entry.time_us())));
}

// `recover` and `restore` raise the term to the number of microseconds since time 0. Revisions and
// generations follow it, and so exceed those of the discarded history.
void CustomerTable::begin_term(Term term) {
  last_revisions_[cursor_.term()] = cursor_.revision();
  cursor_.set_term(term);
  cursor_.set_revision(std::max(cursor_.revision(), term));
}

std::uint32_t CustomerTable::get_min_generation() const {
  return std::min<Term>(cursor_.term() / epoch_duration.count(), UINT32_MAX / 2);
}

bool CustomerTable::contains_cursor(const wire::FeedCursor& cursor) const {
  if (cursor.term() == cursor_.term()) return cursor.revision() <= cursor_.revision();
  const auto found = last_revisions_.find(cursor.term());
  return found != last_revisions_.end() && cursor.revision() <= found->second;
}

const CustomerTable::Feed& CustomerTable::get_feed(TerminalHostId host) const {
  static const Feed empty_feed;
  const auto found = feeds_.find(host);
  return found == feeds_.end() ? empty_feed : found->second;
}

std::optional<std::uint64_t> CustomerTable::read_feed(TerminalHostId host, std::uint64_t revision,
                                                      int max_count, EncodedRows& rows) const {
  const Feed& feed = get_feed(host);
  std::size_t byte_count = 0;
  for (auto next = feed.upper_bound(revision); next != feed.end(); ++next) {
    if (rows.size() == max_count || byte_count >= max_feed_bytes) return revision;
    byte_count += rows.Add()->assign(rows_.get_encoded_row(next->second)).size();
    revision = next->first;
  }
  return std::nullopt;
}

const wire::IdentifierRange* CustomerTable::find_range(std::uint32_t user) const {
  const auto next = ranges_.upper_bound(user);
  if (next == ranges_.begin() || user >= std::prev(next)->second.end_user()) return nullptr;
  return &std::prev(next)->second;
}

Outcome CustomerTable::apply_keyed_operation(std::uint64_t key, const auto& apply) {
  if (const std::optional<Outcome> earlier = outcomes_.find_outcome(key)) return *earlier;
  const Outcome outcome = apply();
  if (outcome.kind != Kind::blocked) outcomes_.add_outcome(key, outcome);
  return outcome;
}

Outcome CustomerTable::apply_operation(const wire::RegistryOperation& operation, Time time) {
  switch (operation.body_case()) {
    case wire::RegistryOperation::kChange:
    case wire::RegistryOperation::kItineraryChange: {
      const wire::ChangeOperation& change =
          operation.has_change() ? operation.change() : operation.itinerary_change();
      return apply_keyed_operation(change.change().idempotency_key(),
                                   [&] { return apply_change(change, time); });
    }
    case wire::RegistryOperation::kBooking:
      return apply_keyed_operation(operation.booking().change().idempotency_key(),
                                   [&] { return apply_booking(operation.booking(), time); });
    case wire::RegistryOperation::kDecision:
      apply_decision(operation.decision());
      break;
    case wire::RegistryOperation::kRestate:
      apply_restatement(operation.restate());
      break;
    case wire::RegistryOperation::kRange:
      register_range(operation.range());
      break;
    case wire::RegistryOperation::kImportedRow:
      if (wire::Customer row = operation.imported_row(); !rows_.contains(to_id<UserId>(row.user())))
        commit_row(row);
      break;
    case wire::RegistryOperation::kAssignment:
      raise_assignment(operation.assignment());
      break;
    case wire::RegistryOperation::kDeclareNewCluster:
      is_new_cluster_ = true;
      break;
    case wire::RegistryOperation::kCharges:
    case wire::RegistryOperation::kSpecification:
      break;
    case wire::RegistryOperation::BODY_NOT_SET:
      throw std::runtime_error("the registry's log has an operation of a later program version");
  }
  return {};
}

Outcome CustomerTable::find_target(const wire::ChangeOperation& operation,
                                   wire::Customer& row) const {
  const wire::TerminalChange& change = operation.change();
  if (change.has_creation()) {
    const wire::IdentifierRange& range = ranges_.at(operation.range_first_user());
    row.set_user(range.next_user());
    return {range.next_user() < range.end_user() ? Kind::applied : Kind::blocked,
            to_id<UserId>(row.user())};
  }
  const auto user = to_id<UserId>(change.user());
  if (std::optional<wire::Customer> stored = rows_.find_row(user)) {
    row = std::move(*stored);
    return {row.is_deleted() && !change.deletes_terminal() ? Kind::deleted : Kind::applied, user};
  }
  // `recover` has lost the row of an issued identifier. A deletion ends its service.
  const wire::IdentifierRange* const range = find_range(change.user());
  if (!change.deletes_terminal() || !range || change.user() >= range->next_user())
    return {Kind::absent, user};
  row.set_user(change.user());
  row.mutable_position();
  row.set_phase(wire::Customer::RELEASED);
  row.set_generation(get_min_generation());
  row.set_release_generation(row.generation());
  return {Kind::applied, user};
}

Outcome CustomerTable::apply_change(const wire::ChangeOperation& operation, Time time) {
  const wire::TerminalChange& change = operation.change();
  wire::Customer row;
  const Outcome outcome = find_target(operation, row);
  if (change.has_enrolment() && outcome.kind == Kind::applied) {
    if (!change.has_creation() && !row.has_enrolment()) return {Kind::absent, outcome.user};
    *row.mutable_enrolment() = change.enrolment();
    if (row.is_deleted()) commit_row(row);
  }
  if (outcome.kind != Kind::applied || row.is_deleted()) return outcome;
  const std::string previous_name = row.name();
  if (change.has_name() && change.name() != row.name()) {
    const std::vector<UserId> owners = rows_.find_users(change.name());
    if (!owners.empty()) return {Kind::name_taken, owners.front()};
    if (released_names_.contains(change.name())) return {Kind::blocked};
    row.set_name(change.name());
  }
  if (change.has_creation()) ranges_.at(operation.range_first_user()).set_next_user(row.user() + 1);
  if (change.has_creation()) row.set_terminal_type_number(change.creation().terminal_type_number());
  if (change.has_fleet()) row.set_fleet(change.fleet());
  if (change.has_demand_bps()) row.set_demand_bps(change.demand_bps());
  if (change.has_uplink_demand_bps()) row.set_uplink_demand_bps(change.uplink_demand_bps());
  customer::RowEditor editor(row, get_min_generation());
  std::optional<customer::Move> move;
  if (change.has_position()) {
    move = {operation.crosses_edge(), operation.itinerary_entry_epoch()};
    editor.move_terminal(change.position(), to_id<TileId>(operation.tile()),
                         to_id<RegionId>(operation.tile_region()), get_epoch(time) + 1,
                         operation.crosses_edge());
    row.clear_itinerary();
    if (change.has_itinerary()) *row.mutable_itinerary() = change.itinerary();
  }
  if (change.deletes_terminal()) {
    row.clear_itinerary();
    if (row.has_booking_list()) row.mutable_booking_list()->clear_bookings();
  }
  if (change.releases_admission() || change.deletes_terminal()) editor.release_admission();
  row.set_is_deleted(change.deletes_terminal());
  if (change.has_requested_terms() && !row.is_deleted())
    editor.request_admission(change.requested_terms());
  commit_row(row, move);
  if (!previous_name.empty() && (row.is_deleted() || row.name() != previous_name))
    released_names_[previous_name] = row.revision();
  return outcome;
}

Outcome CustomerTable::apply_booking(const wire::BookingOperation& operation, Time time) {
  snapshot_format_version_ = extended_format_version;
  const wire::BookingChange& change = operation.change();
  const auto user = to_id<UserId>(change.user());
  std::optional<wire::Customer> row = rows_.find_row(user);
  if (!row) return {Kind::absent, user};
  if (row->is_deleted()) return {Kind::deleted, user};
  if (operation.is_refused()) return {Kind::refused, user};
  customer::apply_booking_change(change, get_epoch(time), *row->mutable_booking_list());
  commit_row(*row);
  return {Kind::applied, user};
}

void CustomerTable::index_bookings(const wire::Customer& row) {
  const auto user = to_id<UserId>(row.user());
  if (const std::optional<wire::Customer> previous = rows_.find_row(user)) {
    for (const wire::Booking& booking : previous->booking_list().bookings())
      booking_users_.erase(booking.id());
  }
  for (const wire::Booking& booking : row.booking_list().bookings())
    booking_users_[booking.id()] = user;
}

void CustomerTable::apply_decision(const wire::DecisionOperation& operation) {
  std::optional<wire::Customer> row = rows_.find_row(to_id<UserId>(operation.user()));
  if (!row || row->region() != operation.region() ||
      row->generation() != operation.decision().sequence()) {
    return;
  }
  customer::RowEditor(*row, get_min_generation()).apply_decision(operation.decision());
  commit_row(*row);
}

void CustomerTable::apply_restatement(const wire::RestateOperation& operation) {
  std::optional<wire::Customer> row = rows_.find_row(to_id<UserId>(operation.user()));
  if (!row || row->generation() != operation.generation()) return;
  row->set_tile_region(operation.tile_region());
  customer::RowEditor(*row, std::max(get_min_generation(), operation.used_sequence() + 1))
      .restate_request(operation.has_holder() ? std::optional(to_id<RegionId>(operation.holder()))
                                              : std::nullopt);
  commit_row(*row);
}

void CustomerTable::raise_assignment(const wire::HostAssignment& assignment) {
  Assignment& stored = assignments_[to_id<TerminalHostId>(assignment.host())];
  stored = std::max(stored, assignment.assignment());
}

void CustomerTable::register_range(const wire::IdentifierRange& range) {
  wire::IdentifierRange& stored = ranges_.try_emplace(range.first_user(), range).first->second;
  stored.set_next_user(std::max(stored.next_user(), range.next_user()));
}

void CustomerTable::commit_row(wire::Customer& row, const std::optional<customer::Move>& move) {
  const std::string_view previous_row = rows_.get_encoded_row(to_id<UserId>(row.user()));
  if (previous_row == row.SerializeAsString()) return;
  const std::uint64_t previous_revision = row.revision();
  cursor_.set_revision(cursor_.revision() + 1);
  row.set_revision(cursor_.revision());
  if (summary_epoch_ &&
      (customer::has_journey(row) || row.has_journey_summary() || row.entry_epoch() > 0)) {
    customer::update_journey_summary(rows_.find_row(to_id<UserId>(row.user())).value_or(row), row,
                                     *summary_epoch_, move);
  }
  if (recorder_) recorder_->record_change(rows_.find_row(to_id<UserId>(row.user())), row);
  if (!previous_row.empty()) history_.add_change(row.revision(), previous_revision, previous_row);
  store_row(row, previous_revision);
  observer_(row);
}

void CustomerTable::store_row(const wire::Customer& row, std::uint64_t previous_revision) {
  const auto user = to_id<UserId>(row.user());
  if (row.has_booking_list()) index_bookings(row);
  if (has_extended_fields(row)) snapshot_format_version_ = extended_format_version;
  rows_.store_row(row);
  Feed& feed = feeds_[network_->get_terminal_host(user)];
  feed.erase(previous_revision);
  feed.emplace_hint(feed.end(), row.revision(), user);
  if (customer::awaits_decision(row) || row.phase() == wire::Customer::REFUSED) {
    pending_users_.insert(user);
  } else {
    pending_users_.erase(user);
  }
}

std::size_t CustomerTable::estimate_snapshot_bytes() const {
  return rows_.get_byte_count() + min_outcome_bytes * outcomes_.size();
}

bool CustomerTable::continue_snapshot() {
  wire::RegistrySnapshot part;
  for (const auto& [host, feed] : feeds_) {
    std::uint64_t& revision = snapshot_revisions_[host];
    for (auto next = feed.upper_bound(revision);
         next != feed.end() && part.rows_size() < rows_per_snapshot_step; ++next) {
      part.add_rows()->assign(rows_.get_encoded_row(next->second));
      revision = next->first;
    }
  }
  const bool are_few_left = outcomes_.continue_encoding(*part.mutable_outcomes()) &&
                            part.rows_size() < rows_per_snapshot_step;
  // Growing the string step by step would copy all of it in one of them.
  if (partial_snapshot_.empty() && !are_few_left)
    partial_snapshot_.reserve(2 * estimate_snapshot_bytes());
  part.AppendToString(&partial_snapshot_);
  return are_few_left;
}

std::string CustomerTable::finish_snapshot() {
  while (!continue_snapshot()) {
  }
  wire::RegistrySnapshot remainder;
  remainder.set_format_version(snapshot_format_version_);
  for (const auto& [first_user, range] : ranges_) *remainder.add_ranges() = range;
  for (const auto& [term, revision] : last_revisions_) {
    wire::FeedCursor& end = *remainder.add_term_ends();
    end.set_term(term);
    end.set_revision(revision);
  }
  *remainder.add_term_ends() = cursor_;
  outcomes_.finish_encoding(*remainder.mutable_outcomes());
  for (const auto& [host, assignment] : assignments_) {
    wire::HostAssignment& entry = *remainder.add_assignments();
    entry.set_host(to_index(host));
    entry.set_assignment(assignment);
  }
  remainder.set_is_new_cluster(is_new_cluster_);
  for (const auto& [name, revision] : released_names_) {
    wire::ReleasedName& released = *remainder.add_released_names();
    released.set_name(name);
    released.set_revision(revision);
  }
  remainder.AppendToString(&partial_snapshot_);
  snapshot_revisions_.clear();
  return std::exchange(partial_snapshot_, {});
}

wire::RegistrySnapshot CustomerTable::load_snapshot(std::string_view bytes) {
  auto snapshot = decode_message<wire::RegistrySnapshot>(bytes);
  wire::Customer row;
  for (const std::string& encoded_row : snapshot.rows()) {
    if (!row.ParseFromString(encoded_row))
      throw std::runtime_error("the registry's snapshot has a row that cannot be decoded");
    const std::optional<wire::Customer> previous = rows_.find_row(to_id<UserId>(row.user()));
    store_row(row, previous ? previous->revision() : 0);
  }
  for (const wire::IdentifierRange& range : snapshot.ranges()) register_range(range);
  for (const wire::FeedCursor& end : snapshot.term_ends()) {
    last_revisions_[end.term()] = end.revision();
    cursor_ = end;
  }
  last_revisions_.erase(cursor_.term());
  outcomes_.decode_outcomes(snapshot.outcomes());
  for (const wire::HostAssignment& entry : snapshot.assignments()) raise_assignment(entry);
  is_new_cluster_ = snapshot.is_new_cluster();
  snapshot_format_version_ = std::max(snapshot_format_version_, snapshot.format_version());
  for (const wire::ReleasedName& released : snapshot.released_names())
    released_names_[released.name()] = released.revision();
  return snapshot;
}

}  // namespace skylease::registry
