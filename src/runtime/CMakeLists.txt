find_package(Threads REQUIRED)
# Static for the same reason as libsodium.
find_library(NETTLE_STATIC_LIBRARY libnettle.a REQUIRED)

skylease_add_library(runtime
  skylease_deployment skylease_history skylease_terminal_host skylease_usage Threads::Threads
  ${NETTLE_STATIC_LIBRARY})
# Asio otherwise selects its allocator by the order of includes, which differs between files.
target_compile_definitions(skylease_runtime PUBLIC ASIO_DISABLE_STD_ALIGNED_ALLOC)
# Asio 1.22 does not detect Clang's support for standard coroutines.
set_property(SOURCE hosts/host_calls.cpp
  PROPERTY COMPILE_DEFINITIONS ASIO_HAS_CO_AWAIT=1 ASIO_HAS_STD_COROUTINE=1)
