#include "fault_search/realistic_faults.hpp"

#include <algorithm>
#include <utility>

#include "core/time.hpp"
#include "core/tunables.hpp"
#include "fault_search/scenario_writer.hpp"

namespace skylease::fault_search {
namespace {

constexpr double lease_duration_s = to_seconds(Tunables{}.lease_epochs * epoch_duration);
/// The gap between two faults of `FaultMode::single`: the longest promised time limit.
constexpr double recovery_duration_s = 5;

class FaultGenerator : ScenarioWriter {
 public:
  FaultGenerator(Random random, FaultMode mode, const FaultTargets& targets)
      : ScenarioWriter(random), is_single_(mode == FaultMode::single), targets_(targets) {}

  GeneratedFaults generate_faults(int max_fault_count) {
    const int fault_count = is_single_ ? draw_choice({1, 1, 2}) : draw_integer(2, 6);
    // Only these seeds pay for a run that outlasts a lease.
    const bool has_long_faults = random_.draw_bernoulli(0.3);
    start_s_ = random_.draw_uniform(1, 9);
    for (int index = 0; index < std::min(fault_count, max_fault_count); ++index) {
      const bool is_last = index == fault_count - 1;
      is_long_ = has_long_faults && (is_single_ ? is_last : random_.draw_bernoulli(0.5));
      may_be_permanent_ = !is_single_ || is_last;
      add_fault();
      start_s_ = is_single_ ? last_event_s_ + recovery_duration_s : start_s_;
      const double max_gap_s = draw_choice({0, 1, 1, 3});
      start_s_ += random_.draw_uniform(0, max_gap_s);
    }
    return {std::move(text_), last_event_s_};
  }

 private:
  void record_event(double time_s) { last_event_s_ = std::max(last_event_s_, time_s); }

  /// Population 0 fills the area, so half of the draws select it.
  std::string draw_population_selector(std::string_view kind) {
    const bool is_first = random_.draw_bernoulli(0.5);
    return fmt::format("{}:p{}", kind,
                       is_first ? 0 : random_.draw_index(targets_.population_count));
  }

  std::string draw_replica_selector() {
    if (random_.draw_bernoulli(0.2)) return fmt::format("registry:{}", draw_integer(0, 2));
    return draw_population_selector(draw_choice({"leader", "leader", "follower"}));
  }

  std::string draw_group_selector() {
    const int last_digit = draw_integer(0, 9);
    const std::string planes = fmt::format("satellite:main.*{}.*", last_digit);
    return draw_choice<std::string>(
        {planes, planes, "satellite:*", "controller:*", "gateway:*", "registry:*"});
  }

  std::string draw_selector() {
    if (!is_single_ && random_.draw_bernoulli(0.2)) return draw_group_selector();
    const std::string_view kind = draw_choice(
        {"busiest", "busiest", "busiest", "cell", "cell", "replica", "replica", "gateway", "zone"});
    const GatewayInput& gateway = targets_.gateways[random_.draw_index(targets_.gateways.size())];
    if (kind == "replica") return draw_replica_selector();
    if (kind == "gateway") return "gateway:" + gateway.name;
    if (kind == "zone") return "zone:" + gateway.zone;
    if (kind == "cell" && targets_.cell_count > 0) {
      return fmt::format("cell:c{}", random_.draw_index(targets_.cell_count));
    }
    return draw_population_selector("busiest");
  }

  void add_header(std::string_view action) {
    add_line("\n[[faults]]\nat_s = {:.3f}", start_s_);
    add_string("action", action);
    record_event(start_s_);
  }

  void add_finite_duration() {
    const double duration_s =
        is_long_ ? lease_duration_s + random_.draw_uniform(0.5, 4) : draw_log_uniform(0.05, 6);
    add_line("duration_s = {:.3f}", duration_s);
    end_s_ = start_s_ + duration_s;
    record_event(end_s_);
  }

  void add_optional_duration() {
    if (!may_be_permanent_ || random_.draw_bernoulli(is_long_ ? 0.5 : 0.8)) {
      add_finite_duration();
    } else if (is_long_) {
      record_event(start_s_ + lease_duration_s);
    }
  }

