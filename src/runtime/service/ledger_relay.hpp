#pragma once

#include <map>

#include "runtime/launcher/process_observer.hpp"

namespace skylease::runtime {

/// Carries the ledger queries of the local terminal hosts to the leaders, and the answers back,
/// without blocking. The hosts repeat what is lost. See docs/terminal.md.
class LedgerRelay {
 public:
  LedgerRelay(asio::io_context& io, const RunClock& clock, const Deployment& deployment,
              Supervisor& supervisor, ProcessObserver& observer)
      : clock_(clock),
        deployment_(deployment),
        supervisor_(supervisor),
        observer_(observer),
        timer_(io, clock, [this] { return poll_hosts(); }) {}

  void start_polling();
  /// Polls `host` at once if `query`, which it has just been sent, waits for copies.
  void observe_query(NodeAddress host, const wire::NodeQuery& query);
  /// True if the running process of `host` has read the ledgers of all regions.
  bool has_recovered_terminals(NodeAddress host) const;

 private:
  struct Host {
    wire::LedgerAnswers answers;  ///< For the next poll.
    Time next_poll_time = Time::min();
    Time last_poll_time = Time::min();
    Time copy_wait_time = Time::min();  ///< Of the last query that waits for copies.
    int query_count = 0;                ///< Of the last exchange.
    bool is_polled = false;             ///< The answer to a poll is outstanding.
    bool is_recovered = false;
    /// Of the last exchange. It outlives the host's process, whose successor compares it with its
    /// disk.
    std::optional<std::int64_t> settings_revision;
  };

  struct Leader {
    NodeAddress address;
    Time answer_time = Time::min();
  };

  Time poll_hosts();
  Time get_next_poll_time() const;
  /// Polls `host` no later than `interval` after its last poll.
  void advance_poll(Host& host, Duration interval);
  /// Advances the poll of a host for which a recent query waits for copies.
  void expedite_poll(Host& host);
  void handle_exchange(NodeAddress address, const wire::LedgerExchange& exchange);
  void forward_query(NodeAddress host, const wire::LedgerQuery& ledger_query);

  const RunClock& clock_;
  const Deployment& deployment_;
  Supervisor& supervisor_;
  ProcessObserver& observer_;
  std::map<NodeAddress, Host> hosts_;
  std::map<RegionId, Leader> leaders_;
  RepeatingTimer timer_;
};

}  // namespace skylease::runtime
