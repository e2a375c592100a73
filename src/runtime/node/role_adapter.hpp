#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "core/node.hpp"
#include "history/history_writer.hpp"
#include "runtime/directories/cluster_directory.hpp"
#include "runtime/launcher.pb.h"
#include "runtime/node/disk_writer.hpp"

namespace skylease::runtime {

/// The steps of a node process that depend on its role. This class has those of access nodes and
/// gateways, so that `skylease-node` links no other role. One object serves one node.
class RoleAdapter {
 public:
  using AnswerSender = std::function<void(wire::NodeAnswer)>;

  virtual ~RoleAdapter() = default;

  /// Reads the node's files into `options`. Returns null for a role that stores nothing.
  virtual std::unique_ptr<DiskWriter> load_files(const ClusterDirectory& directory,
                                                 const wire::ClusterConfig& config,
                                                 NodeOptions& options);
  virtual std::unique_ptr<Node> start_node(const Network& network, NodeOptions&& options,
                                           NodeContext& context);

  /// Takes the commands that only some roles have.
  virtual void handle_command(Node& /*node*/, const wire::LauncherCommand& /*command*/) {}
  /// Calls `send_answer` once, possibly later, or returns false if `query` has the common answer.
  virtual bool handle_query(Node& /*node*/, const wire::NodeQuery& /*query*/,
                            const AnswerSender& /*send_answer*/) {
    return false;
  }
  /// Adds to the common answer.
  virtual void add_status(const Node& /*node*/, wire::NodeAnswer& /*answer*/) {}

  // These are for a terminal host. See `TerminalHost`.
  virtual void record_closing_rows(Node& /*node*/) {}
  virtual void record_opening_rows(Node& /*node*/) {}
  /// Call before `Node::handle_stop`.
  virtual void record_audit(Node& /*node*/, HistoryWriter& /*history*/) {}
};

/// Returns an adapter for any role.
std::unique_ptr<RoleAdapter> make_full_role_adapter();

}  // namespace skylease::runtime
