#include "controller/forecast_worker.hpp"

#include <atomic>
#include <future>

#include "core/work.hpp"

namespace skylease::controller {
namespace {

/// An outdated count of the room suffices if it is this many times the other regions' shares.
constexpr double min_room_factor = 8;

}  // namespace

struct ForecastWorker::Batch {
  std::vector<TileLoad> foreign_loads;
  std::vector<ForecastCommand> commands;
  bool has_verdicts = false;
  bool is_periodic = false;
  bool publishes_loads = false;
  std::map<RegionId, NeighbourNews> news;
  std::vector<RegionMessage> messages;
  TaskId task_id;
  std::future<void> completion;
  std::size_t taken_count = 0;  ///< Of `commands`.
};

/// The leader's thread accesses only the atomic members.
struct ForecastWorker::SharedState {
  SharedState(const Environment& environment, Epoch first_epoch)
      : forecast(environment.network, environment.options.tunables, environment.region),
        shares(environment.network, environment.region),
        borders(environment.network, environment.region, environment.replica.get_term(), forecast,
                shares),
        epoch(first_epoch) {}

  /// Returns false if the command needs another call.
  bool try_run_command(ForecastCommand& command) {
    switch (command.kind) {
      case ForecastCommand::Kind::add:
        forecast.add_load(command.load);
        return true;
      case ForecastCommand::Kind::release:
        if (command.load.terms.min_rate_bps == 0) shares.add_release(command.load.tile);
        [[fallthrough]];
      case ForecastCommand::Kind::remove:
        forecast.remove_load(command.load);
        return true;
      case ForecastCommand::Kind::admit:
        break;
    }
    const AdmissionLoad& load = command.load;
    const double reserved_count = shares.count_reserved_users(load.tile, epoch);
    const double reserved_gateway_count = shares.count_reserved_gateway_users(epoch);
    const double spare_gateway_count = forecast.count_spare_gateway_users();
    const bool is_claimed = shares.get_gateway_claim().covers_admission(spare_gateway_count);
    const bool exceeds_gateway_share = !is_claimed && reserved_gateway_count > 0 &&
                                       reserved_gateway_count + 1 > spare_gateway_count;
    if (exceeds_gateway_share || (reserved_count > 0 && min_room_factor * reserved_count >=
                                                            forecast.count_spare_users(load))) {
      // The evaluation also brings the count up to date.
      const std::optional<AdmissionVerdict> verdict = forecast.try_evaluate_request(load, epoch);
      if (!verdict) return false;
      command.verdict = *verdict;
      if (!verdict->admitted) return true;
      if (exceeds_gateway_share || reserved_count >= forecast.count_spare_users(load)) {
        command.verdict = {.reason = AdmissionReason::commit_timeout};
        is_share_used = true;
        if (exceeds_gateway_share) shares.get_gateway_claim().add_deferral();
        return true;
      }
    }
    const std::optional<AdmissionVerdict> verdict = forecast.try_admit_request(load, epoch);
    if (!verdict) return false;
    command.verdict = *verdict;
    if (verdict->admitted) shares.add_admission(load.tile, borders.get_revision(), is_claimed);
    return true;
  }

  void run_batch(Batch& batch) {
    while (!is_cancelled && !forecast.is_window_complete()) forecast.advance_epoch(epoch);
    charge_work(Work::forecast_request, batch.commands.size());
    forecast.set_foreign_loads(batch.foreign_loads);
    for (const TileLoad& row : batch.foreign_loads) {
      if (to_index(row.tile) == gateway_claim_row_key)
        shares.get_gateway_claim().set_foreign_row(row);
    }
    for (ForecastCommand& command : batch.commands) {
      while (!is_cancelled && !try_run_command(command)) {
      }
    }
    if (is_cancelled || !batch.is_periodic) return;
    forecast.advance_epoch(epoch);
    if (!batch.publishes_loads) return;
    batch.messages =
        borders.make_messages(epoch, std::move(batch.news), std::exchange(is_share_used, false));
  }

  CapacityForecast forecast;
  BorderShares shares;
  BorderPublisher borders;
  bool is_share_used = false;  ///< A request has been deferred since the last publication.
  std::atomic<Epoch> epoch;
  std::atomic<bool> is_cancelled = false;
};

ForecastWorker::ForecastWorker(const Environment& environment, Epoch epoch)
    : environment_(environment),
      state_(std::make_shared<SharedState>(environment, epoch)),
      open_batch_(std::make_shared<Batch>()) {
  start_batch();
}

ForecastWorker::~ForecastWorker() { state_->is_cancelled = true; }

void ForecastWorker::push_command(const ForecastCommand& command) {
  open_batch_->commands.push_back(command);
  open_batch_->has_verdicts |= command.has_verdict();
  pending_verdict_count_ += command.has_verdict();
  if (open_batch_->commands.size() < environment_.get_limits().commands_per_forecast_batch) return;
  start_batch();
  open_batch_->commands.reserve(environment_.get_limits().commands_per_forecast_batch);
}

void ForecastWorker::set_foreign_loads(std::span<const TileLoad> loads) {
  std::ranges::copy(loads, std::back_inserter(open_batch_->foreign_loads));
}

void ForecastWorker::begin_epoch(Epoch epoch, bool publishes_loads) {
  state_->epoch = epoch;
  finish_batches();
  if (std::exchange(has_periodic_batch_, true)) return;
  open_batch_->is_periodic = true;
  open_batch_->publishes_loads = publishes_loads;
  if (publishes_loads) open_batch_->news = std::exchange(news_, {});
  start_batch();
}

void ForecastWorker::flush_commands() {
  if (open_batch_->has_verdicts) start_batch();
}

bool ForecastWorker::is_full() const {
  return started_batches_.size() >= environment_.get_limits().max_forecast_batch_count;
}

void ForecastWorker::start_batch() {
  const std::shared_ptr<Batch> batch = std::exchange(open_batch_, std::make_shared<Batch>());
  // The future owns the task's function, so that function must not own the batch.
  const auto task =
      std::make_shared<std::packaged_task<void(SharedState&, Batch&)>>(&SharedState::run_batch);
  batch->completion = task->get_future();
  started_batches_.push_back(batch);
  batch->task_id = environment_.context.start_task(
      TaskLane::forecast, [task, state = state_, batch] { (*task)(*state, *batch); });
}

bool ForecastWorker::finish_batches() {
  for (; !started_batches_.empty(); started_batches_.pop_front()) {
    Batch& batch = *started_batches_.front();
    if (batch.completion.valid()) {
      if (!environment_.context.is_task_complete(batch.task_id)) return false;
      batch.completion.get();
      for (const auto& [region, message] : batch.messages)
        environment_.send_to_region(region, message);
      has_periodic_batch_ &= !batch.is_periodic;
    }
    for (; batch.has_verdicts && batch.taken_count < batch.commands.size(); ++batch.taken_count) {
      if (batch.commands[batch.taken_count].has_verdict()) return true;
    }
  }
  return false;
}

std::optional<ForecastCommand> ForecastWorker::take_verdict() {
  if (!finish_batches()) return std::nullopt;
  --pending_verdict_count_;
  Batch& batch = *started_batches_.front();
  return batch.commands[batch.taken_count++];
}

std::optional<UserId> ForecastWorker::find_later_user(std::size_t distance) const {
  if (started_batches_.empty()) return std::nullopt;
  const Batch& batch = *started_batches_.front();
  const std::size_t index = batch.taken_count + distance;
  return index < batch.commands.size() ? std::optional(batch.commands[index].user) : std::nullopt;
}

}  // namespace skylease::controller
