#pragma once

#include "registry/region_clients.hpp"

namespace skylease::registry {

/// Reads the pages of one region's ledger in order. A new leader of the region, whose indexes can
/// differ, restarts the pass.
class LedgerScanner {
 public:
  /// Gets each page, and whether it ends a pass.
  using PageHandler = std::function<void(const wire::RegionReply&, bool is_last)>;

  LedgerScanner(RegionClients& regions, RegionId region) : regions_(regions), region_(region) {}

  /// Does nothing while a page is being read, or the region has no leader. The scanner must outlive
  /// the call.
  void read_next_page(wire::LedgerScan scan, PageHandler handler) {
    if (is_reading_ || !regions_.has_leader(region_)) return;
    is_reading_ = true;
    wire::RegionCall call;
    *call.mutable_scan() = std::move(scan);
    call.mutable_scan()->set_first_index(next_index_);
    regions_.start_call(region_, call, [this, handler = std::move(handler)](const auto& reply) {
      is_reading_ = false;
      if (!reply) return;
      const bool is_same_pass =
          std::exchange(term_, reply->term()) == reply->term() || next_index_ == 0;
      next_index_ = is_same_pass ? reply->continuation() : 0;
      handler(*reply, is_same_pass && !reply->has_continuation());
    });
  }

 private:
  RegionClients& regions_;
  RegionId region_;
  Term term_ = 0;
  std::uint32_t next_index_ = 0;
  bool is_reading_ = false;
};

template <typename Ranges>
wire::LedgerScan make_ledger_scan(const Ranges& ranges) {
  wire::LedgerScan scan;
  for (const wire::IdentifierRange& range : ranges) {
    wire::UserInterval& interval = *scan.add_intervals();
    interval.set_first_user(range.first_user());
    interval.set_end_user(range.end_user());
  }
  return scan;
}

}  // namespace skylease::registry
