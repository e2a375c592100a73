#include "api/terminal_model.hpp"

#include <fmt/format.h>

#include <cmath>
#include <set>
#include <utility>

namespace skylease {
namespace {

struct ModelState {
  long lon_microdeg = 0;
  std::optional<std::uint32_t> min_rate_bps;
  std::uint32_t demand_bps = 0;
  bool is_active = false;
  bool is_deleted = false;
  bool is_acknowledged = false;  ///< An answer has shown the admission.
  bool has_conflict = false;     ///< Of the last query.
  bool is_changing = false;  ///< No answer has shown yet that the last requested minimum applies.

  auto operator<=>(const ModelState&) const = default;
};

long get_lon_microdeg(const wire::TerminalPosition& position) {
  return std::lround(position.lon_deg() * 1e6);
}

ModelState apply_query(ModelState state, const wire::HostQuery& query) {
  const std::uint32_t min_rate_bps = query.request_admission().min_rate_bps();
  if (state.is_deleted) {
    state.has_conflict = !query.has_get_user() && !query.has_delete_terminal();
  } else if (query.has_create_terminal()) {
    state.lon_microdeg = get_lon_microdeg(query.create_terminal().position());
  } else if (query.has_set_position()) {
    state.lon_microdeg = get_lon_microdeg(query.set_position());
  } else if (query.has_set_demand_bps()) {
    state.demand_bps = query.set_demand_bps();
  } else if (query.has_request_admission()) {
    state.is_changing =
        state.is_active && (state.is_changing || state.min_rate_bps != min_rate_bps);
    state.min_rate_bps = min_rate_bps;
    state.is_active = true;
  } else if (query.has_release_admission() || query.has_delete_terminal()) {
    state.is_deleted = query.has_delete_terminal();
    state.is_active = state.is_acknowledged = false;
  }
  return state;
}

bool shows_admission(const wire::HostAnswer& answer) {
  return answer.snapshots(0).state() == "admitted" || answer.snapshots(0).state() == "suspended";
}

bool explains_answer(const ModelState& state, const wire::HostAnswer& answer) {
  const wire::UserSnapshot& snapshot = answer.snapshots(0);
  const std::uint32_t min_rate_bps = snapshot.terms().min_rate_bps();
  const bool may_have_old_terms = state.is_changing && (snapshot.is_changing() || !state.is_active);
  const bool is_pending = snapshot.state() == "requesting" || snapshot.state() == "refused";
  const bool has_expected_phase =
      state.is_active ? shows_admission(answer) || (is_pending && !state.is_acknowledged)
                      : snapshot.state() == (state.is_deleted     ? "deleted"
                                             : state.min_rate_bps ? "released"
                                                                  : "inactive");
  return has_expected_phase && answer.conflict().empty() != state.has_conflict &&
         get_lon_microdeg(snapshot.position()) == state.lon_microdeg &&
         (may_have_old_terms || min_rate_bps == state.min_rate_bps.value_or(0)) &&
         snapshot.demand_bps() == (state.is_active ? std::max(state.demand_bps, min_rate_bps) : 0);
}

}  // namespace

std::string find_model_violation(const std::vector<TerminalEvent>& events) {
  std::set<ModelState> current_states{ModelState{}};
  std::set<ModelState> durable_states;
  for (const auto& [query, answer] : events) {
    if (!query) {
      current_states = durable_states;
      continue;
    }
    for (const ModelState& previous_state : std::exchange(current_states, {})) {
      ModelState state = apply_query(previous_state, *query);
      if (answer && !explains_answer(state, *answer)) continue;
      state.is_acknowledged |= answer && shows_admission(*answer);
      current_states.insert(state);
    }
    if (answer && current_states.empty()) {
      const wire::UserSnapshot& snapshot = answer->snapshots(0);
      return fmt::format(
          "at {} us, HostQuery field {} was answered with state = {}, lon_deg = {}, "
          "min_rate_bps = {}, demand_bps = {}, conflict = '{}'",
          snapshot.time_us(), static_cast<int>(query->body_case()), snapshot.state(),
          snapshot.position().lon_deg(), snapshot.terms().min_rate_bps(), snapshot.demand_bps(),
          answer->conflict());
    }
    if (answer) durable_states.clear();
    durable_states.insert(current_states.begin(), current_states.end());
  }
  return "";
}

}  // namespace skylease
