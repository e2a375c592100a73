// Runs a leader's forecast of best effort as background tasks, so that it never delays planning.
#pragma once

#include <deque>
#include <memory>

#include "controller/border_exchange.hpp"

namespace skylease::controller {

struct ForecastCommand {
  enum class Kind : std::uint8_t {
    add,
    remove,
    release,  ///< Removes a load that no region will add again.
    admit,    ///< Adds a best-effort load if `verdict` admits it.
  };

  bool has_verdict() const { return kind == Kind::admit; }

  Kind kind = Kind::add;
  UserId user{};
  AdmissionLoad load;
  std::uint64_t serial = 0;  ///< Of the proposal that asks for the verdict.
  /// The result. The reason `commit_timeout`: it fits, but the region has used its share.
  AdmissionVerdict verdict;
};

/// Commands take effect in order. Only the tasks access the forecast, and no call waits for them.
class ForecastWorker {
 public:
  ForecastWorker(const Environment& environment, Epoch epoch);
  ForecastWorker(const ForecastWorker&) = delete;
  ForecastWorker& operator=(const ForecastWorker&) = delete;
  /// Cancels the remaining commands.
  ~ForecastWorker();

  void push_command(const ForecastCommand& command);
  void set_foreign_loads(std::span<const TileLoad> loads);
  /// Call after `set_foreign_loads` with the loads of `message`.
  void handle_border_loads(RegionId source, const wire::BorderLoads& message) {
    news_[source].merge_message(message);
  }
  /// Starts the forecast's periodic work. With `publishes_loads`, its results are the messages to
  /// other regions.
  void begin_epoch(Epoch epoch, bool publishes_loads);
  /// Starts the pushed commands, if any has a verdict. Others can wait for the next epoch.
  void flush_commands();
  /// Sends the messages of finished tasks, up to the next verdict. Returns true if there is one.
  bool finish_batches();
  /// Returns the next finished command that has a verdict.
  std::optional<ForecastCommand> take_verdict();
  /// Returns the user of the command `distance` positions after the next, if its batch has one.
  std::optional<UserId> find_later_user(std::size_t distance) const;

  std::size_t get_pending_verdict_count() const { return pending_verdict_count_; }
  /// True if further commands would delay the periodic work, and should wait.
  bool is_full() const;

 private:
  struct SharedState;
  struct Batch;

  void start_batch();

  const Environment& environment_;
  std::shared_ptr<SharedState> state_;
  std::shared_ptr<Batch> open_batch_;
  std::deque<std::shared_ptr<Batch>> started_batches_;
  std::map<RegionId, NeighbourNews> news_;
  std::size_t pending_verdict_count_ = 0;
  bool has_periodic_batch_ = false;  ///< One has been started, and is not finished.
};

}  // namespace skylease::controller
