find_package(Threads REQUIRED)

skylease_add_library(runtime
  skylease_deployment skylease_history skylease_terminal_host Threads::Threads)
# Asio otherwise selects its allocator by the order of includes, which differs between files.
target_compile_definitions(skylease_runtime PUBLIC ASIO_DISABLE_STD_ALIGNED_ALLOC)
