#include "registry/linearizability.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <set>

namespace skylease {
namespace {

using wire::HostAnswer;

constexpr std::size_t max_search_state_count = 2'000'000;

struct TerminalModel {
  std::string name;
  std::string fleet;
  double lon_deg = 0;
  std::uint32_t demand_bps = 0;
  std::optional<std::uint32_t> min_rate_bps;  ///< Of the last request.
  bool requests_admission = false;
  bool is_deleted = false;

  auto operator<=>(const TerminalModel&) const = default;
};

using Model = std::map<std::uint32_t, TerminalModel>;

/// A change is one step. The state that its answer shows is read in a later one.
struct Step {
  const ApiCall* call = nullptr;
  bool is_change = false;
  Time start{};
};

std::optional<std::uint32_t> find_owner(const Model& model, const std::string& name) {
  for (const auto& [user, terminal] : model) {
    if (!name.empty() && !terminal.is_deleted && terminal.name == name) return user;
  }
  return std::nullopt;
}

HostAnswer::Error apply_change(const wire::TerminalChange& change, std::uint32_t user,
                               Model& model) {
  if (!change.has_creation() && model.at(user).is_deleted)
    return change.deletes_terminal() ? HostAnswer::NONE : HostAnswer::NOT_FOUND;
  if (const auto owner = find_owner(model, change.name());
      owner && (change.has_creation() || *owner != user)) {
    return HostAnswer::CONFLICT;
  }
  TerminalModel& terminal = model[user];
  if (change.has_name()) terminal.name = change.name();
  if (change.has_fleet()) terminal.fleet = change.fleet();
  if (change.has_position()) terminal.lon_deg = change.position().lon_deg();
  if (change.has_demand_bps()) terminal.demand_bps = change.demand_bps();
  if (change.releases_admission() || change.deletes_terminal()) terminal.requests_admission = false;
  if (change.has_requested_terms()) {
    terminal.requests_admission = true;
    terminal.min_rate_bps = change.requested_terms().min_rate_bps();
  }
  terminal.is_deleted = change.deletes_terminal();
  return HostAnswer::NONE;
}

bool try_change(const ApiCall& call, Model& model) {
  const wire::TerminalChange& change = call.query.change_terminals().changes(0);
  const bool has_snapshot = call.answer && !call.answer->snapshots().empty();
  const std::uint32_t user = has_snapshot ? call.answer->snapshots(0).user() : change.user();
  if (change.has_creation() ? has_snapshot && model.contains(user) : !model.contains(user))
    return false;
  const HostAnswer::Error error = apply_change(change, user, model);
  return !call.answer || call.answer->error() == error;
}

bool explains_snapshot(const Model& model, const wire::UserSnapshot& snapshot) {
  const auto found = model.find(snapshot.user());
  if (found == model.end()) return snapshot.state() == "absent";
  const TerminalModel& terminal = found->second;
  const std::string& state = snapshot.state();
  const bool has_expected_state = terminal.requests_admission
                                      ? state == "requesting" || state == "refused" ||
                                            state == "admitted" || state == "suspended"
                                      : state == (terminal.is_deleted     ? "deleted"
                                                  : terminal.min_rate_bps ? "released"
                                                                          : "inactive");
  const std::uint32_t min_rate_bps = snapshot.terms().min_rate_bps();
  const bool may_have_earlier_terms =
      !terminal.requests_admission || snapshot.is_changing() || snapshot.change_refusal() != 0;
  return has_expected_state && snapshot.name() == terminal.name &&
         snapshot.fleet() == terminal.fleet && snapshot.position().lon_deg() == terminal.lon_deg &&
         (may_have_earlier_terms || min_rate_bps == terminal.min_rate_bps) &&
         snapshot.demand_bps() ==
             (terminal.requests_admission ? std::max(terminal.demand_bps, min_rate_bps) : 0);
}

bool explains_read(const ApiCall& call, const Model& model) {
  const auto& snapshots = call.answer->snapshots();
  if (snapshots.empty()) return !find_owner(model, call.query.find_name().name());
  return snapshots.size() == 1 && explains_snapshot(model, snapshots[0]) &&
         (!call.query.has_find_name() || snapshots[0].name() == call.query.find_name().name());
}

std::string describe_call(const ApiCall& call) {
  std::string text = fmt::format("[{:.3f}, {:.3f}] ", to_seconds(call.start), to_seconds(call.end));
  if (call.query.has_change_terminals()) {
    const wire::TerminalChange& change = call.query.change_terminals().changes(0);
    text += fmt::format(
        "{} {}: name = {}, fleet = {}, lon_deg = {}, demand_bps = {}, release = {}, min_rate_bps = "
        "{}",
        change.has_creation()       ? "create"
        : change.deletes_terminal() ? "delete"
                                    : "change",
        change.user(), change.has_name() ? change.name() : "-", change.fleet(),
        change.position().lon_deg(), change.demand_bps(), change.releases_admission(),
        change.requested_terms().min_rate_bps());
  } else {
    text += fmt::format("read {} {}", call.query.user(), call.query.find_name().name());
  }
  if (!call.answer) return text + " -> unknown\n";
  text += fmt::format(" -> error {}", static_cast<int>(call.answer->error()));
  for (const wire::UserSnapshot& snapshot : call.answer->snapshots()) {
    text += fmt::format(
        "; user {} {} name = {}, fleet = {}, lon_deg = {}, demand_bps = {}, min_rate_bps = {}, "
        "is_changing = {}, is_stale = {}",
        snapshot.user(), snapshot.state(), snapshot.name(), snapshot.fleet(),
        snapshot.position().lon_deg(), snapshot.demand_bps(), snapshot.terms().min_rate_bps(),
        snapshot.is_changing(), snapshot.is_stale());
  }
  return text + "\n";
}

/// The search of Wing and Gong, with Lowe's cache of visited states.
class Search {
 public:
  explicit Search(const std::vector<ApiCall>& calls) {
    for (const ApiCall& call : calls) {
      const bool is_change = call.query.has_change_terminals();
      if (is_change) steps_.push_back({&call, true, call.start});
      if (!call.answer || (is_change && call.answer->snapshots().empty())) continue;
      // A stale read shows a state of any earlier time.
      steps_.push_back({&call, false, call.answer->is_stale() ? Time::min() : call.start});
    }
    is_done_.resize(steps_.size());
  }

