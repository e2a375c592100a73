#include "access_node/announcer.hpp"

#include <algorithm>
#include <iterator>
#include <utility>

#include "core/timing.hpp"

namespace skylease::access_node {
namespace {

/// A host acknowledges every 5 maps, and at once after the retransmission timeout of 950 ms.
constexpr std::size_t max_unacknowledged_maps = 15;
/// The tags and the length of one element of `GrantMap.terms`, beyond its own size.
constexpr std::size_t term_overhead_bytes = 2;
/// A grant row with one range.
constexpr std::size_t usual_grant_value_count = 10;
/// Bounds the time for which a node that has missed a takeover serves the previous instance.
constexpr Epoch standby_query_interval_epochs = 10;

}  // namespace

void Announcer::HostSession::open(Epoch first_epoch, Mode first_mode) {
  close();
  session = first_epoch;
  mode = first_mode;
}

void Announcer::HostSession::close() {
  stream = ReliableStream(radio_stream_timeouts);
  mode = Mode::silent;
  epochs_since_reply = 0;
  map_end_sequences.clear();
  withheld_changes.clear();
  withheld_map_count = 0;
  sent_sequence = 0;
}

std::size_t Announcer::HostSession::count_unacknowledged_maps() {
  if (map_end_sequences.empty()) return 0;
  const std::uint64_t acknowledged = map_end_sequences.back() - stream.get_backlog();
  std::erase_if(map_end_sequences,
                [&](std::uint64_t sequence) { return sequence <= acknowledged; });
  return map_end_sequences.size();
}

void Announcer::announce_epoch(Epoch epoch, Duration lead, Mode mode,
                               std::span<const GrantChange> changes,
                               std::span<const GroupGrant> groups) {
  if (mode <= Mode::no_gateway) groups = {};
  count_links(changes);
  std::vector<GrantChange> all_links;
  for (auto& [host, session] : hosts_) {
    const bool has_links = !session.link_counts.empty();
    if ((++session.epochs_since_reply > host_reply_timeout_epochs && !has_links) ||
        mode == Mode::silent) {
      session.close();
    }
    if (session.mode != Mode::silent) {
      session.mode = mode;
      continue_session(session, epoch, select_changes(changes, host),
                       std::ranges::equal_range(groups, host, {}, &GroupGrant::host));
    } else if (has_links && mode != Mode::silent && epoch >= session.quarantine_end) {
      session.open(epoch, mode);
      ++session_count_;
      if (all_links.empty()) all_links = placement_.list_links();
      enqueue_map(session, epoch, select_changes(all_links, host), {});
    }
    if (has_links && (epoch - session.session) % standby_query_interval_epochs == 0)
      router_.query_standbys(host);
    const bool host_has_links = has_links || !session.withheld_changes.empty();
    session.epochs_without_links = host_has_links ? 0 : session.epochs_without_links + 1;
    const bool is_conclusive = mode == Mode::serving || mode == Mode::no_gateway;
    if (session.epochs_without_links > linger_epochs && is_conclusive) session.mode = Mode::silent;
    send_segments(host, session, lead);
  }
  std::erase_if(hosts_, [](const auto& entry) {
    return entry.second.link_counts.empty() && entry.second.mode == Mode::silent &&
           entry.second.stream.get_backlog() == 0;
  });
}

void Announcer::count_links(std::span<const GrantChange> changes) {
  for (const auto& [user, old_region, new_region] : changes) {
    if (old_region == new_region) continue;
    auto& link_counts = hosts_[self_.network.get_terminal_host(user)].link_counts;
    if (new_region) ++link_counts[*new_region];
    if (old_region && --link_counts[*old_region] == 0) link_counts.erase(*old_region);
  }
}

std::span<const GrantChange> Announcer::select_changes(std::span<const GrantChange> changes,
                                                       TerminalHostId host) const {
  const auto get_host = [&](const GrantChange& change) {
    return self_.network.get_terminal_host(change.user);
  };
  return {std::ranges::lower_bound(changes, host, {}, get_host),
          std::ranges::upper_bound(changes, host, {}, get_host)};
}

void Announcer::continue_session(HostSession& session, Epoch epoch,
                                 std::span<const GrantChange> changes,
                                 std::span<const GroupGrant> groups) {
  std::vector<GrantChange> merged;
  if (!session.withheld_changes.empty()) {
    // Of two changes of one user, `set_union` keeps the one in its first range.
    std::ranges::set_union(changes, std::exchange(session.withheld_changes, {}),
                           std::back_inserter(merged), {}, &GrantChange::user, &GrantChange::user);
    changes = merged;
    groups = {};
  }
  if (session.count_unacknowledged_maps() < max_unacknowledged_maps) {
    return enqueue_map(session, epoch, changes, groups);
  }
  session.withheld_changes.assign(changes.begin(), changes.end());
  ++withheld_map_count_;
  if (session.mode >= Mode::probe_missed) ++session.withheld_map_count;
  if (epoch % host_probe_interval_epochs == 0) session.stream.repeat_last_segment();
}

void Announcer::enqueue_map(HostSession& session, Epoch epoch, std::span<const GrantChange> changes,
                            std::span<const GroupGrant> groups) {
  const bool no_gateway = session.mode == Mode::no_gateway;
  wire::GrantMap part;
  part.mutable_grants()->Reserve(
      static_cast<int>(std::min(changes.size() * usual_grant_value_count, row_budget_bytes)));
  std::size_t byte_count = 0;
  const auto enqueue_part = [&] {
    part.set_epoch(epoch);
    part.set_sent_us(self_.context.get_record_time().count());
    part.set_withheld_map_count(std::exchange(session.withheld_map_count, 0));
    part.set_no_gateway(no_gateway);
    part.set_probe_missed(session.mode == Mode::probe_missed);
    part.set_gateway_overdue(session.mode == Mode::gateway_overdue);
    std::optional<Time> start = std::exchange(session.interruption_start, {});
    part.set_was_interrupted(start.has_value());
    if (!start && session.mode < Mode::probe_missed) start = last_contact_;
    if (start) {
      const Time now = self_.context.get_time();
      part.set_interruption_age_ms((now - std::max(*start, now - cut_detection_time)) / 1ms);
    }
    const std::uint64_t sequence = session.stream.enqueue_payload(part.SerializeAsString());
    part.Clear();
    byte_count = 0;
    return sequence;
  };
  const auto add_term = [&](RegionId region) {
    if (std::ranges::count(part.terms(), to_index(region), &wire::RegionTerm::region) > 0) return;
    wire::RegionTerm& term = *part.add_terms();
    term.set_region(to_index(region));
    term.set_term(get_term_(region));
    byte_count += term.ByteSizeLong() + term_overhead_bytes;
  };

  if (no_gateway) ++no_gateway_map_count_;
  visit_prefetched(placement_, changes, &GrantChange::user, [&](const GrantChange& change) {
    if (byte_count >= row_budget_bytes) enqueue_part();
    if (!change.new_region) {
      byte_count += append_row(*part.mutable_removed_users(), change.user);
      return;
    }
    const Grant grant = placement_.get_grant(change.user);
    byte_count += append_grant(*part.mutable_grants(), grant);
    for (std::size_t first = max_ranges_per_row; first < grant.ranges.size();
         first += max_ranges_per_row) {
      if (byte_count >= row_budget_bytes) enqueue_part();
      byte_count += append_grant(*part.mutable_grants(), grant, first);
    }
    add_term(grant.region);
    ++grant_count_;
    range_count_ += grant.ranges.size();
  });
  for (const GroupGrant& group : groups) {
    const std::size_t row_bytes = group.row.ByteSizeLong() + max_field_overhead_bytes;
    if (byte_count + row_bytes > row_budget_bytes) enqueue_part();
    byte_count += row_bytes;
    *part.add_group_grants() = group.row;
    add_term(to_id<RegionId>(group.row.region()));
  }
  for (const auto& [region, link_count] : session.link_counts) {
    if (byte_count >= row_budget_bytes) enqueue_part();
    add_term(region);
  }
  part.set_complete(true);
  session.expiry_epoch = std::max(session.expiry_epoch, epoch + max_renewal_epochs_);
  session.map_end_sequences.push_back(enqueue_part());
}

void Announcer::send_segments(TerminalHostId host, HostSession& session,
                              std::optional<Duration> lead) {
  const Time now = self_.context.get_time();
  while (std::optional<wire::StreamSegment> segment = session.stream.poll_segment(now)) {
    wire::Message message;
    wire::MapSegment& body = *message.mutable_map_segment();
    body.set_incarnation(self_.incarnation);
    body.set_session(session.session);
    // A retransmission can be too late for grants of one epoch.
    const bool is_doubled = lead && now < session.loss_expiry && placement_.has_contended_beam();
    if (segment->sequence() > session.sent_sequence) {
      session.sent_sequence = segment->sequence();
      body.set_reply_requested(lead && placement_.has_waiters() &&
                               !session.map_end_sequences.empty() &&
                               segment->sequence() == session.map_end_sequences.back());
      if (lead) {
        body.set_lead_ms(static_cast<std::int32_t>(*lead / 1ms));
        body.set_delay_ms(static_cast<std::uint32_t>(timer_delay_ / 1ms));
      }
    }
    *body.mutable_segment() = std::move(*segment);
    for (int count = is_doubled ? 2 : 1; count > 0; --count) router_.send_message(host, message);
  }
}

void Announcer::send_beacons(bool continues) {
  for (const auto& [host, session] : hosts_) {
    if (session.mode == Mode::silent) continue;
    wire::Message message;
    message.mutable_beacon()->set_last(!continues || session.link_counts.empty());
    router_.send_message(host, message);
  }
}

void Announcer::switch_instance(TerminalHostId host) {
  const auto entry = hosts_.find(host);
  if (entry == hosts_.end()) return;
  entry->second.close();
  entry->second.quarantine_end = entry->second.expiry_epoch;
}

void Announcer::handle_segment(TerminalHostId host, const wire::MapSegment& segment) {
  const auto entry = hosts_.find(host);
  if (entry == hosts_.end() || segment.incarnation() != self_.incarnation) return;
  HostSession& session = entry->second;
  if (segment.session() != session.session) return;
  if (segment.restart_session()) {
    session.close();
    return;
  }
  session.epochs_since_reply = 0;
  session.stream.receive_segment(segment.segment());
  if (segment.map_overdue()) {
    session.loss_expiry = self_.context.get_time() + loss_memory;
    session.stream.expire_segments(self_.context.get_time() - min_repeat_age);
  }
  send_segments(host, session, std::nullopt);
}

void Announcer::add_metrics(Metrics& metrics) const {
  metrics["announced_grants_total"] = grant_count_;
  metrics["announced_ranges_total"] = range_count_;
  metrics["map_sessions_total"] = session_count_;
  metrics["withheld_maps_total"] = withheld_map_count_;
  metrics["no_gateway_maps_total"] = no_gateway_map_count_;
}

}  // namespace skylease::access_node
