#include "registry/row_pusher.hpp"

namespace skylease::registry {
namespace {

constexpr Duration push_interval = 5ms;
/// More rows are a bulk load, which the copies in pushes would only slow down.
constexpr int max_rows_per_push = 500;

}  // namespace

RowPusher::~RowPusher() {
  for (const auto& [number, call_id] : call_ids_) environment_.endpoint.cancel_call(call_id);
}

void RowPusher::push_rows(NodeAddress instance) {
  Stream& stream = streams_[instance];
  if (!stream.sent_revision || environment_.get_time() < stream.next_push_time) return;
  const CustomerTable& table = environment_.table;
  wire::HostCall call;
  wire::FeedPush& push = *call.mutable_push();
  if (table.read_feed(get_host_id(instance), *stream.sent_revision, max_rows_per_push,
                      *push.mutable_rows())) {
    return stream.sent_revision.reset();
  }
  if (push.rows().empty()) return;
  push.set_previous_revision(*stream.sent_revision);
  *push.mutable_cursor() = table.get_cursor();
  stream = {table.get_cursor().revision(), environment_.get_time() + push_interval};
  const std::uint64_t number = ++call_count_;
  call_ids_[number] = environment_.endpoint.start_call(
      instance, call.SerializeAsString(), [this, number, instance](const auto& reply) {
        call_ids_.erase(number);
        const auto cursor = rpc::parse_reply<wire::FeedCursor>(reply);
        if (cursor && cursor->term() == environment_.table.get_cursor().term())
          environment_.unacknowledged_changes.acknowledge_changes(instance, cursor->revision());
      });
}

}  // namespace skylease::registry
