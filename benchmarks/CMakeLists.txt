find_package(benchmark REQUIRED)

add_executable(placement_benchmark placement_benchmark.cpp)
target_link_libraries(placement_benchmark PRIVATE skylease_access_node benchmark::benchmark)

add_executable(geometry_benchmark geometry_benchmark.cpp)
target_link_libraries(geometry_benchmark PRIVATE skylease_forecast benchmark::benchmark)

add_executable(socket_benchmark socket_benchmark.cpp)
target_link_libraries(socket_benchmark PRIVATE skylease_runtime benchmark::benchmark)

find_package(CLI11 REQUIRED)

file(GLOB scheduler_sources CONFIGURE_DEPENDS scheduler/*.cpp)
add_executable(scheduler_benchmark ${scheduler_sources})
target_include_directories(scheduler_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(scheduler_benchmark PRIVATE
  CLI11::CLI11 skylease_bounds skylease_protocol skylease_scenario skylease_scheduler)

add_executable(prepare_region prepare_region.cpp)
target_link_libraries(prepare_region PRIVATE CLI11::CLI11 skylease_runtime)

add_executable(forecast_benchmark forecast_benchmark.cpp)
target_link_libraries(forecast_benchmark PRIVATE CLI11::CLI11 skylease_forecast skylease_scenario)

add_executable(prepare_usage prepare_usage.cpp)
target_link_libraries(prepare_usage PRIVATE CLI11::CLI11 skylease_usage)

add_executable(hold_benchmark holds/hold_benchmark.cpp)
target_link_libraries(hold_benchmark PRIVATE CLI11::CLI11 skylease_simulator)

add_executable(booking_benchmark booking_benchmark.cpp)
target_include_directories(booking_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(booking_benchmark PRIVATE skylease_bounds skylease_forecast)
