#include "terminal_host/ledger_reconciler.hpp"

#include "protocol/ledger_queries.hpp"
#include "terminal/persistence.hpp"

namespace skylease::terminal_host {
namespace {

using terminal::Phase;

constexpr Duration scan_interval = 100ms;
constexpr std::uint32_t users_per_scan = 1024;
/// An entry that was read this soon after a request can precede the request's commit.
constexpr Duration min_request_age = 3s;
/// Below the time after which the API takes a host for dead.
constexpr Duration copy_wait_timeout = 1s;
constexpr const char* uncommitted_message =
    "has applied the change, but no region has committed it; it can still take effect, or be lost "
    "with this machine";

}  // namespace

LedgerReconciler::LedgerReconciler(const Network& network, terminal::UserRange users,
                                   terminal::Radio& radio, terminal::TerminalGroup& terminals,
                                   ExternalTerminals& external_terminals, TerminalLister& lister,
                                   const std::vector<terminal::UserRange>& recovery_ranges,
                                   Time now)
    : network_(network),
      users_(users),
      radio_(radio),
      terminals_(terminals),
      external_terminals_(external_terminals),
      lister_(lister),
      recovery_(network, terminals, external_terminals, recovery_ranges),
      writer_(network, terminals, external_terminals, recovery_),
      next_scan_time_(now) {
  for (const terminal::Terminal& terminal : terminals.get_terminals())
    writer_.queue_release(terminal, now);
}

wire::LedgerExchange LedgerReconciler::exchange_queries(const wire::LedgerAnswers& answers,
                                                        Time now) {
  wire::LedgerExchange exchange;
  // Every copy has passed through the launcher, so no region has a higher revision than that.
  if (answers.has_last_settings_revision() && answers.last_settings_revision() <= stored_revision_)
    recovery_.verify_all_terminals();
  for (const wire::LedgerAnswer& answer : answers.answers()) handle_answer(answer, now, exchange);
  writer_.add_queries(now, exchange);
  const auto scans = recovery_.take_due_scans(now);
  for (const auto& [region, scan] : scans) add_scan(region, scan, exchange);
  const std::vector<UserId> rebuilt_users = recovery_.rebuild_terminals();
  for (const UserId user : rebuilt_users) lister_.mark_changed(user, /*may_have_left_fleet=*/true);
  if (!scans.empty() || !rebuilt_users.empty() || !copy_waiters_.empty())
    exchange.set_has_backlog(true);
  exchange.set_recovered_region_count(recovery_.count_recovered_regions());
  if (exchange.recovered_region_count() > 0) external_terminals_.free_deleted_terminals();
  if (recovery_.has_completed())
    exchange.set_settings_revision(external_terminals_.get_max_revision());
  if (now >= next_scan_time_) {
    next_scan_time_ = now + scan_interval;
    add_periodic_scan(exchange);
  }
  return exchange;
}

void LedgerReconciler::add_copy_waiter(const wire::TerminalCopyBatch& copies, AnswerHandler handler,
                                       Time now) {
  copy_waiters_.push_back({copies, std::move(handler), now + copy_wait_timeout});
}

void LedgerReconciler::answer_copy_waiters(Time now) {
  std::erase_if(copy_waiters_, [&](const CopyWaiter& waiter) {
    wire::HostAnswer answer;
    for (const wire::TerminalCopy& copy : waiter.batch.copies()) {
      if (!writer_.is_copy_pending(copy)) continue;
      if (now < waiter.deadline) return false;
      answer.set_has_pending_copies(true);
      if (!writer_.is_commit_expected(copy, now)) answer.set_storage_error(uncommitted_message);
    }
    waiter.handler(std::move(answer));
    return true;
  });
}

void LedgerReconciler::add_scan(RegionId region, wire::LedgerScan scan,
                                wire::LedgerExchange& exchange) const {
  for (const auto& [user, revision] :
       external_terminals_.list_revisions(scan.first_user(), scan.end_user())) {
    if (get_copy_region(network_, user) == region)
      scan.set_copy_digest(scan.copy_digest() + hash_copy(user, revision));
  }
  wire::LedgerQuery& query = *exchange.add_queries();
  query.set_region(to_index(region));
  *query.mutable_scan() = std::move(scan);
}

void LedgerReconciler::add_periodic_scan(wire::LedgerExchange& exchange) {
  const auto region = to_id<RegionId>(scan_count_++ % network_.regions.size());
  const std::uint32_t terminal_count = terminals_.get_user_count();
  if (terminal_count == 0 || network_.get_region(region).first_epoch == Region::inactive) return;
  std::uint32_t& index = scan_indexes_[region];
  if (index >= terminal_count) index = 0;
  wire::LedgerScan scan;
  scan.set_first_user(users_.first_user + index);
  scan.set_end_user(users_.first_user + std::min(index + users_per_scan, terminal_count));
  scan.set_includes_entries(true);
  add_scan(region, scan, exchange);
}

void LedgerReconciler::handle_answer(const wire::LedgerAnswer& answer, Time now,
                                     wire::LedgerExchange& exchange) {
  const auto entries = decode_rows<Answer>(answer.entries());
  if (!entries ||
      std::min({answer.lat_deg_size(), answer.lon_deg_size(), answer.tiles_size()}) <
          std::ssize(*entries) ||
      answer.region() >= network_.regions.size()) {
    return;
  }
  writer_.handle_answer(answer, now);
  if (answer.includes_copies()) queue_missing_copies(answer);
  if (recovery_.handle_answer(answer, *entries, now)) return;
  if (std::uint32_t& index = scan_indexes_[to_id<RegionId>(answer.region())];
      answer.has_scan() && answer.scan().first_user() == users_.first_user + index) {
    index = answer.next_user() - users_.first_user;
  }
  wire::LedgerQuery repairs;
  repairs.set_region(answer.region());
  for (const Answer& entry : *entries) {
    if (users_.get_index(entry.user) >= terminals_.get_user_count()) continue;
    writer_.handle_entry(to_id<RegionId>(answer.region()), entry);
    // Until then, the terminal can be older than the entry.
    if (answer.has_scan() && recovery_.count_recovered_regions() > 0)
      reconcile_entry(entry, now, repairs);
  }
  if (!repairs.releases().empty() || !repairs.departures().empty())
    *exchange.add_queries() = std::move(repairs);
}

void LedgerReconciler::queue_missing_copies(const wire::LedgerAnswer& answer) {
  for (const auto& [user, revision] :
       external_terminals_.list_revisions(answer.scan().first_user(), answer.next_user())) {
    const auto copy = std::ranges::find(answer.copies(), user, &wire::TerminalCopy::user);
    if (to_index(get_copy_region(network_, user)) == answer.region() &&
        (copy == answer.copies().end() || copy->revision() < revision)) {
      writer_.queue_copy(to_id<UserId>(user));
    }
  }
}

void LedgerReconciler::reconcile_entry(const Answer& entry, Time now, wire::LedgerQuery& repairs) {
  const UserId user = entry.user;
  const auto region = to_id<RegionId>(repairs.region());
  const TombstoneTable& tombstones = external_terminals_.get_tombstones();
  const terminal::AdmissionState admission =
      tombstones.contains_user(user)
          ? terminal::decode_admission(tombstones.decode_rows(user).admissions(0), network_, users_)
          : terminals_.get_terminal(user).admission;
  if (entry.kind != AnswerKind::admitted || now < admission.last_transmission + min_request_age ||
      terminals_.get_change_tracker().is_request_blocked(user)) {
    return;
  }
  if (admission.phase == Phase::inactive) {
    if (external_terminals_.find_settings(user) == nullptr) return;
    external_terminals_.recover_entry(region, entry, {});
  } else if (!admission.is_bound) {
    // Only a release or refusal ends a binding, so the entry's admission has ended.
    const std::uint32_t sequence = admission.sequence - (admission.phase == Phase::requesting);
    if (entry.sequence >= sequence) return;
    wire::LedgerRelease& release = *repairs.add_releases();
    release.set_user(to_index(user));
    release.set_sequence(sequence);
  } else if (admission.phase != Phase::admitted || admission.next_transmission != infinite_time) {
    return;
  } else if (region == admission.region) {
    if (entry.sequence < admission.sequence) terminals_.restate_terms(user);
  } else {
    terminals_.request_review(user);  // Sets the epoch of `radio_`.
    const terminal::Observation observation = radio_.get_observation(user);
    if (network_.get_tile_region(observation.tile) != admission.region) return;
    const LatLon position = to_lat_lon(observation.position);
    append_row(*repairs.mutable_departures(),
               TerminalReport{.user = user,
                              .tile = observation.tile,
                              .lat_deg = static_cast<float>(position.lat_deg),
                              .lon_deg = static_cast<float>(position.lon_deg),
                              .satellite_loss_db = observation.satellite_loss_db,
                              .cell_loss_db = observation.cell_loss_db,
                              .moving = observation.moving});
  }
}

}  // namespace skylease::terminal_host
