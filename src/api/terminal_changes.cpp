#include "api/terminal_changes.hpp"

#include <fmt/format.h>

#include <atomic>
#include <boost/endian/conversion.hpp>

#include "core/errors.hpp"
#include "customer/snapshots.hpp"
#include "runtime/network/keys.hpp"

namespace skylease::api {
namespace {

using customer::make_error;
using wire::HostAnswer;

constexpr std::size_t max_idempotency_key_bytes = 255;

/// The queries of one request fill disjoint elements of `results`.
struct PendingRequest {
  void finish_query() {
    if (--pending_query_count == 0) handler(std::move(results));
  }

  std::vector<HostAnswer> results;
  ChangeHandler handler;
  std::atomic<std::size_t> pending_query_count = 1;
};

void send_query(ClusterView& view, const std::shared_ptr<PendingRequest>& request,
                const wire::NodeQuery& query, std::vector<std::size_t> indexes) {
  ++request->pending_query_count;
  view.get_control().start_query(
      view.get_agent(), query, agent_query_timeout,
      [request, indexes = std::move(indexes)](std::optional<wire::NodeAnswer> answer) {
        const bool is_answered = answer && answer->host().results_size() == std::ssize(indexes);
        for (int offset = 0; const std::size_t index : indexes) {
          request->results[index] =
              is_answered ? std::move(*answer->mutable_host()->mutable_results(offset++))
              : answer    ? make_error(HostAnswer::OUTCOME_UNKNOWN,
                                       "the API agent of this machine did not answer")
                          : make_error(HostAnswer::UNAVAILABLE,
                                       "the API agent of this machine does not run");
        }
        request->finish_query();
      });
}

}  // namespace

void reject_repetitions(const std::vector<wire::TerminalChange>& changes) {
  std::set<std::string_view> names;
  std::set<std::uint32_t> users;
  for (std::size_t index = 0; index < changes.size(); ++index) {
    const wire::TerminalChange& change = changes[index];
    if (!change.has_creation() && !users.insert(change.user()).second) {
      throw InputError(
          fmt::format("terminals[{}].user = {}: occurs twice in the batch", index, change.user()));
    }
    if (!change.name().empty() && !names.insert(change.name()).second) {
      throw InputError(fmt::format("terminals[{}].name = \"{}\": occurs twice in the batch", index,
                                   change.name()));
    }
  }
}

void set_idempotency_keys(const HttpRequest& request, std::vector<wire::TerminalChange>& changes) {
  const auto header = request.headers.find("idempotency-key");
  if (header == request.headers.end()) return;
  const std::string& text = header->second;
  if (text.empty() || text.size() > max_idempotency_key_bytes) {
    throw InputError(fmt::format("header idempotency-key has {} bytes; expected 1 to {}",
                                 text.size(), max_idempotency_key_bytes));
  }
  // Only the body can contain a line break, so the encoding is unambiguous.
  const runtime::Key request_key = runtime::derive_key(
      {}, fmt::format("{}\n{} {}\n{}", text, request.method, request.path, request.body));
  for (std::size_t index = 0; index < changes.size(); ++index) {
    const runtime::Key key = runtime::derive_key(request_key, std::to_string(index));
    changes[index].set_idempotency_key(boost::endian::load_little_u64(key.data()) | 1);
  }
}

void set_arrival_instant(const HttpRequest& request, wire::HostQuery& query) {
  query.set_arrival_instant_us(request.arrival_instant.time_since_epoch() / 1us);
}

void send_changes(ClusterView& view, const HttpRequest& http_request,
                  std::vector<wire::TerminalChange> changes, ChangeHandler handler) {
  const World& world = view.get_deployment().world;
  const auto request = std::make_shared<PendingRequest>();
  request->results.resize(changes.size());
  request->handler = std::move(handler);
  // Requests share no query, because its answer waits for the slowest change. The agent batches.
  wire::NodeQuery query;
  std::vector<std::size_t> indexes;
  for (std::size_t index = 0; index < changes.size(); ++index) {
    const auto user = to_id<UserId>(changes[index].user());
    if (changes[index].has_creation() || world.is_external(user)) {
      *query.mutable_host()->mutable_change_terminals()->add_changes() = std::move(changes[index]);
      indexes.push_back(index);
    } else {
      request->results[index] = make_error(
          HostAnswer::CONFLICT,
          fmt::format("user {} belongs to population \"{}\", which is not external", to_index(user),
                      world.get_populations()[world.get_population_index(user)].spec.name));
    }
    if (indexes.size() == max_terminals_per_query ||
        (index + 1 == changes.size() && !indexes.empty())) {
      set_arrival_instant(http_request, *query.mutable_host());
      send_query(view, request, std::exchange(query, {}), std::exchange(indexes, {}));
    }
  }
  request->finish_query();
}

HttpStatus get_error_status(const HostAnswer& answer) {
  switch (answer.error()) {
    case HostAnswer::NOT_FOUND:
      return HttpStatus::not_found;
    case HostAnswer::CONFLICT:
      return HttpStatus::conflict;
    case HostAnswer::THROTTLED:
      return HttpStatus::too_many_requests;
    default:
      return HttpStatus::unavailable;
  }
}

Json describe_change_error(const HostAnswer& result) {
  const HttpStatus status = get_error_status(result);
  if (status == HttpStatus::not_found || status == HttpStatus::conflict)
    return describe_error(status, result.error_message());
  const bool may_take_effect = result.error() == HostAnswer::OUTCOME_UNKNOWN;
  Json error = describe_error(
      status, result.error_message() + (may_take_effect
                                            ? "; the change can still take effect"
                                            : "; this request had no effect, so send it again"));
  error["error"]["may_take_effect"] = may_take_effect;
  return error;
}

}  // namespace skylease::api
