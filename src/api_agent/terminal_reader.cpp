#include "api_agent/terminal_reader.hpp"

#include <fmt/format.h>

#include <memory>

#include "api_agent/live_states.hpp"
#include "customer/snapshots.hpp"
#include "customer/terminal_states.hpp"

namespace skylease::api_agent {
namespace {

using wire::HostAnswer;

/// A host that is this late is bypassed if the registry can answer, and otherwise given more time.
constexpr Duration short_host_timeout = 1s;
constexpr Duration long_host_timeout = 3s;

bool can_registry_answer(const wire::HostQuery& query) {
  return query.has_get_user() || query.has_find_name() ||
         (query.has_list_terminals() && query.list_terminals().changed_after() <= 0);
}

/// Hosts answer at different times, so two can show a name that has moved. Only the registry can
/// tell that from the duplicates of an import.
bool has_ambiguous_name(const wire::HostQuery& query, const HostAnswer& answer) {
  return query.has_find_name() && answer.snapshots_size() > 1;
}

/// Returns the hosts' `merged` answer, or an error if it could wrongly deny a terminal's existence.
HostAnswer make_fallback_answer(const wire::HostQuery& query, HostAnswer merged) {
  const bool is_found =
      !merged.snapshots().empty() && merged.snapshots(0).state() != customer::absent_state;
  const bool shows_absence = (query.has_get_user() || query.has_find_name()) && !is_found;
  if (merged.is_host_silent() && !(query.has_find_name() && is_found)) {
    return customer::make_error(
        HostAnswer::UNAVAILABLE,
        query.has_find_name()
            ? "a terminal host does not answer, and neither does the registry"
            : fmt::format("the terminal host of user {} does not answer", query.user()));
  }
  if (merged.is_stale() && shows_absence)
    return customer::make_error(HostAnswer::UNAVAILABLE, customer::stale_absence_message);
  if (has_ambiguous_name(query, merged)) {
    wire::UserSnapshot latest =
        std::ranges::max(merged.snapshots(), {}, &wire::UserSnapshot::revision);
    latest.set_is_stale(true);
    merged.clear_snapshots();
    *merged.add_snapshots() = std::move(latest);
    merged.set_is_stale(true);
  }
  return merged;
}

}  // namespace

void TerminalReader::read_history(const wire::HostQuery& query, AnswerHandler handler) {
  HostAnswer error = customer::make_error(
      HostAnswer::UNAVAILABLE,
      fmt::format("the registry does not answer, and only it has each change of user {}",
                  query.user()));
  if (!registry_.has_leader()) return handler(std::move(error));
  wire::RegistryCall call;
  *call.mutable_query() = query;
  registry_.start_call(call.SerializeAsString(),
                       [error = std::move(error), handler = std::move(handler)](const auto& reply) {
                         handler(rpc::parse_reply<HostAnswer>(reply).value_or(error));
                       });
}

void TerminalReader::read_terminals(const wire::HostQuery& query, AnswerHandler handler) {
  if (query.has_row_history()) return read_history(query, std::move(handler));
  std::vector<std::uint32_t> indexes(query.find_name().hosts().begin(),
                                     query.find_name().hosts().end());
  if (!query.has_find_name())
    indexes = {to_index(network_.get_terminal_host(to_id<UserId>(query.user())))};
  struct State {
    wire::HostQuery query;
    AnswerHandler handler;
    HostAnswer merged;
    std::size_t pending_count = 1;
  };
  const auto state = std::make_shared<State>(State{query, std::move(handler)});
  const auto add_answer = [this, state](std::optional<HostAnswer> answer) {
    if (answer) {
      state->merged.MergeFrom(*answer);
    } else {
      state->merged.set_is_host_silent(true);
    }
    if (--state->pending_count == 0)
      handle_host_answers(state->query, std::move(state->merged), std::move(state->handler));
  };
  const bool has_fallback =
      can_registry_answer(query) && registry_.has_leader() &&
      (query.has_find_name() || query.user() >= network_.user_count || query.has_list_terminals());
  for (const std::uint32_t index : indexes) {
    const auto host = to_id<TerminalHostId>(index);
    ++state->pending_count;
    if (has_fallback && hosts_.is_silent(host)) {
      add_answer(std::nullopt);
    } else {
      hosts_.query_host(host, query, has_fallback ? short_host_timeout : long_host_timeout,
                        add_answer);
    }
  }
  add_answer(HostAnswer());
}

void TerminalReader::handle_host_answers(const wire::HostQuery& query, HostAnswer merged,
                                         AnswerHandler handler) {
  if (!merged.is_stale() && !merged.is_host_silent() && !has_ambiguous_name(query, merged))
    return handler(std::move(merged));
  if (query.list_terminals().changed_after() > 0 && merged.is_stale() && registry_.has_leader()) {
    return handler(customer::make_error(HostAnswer::UNAVAILABLE,
                                        "the terminal host lacks changes that the registry has"));
  }
  if (!can_registry_answer(query) || !registry_.has_leader())
    return handler(make_fallback_answer(query, std::move(merged)));
  wire::RegistryCall call;
  *call.mutable_query() = query;
  registry_.start_call(call.SerializeAsString(), [this, query, merged = std::move(merged),
                                                  handler = std::move(handler)](const auto& reply) {
    std::optional<HostAnswer> answer = rpc::parse_reply<HostAnswer>(reply);
    if (!answer || answer->error() != HostAnswer::NONE)
      return handler(make_fallback_answer(query, merged));
    // Only a host knows which minimums are suspended, and which terminals change later.
    answer->set_is_host_silent(query.has_list_terminals());
    handle_registry_answer(std::move(*answer), handler);
  });
}

void TerminalReader::handle_registry_answer(HostAnswer answer, AnswerHandler handler) {
  const auto shared_answer = std::make_shared<HostAnswer>(std::move(answer));
  std::vector<wire::UserSnapshot*> snapshots;
  for (wire::UserSnapshot& snapshot : *shared_answer->mutable_snapshots())
    snapshots.push_back(&snapshot);
  add_live_states(network_, hosts_, snapshots, [shared_answer, handler = std::move(handler)] {
    handler(std::move(*shared_answer));
  });
}

}  // namespace skylease::api_agent
