#pragma once

#include <queue>

#include "controller/hold_client.hpp"
#include "controller/warm_planner.hpp"
#include "core/timing.hpp"

namespace skylease::benchmarks {

struct HoldRequest {
  Time time{};
  LedgerEntry entry;

  bool operator<(const HoldRequest& other) const { return time > other.time; }
};

struct HoldAnswers {
  std::vector<Duration> delays;
  std::size_t request_count = 0;
  std::size_t admitted_count = 0;
  std::uint64_t admitted_rate_bps = 0;
};

/// The part of a region's leader that talks to the registry: a real `HoldClient` and ledger. It
/// admits each user that gets a hold, and repeats refused requests as terminals do.
class HoldRequester final : public Node, private raft::Host {
 public:
  HoldRequester(const Network& network, NodeOptions options, NodeContext& context,
                std::vector<HoldRequest> requests, HoldAnswers& answers)
      : options_(std::move(options)),
        region_(network.controllers[options_.address.index].region),
        replica_({.first_start = true}, {}, *this, context.get_time()),
        views_(network, region_, options_.tunables.load_limits, &context),
        environment_{network, options_, context, region_, replica_, ledger_, views_},
        requests_(std::less<HoldRequest>(), std::move(requests)),
        answers_(answers) {}

  void handle_message(const Envelope& envelope, std::string_view payload) override {
    endpoint_.handle_message(envelope.source, payload);
  }

  void handle_timer() override {
    const Time now = environment_.get_time();
    next_timer_ = now + leader_tick_interval;
    replica_.handle_timer(now);
    endpoint_.handle_timer();
    for (; !requests_.empty() && requests_.top().time <= now; requests_.pop()) {
      ++answers_.request_count;
      pending_[requests_.top().entry.user] = requests_.top();
      holds_.request_hold(requests_.top().entry);
    }
    while (const std::optional<HoldVerdict> verdict = holds_.take_verdict())
      apply_verdict(*verdict, now);
    for (; !commits_.empty() && commits_.front().time <= now; commits_.pop_front()) {
      const LedgerEntry& entry = commits_.front().entry;
      ledger_.store_entry(entry);
      holds_.end_request(entry.user);
      holds_.handle_commit(entry);
    }
    if (replica_.is_ready()) holds_.handle_timer(get_epoch(now));
  }

  Time get_next_timer() const override { return next_timer_; }
  void handle_write_result(std::uint64_t write_id, bool succeeded) override {
    replica_.handle_write_result(write_id, succeeded, environment_.get_time());
  }

 private:
  /// The reservation of the floor, and the commit.
  static constexpr Duration admission_duration = 400ms;

  void apply_verdict(const HoldVerdict& verdict, Time now) {
    auto [time, entry] = pending_.at(verdict.user);
    pending_.erase(verdict.user);
    answers_.delays.push_back(now - time);
    entry.reason = verdict.reason;
    entry.set_admission_epoch(get_epoch(now));
    if (verdict.is_admitted) {
      ++answers_.admitted_count;
      answers_.admitted_rate_bps += entry.terms.min_rate_bps;
    } else {
      entry.state = LedgerState::refused;
      LedgerEntry repeat = entry;
      ++repeat.sequence;
      requests_.push({now + from_seconds(random_.draw_uniform(5, 20)), repeat});
    }
    commits_.push_back({now + admission_duration, entry});
  }

  // The group has one member, and no entries.
  void send_to_member(std::size_t, std::string_view) override {}
  void submit_write(DiskWrite write) override {
    environment_.context.submit_write(std::move(write));
  }
  void apply_entry(std::string_view) override {}
  std::string save_snapshot() override { return {}; }
  void load_snapshot(std::string_view) override {}

  NodeOptions options_;
  RegionId region_;
  controller::Ledger ledger_;
  raft::Replica replica_;
  scheduler::ViewCache views_;
  controller::Environment environment_;
  std::unique_ptr<scheduler::Planner> planner_ = controller::make_planner(environment_, 0);
  rpc::Endpoint endpoint_{
      environment_.context, options_.address,
      [this](const rpc::Ticket& ticket, const std::string&) { endpoint_.send_reply(ticket, {}); }};
  controller::HoldClient holds_{environment_, *planner_, endpoint_};
  std::priority_queue<HoldRequest> requests_;
  boost::unordered_flat_map<UserId, HoldRequest> pending_;
  std::deque<HoldRequest> commits_;
  HoldAnswers& answers_;
  Random random_{environment_.context.draw_random()};
  Time next_timer_ = environment_.get_time();
};

}  // namespace skylease::benchmarks
