#pragma once

#include "core/identifiers.hpp"
#include "runtime/system/posix.hpp"

namespace skylease::runtime {

/// The programs that a launcher's nodes run. They stay open, so that a node that restarts after an
/// upgrade of the files still has the launcher's version.
class NodePrograms {
 public:
  NodePrograms();

  /// Returns `skylease-node` for an access node or a gateway, and otherwise this program. That also
  /// replaces a `skylease-node` that is absent, or would ignore `LD_PRELOAD`.
  const FileDescriptor& get_program(Role role) const;

 private:
  FileDescriptor own_program_;
  FileDescriptor static_program_;
};

}  // namespace skylease::runtime
