#include "registry/feed_throttle.hpp"

#include <algorithm>

#include "registry/customer_table.hpp"

namespace skylease::registry {
namespace {

/// One page can commit while another is read.
constexpr std::int64_t max_backlog_page_count = 2;
/// An instance that has not polled for this long counts as stopped.
constexpr Duration poll_timeout = 1s;

void add_rows(FeedThrottle::Volume& volume, std::int64_t row_count, std::size_t row_bytes) {
  volume.row_count += row_count;
  volume.byte_count += row_count * static_cast<std::int64_t>(row_bytes);
}

}  // namespace

bool FeedThrottle::try_start_change(TerminalHostId id, std::size_t row_bytes, Time now) {
  Host& host = hosts_[id];
  for (const auto& [address, instance] : host.instances) {
    if (now >= instance.page_time + poll_timeout) continue;
    if (host.uncommitted.row_count + instance.backlog.row_count >=
            max_backlog_page_count * instance.max_row_count ||
        host.uncommitted.byte_count + instance.backlog.byte_count >=
            max_backlog_page_count * std::int64_t{max_feed_bytes}) {
      return false;
    }
  }
  add_rows(host.uncommitted, 1, row_bytes);
  return true;
}

void FeedThrottle::end_change(TerminalHostId id, std::size_t row_bytes) {
  add_rows(hosts_[id].uncommitted, -1, row_bytes);
}

void FeedThrottle::handle_row(TerminalHostId id, std::size_t row_bytes) {
  for (auto& [address, instance] : hosts_[id].instances) add_rows(instance.backlog, 1, row_bytes);
}

void FeedThrottle::handle_page(NodeAddress address, int max_row_count, Volume page,
                               bool is_complete, Time now) {
  Instance& instance = hosts_[get_host_id(address)].instances[address];
  Volume& backlog = instance.backlog;
  // The changes of its downtime would stop all writers, instead of slowing them down.
  if (is_complete || now >= instance.page_time + poll_timeout) backlog = {};
  backlog.row_count = std::max<std::int64_t>(backlog.row_count - page.row_count / 2, 0);
  backlog.byte_count = std::max<std::int64_t>(backlog.byte_count - page.byte_count / 2, 0);
  instance.max_row_count = max_row_count;
  instance.page_time = now;
}

}  // namespace skylease::registry
