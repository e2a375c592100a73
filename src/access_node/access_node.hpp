#pragma once

#include <memory>
#include <vector>

#include "core/node.hpp"
#include "protocol/rows.hpp"

namespace skylease {

struct Network;

/// Implemented by the result of `make_access_node`. Results describe its last grant maps.
class BeamInspector {
 public:
  virtual ~BeamInspector() = default;

  virtual int get_beam_count() const = 0;
  virtual std::size_t get_link_count() const = 0;
  /// Whether the node's probes reach no gateway. A node without work sends none.
  virtual bool is_isolated() const = 0;
  /// Returns the grants that have units on `beam`.
  virtual std::vector<Grant> list_grants(BeamIndex beam) const = 0;
  /// See `ScheduleLog::answer_query`.
  virtual std::string read_schedule(const std::string& serialized_query) = 0;
  /// Returns the number of units that are granted or in quarantine.
  virtual int get_occupied_unit_count(BeamIndex beam) const = 0;
};

/// Starts a satellite or a ground cell. `network` and `context` must outlive the node.
std::unique_ptr<Node> make_access_node(const Network& network, const NodeOptions& options,
                                       NodeContext& context);

}  // namespace skylease
