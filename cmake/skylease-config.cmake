# Read by find_package(skylease). Defines skylease::terminal and skylease::terminal_transport.
include(CMakeFindDependencyMacro)
find_dependency(Boost 1.81)
find_dependency(fmt)
find_dependency(Protobuf)
find_dependency(spdlog)

include(${CMAKE_CURRENT_LIST_DIR}/skylease-targets.cmake)
