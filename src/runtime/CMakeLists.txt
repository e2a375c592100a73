find_package(Threads REQUIRED)
# Static for the same reason as libsodium.
find_library(NETTLE_STATIC_LIBRARY libnettle.a REQUIRED)

skylease_add_library(runtime
  skylease_deployment skylease_history skylease_terminal_host Threads::Threads
  ${NETTLE_STATIC_LIBRARY})
# Asio otherwise selects its allocator by the order of includes, which differs between files.
target_compile_definitions(skylease_runtime PUBLIC ASIO_DISABLE_STD_ALIGNED_ALLOC)
