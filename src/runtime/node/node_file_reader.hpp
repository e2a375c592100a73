#pragma once

#include "runtime/directories/cluster_directory.hpp"
#include "runtime/launcher.pb.h"

namespace skylease::runtime {

/// Reads a node's configuration from the directory, or from the copy that a launcher sends while it
/// cannot write the directory.
class NodeFileReader {
 public:
  NodeFileReader(const ClusterDirectory& directory, NodeAddress address)
      : directory_(directory), address_(address) {}

  /// After the last chunk, the read functions use the copy until `discard_copy`.
  void add_chunk(const wire::NodeFilesChunk& chunk);
  bool has_copy() const { return copy_.has_value(); }
  void discard_copy() { copy_.reset(); }

  Network read_network() const;
  wire::ClusterConfig read_config() const;
  wire::Credential read_credential() const;

 private:
  const ClusterDirectory& directory_;
  NodeAddress address_;
  std::string received_bytes_;
  std::optional<wire::NodeFiles> copy_;
};

}  // namespace skylease::runtime
