find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)

add_executable(fault_search main.cpp process_pool.cpp scenario_check.cpp scenario_generator.cpp)
set_target_properties(fault_search PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
target_include_directories(fault_search PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(fault_search PRIVATE
  CLI11::CLI11 nlohmann_json::nlohmann_json skylease_checker skylease_simulator)

file(GLOB regression_scenarios CONFIGURE_DEPENDS regressions/*.toml)
foreach(path ${regression_scenarios})
  cmake_path(GET path STEM name)
  add_test(NAME fault_search.${name} COMMAND fault_search --replay ${path})
endforeach()
# These once missed the shortened limits only.
file(GLOB near_miss_scenarios CONFIGURE_DEPENDS near_misses/*.toml)
foreach(path ${near_miss_scenarios})
  cmake_path(GET path STEM name)
  add_test(NAME fault_search.${name} COMMAND fault_search --replay ${path} --limit-percent 85)
endforeach()
add_test(NAME fault_search.quick_seeds COMMAND fault_search --seed 1 --count 200 --jobs 2)
