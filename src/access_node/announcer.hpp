#pragma once

#include <boost/container/flat_map.hpp>
#include <functional>
#include <limits>
#include <map>
#include <span>
#include <vector>

#include "access_node/group_scheduler.hpp"
#include "access_node/host_router.hpp"
#include "access_node/placement.hpp"
#include "protocol/reliable_stream.hpp"

namespace skylease::access_node {

/// Sends each terminal host its stream of grant maps. A host that is far behind gets no further
/// maps until it acknowledges, and then one map with the current state of each link that has
/// changed.
class Announcer {
 public:
  using TermGetter = std::function<Term(RegionId)>;

  enum class Mode : std::uint8_t { silent, no_gateway, gateway_overdue, probe_missed, serving };

  /// No grant is renewed for more than `max_renewal_epochs`.
  Announcer(const Identity& self, const HostRouter& router, const Placement& placement,
            Epoch max_renewal_epochs, TermGetter get_term)
      : self_(self),
        router_(router),
        placement_(placement),
        max_renewal_epochs_(max_renewal_epochs),
        get_term_(std::move(get_term)) {}

  /// Takes every result of `Placement::place_links`, in any `mode`. Unless `mode` is `silent`,
  /// `epoch` is greater than in all calls since the last one that was. It starts after `lead`.
  /// `groups` are omitted from a map that names further links than `changes`, or renews none.
  void announce_epoch(Epoch epoch, Duration lead, Mode mode, std::span<const GrantChange> changes,
                      std::span<const GroupGrant> groups = {});
  /// Sets the earliest possible start of the cut that maps without a gateway report.
  void set_last_contact(Time time) { last_contact_ = time; }
  /// Makes the next map of each session report a past interruption from no earlier than `start`.
  void note_interruption(Time start) {
    for (auto& [host, session] : hosts_) session.interruption_start = start;
  }
  /// The next maps begin `delay` after they were due. Hosts measure the overload by it.
  void set_timer_delay(Duration delay) { timer_delay_ = std::max(delay, Duration::zero()); }
  /// Sends a beacon to each host that has an open session. `continues` promises the next one to
  /// the hosts that have links.
  void send_beacons(bool continues);
  /// Call when `host` has a higher assignment. Its instance inherits all links, in a session that
  /// opens once the grants of the previous instance have expired.
  void switch_instance(TerminalHostId host);
  void handle_segment(TerminalHostId host, const wire::MapSegment& segment);

  /// Calls `visit(host, epoch_count)` for each host, with the epochs since it last replied.
  void visit_silences(const std::function<void(TerminalHostId, int)>& visit) const {
    for (const auto& [host, session] : hosts_) visit(host, session.epochs_since_reply);
  }

  bool is_idle() const { return hosts_.empty(); }
  void add_metrics(Metrics& metrics) const;

 private:
  struct HostSession {
    void open(Epoch first_epoch, Mode first_mode);
    void close();
    /// Returns the number of maps that the host has not acknowledged in full.
    std::size_t count_unacknowledged_maps();

    ReliableStream stream{radio_stream_timeouts};
    Epoch session = 0;
    /// The mode of the session's maps. `silent` means that the next map needs a new session.
    Mode mode = Mode::silent;
    Epoch expiry_epoch = std::numeric_limits<Epoch>::min();  ///< Of all announced grants.
    Epoch quarantine_end = expiry_epoch;                     ///< No session opens before it.
    int epochs_since_reply = 0;
    int epochs_without_links = 0;
    /// Until then, the radio counts as lossy because the host has missed a map.
    Time loss_expiry = Time::min();
    std::uint32_t withheld_map_count = 0;
    std::optional<Time> interruption_start;
    std::uint64_t sent_sequence = 0;  ///< The highest that has been transmitted.
    boost::container::flat_map<RegionId, int> link_counts;
    std::vector<std::uint64_t> map_end_sequences;  ///< Of recent maps, ascending.
    std::vector<GrantChange> withheld_changes;     ///< In ascending order of users.
  };

  void count_links(std::span<const GrantChange> changes);
  std::span<const GrantChange> select_changes(std::span<const GrantChange> changes,
                                              TerminalHostId host) const;
  void continue_session(HostSession& session, Epoch epoch, std::span<const GrantChange> changes,
                        std::span<const GroupGrant> groups);
  void enqueue_map(HostSession& session, Epoch epoch, std::span<const GrantChange> changes,
                   std::span<const GroupGrant> groups);
  /// Segments that are sent for the first time carry `lead`.
  void send_segments(TerminalHostId host, HostSession& session, std::optional<Duration> lead);

  Identity self_;
  const HostRouter& router_;
  const Placement& placement_;
  Epoch max_renewal_epochs_;
  TermGetter get_term_;
  std::map<TerminalHostId, HostSession> hosts_;
  Time last_contact_ = Time::min();
  Duration timer_delay_{};
  std::uint64_t grant_count_ = 0;
  std::uint64_t range_count_ = 0;
  std::uint64_t session_count_ = 0;
  std::uint64_t withheld_map_count_ = 0;
  std::uint64_t no_gateway_map_count_ = 0;
};

}  // namespace skylease::access_node
