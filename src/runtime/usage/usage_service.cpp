#include "runtime/usage/usage_service.hpp"

#include <fmt/format.h>

#include <condition_variable>
#include <random>
#include <thread>

#include "runtime/launcher/progress_printer.hpp"
#include "runtime/usage/usage_collector.hpp"

namespace skylease::runtime {
namespace {

constexpr Duration step_interval = 1s;
constexpr Duration final_timeout = 4s;
constexpr Duration exit_timeout = 500ms;

}  // namespace

struct UsageService::State {
  /// Each phase follows the one before.
  enum class Phase : std::uint8_t { running, collecting, replicating, stopped };

  Phase get_phase() {
    const std::lock_guard lock(mutex);
    return phase;
  }

  void advance_phase(Phase next_phase) {
    const std::lock_guard lock(mutex);
    phase = std::max(phase, next_phase);
    changed.notify_all();
  }

  bool wait_for_phase(Phase expected_phase, Duration timeout) {
    std::unique_lock lock(mutex);
    return changed.wait_for(lock, timeout, [&] { return phase >= expected_phase; });
  }

  /// Calls `step(is_final)` regularly, and a last time in `final_phase`, which that call ends.
  void run_steps(Phase final_phase, const std::function<void(bool)>& step) {
    std::string last_error;
    for (Phase current = get_phase(); current <= final_phase; current = get_phase()) {
      std::string error;
      try {
        step(current == final_phase);
      } catch (const UnavailableError&) {
        // The launcher has stopped.
      } catch (const std::exception& exception) {
        error = exception.what();
      }
      if (!error.empty() && error != last_error && get_phase() != Phase::stopped)
        print_line(fmt::format("warning: cannot store service records: {}", error));
      last_error = error;
      if (current == final_phase) advance_phase(to_id<Phase>(to_index(final_phase) + 1));
      wait_for_phase(final_phase, step_interval);
    }
  }

  /// Random peers spread a record to all of N machines in about log N steps.
  void replicate_records(StoreHandle& store, bool is_final) {
    if (!list_peers || (is_final && !store.has_file())) return;
    UsagePeers peers;
    control->run_task([&] { peers = list_peers(); });
    std::ranges::shuffle(peers.endpoints, std::minstd_rand(generate_seed()));
    const auto should_stop = [&] {
      return get_phase() >= (is_final ? Phase::stopped : Phase::collecting);
    };
    for (const Endpoint peer : peers.endpoints) {
      if (should_stop() || exchange_usage(store, peer, peers.run_keys, should_stop)) return;
    }
  }

  void delete_expired_records(StoreHandle& store) const {
    if (!store.has_file()) return;
    store.use_store([&](usage::UsageStore& opened) {
      opened.delete_expired_records(get_epoch(control->get_time() - usage::retention));
    });
  }

  std::shared_ptr<ClusterControl> control;
  std::function<UsagePeers()> list_peers;
  std::mutex mutex;
  std::condition_variable changed;
  Phase phase = Phase::running;
  std::vector<std::future<void>> thread_exits;
};

UsageService::UsageService(std::shared_ptr<ClusterControl> control,
                           const std::filesystem::path& directory, std::optional<Time> stop_time,
                           std::function<UsagePeers()> list_peers)
    : state_(std::make_shared<State>()) {
  state_->control = std::move(control);
  state_->list_peers = std::move(list_peers);
  const std::filesystem::path path = std::filesystem::absolute(usage::get_store_path(directory));
  const auto start_thread = [&](std::function<void(State&)> run) {
    std::promise<void> exit;
    state_->thread_exits.push_back(exit.get_future());
    std::thread([state = state_, run = std::move(run), exit = std::move(exit)]() mutable {
      run(*state);
      exit.set_value();
    }).detach();
  };
  start_thread([=](State& state) {
    UsageCollector collector(state.control, path, stop_time);
    state.run_steps(State::Phase::collecting,
                    [&](bool is_final) { collector.collect_records(is_final); });
  });
  start_thread([=](State& state) {
    StoreHandle store(path);
    state.run_steps(State::Phase::replicating, [&](bool is_final) {
      state.replicate_records(store, is_final);
      if (!is_final) state.delete_expired_records(store);
    });
  });
}

UsageService::~UsageService() {
  state_->advance_phase(State::Phase::stopped);
  const auto deadline = std::chrono::steady_clock::now() + exit_timeout;
  for (const std::future<void>& exit : state_->thread_exits) exit.wait_until(deadline);
}

void UsageService::store_final_records() {
  state_->advance_phase(State::Phase::collecting);
  state_->wait_for_phase(State::Phase::stopped, final_timeout);
  state_->advance_phase(State::Phase::stopped);
}

}  // namespace skylease::runtime
