#include "terminal/map_receiver.hpp"

#include <algorithm>
#include <utility>

#include "core/timing.hpp"
#include "core/work.hpp"
#include "protocol/user_group.hpp"
#include "radio/link_budget.hpp"

namespace skylease::terminal {
namespace {

constexpr int arrival_smoothing_divisor = 8;
/// Most users of a node are idle, and their turns cost this much less than claims.
constexpr int turns_per_claim = 8;
/// Once reviews are this late, the recoveries after an interruption no longer wait for them.
constexpr Duration max_recovery_review_delay = 100ms;
static_assert(fits_deadline(max_drop_detection_time + max_recovery_review_delay +
                                recovery_sweep_duration + share_claim_timeout,
                            restore_deadline));

bool is_overdue(const NodeState& node) { return node.is_serving() && node.map_overdue; }

Term find_term(const wire::GrantMap& map, RegionId region) {
  const auto entry = std::ranges::find(map.terms(), to_index(region), &wire::RegionTerm::region);
  return entry == map.terms().end() ? 0 : entry->term();
}

wire::Message make_reply(std::uint64_t incarnation, Epoch first_epoch) {
  wire::Message message;
  message.mutable_map_segment()->set_incarnation(incarnation);
  message.mutable_map_segment()->set_session(first_epoch);
  return message;
}

}  // namespace

std::optional<MapReceiver::MapPart> MapReceiver::parse_part(const std::string& payload) const {
  wire::GrantMap map;
  if (!map.ParseFromString(payload) || map.epoch() <= initial_epoch ||
      map.epoch() > clock_.get_current_epoch() + max_map_lead_epochs) {
    return std::nullopt;
  }
  auto grants = decode_grants(map.grants());
  const auto is_local = [&](UserId user) { return terminals_.contains_user(user); };
  const auto is_of_host = [&](UserId user) { return terminals_.may_contain_user(user); };
  if (!grants || !std::ranges::all_of(*grants, is_of_host, &Grant::user) ||
      !std::ranges::all_of(map.removed_users(), is_of_host, to_id<UserId>)) {
    return std::nullopt;
  }
  // Regions go on serving a customer whose row a restored registry has lost.
  std::erase_if(*grants, [&](const Grant& grant) { return !is_local(grant.user); });
  PackedValues& removed_users = *map.mutable_removed_users();
  removed_users.erase(
      std::remove_if(removed_users.begin(), removed_users.end(),
                     [&](std::uint32_t user) { return !is_local(to_id<UserId>(user)); }),
      removed_users.end());
  std::vector<std::vector<UserId>> group_users;
  for (const wire::GroupGrant& row : map.group_grants()) {
    std::optional<std::vector<UserId>> users = decode_group(row.group());
    if (!users || !is_local(users->front()) || !is_local(users->back()) ||
        row.first_unit() + users->size() > units_per_beam ||
        row.region() != to_index(to_id<RegionId>(row.region()))) {
      return std::nullopt;
    }
    group_users.push_back(std::move(*users));
  }
  return MapPart{std::move(map), std::move(*grants), std::move(group_users)};
}

bool MapReceiver::handle_segment(AccessNodeId node, const wire::MapSegment& segment) {
  if (segment.segment().sequence() == 0) return true;
  // A delta cannot be skipped, so an invalid one must not enter the stream.
  std::optional<MapPart> part = parse_part(segment.segment().payload());
  if (!part || segment.session() > clock_.get_current_epoch() + max_map_lead_epochs) return false;

  const auto [entry, is_new] = sessions_.try_emplace(node);
  if (is_new) entry->second = &session_storage_.emplace_back();
  Session& session = *entry->second;
  if (is_new) session.false_alarms = TokenBucket(congestion_.get_limits().false_alarms_per_node);
  session.node = node;
  active_sessions_.try_emplace(node, &session);
  if (!select_session(session, segment)) {
    request_new_session(node, segment.incarnation(), segment.session());
    return true;
  }
  const bool is_duplicate = segment.segment().sequence() <= session.stream.get_delivered_sequence();
  session.received_epoch = std::max(session.received_epoch, part->map.epoch());
  // The node must learn of a late map at once, to send the next ones earlier.
  const bool reports_delay = segment.has_lead_ms() && part->map.complete() &&
                             clock_.get_time() > get_epoch_start(part->map.epoch()) &&
                             repeat_requests_.take_tokens(clock_.get_time(), 1);
  if (segment.has_lead_ms()) {
    const Time sent = get_epoch_start(part->map.epoch()) - segment.lead_ms() * 1ms;
    if (part->map.complete()) {
      congestion_.add_map_delay(nodes_.get_node(node), part->map.epoch(), sent,
                                segment.delay_ms() * 1ms);
    }
    session.max_delay = std::max(session.max_delay, clock_.get_time() - sent);
    nodes_.get_node(node).map_advance =
        std::clamp<Duration>(segment.lead_ms() * 1ms - max_map_lead, 0ms, max_map_advance);
  }
  for (const std::string& payload : session.stream.receive_segment(segment.segment())) {
    if (!part) part = parse_part(payload);  // Only the first payload is that of `segment`.
    apply_part(session, *std::exchange(part, std::nullopt));
  }
  schedule_acknowledgement(session, is_duplicate || reports_delay || segment.reply_requested() ||
                                        session.stream.owes_urgent_acknowledgement());
  update_next_deadline(session);
  return true;
}

/// Returns true if `segment` belongs to the open session, which it replaces if it is newer.
bool MapReceiver::select_session(Session& session, const wire::MapSegment& segment) {
  NodeState& node = nodes_.get_node(session.node);
  if (segment.incarnation() == session.incarnation && segment.session() == session.first_epoch) {
    return node.has_session;
  }
  // An earlier incarnation of this host can have acknowledged the start of a session.
  if (segment.session() <= std::max(session.last_epoch, restart_epoch_ + max_map_lead_epochs) ||
      segment.session() < clock_.get_current_epoch() - map_session_timeout_epochs) {
    return false;
  }
  close_session(session.node);
  node.has_session = true;
  if (!is_expired(segment.session())) node.end_reason = LinkEndReason::none;
  session = {.node = session.node,
             .incarnation = segment.incarnation(),
             .first_epoch = segment.session(),
             .last_epoch = segment.session(),
             .last_map_time = clock_.get_running_time()};
  return true;
}

Time MapReceiver::get_resynchronization_time() const {
  return get_end_of_maps(get_epoch_start(clock_.get_current_epoch() + max_map_lead_epochs));
}

/// A map that waited in this host's queue still shows that its node served.
bool MapReceiver::is_expired(Epoch epoch) const {
  return epoch < get_epoch(clock_.get_input_time()) - max_map_lag_epochs;
}

MapReceiver::OverdueNodes MapReceiver::count_overdue_nodes() const {
  OverdueNodes overdue;
  for (const auto& [node_id, session] : active_sessions_) {
    const NodeState& node = nodes_.get_node(node_id);
    overdue.host_link_count += node.users.size();
    if (node.users.empty() || !is_overdue(node)) continue;
    ++overdue.node_count;
    overdue.link_count += node.users.size();
  }
  return overdue;
}

/// Nodes that fall silent together, or often, will probably return. Replacing all of their links
/// would then have been wasted work.
bool MapReceiver::keeps_links(const NodeState& node) const {
  return congestion_.expects_lateness(node) ||
         count_overdue_nodes().node_count >= congestion_.get_limits().widespread_node_count;
}

/// Returns true if the node paused before `map`, and no shared lack of CPU time explains that.
/// Advanced maps can bridge a pause, which then shows only as a gap between their send times.
bool MapReceiver::detect_isolated_pause(Session& session, const wire::GrantMap& map) {
  NodeState& node = nodes_.get_node(session.node);
  const Time sent{map.sent_us()};
  const Time gap_start = std::exchange(session.last_send_time, sent);
  const bool has_paused =
      gap_start < sent - 2 * epoch_duration && map.withheld_map_count() == 0 && !node.users.empty();
  const bool follows_pause = gap_start < node.pause_end + suspicion_duration;
  const auto has_paused_recently = [&](const auto& entry) {
    return nodes_.get_node(entry.first).pause_end > gap_start - suspicion_duration;
  };
  if (has_paused) node.pause_end = sent;
  const bool is_isolated = has_paused && !congestion_.is_congested() &&
                           !congestion_.has_overloaded_nodes() &&
                           std::ranges::count_if(active_sessions_, has_paused_recently) <
                               congestion_.get_limits().widespread_node_count;
  const bool keeps_pausing = follows_pause && (has_paused ? is_isolated : node.keeps_pausing);
  if (std::exchange(node.keeps_pausing, keeps_pausing) != keeps_pausing)
    alerted_nodes_.push_back(session.node);
  return is_isolated;
}

void MapReceiver::handle_timeout(Session& session) {
  NodeState& node = nodes_.get_node(session.node);
  if (!node.is_serving()) {
    close_session(session.node);
  } else if (session.timeout_extended) {
    interrupt_service(session, LinkEndReason::map_timeout);
  } else {
    handle_silence(session);
  }
}

void MapReceiver::handle_silence(Session& session) {
  NodeState& node = nodes_.get_node(session.node);
  if (!node.is_serving() || session.timeout_extended) return;
  if (!keeps_links(node)) return interrupt_service(session, LinkEndReason::map_timeout);
  session.timeout_extended = true;
  session.previous_silence_time = node.silence_time;
  node.has_caused_recoveries = true;
  recoveries_.add_users(node, session.expected_lateness);
  links_.recover_removed_links(node);
}

void MapReceiver::handle_overdue_gateway(Session& session) {
  NodeState& node = nodes_.get_node(session.node);
  if (!congestion_.expects_lateness(node)) return start_recoveries(session);
  session.unserved_epochs = gateway_overdue_epochs;
  handle_silence(session);
}

/// Cancels the recoveries that have not begun, if the node's maps were only delayed. Short gaps of
/// a node that was late already have a budget, because the recoveries themselves can cause them.
void MapReceiver::end_silence(Session& session) {
  NodeState& node = nodes_.get_node(session.node);
  const Epoch unserved_epochs = std::exchange(session.unserved_epochs, 0);
  if (!std::exchange(session.timeout_extended, false)) return;
  node.return_time = clock_.get_time();
  if (unserved_epochs == 0 ||
      (session.expected_lateness && !node.keeps_pausing && unserved_epochs <= max_stall_epochs &&
       !stall_recoveries_.take_tokens(
           clock_.get_time(),
           std::ssize(node.users_with_units) + std::ssize(node.users) / turns_per_claim))) {
    node.silence_time = session.previous_silence_time;
  }
}

/// A node that is late already says nothing about the host's other nodes.
void MapReceiver::note_false_alarm(Session& session) {
  NodeState& node = nodes_.get_node(session.node);
  if (!congestion_.is_late(node) && !false_alarms_.take_tokens(clock_.get_time(), 1))
    congestion_.note_congestion();
  if (congestion_.is_late(node) || !session.false_alarms.take_tokens(clock_.get_time(), 1)) {
    node.lateness_end = clock_.get_time() + node_lateness_duration;
  }
}

void MapReceiver::interrupt_service(Session& session, LinkEndReason reason) {
  NodeState& node = nodes_.get_node(session.node);
  if (!node.is_serving()) return;
  node.end_reason = reason;
  links_.recover_removed_links(node);
  node.failure_time = clock_.get_time();
  for (const UserId user : node.users_with_units) reviews_.request_review(user, Priority::urgent);
  links_.review_active_users(node);
  start_recoveries(session);
}

// The node can have restarted and failed again since the last recoveries, without sending a map.
void MapReceiver::end_kept_links(Session& session) {
  NodeState& node = nodes_.get_node(session.node);
  session.link_end_time = infinite_time;
  const bool has_sent_maps =
      node.has_no_gateway && clock_.get_running_time() < session.last_map_time + map_timeout;
  if (!has_sent_maps) {
    node.interruption_time = clock_.get_time();
    recoveries_.add_link_holders(session.node);
  }
  drop_links(node);
}

void MapReceiver::drop_links(const NodeState& node) {
  const auto is_waiting = [&](const Link& link) {
    return !link.held && nodes_.get_node(link.node).is_serving();
  };
  terminals_.visit_terminals(node.users, [&](Terminal& terminal) {
    links_.drop_unusable_links(terminal);
    if (terminal.recovery_epoch) reviews_.request_review(terminal.user, Priority::urgent);
    if (std::ranges::any_of(terminal.links, is_waiting))
      reviews_.request_review(terminal.user, Priority::routine);
    reviews_.schedule_link_check(terminal, clock_.get_time());
  });
}

void MapReceiver::start_recoveries(Session& session) {
  NodeState& node = nodes_.get_node(session.node);
  node.interruption_time = clock_.get_time();
  node.has_caused_recoveries = true;
  if (recoveries_.starts_mass_recovery(node)) {
    if (!node.is_serving() && session.timeout_extended) return end_kept_links(session);
    if (!node.is_serving())
      session.link_end_time = clock_.get_time() + extended_map_timeout - map_timeout;
    return recoveries_.add_interrupted_users(node);
  }
  last_interruption_time_ = clock_.get_time();
  next_recovery_ = std::max(next_recovery_, clock_.get_time());
  for (const UserId user : node.users) {
    reviews_.schedule_review(user, next_recovery_);
    next_recovery_ += recovery_interval;
    if (next_recovery_ > clock_.get_time() + max_recovery_delay) next_recovery_ = clock_.get_time();
  }
}

void MapReceiver::recover_unreviewed_users() {
  const Time now = clock_.get_time();
  const Time start_time = std::max(unreviewed_sweep_time_, now - restore_deadline);
  if (last_interruption_time_ <= start_time || reviews_.get_delay(now) < max_recovery_review_delay)
    return;
  unreviewed_sweep_time_ = now;
  for (const auto& [node_id, session] : active_sessions_) {
    const NodeState& node = nodes_.get_node(node_id);
    if (node.interruption_time > start_time) recoveries_.add_unreviewed_users(node);
  }
}

void MapReceiver::close_session(AccessNodeId node_id) {
  NodeState& node = nodes_.get_node(node_id);
  if (node.is_serving()) {
    node.end_reason = LinkEndReason::map_timeout;
    if (!node.users.empty()) node.failure_time = clock_.get_time();
  }
  node.has_session = false;
  drop_links(node);
  node = {.failure_time = node.failure_time};
}

void MapReceiver::apply_part(Session& session, MapPart part) {
  const wire::GrantMap& map = part.map;
  const MapHeader header{session.node, map.epoch(), Time{map.sent_us()}};
  NodeState& node = nodes_.get_node(session.node);
  const bool is_regression = map.epoch() < session.last_epoch || map.epoch() <= node.renewed_epoch;
  const Time previous_contact_time = node.contact_time;
  if (!is_regression && map.epoch() > session.last_epoch)
    node.contact_time = header.sent - map.interruption_age_ms() * 1ms;
  if (!is_regression && map.no_gateway() && !congestion_.is_congested()) {
    interrupt_service(session, LinkEndReason::no_gateway);
  }
  // The stream loses no map, so a node that skips an epoch did not run.
  const Epoch skipped_epochs = map.epoch() - (session.last_epoch + 1 + map.withheld_map_count());
  const bool is_isolated_pause = !is_regression && detect_isolated_pause(session, map);
  if (!node.users.empty() && (skipped_epochs > 0 || is_isolated_pause)) {
    session.unserved_epochs += std::max<Epoch>(skipped_epochs, 1);
    node.contact_time = std::min(node.contact_time, previous_contact_time);
    if (session.timeout_extended) recoveries_.recover_grants_of_silence(session.node);
    handle_silence(session);
  }
  // An access node sends no maps while it has no links, so the timeout starts with the first link.
  if (node.users.empty()) session.last_map_time = clock_.get_running_time();
  charge_work(Work::applied_grant, part.grants.size());
  terminals_.prefetch_terminals(part.grants, &Grant::user);
  const Bandwidth bandwidth = network_.get_bandwidth(header.node);
  for (Grant& row : part.grants) {
    std::optional<Grant> grant = session.grants.add_row(std::move(row));
    if (!grant) continue;
    grant->bandwidth = bandwidth;
    const Term term = find_term(map, grant->region);
    if (is_regression) {
      links_.discard_grant(header, std::move(*grant), term);
    } else {
      links_.apply_grant(header, std::move(*grant), term);
    }
  }
  apply_group_grants(header, part, is_regression);
  if (is_regression) return;
  session.last_epoch = map.epoch();
  recorder_.report_map(session.node, map);
  for (const std::uint32_t user : map.removed_users()) {
    links_.remove_link(terminals_.get_terminal(to_id<UserId>(user)), header);
  }
  for (const wire::RegionTerm& entry : map.terms()) {
    // The access node can have learned of a new region before this host.
    if (entry.region() >= network_.regions.size()) continue;
    observe_term_(to_id<RegionId>(entry.region()), entry.term());
  }
  node.has_no_gateway = map.no_gateway();
  if (map.complete() && (map.no_gateway() || map.gateway_overdue()) && !congestion_.is_congested())
    links_.recover_removed_links(node);
  // A later part can end the units that a user had during the interruption.
  session.was_interrupted |= map.was_interrupted();
  if (map.complete() && std::exchange(session.was_interrupted, false) &&
      !congestion_.is_congested())
    links_.recover_waiting_users(session.node);
  if (map.no_gateway()) {
    ++session.unserved_epochs;
    handle_silence(session);
    if (!node.is_serving()) session.last_map_time = clock_.get_running_time();
  } else if (map.complete() && !is_expired(map.epoch())) {
    renew_links(session, header);
    resume_service(session, header);
    set_alerts(session.node, map.gateway_overdue(),
               map.probe_missed() && !congestion_.is_congested());
    // A congested host does not react to a missed probe, but gives up no floor for that node.
    if (map.probe_missed() && !node.probe_missed && !node.map_overdue)
      node.alert_time = clock_.get_time();
    if (map.gateway_overdue()) handle_overdue_gateway(session);
  } else if (map.complete()) {
    handle_expired_map(session);
  }
}

/// The map renews nothing, but it shows that its node runs, so the node keeps its links.
void MapReceiver::handle_expired_map(Session& session) {
  NodeState& node = nodes_.get_node(session.node);
  congestion_.count_map(/*is_punctual=*/false);
  if (!node.is_serving() || !session.timeout_extended) return;
  node.lateness_end = clock_.get_time() + node_lateness_duration;
  session.last_map_time = clock_.get_running_time();
  // The silence can contain a further pause.
  if (clock_.get_time() >= node.silence_time + extended_map_timeout)
    recoveries_.add_users(node, /*is_delayed=*/true);
}

void MapReceiver::apply_group_grants(const MapHeader& header, MapPart& part, bool is_regression) {
  const bool is_punctual = !is_regression && clock_.get_time() <= get_epoch_start(header.epoch);
  for (int index = 0; index < part.map.group_grants_size(); ++index) {
    const wire::GroupGrant& row = part.map.group_grants(index);
    const auto region = to_id<RegionId>(row.region());
    recoveries_.handle_group_grant(
        {{.start_epoch = header.epoch,
          .end_epoch = header.epoch + 1,
          .version = header.epoch,
          .term = find_term(part.map, region),
          .sent = header.sent,
          .received = clock_.get_time(),
          .rate_bps = get_unit_rate_bps(group_cqi, network_.get_bandwidth(header.node)),
          .units = {static_cast<std::uint16_t>(row.first_unit()), 1},
          .access_node = header.node,
          .region = region,
          .beam = static_cast<BeamIndex>(row.group().beam()),
          .origin = GrantOrigin::restore,
          .adopted = is_punctual},
         std::move(part.group_users[index]),
         is_punctual && !part.map.gateway_overdue()});
  }
}

void MapReceiver::add_lapse(NodeState& node, Epoch start_epoch) {
  if (std::exchange(node.last_lapse_epoch, start_epoch) == start_epoch) return;
  if (node.lapses.size() == congestion_.get_limits().max_lapse_count) {
    for (const UserId user : node.users_with_units)
      recorder_.record_lapses(terminals_.get_terminal(user));
    node.lapses.clear();
  }
  node.lapses.push_back({node.renewed_epoch, start_epoch});
}

void MapReceiver::renew_links(Session& session, const MapHeader& header) {
  NodeState& node = nodes_.get_node(session.node);
  const Epoch start_epoch = get_first_usable_epoch(header.epoch, clock_.get_time());
  if (start_epoch > header.epoch) {
    ++late_map_count_;
    congestion_.note_lateness();
  }
  congestion_.count_map(start_epoch <= std::max(node.renewed_epoch + 1, session.first_epoch));
  if (start_epoch > node.renewed_epoch + 1) add_lapse(node, start_epoch);
  node.renewed_epoch = header.epoch;
}

void MapReceiver::resume_service(Session& session, const MapHeader& header) {
  NodeState& node = nodes_.get_node(session.node);
  if (!node.is_serving()) node.waiting_users = node.users;
  const bool has_returned =
      session.first_epoch == header.epoch && node.failure_time != initial_time;
  if (node.has_caused_recoveries || has_returned) node.resumption_time = clock_.get_time();
  if (node.has_caused_recoveries && !node.keeps_pausing) recoveries_.resume_users(node);
  const bool was_silent = std::exchange(node.has_caused_recoveries, false) || node.map_overdue;
  if (was_silent) note_false_alarm(session);
  end_silence(session);
  session.expected_lateness = congestion_.expects_lateness(node);
  node.end_reason = LinkEndReason::none;
  session.link_end_time = infinite_time;
  terminals_.visit_terminals(std::exchange(node.waiting_users, {}), [&](Terminal& terminal) {
    links_.adopt_waiting_link(terminal, header.node);
  });

  // An outlier must not delay the detection of the next missing map.
  const Duration actual_offset = clock_.get_time() - get_epoch_start(header.epoch);
  // A map that was sent ahead of the usual time does not make the next one due earlier.
  const Duration offset = std::max(actual_offset, map_window_start - epoch_duration);
  const Duration average = session.arrival_offset.value_or(offset);
  session.arrival_offset =
      average + std::min(offset - average, 2 * map_arrival_tolerance) / arrival_smoothing_divisor;
  session.last_map_time = clock_.get_running_time() + offset - actual_offset;
}

void MapReceiver::set_alerts(AccessNodeId node_id, bool map_overdue, bool probe_missed) {
  NodeState& node = nodes_.get_node(node_id);
  if (node.map_overdue == map_overdue && node.probe_missed == probe_missed) return;
  if (!node.map_overdue && !node.probe_missed) node.alert_time = clock_.get_time();
  node.map_overdue = map_overdue;
  node.probe_missed = probe_missed;
  alerted_nodes_.push_back(node_id);
}

void MapReceiver::review_alerted_nodes() {
  const auto get_node = [&](AccessNodeId node) -> const NodeState& {
    return nodes_.get_node(node);
  };
  if (std::ranges::any_of(alerted_nodes_, is_overdue, get_node)) {
    const OverdueNodes overdue = count_overdue_nodes();
    if (overdue.node_count >= congestion_.get_limits().widespread_node_count &&
        4 * overdue.link_count >= overdue.host_link_count) {
      congestion_.note_congestion();
    }
  }
  for (const AccessNodeId node_id : std::exchange(alerted_nodes_, {})) {
    links_.review_active_users(get_node(node_id));
  }
}

/// Behind a backlog even an urgent acknowledgement waits, because later segments can be queued.
void MapReceiver::schedule_acknowledgement(Session& session, bool is_urgent) {
  session.is_acknowledgement_urgent |= is_urgent;
  if (is_urgent && !clock_.has_input_backlog()) return send_acknowledgement(session, false);
  const Duration offset = uplink_offset + to_index(session.node) * epoch_duration;
  const Time time =
      is_urgent
          ? clock_.get_time()
          : get_next_multiple(clock_.get_time() - offset, map_acknowledgement_interval) + offset;
  session.acknowledgement_time = std::min(session.acknowledgement_time, time);
  next_acknowledgement_ = std::min(next_acknowledgement_, time);
}

void MapReceiver::send_due_acknowledgements() {
  next_acknowledgement_ = infinite_time;
  for (const auto& [node_id, session] : active_sessions_) {
    if (!nodes_.get_node(node_id).has_session) continue;
    if (session->acknowledgement_time <= clock_.get_input_time())
      send_acknowledgement(*session, false);
    next_acknowledgement_ = std::min(next_acknowledgement_, session->acknowledgement_time);
  }
}

void MapReceiver::send_acknowledgement(Session& session, bool map_overdue) {
  session.acknowledgement_time = infinite_time;
  wire::Message message = make_reply(session.incarnation, session.first_epoch);
  *message.mutable_map_segment()->mutable_segment() = session.stream.make_acknowledgement();
  message.mutable_map_segment()->set_map_overdue(map_overdue);
  message.mutable_map_segment()->set_delay_ms(std::exchange(session.max_delay, 0ms) / 1ms);
  const bool is_urgent = std::exchange(session.is_acknowledgement_urgent, false) || map_overdue;
  sender_.send_message(session.node, message, /*is_deferrable=*/!is_urgent);
}

void MapReceiver::request_new_sessions() {
  for (const auto& [node, session] : active_sessions_) {
    if (nodes_.get_node(node).has_session)
      request_new_session(node, session->incarnation, session->first_epoch);
  }
}

void MapReceiver::request_new_session(AccessNodeId node, std::uint64_t incarnation,
                                      Epoch first_epoch) {
  wire::Message message = make_reply(incarnation, first_epoch);
  message.mutable_map_segment()->set_restart_session(true);
  sender_.send_message(node, message);
}

Time MapReceiver::get_expected_epoch_start(const Session& session) const {
  return get_epoch_start(
      std::max(nodes_.get_node(session.node).renewed_epoch + 1, session.last_epoch));
}

Time MapReceiver::get_overdue_deadline(const Session& session) const {
  if (!nodes_.get_node(session.node).is_announcing() || !session.arrival_offset) {
    return infinite_time;
  }
  return get_expected_epoch_start(session) +
         std::max(map_overdue_offset, *session.arrival_offset + min_overdue_delay);
}

Time MapReceiver::get_repeat_deadline(const Session& session) const {
  const NodeState& node = nodes_.get_node(session.node);
  if (!node.is_serving() || node.users.empty() || !session.arrival_offset ||
      session.timeout_extended) {
    return infinite_time;
  }
  return std::max(
      get_expected_epoch_start(session) + *session.arrival_offset + map_arrival_tolerance,
      session.last_repeat_request + map_repeat_interval);
}

Time MapReceiver::get_timeout_deadline(const Session& session) const {
  const NodeState& node = nodes_.get_node(session.node);
  if (node.users.empty()) return infinite_time;
  const Time start = session.last_map_time + clock_.get_stall_duration();
  if (!node.is_serving()) return start + map_session_timeout_epochs * epoch_duration;
  if (session.timeout_extended) return start + extended_map_timeout;
  // If the second map arrived, the node runs, and the third triggers another retransmission.
  const bool has_second_map = session.received_epoch > node.renewed_epoch + 1;
  return start + map_timeout + (has_second_map ? epoch_duration : 0ms);
}

void MapReceiver::update_next_deadline(const Session& session) {
  next_deadline_ =
      std::min({next_deadline_, get_overdue_deadline(session), get_repeat_deadline(session),
                get_timeout_deadline(session), session.link_end_time});
}

void MapReceiver::check_deadlines(Session& session) {
  NodeState& node = nodes_.get_node(session.node);
  if (get_timeout_deadline(session) <= clock_.get_time()) handle_timeout(session);
  if (!node.has_session) return;
  if (session.link_end_time <= clock_.get_time()) end_kept_links(session);
  if (get_overdue_deadline(session) <= clock_.get_time())
    set_alerts(session.node, true, node.probe_missed);
  if (get_repeat_deadline(session) <= clock_.get_time()) {
    session.last_repeat_request = clock_.get_time();
    if (repeat_requests_.take_tokens(clock_.get_time(), 1)) send_acknowledgement(session, true);
  }
  update_next_deadline(session);
}

Time MapReceiver::get_next_timer() const {
  if (!alerted_nodes_.empty()) return clock_.get_time();
  return std::min({next_acknowledgement_, std::max(next_deadline_, detection_start_),
                   recoveries_.get_next_timer()});
}

void MapReceiver::check_sessions() {
  next_deadline_ = infinite_time;
  for (auto entry = active_sessions_.begin(); entry != active_sessions_.end();) {
    Session& session = *entry->second;
    NodeState& node = nodes_.get_node(entry->first);
    if (node.has_session) check_deadlines(session);
    expire_removals(node, clock_.get_time());
    const bool is_idle = node.users.empty() && node.removals.empty() &&
                         (!node.has_session || session.acknowledgement_time == infinite_time);
    entry = is_idle ? active_sessions_.erase(entry) : std::next(entry);
  }
}

void MapReceiver::handle_timer() {
  if (clock_.get_time() >= std::max(next_deadline_, detection_start_)) check_sessions();
  if (clock_.get_input_time() >= next_acknowledgement_) send_due_acknowledgements();
  review_alerted_nodes();
  recover_unreviewed_users();
  recoveries_.start_recoveries();
}

}  // namespace skylease::terminal
