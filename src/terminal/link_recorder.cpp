#include "terminal/link_recorder.hpp"

#include <algorithm>
#include <limits>

#include "radio/link_budget.hpp"

namespace skylease::terminal {

void LinkRecorder::record_version(Link& link, Epoch start_epoch, Epoch end_epoch,
                                  bool adopted) const {
  GrantRecord record{.start_epoch = start_epoch,
                     .end_epoch = end_epoch,
                     .version = link.version,
                     .term = link.term,
                     .sent = link.sent,
                     .received = link.received,
                     .user = link.grant.user,
                     .access_node = link.node,
                     .region = link.grant.region,
                     .beam = link.grant.beam,
                     .origin = link.grant.origin,
                     .adopted = adopted};
  RecordSink& history = context_.get_history();
  if (!link.has_units()) history.add_record(record);
  for (const UnitRange& range : link.grant.ranges) {
    record.units = range;
    record.rate_bps = range.unit_count * get_unit_rate_bps(link.grant.cqi, link.grant.bandwidth);
    history.add_record(record);
  }
  link.version_recorded = true;
}

void LinkRecorder::record_discarded_version(Link& link) const {
  record_version(link, link.version, link.version + link.grant.renewal_epochs, false);
}

void LinkRecorder::record_discarded_renewal(const Terminal& terminal, Link& link,
                                            Epoch limit_epoch) const {
  const bool is_entitled = terminal.is_active() && terminal.admission.phase != Phase::refused;
  if (link.held || !link.has_units() || is_entitled) return;
  const Epoch epoch = std::min(nodes_.get_node(link.node).renewed_epoch, limit_epoch - 1);
  if (epoch > link.version) record_version(link, epoch, epoch + 1, false);
}

void LinkRecorder::close_rows(Link& link, Epoch end_epoch) const {
  if (observer_ && link.start_epoch < end_epoch)
    observer_->handle_grant(link, link.start_epoch, end_epoch);
  if (!writes_history_) return;
  if (link.start_epoch < end_epoch) {
    record_version(link, link.start_epoch, end_epoch, true);
  } else if (!link.version_recorded) {
    record_discarded_version(link);
  }
}

void LinkRecorder::apply_lapses(Link& link) const {
  const NodeState& node = nodes_.get_node(link.node);
  if (node.last_lapse_epoch <= link.start_epoch) return;
  const std::vector<Lapse>& lapses = node.lapses;
  for (auto lapse = std::ranges::upper_bound(lapses, link.start_epoch, {}, &Lapse::start_epoch);
       lapse != lapses.end(); ++lapse) {
    const Epoch expiry_epoch =
        std::max(link.version, lapse->renewed_epoch) + link.grant.renewal_epochs;
    if (expiry_epoch >= lapse->start_epoch) continue;
    close_rows(link, expiry_epoch);
    link.start_epoch = lapse->start_epoch;
  }
}

/// Ends the open grant rows of a held link at `limit_epoch`, or at their expiry if it is earlier.
void LinkRecorder::close_grant(Link& link, Epoch limit_epoch) const {
  if (!link.has_units()) return;
  apply_lapses(link);
  close_rows(link, std::min(limit_epoch, nodes_.get_expiry_epoch(link)));
}

void LinkRecorder::record_lapses(Terminal& terminal) const {
  for (Link& link : terminal.links) {
    if (link.held && link.has_units()) apply_lapses(link);
  }
}

void LinkRecorder::report_open_grants(const Terminal& terminal) const {
  LinkRecorder reporter = *this;
  reporter.writes_history_ = false;
  for (Link link : terminal.links) {
    if (link.held) reporter.close_grant(link, std::numeric_limits<Epoch>::max());
  }
}

void LinkRecorder::record_open_links(Terminal& terminal, bool is_taken_over) const {
  const LinkRecorder unobserved(context_, nodes_);
  // Recording marks a version as recorded, so it works on a copy.
  for (Link link : terminal.links) {
    record_discarded_renewal(terminal, link, std::numeric_limits<Epoch>::max());
    if (!link.held) continue;
    unobserved.close_grant(link, std::numeric_limits<Epoch>::max());
    LinkRecord record{.start = link.start, .user = terminal.user, .access_node = link.node};
    if (is_taken_over) {
      record.end = std::max(link.start, context_.get_time());
      if (link.has_units())
        record.end = std::max(record.end, get_epoch_start(nodes_.get_expiry_epoch(link)));
      record.end_reason = LinkEndReason::takeover;
    }
    context_.get_history().add_record(record);
  }
}

}  // namespace skylease::terminal
