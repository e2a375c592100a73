#pragma once

#include <optional>
#include <vector>

#include "access_node/identity.hpp"
#include "core/overload_monitor.hpp"
#include "protocol/epoch_clock.hpp"

namespace skylease::access_node {

/// Chooses the gateway for control traffic. Only a reply to one of this node's own time requests
/// shows that a gateway is reachable, because only that proves both directions. Silence is counted
/// in calls of `send_probes`, so a pause of this process does not look like a cut.
class GatewayPaths {
 public:
  GatewayPaths(const Identity& self, EpochClock& clock);

  /// Called once per epoch while the node is awake. `samples_clock` adds probes for the clock.
  void send_probes(bool samples_clock);
  /// Call while this node's maps are repeatedly late. Its peers then probably lack CPU time too, so
  /// replies are late rather than lost, and every reaction to a silence would add to the load.
  void note_cpu_shortage();
  /// A draining gateway ranks last, so it carries traffic only while no other replies.
  void set_draining(GatewayId gateway, bool is_draining);
  /// `gateway_time` is the cluster time at which the gateway replied.
  void handle_reply(GatewayId gateway, Duration round_trip, Time gateway_time);
  /// Call after `handle_reply` with the extension that the reply announces.
  void handle_timeout_extension(GatewayId gateway, Duration extension);
  /// Discards the counts of silent epochs, which say nothing about the time after a sleep.
  void suspend_probing();

  bool is_connected() const { return total_silence_.get_count() < get_disconnect_epochs(); }
  /// True from the last epoch before the node is disconnected, and for one epoch after a cut that
  /// ended unnoticed.
  bool is_reply_overdue() const {
    return announces_past_cut_ || total_silence_.get_count() + 1 >= get_disconnect_epochs();
  }
  /// True after one silent epoch, or two if long round trips or a lossy relay explain one.
  bool has_missed_probe() const;
  /// Returns a time before the cut that `is_reply_overdue` shows.
  Time get_last_contact() const {
    return announces_past_cut_ ? Time::min() : newest_answered_probe_;
  }
  /// True if further probes would prolong an overload of the gateways.
  bool is_overloaded() const { return self_.context.get_time() < overload_expiry_; }
  /// Returns how much longer than usual a round trip can take, because its gateway is overloaded.
  Duration get_timeout_extension() const {
    return gateway_overload_.get_announced_extension(self_.context.get_time());
  }
  GatewayId get_active_gateway() const { return active_; }
  /// True if the active gateway has replied since the node last slept.
  bool is_active_confirmed() const { return active_confirmed_; }
  /// True after one silent epoch since the node last slept. A cut can have begun at any earlier
  /// time, so long round trips do not excuse that epoch.
  bool awaits_first_reply() const { return !active_confirmed_ && total_silence_.get_count() > 0; }
  /// Returns the active gateway for even values of `attempt`, and the others in turn for odd ones.
  GatewayId get_gateway_for_attempt(std::size_t attempt) const;
  void add_metrics(Metrics& metrics) const;

 private:
  /// The number of whole epochs since the last reply.
  class SilenceCounter {
   public:
    /// The next `tolerated_epochs` without a reply do not count.
    void reset(Epoch tolerated_epochs = 0) { count_ = -1 - tolerated_epochs; }
    void count_epoch() { ++count_; }
    Epoch get_count() const { return count_; }

   private:
    Epoch count_ = -1;
  };

  bool has_cpu_shortage() const { return self_.context.get_time() < shortage_expiry_; }
  Epoch get_tolerated_epochs() const;
  Epoch get_disconnect_epochs() const;
  void detect_past_cut(Duration round_trip, Time gateway_time);
  bool is_late(Duration round_trip) const;
  void detect_overload(Duration round_trip);
  void update_ranking();
  bool is_visible(GatewayId gateway) const;
  void follow_visibility();
  std::size_t get_rank(GatewayId gateway) const;
  GatewayId find_backup_gateway() const;
  void activate_gateway(GatewayId gateway);
  void fail_over_if_due();

  Identity self_;
  EpochClock& clock_;
  std::vector<GatewayId> ranking_;
  std::vector<GatewayId> draining_gateways_;
  /// Those that a bent pipe sees, ascending. While it sees none it covers no user, and its control
  /// traffic can use any gateway.
  std::vector<GatewayId> visible_gateways_;
  std::optional<Epoch> visibility_epoch_;
  GatewayId active_;
  /// The best gateway that has replied since the active one last did.
  std::optional<GatewayId> candidate_;
  bool probing_ = false;
  bool active_confirmed_ = false;
  SilenceCounter active_silence_;
  SilenceCounter total_silence_;
  Time next_count_time_ = Time::min();  ///< An earlier round of probes adds no silent epoch.
  /// The times of the calls of `send_probes` after the newest one that got a reply.
  std::vector<Time> unanswered_rounds_;
  Time newest_answered_probe_ = Time::min();  ///< When it was sent.
  Time last_reply_time_{};
  Time liveness_time_{};                   ///< When a reply last reset `total_silence_`.
  Time redundancy_start_ = infinite_time;  ///< Since when every round has had redundant probes.
  Time last_gateway_time_ = infinite_time;
  bool has_unannounced_cut_ = false;
  bool announces_past_cut_ = false;
  std::optional<Duration> mean_round_trip_;
  /// Until then the relay counts as lossy, because a reply has ended a silence of whole epochs.
  Time loss_expiry_ = Time::min();
  Duration min_round_trip_ = Duration::max();
  Time lateness_start_ = infinite_time;  ///< Since when every reply has been late.
  Time overload_expiry_ = Time::min();
  OverloadMonitor gateway_overload_;
  Time shortage_expiry_ = Time::min();
  Time next_review_time_;
  std::size_t search_rank_ = 0;
  std::uint64_t switch_count_ = 0;
};

}  // namespace skylease::access_node
