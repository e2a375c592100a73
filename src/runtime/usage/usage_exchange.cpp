#include "runtime/usage/usage_exchange.hpp"

#include <nlohmann/json.hpp>

#include "core/errors.hpp"
#include "runtime/service/operator_socket.hpp"
#include "runtime/service/snapshot_server.hpp"

namespace skylease::runtime {
namespace {

using Json = nlohmann::json;

constexpr Duration call_timeout = 5s;
constexpr Duration stop_poll_interval = 100ms;
/// A machine that catches up with one peer must still serve the others.
constexpr int max_round_count = 100;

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
                call_timeout, [&](const std::function<Json()>& get_result) {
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

bool exchange_usage(StoreHandle& store, Endpoint peer, const std::vector<Key>& run_keys,
                    const std::function<bool()>& should_stop) {
  wire::UsageExchange message;
  if (store.has_file())
    store.use_store([&](usage::UsageStore& opened) { message = opened.start_exchange(); });
  for (int round = 0; round < max_round_count; ++round) {
    const auto answer = call_peer(peer, run_keys, message, should_stop);
    if (!answer) return false;
    message = answer_message(store, *answer);
    if (message.changes().empty() && answer->changes().empty()) break;
  }
  return true;
}

Json answer_usage_exchange(const std::filesystem::path& store_path, const Json& request) {
  StoreHandle store(store_path);
  return encode_message(answer_message(store, decode_message(request.at("message"))));
}

}  // namespace skylease::runtime
