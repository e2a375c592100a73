#include "runtime/usage/usage_exchange.hpp"

#include <nlohmann/json.hpp>

#include "core/errors.hpp"
#include "runtime/service/operator_socket.hpp"
#include "runtime/service/snapshot_server.hpp"

namespace skylease::runtime {
namespace {

using Json = nlohmann::json;

constexpr Duration stop_poll_interval = 100ms;
/// A machine that catches up with one peer must still serve the others.
constexpr int max_round_count = 100;
/// About the size of a message of an exchange.
constexpr std::size_t max_forwarded_record_count = 512;

Json encode_message(const wire::UsageExchange& message) {
  return encode_snapshot_chunk(message.SerializeAsString());
}

wire::UsageExchange decode_message(const Json& text) {
  wire::UsageExchange message;
  if (!message.ParseFromString(decode_snapshot_chunk(text)))
    throw InputError("the message of exchange_usage is not a UsageExchange");
  return message;
}

wire::UsageExchange answer_message(StoreHandle& handle, const wire::UsageExchange& message) {
  wire::UsageExchange answer;
  if (handle.has_file() || !message.changes().empty())
    handle.use_store([&](usage::UsageStore& store) { answer = store.answer_exchange(message); });
  return answer;
}

std::optional<wire::UsageExchange> call_peer(Endpoint peer, const std::vector<Key>& run_keys,
                                             const wire::UsageExchange& message,
                                             const std::function<bool()>& should_stop) {
  std::optional<wire::UsageExchange> answer;
  asio::io_context io;
  call_launcher(io, peer, run_keys,
                {{"command", usage_exchange_command}, {"message", encode_message(message)}},
                usage_call_timeout, [&](const std::function<Json()>& get_result) {
                  io.stop();
                  try {
                    answer = decode_message(get_result());
                  } catch (const std::exception&) {
                    // `status` reports a machine that is down, and another peer is tried next.
                  }
                });
  while (!io.stopped() && !should_stop()) io.run_for(stop_poll_interval);
  return answer;
}

}  // namespace

ExchangeResult exchange_usage(StoreHandle& store, Endpoint peer, const std::vector<Key>& run_keys,
                              const UsageCallMonitor& monitor) {
  wire::UsageExchange message;
  if (store.has_file())
    store.use_store([&](usage::UsageStore& opened) { message = opened.start_exchange(); });
  ExchangeResult result = ExchangeResult::partial;
  for (int round = 0; round < max_round_count; ++round) {
    const auto answer = call_peer(peer, run_keys, message, monitor.should_stop);
    if (!answer) return ExchangeResult::failed;
    message = answer_message(store, *answer);
    if (usage::has_all_changes(*answer)) result = ExchangeResult::complete;
    if (message.changes().empty() && answer->changes().empty()) break;
    monitor.report_progress();
  }
  return result;
}

bool UsageForwarder::send_records(std::span<const wire::UsageRecord> records,
                                  const std::vector<Key>& run_keys,
                                  const UsageCallMonitor& monitor) {
  wire::UsageExchange message;
  // With these versions, the answer has few records.
  *message.mutable_versions() = last_answer_.versions();
  wire::UsageChanges& changes = *message.add_changes();
  changes.set_origin(origin_);
  changes.set_last_sequence(records.back().sequence());
  changes.set_after_sequence(
      std::exchange((*message.mutable_versions())[origin_], changes.last_sequence()));
  changes.mutable_records()->Add(records.begin(), records.end());
  const auto answer = call_peer(peer_.value(), run_keys, message, monitor.should_stop);
  monitor.report_progress();
  last_answer_ = answer.value_or(wire::UsageExchange());
  return (*last_answer_.mutable_versions())[origin_] == changes.last_sequence();
}

bool UsageForwarder::forward_records(const usage::Records& records, const UsagePeers& peers,
                                     const UsageCallMonitor& monitor) {
  auto next_peer = peers.endpoints.begin();
  for (std::span unsent(records); !unsent.empty();) {
    if (!peer_) {
      if (next_peer == peers.endpoints.end() || monitor.should_stop()) return false;
      peer_ = *next_peer++;
      origin_ = generate_seed();
      last_answer_.Clear();
    }
    const std::size_t count = std::min(unsent.size(), max_forwarded_record_count);
    if (send_records(unsent.first(count), peers.run_keys, monitor)) {
      unsent = unsent.subspan(count);
    } else {
      peer_.reset();
    }
  }
  return true;
}

Json answer_usage_exchange(const std::filesystem::path& store_path, const Json& request) {
  StoreHandle store(store_path);
  return encode_message(answer_message(store, decode_message(request.at("message"))));
}

}  // namespace skylease::runtime
