#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "core/node.hpp"
#include "customer/host_queries.pb.h"
#include "topology/network.hpp"

namespace skylease {

/// No answer of an API agent takes longer.
inline constexpr Duration max_agent_answer_delay = 12s;

/// The node through which one machine's HTTP API reaches the registry and all terminal hosts. It
/// stores nothing. See journal/registry-customers.md.
class ApiAgent : public Node {
 public:
  /// `network` and `context` must outlive the agent.
  ApiAgent(const Network& network, const NodeOptions& options, NodeContext& context);
  ~ApiAgent() override;

  /// Calls `handler` once, possibly from this call. Concurrent queries have no order. The
  /// deadline of a change counts from `arrival_time`, by this node's clock, or else from now.
  void handle_query(const wire::HostQuery& query, std::function<void(wire::HostAnswer)> handler,
                    std::optional<Time> arrival_time = std::nullopt);
  /// Sends a `SpecificationCall` to the registry's leader. `handler` gets an empty string if that
  /// fails, possibly from this call.
  void forward_specification_call(const std::string& call,
                                  std::function<void(const std::string&)> handler);

  void handle_message(const Envelope& envelope, std::string_view payload) override;
  void handle_timer() override;
  Time get_next_timer() const override;
  Metrics get_metrics() const override;

 private:
  struct Components;
  std::unique_ptr<Components> components_;
};

}  // namespace skylease
