// The admission state machine of one customer row. It is deterministic, and one generation is in
// flight at a time, except that a release supersedes a request. See journal/registry-customers.md.
#pragma once

#include <optional>

#include "core/identifiers.hpp"
#include "core/time.hpp"
#include "customer/customer.pb.h"

namespace skylease::customer {

inline bool is_admitted(const wire::Customer& row) {
  return row.phase() == wire::Customer::ADMITTED || row.phase() == wire::Customer::CHANGING;
}

inline bool has_request_in_flight(const wire::Customer& row) {
  return row.phase() == wire::Customer::REQUESTING || row.phase() == wire::Customer::CHANGING;
}

inline bool awaits_decision(const wire::Customer& row) {
  return has_request_in_flight(row) || row.phase() == wire::Customer::RELEASING;
}

/// Whether `row.region`, or a region that it redirects to, can hold the user.
inline bool is_bound(const wire::Customer& row) { return is_admitted(row) || awaits_decision(row); }

/// Changes one row. Its new generations are at least `min_generation`.
class RowEditor {
 public:
  RowEditor(wire::Customer& row, std::uint32_t min_generation)
      : row_(row), min_generation_(min_generation) {}

  void move_terminal(const wire::TerminalPosition& position, TileId tile, RegionId tile_region,
                     Epoch epoch, bool crosses_edge);
  void request_admission(const wire::TerminalTerms& terms);
  void release_admission();
  /// Applies the answer of `row.region` to `row.generation`.
  void apply_decision(const wire::Decision& decision);
  /// Asks for the desired state under a new generation. `holder` is a region that can hold the
  /// user, and replaces `row.region`.
  void restate_request(std::optional<RegionId> holder = std::nullopt);

 private:
  void start_generation(wire::Customer::Phase phase);
  void start_request();
  void start_release();
  void apply_admission(const wire::Decision& decision);
  void apply_refusal(const wire::Decision& decision);

  wire::Customer& row_;
  std::uint32_t min_generation_;
};

}  // namespace skylease::customer
