// `skylease-node` runs one access node or gateway for a launcher. See journal/node-cost.md.
#include <csignal>
#include <cstdio>

#include "core/errors.hpp"
#include "runtime/node/role_adapter.hpp"
#include "runtime/node/supervised_arguments.hpp"

int main(int argc, char** argv) {
  using namespace skylease;
  std::signal(SIGXFSZ, SIG_IGN);  // A file size limit is then an error like a full disk.
  try {
    const auto options = runtime::parse_supervised_arguments({argv + 1, argv + argc});
    if (!options ||
        (options->address.role != Role::access_node && options->address.role != Role::gateway)) {
      throw InputError(
          "only a launcher starts this program; use `skylease access-node` or `skylease gateway`");
    }
    runtime::RoleAdapter adapter;
    runtime::run_node_process(*options, adapter);
    return static_cast<int>(ExitStatus::promises_kept);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "error: %s\n", error.what());
    return static_cast<int>(dynamic_cast<const InputError*>(&error) ? ExitStatus::bad_input
                                                                    : ExitStatus::invalid_run);
  }
}
