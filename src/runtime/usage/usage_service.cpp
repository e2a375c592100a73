#include "runtime/usage/usage_service.hpp"

#include <fmt/format.h>

#include <condition_variable>
#include <random>
#include <thread>

#include "deployment/nodes.hpp"
#include "runtime/launcher/progress_printer.hpp"
#include "runtime/usage/usage_collector.hpp"

namespace skylease::runtime {
namespace {

constexpr Duration step_interval = 1s;
/// A stop gives up on the final records after this long without progress, as on a disk that hangs.
constexpr Duration stall_timeout =
    std::max(usage_call_timeout, UsageCollector::final_query_timeout) + step_interval;
/// The records are stale without a complete exchange for this long. It outlasts silent peers.
constexpr Duration max_exchange_age = 4 * usage_call_timeout;
constexpr Duration exit_timeout = 500ms;
constexpr std::size_t max_transaction_record_count = 4096;

/// Prints an error once, until another result follows.
class WarningPrinter {
 public:
  void report_error(const std::string& error) {
    if (!error.empty() && error != last_error_)
      print_line(fmt::format("warning: cannot store service records: {}", error));
    last_error_ = error;
  }

 private:
  std::string last_error_;
};

}  // namespace

struct UsageService::State {
  /// Each phase follows the one before.
  enum class Phase : std::uint8_t { running, collecting, storing, replicating, stopped };

  /// The collecting thread's destinations.
  struct Writer {
    StoreHandle store;
    UsageForwarder forwarder;
    std::uint64_t last_sequence = 0;
    WarningPrinter warnings;
  };

  /// Changes the members below `mutex`, which counts as progress.
  void update_state(const std::function<void()>& update = [] {}) {
    const std::lock_guard lock(mutex);
    update();
    ++progress_count;
    changed.notify_all();
  }

  Phase get_phase() {
    const std::lock_guard lock(mutex);
    return phase;
  }

  void advance_phase(Phase next_phase) {
    update_state([&] { phase = std::max(phase, next_phase); });
  }

  /// Stops the service after `stall_timeout` without progress.
  void wait_for_phase(Phase expected_phase) {
    std::unique_lock lock(mutex);
    while (phase < expected_phase) {
      if (!changed.wait_for(lock, stall_timeout,
                            [this, count = progress_count] { return progress_count != count; }))
        phase = Phase::stopped;
    }
  }

  /// Calls `step` regularly until `end_phase`.
  void run_steps(Phase end_phase, const std::function<void()>& step) {
    WarningPrinter warnings;
    std::unique_lock lock(mutex, std::defer_lock);
    do {
      if (lock) lock.unlock();
      const std::string error = find_error(step);
      if (get_phase() != Phase::stopped) warnings.report_error(error);
      lock.lock();
    } while (!changed.wait_for(lock, step_interval, [&] { return phase >= end_phase; }));
  }

  /// Returns an empty string if `step` succeeds.
  static std::string find_error(const std::function<void()>& step) try {
    step();
    return {};
  } catch (const UnavailableError&) {
    return {};  // The launcher has stopped.
  } catch (const std::exception& exception) {
    return exception.what();
  }

  /// Random peers spread a record to all of N machines in about log N steps.
  UsagePeers draw_peers() {
    UsagePeers peers;
    if (!list_peers) return peers;
    if (get_phase() >= Phase::storing) {
      const std::lock_guard lock(mutex);
      return final_peers;
    }
    control->run_task([&] { peers = list_peers(); });
    std::ranges::shuffle(peers.endpoints, std::minstd_rand(generate_seed()));
    return peers;
  }

  UsageCallMonitor make_monitor(Phase end_phase) {
    return {[this, end_phase] { return get_phase() >= end_phase; },
            [this, end_phase] {
              if (end_phase == Phase::stopped) update_state();
            }};
  }

  /// Throws DatabaseError if neither this machine nor another has stored `records`.
  void save_records(Writer& writer, usage::Records&& records) {
    // Of two versions of a record, the later must win, whichever way each has taken.
    for (wire::UsageRecord& record : records) record.set_sequence(++writer.last_sequence);
    try {
      writer.store.use_store(
          [&](usage::UsageStore& store) { store.add_records(writer.store.get_origin(), records); });
      writer.warnings.report_error({});
    } catch (const usage::DatabaseError& error) {
      if (!writer.forwarder.forward_records(records, draw_peers(), make_monitor(Phase::stopped)))
        throw;
      writer.warnings.report_error(fmt::format("{}; another machine stores them", error.what()));
    }
    update_state();
  }

  /// Keeps the records in memory, so that the hosts serve only briefly after their last ones.
  usage::Records collect_final_records(UsageCollector& collector) {
    usage::Records records;
    const std::vector<NodeAddress> silent_nodes =
        collector.collect_records(/*is_final=*/true, [&](usage::Records&& batch) {
          std::ranges::move(batch, std::back_inserter(records));
          update_state();
        });
    const UsagePeers peers = draw_peers();
    update_state([&] {
      for (const NodeAddress node : silent_nodes) {
        losses.push_back(
            fmt::format("{} did not answer, so its last service records can be lost",
                        get_node_name(control->get_snapshot()->deployment.network, node)));
      }
      final_peers = peers;
      unsaved_count = records.size();
    });
    return records;
  }

