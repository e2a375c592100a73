#pragma once

#include <map>

#include "registry/environment.hpp"

namespace skylease::registry {

/// Sends changed rows to an instance of a terminal host while its next poll is in flight. That
/// saves a change up to one round trip. Polls alone suffice, so a push can be omitted or lost.
class RowPusher {
 public:
  explicit RowPusher(const Environment& environment) : environment_(environment) {}
  RowPusher(const RowPusher&) = delete;
  RowPusher& operator=(const RowPusher&) = delete;
  ~RowPusher();

  /// Call when `instance` is sent a page that is complete up to `revision`, or with nothing for
  /// another page.
  void handle_page(NodeAddress instance, std::optional<std::uint64_t> revision) {
    streams_[instance].sent_revision = revision;
  }
  /// Sends the rows since the last page or push, unless they are too many or too large.
  void push_rows(NodeAddress instance);

 private:
  struct Stream {
    std::optional<std::uint64_t> sent_revision;
    Time next_push_time = Time::min();
  };

  const Environment& environment_;
  std::map<NodeAddress, Stream> streams_;
  std::map<std::uint64_t, std::uint64_t> call_ids_;  ///< Of the open calls, by their number.
  std::uint64_t call_count_ = 0;
};

}  // namespace skylease::registry
