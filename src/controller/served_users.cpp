#include "controller/served_users.hpp"

#include "controller/answers.hpp"
#include "controller/log_entry.hpp"

namespace skylease::controller {
namespace {

using scheduler::UserPhase;

constexpr std::size_t prefetch_distance = 8;
/// Two regions both grant a departing user its rate limit. Such a user therefore keeps its old
/// leases only until the redirect has arrived and the new region's first plan is in force.
constexpr Epoch rate_limited_departure_epochs =
    (max_round_trip + max_plan_latency) / epoch_duration + 1;

}  // namespace

void ServedUsers::load_entry(const LedgerEntry& entry) {
  // A departure starts again only for a user that is planned. Others are redirected when they
  // report.
  const bool departs = entry.state == LedgerState::transferred && planner_.find_user(entry.user);
  const bool needs_service = entry.is_served() || departs;
  // An entry of an earlier term can commit after its user has been planned or has reported.
  const scheduler::UserState* user = planner_.find_user(entry.user);
  const bool keeps_state =
      user && needs_service && (!user->links.empty() || user->report_version > 0);
  if (early_users_.erase(entry.user) > 0 && keeps_state) unregistered_users_.push_back(entry.user);
  if (keeps_state) changes_.apply_terms(entry);
  if (keeps_state && user->report_version == 0) relocate_user(entry);
  if (keeps_state) locations_.handle_change(entry.make_report(), *user);
  if (!keeps_state) stop_serving(entry.user);
  if (needs_service && !keeps_state) start_serving({entry, std::nullopt, entry.make_report()});
  if (entry.is_served()) recovery_.add_inherited_user(entry);
  if (departs) departures_.push_back({epoch_, entry.user, entry.transfer_count});
}

void ServedUsers::register_next_load() {
  if (unregistered_users_.size() > prefetch_distance)
    environment_.ledger.prefetch_entry(unregistered_users_[prefetch_distance]);
  const UserId id = unregistered_users_.front();
  unregistered_users_.pop_front();
  if (!planner_.find_user(id)) return;
  loads_.add_user(*environment_.ledger.find_entry(id));
  update_load(id);
}

void ServedUsers::update_load(UserId id) {
  const scheduler::UserState* user = planner_.find_user(id);
  if (user && loads_.update_user(make_location_report(*user)) && user->has_minimum())
    holds_.mark_user(id);
}

void ServedUsers::relocate_user(const LedgerEntry& entry) {
  planner_.relocate_user(entry.make_report());
  update_load(entry.user);
}

void ServedUsers::send_redirect(const LedgerEntry& entry, std::uint32_t sequence,
                                AccessNodeId node) {
  Answer redirect = make_answer(entry);
  redirect.sequence = sequence;
  downlinks_.add_answer(node, redirect);
  transfers_.queue_redirect_notice(entry);
}

bool ServedUsers::awaits_first_lease(UserId user) const {
  const LedgerEntry* entry = environment_.ledger.find_entry(user);
  return entry && entry->is_served() && !acknowledgements_.can_acknowledge(user);
}

void ServedUsers::send_committed_answer(const LedgerEntry& entry, AccessNodeId node,
                                        bool is_acknowledged) {
  // A served user that the planner lacks has sent a release.
  if (entry.is_served() && !is_acknowledged && planner_.find_user(entry.user) &&
      !acknowledgements_.can_acknowledge(entry.user)) {
    return acknowledgements_.add_user(entry.user, node);
  }
  downlinks_.add_answer(node, make_answer(entry));
}

void ServedUsers::handle_planned_users(std::span<const UserId> users) {
  // Each stage follows the index that the previous one has loaded.
  for (std::size_t index = 0; index < users.size(); ++index) {
    if (index + 2 * prefetch_distance < users.size()) {
      const UserId user = users[index + 2 * prefetch_distance];
      environment_.ledger.prefetch_index(user);
      acknowledgements_.prefetch_index(user);
      planner_.prefetch_index(user);
    }
    if (index + prefetch_distance < users.size()) {
      const UserId user = users[index + prefetch_distance];
      environment_.ledger.prefetch_entry(user);
      acknowledgements_.prefetch_waiter(user);
      if (const scheduler::UserState* state = planner_.find_user(user)) prefetch_object(*state);
    }
    acknowledgements_.handle_planned_users(users.subspan(index, 1));
  }
}

const LedgerEntry* ServedUsers::find_unapplied_entry(UserId user) {
  if (!unapplied_entries_) {
    unapplied_entries_.emplace();
    for (const std::string_view bytes : environment_.replica.list_unapplied_entries()) {
      for (const LedgerEntry& entry : parse_log_entry(bytes).decode_ledger_entries())
        unapplied_entries_->store_entry(entry);
    }
  }
  return unapplied_entries_->find_entry(user);
}

void ServedUsers::serve_unapplied_admission(UserId user) {
  const LedgerEntry* entry = find_unapplied_entry(user);
  if (!entry || !entry->is_served()) return;
  early_users_.insert(user);
  planner_.add_user(entry->make_report(), 0, AccessNodeId{}, entry->terms, UserPhase::admitted);
}

void ServedUsers::apply_report(const TerminalReport& report, std::uint64_t version,
                               AccessNodeId node) {
  const scheduler::UserState& user = *planner_.find_user(report.user);
  if (version <= user.report_version) return;
  const TerminalReport previous = make_location_report(user);
  planner_.apply_report(report, version, node);
  if (report.tile == previous.tile && report.satellite_loss_db == previous.satellite_loss_db &&
      !report.moving && !previous.moving && report.lat_deg == previous.lat_deg &&
      report.lon_deg == previous.lon_deg) {
    return;
  }
  if (loads_.update_user(report) && user.has_minimum()) holds_.mark_user(user.id);
  locations_.handle_change(previous, user);
}

void ServedUsers::handle_report(const TerminalReport& report, std::uint64_t version,
                                AccessNodeId node) {
  const scheduler::UserState* user = planner_.find_user(report.user);
  if (!user && !environment_.replica.has_applied_earlier_terms()) {
    serve_unapplied_admission(report.user);
    user = planner_.find_user(report.user);
  }
  if (user) {
    apply_report(report, version, node);
    if (report.needs_token) send_token(user->id);
  }
  if (!user || report.moving || !departures_.empty()) {
    const LedgerEntry* entry = transfers_.find_current_entry(report.user);
    if (entry && entry->state == LedgerState::transferred)
      send_redirect(*entry, entry->sequence, node);
    // Only an admitted terminal reports, so the ledger has lost its entry or the report is old.
    const bool is_unknown =
        !entry || entry->state == LedgerState::refused || entry->state == LedgerState::released;
    if (is_unknown && environment_.replica.is_ready() && !proposals_.contains(report.user))
      downlinks_.add_answer(
          node, {.user = report.user,
                 .sequence = entry && entry->state == LedgerState::released ? entry->sequence : 0,
                 .kind = AnswerKind::unknown});
  }
}

void ServedUsers::send_token(UserId id) {
  const scheduler::UserState* user = planner_.find_user(id);
  // The wait for a hold can last as long as an outage of the registry.
  const Proposal* pending = proposals_.find_proposal(id);
  const bool is_changing = pending && pending->kind != Proposal::Kind::location_update &&
                           pending->stage > Proposal::Stage::evaluating;
  if (!user || user->report_version == 0 || is_changing || acknowledgements_.contains(id) ||
      !environment_.replica.has_applied_earlier_terms()) {
    return;
  }
  const LedgerEntry* entry = environment_.ledger.find_entry(id);
  if (!entry || !entry->is_served()) return;
  downlinks_.add_answer(user->uplink_node, make_answer(*entry));
}

void ServedUsers::push_answer(const scheduler::UserState& user, const LedgerEntry& entry) {
  downlinks_.add_answer(user.uplink_node, make_answer(entry));
  for (const scheduler::PlannedLink& link : user.links) {
    if (link.node != user.uplink_node) downlinks_.add_answer(link.node, make_answer(entry));
  }
}

void ServedUsers::handle_commit(const LedgerEntry& entry, const Proposal& proposal) {
  if (proposal.is_change()) changes_.apply_terms(entry);
  if (proposal.kind == Proposal::Kind::location_update) return;
  if (proposal.redirected_sequence > 0)
    return send_redirect(entry, proposal.redirected_sequence, *proposal.uplink_node);
  if (proposal.stage == Proposal::Stage::outdated) {
    planner_.remove_user(entry.user);
    return downlinks_.add_answer(*proposal.uplink_node, make_answer(entry));
  }
  const scheduler::UserState* user = planner_.find_user(entry.user);
  if (entry.state == LedgerState::admitted && user && user->phase == UserPhase::reserved) {
    planner_.admit_user(entry.user);
    return acknowledgements_.add_user(entry.user, *proposal.uplink_node);
  }
  if (entry.state == LedgerState::admitted) {
    // A user that returns within `departure_epochs` can have other terms.
    if (user && user->terms != entry.terms) changes_.apply_terms(entry);
    if (!user) {
      start_serving(proposal);
      locations_.handle_change(entry.make_report(), *planner_.find_user(entry.user));
    } else if (proposal.kind == Proposal::Kind::arrival) {
      relocate_user(entry);
    }
  } else if (entry.state == LedgerState::released ||
             (entry.state == LedgerState::transferred && !user)) {
    if (entry.state == LedgerState::released) loads_.release_user(entry.user);
    stop_serving(entry.user);
  } else if (entry.state == LedgerState::transferred) {
    acknowledgements_.remove_user(entry.user);
    push_answer(*user, entry);
    departures_.push_back({epoch_, entry.user, entry.transfer_count});
  }
  if (!proposal.uplink_node) return;
  // A terminal with links needs the token of its changed terms to claim them.
  const bool is_acknowledged =
      user && !user->links.empty() && !acknowledgements_.contains(entry.user);
  send_committed_answer(entry, *proposal.uplink_node, is_acknowledged);
}

bool ServedUsers::try_end_departure(const Departure& departure) {
  const LedgerEntry& entry = *environment_.ledger.find_entry(departure.user);
  if (entry.state != LedgerState::transferred || entry.transfer_count != departure.transfer_count) {
    return true;
  }
  const Epoch epoch_count =
      entry.terms.max_rate_bps > 0 ? rate_limited_departure_epochs : departure_epochs;
  if (epoch_ < departure.start_epoch + epoch_count) return false;
  stop_serving(departure.user);
  return true;
}

void ServedUsers::start_serving(const Proposal& proposal) {
  // A departure that a release has overtaken leaves its load until it ends.
  if (proposal.kind == Proposal::Kind::arrival) loads_.remove_user(proposal.entry.user);
  // The load of a user that made a request was added when the request was evaluated.
  if (!proposal.uplink_node) unregistered_users_.push_back(proposal.entry.user);
  planner_.add_user(proposal.report, proposal.report_version,
                    proposal.uplink_node.value_or(AccessNodeId{}), proposal.entry.terms,
                    UserPhase::admitted);
}

void ServedUsers::stop_serving(UserId user) {
  planner_.remove_user(user);
  loads_.remove_user(user);
  acknowledgements_.remove_user(user);
}

Answer ServedUsers::make_answer(const LedgerEntry& entry) {
  return make_leader_answer(entry, environment_.options.token_key, epoch_, random_);
}

void ServedUsers::begin_epoch(Epoch epoch) {
  epoch_ = epoch;
  if (environment_.replica.is_ready()) unapplied_entries_.reset();
  locations_.propose_locations();
  acknowledgements_.begin_epoch(epoch);
  std::erase_if(departures_,
                [&](const Departure& departure) { return try_end_departure(departure); });
}

void ServedUsers::end_departure(UserId user) {
  if (!loads_.contains(user) && !planner_.find_user(user)) return;
  std::erase_if(departures_, [&](const Departure& departure) { return departure.user == user; });
  stop_serving(user);
}

}  // namespace skylease::controller