  void run_collector(const std::filesystem::path& path, std::optional<Time> stop_time,
                     std::optional<Time> restore_time) {
    UsageCollector collector(control, stop_time, restore_time);
    Writer writer{StoreHandle(path)};
    const auto save = std::bind_front(&State::save_records, this, std::ref(writer));
    run_steps(Phase::collecting, [&] { collector.collect_records(/*is_final=*/false, save); });
    const std::string error = find_error([&] {
      if (get_phase() == Phase::stopped) return;
      const usage::Records records = collect_final_records(collector);
      advance_phase(Phase::storing);
      for (std::span unsaved(records); !unsaved.empty() && get_phase() != Phase::stopped;) {
        const auto part = unsaved.first(std::min(unsaved.size(), max_transaction_record_count));
        save(usage::Records(part.begin(), part.end()));
        unsaved = unsaved.subspan(part.size());
        update_state([&] { unsaved_count = unsaved.size(); });
      }
    });
    update_state([&] { save_error = error; });
  }

  /// Changes the members below `mutex`, and publishes whether the records are stale.
  void update_staleness(const std::function<void()>& update) {
    const std::lock_guard lock(mutex);
    update();
    if (!has_registry_contact) exchange_time.reset();
    control->set_records_stale(
        has_peers && (!exchange_time || control->get_time() >= *exchange_time + max_exchange_age));
  }

  /// Exchanges records with one peer. A store that is behind tries all, since one can be behind
  /// too.
  void replicate_records(StoreHandle& store, Phase end_phase) try {
    const UsagePeers peers = draw_peers();
    const Time start = control->get_time();
    const bool needs_all_peers = end_phase != Phase::stopped && !has_caught_up;
    std::optional<bool> is_complete;
    for (const Endpoint peer : peers.endpoints) {
      if (get_phase() >= end_phase) return;
      const ExchangeResult result =
          exchange_usage(store, peer, peers.run_keys, make_monitor(end_phase));
      if (result == ExchangeResult::failed) continue;
      is_complete = is_complete.value_or(true) && result == ExchangeResult::complete;
      if (!needs_all_peers) break;
    }
    has_caught_up = is_complete.value_or(has_caught_up);
    update_staleness([&] {
      has_peers = !peers.endpoints.empty();
      if (is_complete) exchange_time = *is_complete ? std::optional(start) : std::nullopt;
    });
  } catch (const usage::DatabaseError&) {
    has_caught_up = false;
    update_staleness([&] { exchange_time.reset(); });
    throw;
  }

  void run_replicator(const std::filesystem::path& path) {
    StoreHandle store(path);
    run_steps(Phase::replicating, [&] {
      if (get_phase() != Phase::running) return;
      replicate_records(store, Phase::collecting);
      if (!store.has_file()) return;
      store.use_store([&](usage::UsageStore& opened) {
        opened.delete_expired_records(get_epoch(control->get_time() - usage::retention));
      });
    });
    // What this exchange omits is on the disk, and spreads after the next start.
    find_error([&] {
      if (store.has_file()) replicate_records(store, Phase::stopped);
    });
  }

  std::shared_ptr<ClusterControl> control;
  std::function<UsagePeers()> list_peers;
  std::vector<std::future<void>> thread_exits;
  bool has_caught_up = false;  ///< Only for the replicating thread.
  std::mutex mutex;
  std::condition_variable changed;
  Phase phase = Phase::running;
  std::uint64_t progress_count = 0;
  bool has_peers = false;
  bool has_registry_contact = true;
  std::optional<Time> exchange_time;  ///< The start of the last complete exchange.
  UsagePeers final_peers;
  std::optional<std::size_t> unsaved_count;  ///< Of the final records, once they are collected.
  std::string save_error;
  std::vector<std::string> losses;
};

UsageService::UsageService(std::shared_ptr<ClusterControl> control,
                           const std::filesystem::path& directory, std::optional<Time> stop_time,
                           std::optional<Time> restore_time, std::function<UsagePeers()> list_peers)
    : state_(std::make_shared<State>()) {
  state_->control = std::move(control);
  state_->list_peers = std::move(list_peers);
  state_->update_staleness([this] {
    state_->has_peers = state_->list_peers && !state_->list_peers().endpoints.empty();
  });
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
    state.run_collector(path, stop_time, restore_time);
    // Of two connections that close at once, neither checkpoints the store's log.
    state.advance_phase(State::Phase::replicating);
  });
  start_thread([=](State& state) {
    state.run_replicator(path);
    state.advance_phase(State::Phase::stopped);
  });
}

UsageService::~UsageService() {
  state_->advance_phase(State::Phase::stopped);
  const auto deadline = std::chrono::steady_clock::now() + exit_timeout;
  for (const std::future<void>& exit : state_->thread_exits) exit.wait_until(deadline);
}

void UsageService::set_registry_contact(bool has_contact) {
  state_->update_staleness([&] { state_->has_registry_contact = has_contact; });
}

void UsageService::collect_final_records() {
  state_->advance_phase(State::Phase::collecting);
  state_->wait_for_phase(State::Phase::storing);
}

std::vector<std::string> UsageService::store_final_records() {
  state_->wait_for_phase(State::Phase::stopped);
  const std::lock_guard lock(state_->mutex);
  std::vector<std::string> losses = state_->losses;
  if (state_->unsaved_count == 0U) return losses;
  losses.push_back(fmt::format(
      "the last {}service records are lost: {}",
      state_->unsaved_count ? fmt::format("{} ", *state_->unsaved_count) : "",
      state_->save_error.empty()
          ? fmt::format("the disk has not responded for {} s", to_seconds(stall_timeout))
          : state_->save_error));
  return losses;
}

}  // namespace skylease::runtime
