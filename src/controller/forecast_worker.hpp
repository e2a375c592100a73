// Runs a leader's capacity forecast as background tasks, so that it never delays planning.
#pragma once

#include <deque>
#include <memory>

#include "controller/border_exchange.hpp"
#include "controller/border_router.hpp"

namespace skylease::controller {

struct ForecastCommand {
  enum class Kind : std::uint8_t {
    add,
    remove,
    admit,  ///< Adds the load if `verdict` admits it.
  };

  bool has_verdict() const { return kind == Kind::admit; }

  Kind kind = Kind::add;
  UserId user{};
  AdmissionLoad load;
  AdmissionVerdict verdict;  ///< The result.
  /// If set, a refused `admit` gives `load` these terms and adds it.
  std::optional<ServiceTerms> fallback_terms;
};

/// Commands take effect in order. Only the tasks access the forecast, and no call waits for them.
class ForecastWorker {
 public:
  ForecastWorker(const Environment& environment, const BorderRouter& router, Epoch epoch);
  ForecastWorker(const ForecastWorker&) = delete;
  ForecastWorker& operator=(const ForecastWorker&) = delete;
  /// Cancels the remaining commands.
  ~ForecastWorker();

  void push_command(const ForecastCommand& command);
  void set_foreign_loads(std::span<const TileLoad> loads);
  /// Sends all border loads to `region` with the next publication.
  void request_publication(RegionId region) { publication_requests_.for_all_loads.insert(region); }
  /// The same for the changed loads.
  void request_change_publication(RegionId region) {
    publication_requests_.for_changes.insert(region);
  }
  /// Sends `grant` with the loads that result from all earlier commands.
  void grant_lock(const BorderLockGrant& grant);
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

  /// Returns where the region's minimums will not fit, once this term has forecast that.
  const std::optional<std::vector<Shortfall>>& get_shortfalls() const { return shortfalls_; }
  std::size_t get_pending_verdict_count() const { return pending_verdict_count_; }
  /// True if further commands would delay the periodic work, and should wait.
  bool is_full() const;

 private:
  struct SharedState;
  struct Batch;

  void start_batch();

  const Environment& environment_;
  const BorderRouter& router_;
  std::shared_ptr<SharedState> state_;
  std::shared_ptr<Batch> open_batch_;
  std::deque<std::shared_ptr<Batch>> started_batches_;
  PublicationRequests publication_requests_;
  std::optional<std::vector<Shortfall>> shortfalls_;
  std::size_t pending_verdict_count_ = 0;
  bool has_periodic_batch_ = false;  ///< One has been started, and is not finished.
};

}  // namespace skylease::controller
