#pragma once

#include <map>

#include "core/host_instances.hpp"
#include "core/time.hpp"

namespace skylease::registry {

/// Admits changes of a host's rows only as fast as its running instances read them. Each of those
/// therefore gets a complete page within a few round trips, and with it even a row that changes
/// all the time. One that is catching up leaves half of its rate to writers.
class FeedThrottle {
 public:
  struct Volume {
    std::int64_t row_count = 0;
    std::int64_t byte_count = 0;
  };

  /// Returns false if the change of a row of `row_bytes` must wait. Otherwise, call `end_change`
  /// once it has an outcome.
  bool try_start_change(TerminalHostId id, std::size_t row_bytes, Time now);
  void end_change(TerminalHostId id, std::size_t row_bytes);
  /// Call for each committed row.
  void handle_row(TerminalHostId id, std::size_t row_bytes);
  /// Call for each page that is sent to `address`, which has asked for `max_row_count` rows.
  void handle_page(NodeAddress address, int max_row_count, Volume page, bool is_complete, Time now);

 private:
  struct Instance {
    Volume backlog;  ///< Committed since the last complete page, less half of the later pages.
    int max_row_count = 0;
    Time page_time{};
  };

  struct Host {
    Volume uncommitted;
    std::map<NodeAddress, Instance> instances;
  };

  std::map<TerminalHostId, Host> hosts_;
};

}  // namespace skylease::registry
