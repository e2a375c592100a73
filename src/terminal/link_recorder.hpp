#pragma once

#include "core/node.hpp"
#include "terminal/grant_observer.hpp"
#include "terminal/node_table.hpp"

namespace skylease::terminal {

/// Writes the `links` and `grants` history. A held link's grant rows are open from its
/// `start_epoch`, and are written when they end.
class LinkRecorder {
 public:
  LinkRecorder(NodeContext& context, const NodeTable& nodes) : context_(context), nodes_(nodes) {}

  void set_observer(GrantObserver* observer) { observer_ = observer; }
  void report_map(AccessNodeId node, const wire::GrantMap& map) const {
    if (observer_) observer_->handle_map(node, map);
  }
  /// Tells only the observer of the rows that are open, as if they ended at their expiry.
  void report_open_grants(const Terminal& terminal) const;
  void record_link(const LinkRecord& record) const { context_.get_history().add_record(record); }
  void record_version(Link& link, Epoch start_epoch, Epoch end_epoch, bool adopted) const;
  void record_discarded_version(Link& link) const;
  /// Records the last renewal before `limit_epoch` of units that a released or refused terminal
  /// does not hold, so that the history shows a lease that outlives the admission.
  void record_discarded_renewal(const Terminal& terminal, Link& link, Epoch limit_epoch) const;
  void close_grant(Link& link, Epoch limit_epoch) const;
  /// Ends a grant row at each lapse that interrupted a right of the terminal.
  void record_lapses(Terminal& terminal) const;
  /// Records the rows that are open when recording stops.
  void record_open_links(Terminal& terminal, bool is_taken_over = false) const;

 private:
  void close_rows(Link& link, Epoch end_epoch) const;
  void apply_lapses(Link& link) const;

  NodeContext& context_;
  const NodeTable& nodes_;
  GrantObserver* observer_ = nullptr;
  bool writes_history_ = true;
};

}  // namespace skylease::terminal