  void add_fault() {
    using Self = FaultGenerator;
    (this->*draw_choice({&Self::add_kill,
                         &Self::add_kill,
                         &Self::add_kill,
                         &Self::add_kill,
                         &Self::add_kill,
                         &Self::add_pause,
                         &Self::add_pause,
                         &Self::add_cut,
                         &Self::add_cut,
                         &Self::add_cut,
                         &Self::add_cut,
                         &Self::add_disk_loss,
                         &Self::add_disk_fault,
                         &Self::add_disk_fault,
                         &Self::add_hold,
                         &Self::add_replay,
                         &Self::add_clock_step,
                         &Self::add_rerequest,
                         &Self::add_terminal_host_crash,
                         &Self::add_terminal_host_crash}))();
  }

  void add_outage(std::string_view action) {
    add_header(action);
    add_string("target", draw_selector());
    add_optional_duration();
  }
  void add_kill() { add_outage("kill"); }
  void add_pause() { add_outage("pause"); }

  void add_cut() {
    add_outage("cut");
    add_string("direction", draw_choice({"both", "both", "in", "out"}));
    if (random_.draw_bernoulli(0.4)) {
      add_string("peer", draw_choice({"controller:*", "gateway:*", "leader:p0"}));
    }
  }

  /// At most one replica loses its disk, which is a minority of every group.
  void add_disk_loss() {
    add_header("kill");
    add_string("target", draw_replica_selector());
    add_finite_duration();
    if (std::exchange(has_disk_loss_, true)) return;
    const bool is_old = random_.draw_bernoulli(0.5);
    add_string("disk", is_old ? "old" : "empty");
    if (is_old) add_uniform("disk_at_s", 0, start_s_);
  }

  void add_disk_fault() {
    const bool is_slow = random_.draw_bernoulli(0.75);
    add_header(is_slow ? "slow_disk" : "full_disk");
    const bool selects_all = !is_single_ && random_.draw_bernoulli(0.5);
    add_string("target", selects_all ? "controller:*" : draw_replica_selector());
    end_s_ = start_s_;
    add_optional_duration();
    if (!is_slow) return;
    const double sync_ms = draw_log_uniform(10, 10'000);
    add_line("sync_ms = {:.0f}", sync_ms);
    // A sync that begins just before the fault ends still takes `sync_ms`.
    record_event(end_s_ + sync_ms / 1000);
  }

  void add_hold() {
    add_header("hold");
    add_string("target", draw_selector());
    add_finite_duration();
  }

  void add_replay() {
    add_header("replay");
    add_string("target", draw_selector());
    const double end_s = random_.draw_uniform(0.5, start_s_);
    add_line("window_s = [{:.3f}, {:.3f}]", std::max(0.0, end_s - 2), end_s);
  }

  /// A node reads its wall clock only when it starts, so the step comes with a restart.
  void add_clock_step() {
    const std::string name = fmt::format("clock-step-{}", clock_step_count_++);
    add_header("clock_step");
    add_string("name", name);
    add_string("target", draw_selector());
    const double sign = draw_choice({-1, 1});
    add_line("offset_ms = {:.0f}", sign * draw_log_uniform(40, 60'000));
    start_s_ += 0.01;
    add_header("kill");
    add_string("target", "fault:" + name);
    add_finite_duration();
  }

  void add_terminal_host_crash() {
    add_header("kill");
    const std::string host =
        fmt::format("terminal_host:{}", random_.draw_index(targets_.terminal_host_count));
    add_string("target", !is_single_ && random_.draw_bernoulli(0.3) ? "terminal_host:*" : host);
    add_optional_duration();
  }

  void add_rerequest() {
    add_header("rerequest");
    add_string("target", draw_population_selector("population"));
  }

  bool is_single_;
  const FaultTargets& targets_;
  double end_s_ = 0;  ///< Of the last fault with a duration.
  double last_event_s_ = 0;
  int clock_step_count_ = 0;
  bool has_disk_loss_ = false;
  /// These three describe the fault that is being written.
  double start_s_ = 0;
  bool is_long_ = false;
  bool may_be_permanent_ = false;
};

}  // namespace

GeneratedFaults generate_realistic_faults(Random random, FaultMode mode,
                                          const FaultTargets& targets, int max_fault_count) {
  if (mode == FaultMode::none) return {};
  return FaultGenerator(random, mode, targets).generate_faults(max_fault_count);
}

}  // namespace skylease::fault_search
