#pragma once

#include <functional>
#include <limits>
#include <vector>

#include "customer/calendar.hpp"
#include "customer/usage.pb.h"
#include "radio/uplink.hpp"
#include "terminal/radio.hpp"
#include "terminal/terminal.hpp"
#include "terminal_host/interruption_log.hpp"

namespace skylease::terminal_host {

/// The epochs in which a terminal had the right to one version of a link.
struct GrantSpan {
  GrantSpan(const terminal::Link& link, Epoch start_epoch, Epoch end_epoch);

  Epoch start_epoch = 0;
  Epoch end_epoch = 0;
  Epoch version = 0;
  std::uint64_t rate_bps = 0;
  AccessNodeId node{};
  BeamIndex beam = 0;
  Cqi cqi = 0;
  bool is_copy = false;
  std::vector<UnitRange> ranges;  ///< Only those of a terminal with uplink traffic.
};

/// A terminal after a review in `epoch`.
struct TerminalReview {
  const terminal::Terminal& terminal;
  DuplexRate demand;
  const Network& network;
  terminal::Radio& radio;
  Epoch epoch = 0;
  /// Only for a suspended terminal: an access node in its view runs, and reaches a gateway.
  bool has_working_node = false;
};

struct TerminalLabels {
  std::string fleet;
  std::string name;
  std::uint64_t revision = 0;  ///< Of the first row in which the host saw `fleet`.
};

/// What `UsageAccount::settle_epochs` reads and writes besides the account.
struct Settlement {
  const InterruptionLog& interruptions;
  customer::Calendar calendar;
  /// Gets each record that has changed. Its `assignment` is not set.
  std::function<void(const wire::UsageRecord&)> report_record;
  bool assumes_renewal = false;  ///< See `InterruptionLog::list_interruptions`.
};

/// Turns the grants, terms and channel of one terminal into service records. It collects changes,
/// and *settles* an epoch only later, once the maps have shown whether its access nodes worked.
class UsageAccount {
 public:
  /// Begins in `epoch`. If `is_resumed`, an earlier process has served `terminal` until then.
  UsageAccount(const terminal::Terminal& terminal, TerminalLabels labels, Epoch epoch,
               bool is_resumed);

  GrantSpan make_grant(const terminal::Link& link, Epoch start_epoch, Epoch end_epoch) const;
  void add_grant(GrantSpan grant) { grants_.push_back(std::move(grant)); }
  /// Call after each review. The terminal has one whenever its channel can have changed.
  void observe_terminal(const TerminalReview& review);
  /// Another fleet applies from `epoch`. The records of the previous one keep the previous name.
  void change_labels(TerminalLabels labels, Epoch epoch);
  /// Settles the epochs before `end_epoch`. `open_grants` are those that can still be renewed.
  void settle_epochs(Epoch end_epoch, const std::vector<GrantSpan>& open_grants,
                     const Settlement& settlement);

  Epoch get_settled_epoch() const { return settled_epoch_; }
  std::size_t count_pending_changes() const { return grants_.size() + changes_.size(); }
  /// Whether nothing is owed, and nothing remains to be settled.
  bool is_idle() const;

 private:
  enum Input : std::uint8_t {
    min_downlink_bps,
    min_uplink_bps,
    downlink_demand_bps,
    uplink_demand_bps,
    generation,
    is_suspended,
    has_working_node,
    is_uncovered,
    fleet_number
  };
  using Inputs = std::array<std::uint32_t, fleet_number + 1>;

  struct InputChange {
    Epoch epoch = 0;
    std::uint32_t value = 0;
    Input input{};
  };

  /// The channel did not support the modulation of one version of a link.
  struct ChannelFailure {
    Interruption interruption;
    Epoch version = 0;
    AccessNodeId node{};
  };

  /// The uplink to one beam, from `epoch` until the next sample.
  struct UplinkSample {
    Epoch epoch = 0;
    std::pair<AccessNodeId, BeamIndex> beam;
    UplinkChannel channel;
  };

  class Timeline;

  static bool has_minimum(const Inputs& inputs) {
    return inputs[min_downlink_bps] > 0 || inputs[min_uplink_bps] > 0;
  }
  void set_minimums(const terminal::Terminal& terminal, Epoch epoch);
  void observe_uplinks(const TerminalReview& review);
  void discard_uplink_samples(const std::vector<GrantSpan>& open_grants);

  void set_input(Input input, std::uint32_t value, Epoch epoch);
  void observe_channel(const terminal::Terminal& terminal, terminal::Radio& radio, Epoch epoch);
  /// Applies the changes up to `settled_epoch_`, and returns the epoch of the next one.
  Epoch apply_changes();
  std::optional<customer::OutageCause> update_outage(const Timeline& timeline, bool is_served);
  /// Makes `record_` the one that `settled_epoch_` belongs to, or nothing if no record needs it.
  void select_record(bool has_traffic, const Settlement& settlement);
  /// Adds a checkpoint to `record_` for `settled_epoch_`.
  void add_checkpoint();
  void add_outage(Epoch end_epoch, customer::OutageCause cause);
  void report_record(const Settlement& settlement);

  UserId user_;
  Epoch settled_epoch_;  ///< The first that is not settled.
  Time demand_time_{};   ///< The last observed `demand_change_time`.
  Inputs latest_inputs_{};
  Inputs settled_inputs_{};
  std::vector<InputChange> changes_;    ///< In order of their epochs.
  std::vector<TerminalLabels> labels_;  ///< Of the settled fleet, then of the pending ones.
  std::vector<GrantSpan> grants_;       ///< Those that have ended.
  std::vector<ChannelFailure> channel_failures_;
  std::vector<UplinkSample> uplink_samples_;  ///< In order of their epochs.
  /// What began the present outage, or would begin one. Absent while the minimum is served.
  std::optional<customer::OutageCause> outage_cause_;
  /// From then on, a suspension shows a lack of capacity, whatever began the outage.
  Epoch shortage_epoch_ = std::numeric_limits<Epoch>::max();
  bool had_minimum_ = false;  ///< In the last settled epoch.
  bool is_record_changed_ = false;
  std::optional<wire::UsageRecord> record_;
};

}  // namespace skylease::terminal_host