  bool try_complete(const Model& model) {
    Time first_end = infinite_time;
    for (std::size_t index = 0; index < steps_.size(); ++index) {
      if (!is_done_[index] && steps_[index].call->answer)
        first_end = std::min(first_end, steps_[index].call->end);
    }
    if (first_end == infinite_time) return true;
    latest_end_ = std::max(latest_end_, first_end);
    if (visited_.size() == max_search_state_count || !visited_.emplace(is_done_, model).second)
      return false;
    // A read changes nothing, so one that fits now never needs to be postponed.
    for (std::size_t index = 0; index < steps_.size(); ++index) {
      if (!steps_[index].is_change && can_start(index, first_end) &&
          explains_read(*steps_[index].call, model)) {
        return try_after_step(index, model);
      }
    }
    for (std::size_t index = 0; index < steps_.size(); ++index) {
      if (!steps_[index].is_change || !can_start(index, first_end)) continue;
      Model next = model;
      if (try_change(*steps_[index].call, next) && try_after_step(index, next)) return true;
    }
    return false;
  }

  /// Returns the end of the call at which the search got furthest.
  Time get_latest_end() const { return latest_end_; }
  std::size_t get_state_count() const { return visited_.size(); }

 private:
  bool can_start(std::size_t index, Time first_end) const {
    const bool awaits_change =
        index > 0 && steps_[index - 1].call == steps_[index].call && !is_done_[index - 1];
    return !is_done_[index] && !awaits_change && steps_[index].start <= first_end;
  }

  bool try_after_step(std::size_t index, const Model& model) {
    is_done_[index] = true;
    if (try_complete(model)) return true;
    is_done_[index] = false;
    return false;
  }

  std::vector<Step> steps_;
  std::vector<bool> is_done_;
  std::set<std::pair<std::vector<bool>, Model>> visited_;
  Time latest_end_ = Time::min();
};

}  // namespace

std::string find_linearizability_violation(const std::vector<ApiCall>& calls) {
  Search search(calls);
  if (search.try_complete({})) return "";
  const Time end = search.get_latest_end();
  std::string text =
      fmt::format("after {} states, no order explains the call that ends at {:.3f} s:\n",
                  search.get_state_count(), to_seconds(end));
  for (const ApiCall& call : calls) {
    if (call.start <= end && call.end >= end - 3s) text += describe_call(call);
  }
  return text;
}

std::string find_lost_admission(const std::vector<ApiCall>& calls) {
  const auto find_user = [](const ApiCall& call, const char* state,
                            const char* other_state) -> std::optional<std::uint32_t> {
    if (!call.answer || call.answer->is_stale() || call.answer->snapshots().empty()) return {};
    const wire::UserSnapshot& snapshot = call.answer->snapshots(0);
    if (snapshot.state() != state && snapshot.state() != other_state) return {};
    return snapshot.user();
  };
  for (const ApiCall& later : calls) {
    const std::optional<std::uint32_t> user = find_user(later, "requesting", "refused");
    if (!user) continue;
    Time release_end = Time::min();
    for (const ApiCall& call : calls) {
      for (const wire::TerminalChange& change : call.query.change_terminals().changes()) {
        if (change.user() == *user && change.releases_admission() && call.start <= later.end)
          release_end = std::max(release_end, call.end);
      }
    }
    for (const ApiCall& earlier : calls) {
      if (earlier.start > release_end && earlier.end < later.start &&
          find_user(earlier, "admitted", "suspended") == user) {
        return describe_call(earlier) + describe_call(later);
      }
    }
  }
  return "";
}

}  // namespace skylease
