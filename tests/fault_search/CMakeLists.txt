find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(fault_search ${sources})
target_compile_definitions(fault_search PRIVATE CASE_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}/cases")
set_target_properties(fault_search PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
target_include_directories(fault_search PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(fault_search PRIVATE
  CLI11::CLI11 nlohmann_json::nlohmann_json skylease_checker skylease_simulator)

# Adds a test per scenario that matches `pattern`. Further arguments are options of fault_search.
function(add_replay_tests pattern)
  file(GLOB paths CONFIGURE_DEPENDS ${pattern})
  foreach(path IN LISTS paths)
    cmake_path(GET path STEM name)
    cmake_path(GET pattern PARENT_PATH directory)
    cmake_path(GET directory FILENAME group)
    add_test(NAME fault_search.${group}.${name}
      COMMAND fault_search --replay ${path} --jobs 1 ${ARGN})
  endforeach()
endfunction()

add_test(NAME fault_search.quick_seeds COMMAND fault_search --seed 1 --count 200 --jobs 2)
add_test(NAME fault_search.quick_seeds.low-limits
  COMMAND fault_search --class low-limits --seed 1 --count 60 --jobs 1)
add_test(NAME fault_search.quick_seeds.clocks
  COMMAND fault_search --class clocks --seed 1 --count 40 --jobs 1)
add_test(NAME fault_search.quick_seeds.bookings
  COMMAND fault_search --class bookings --seed 1 --count 30 --jobs 1)
add_test(NAME fault_search.quick_seeds.backhaul
  COMMAND fault_search --class backhaul --seed 1 --count 15 --jobs 1)
add_test(NAME fault_search.quick_seeds.uplink
  COMMAND fault_search --class uplink --seed 1 --count 40 --jobs 1)
add_test(NAME fault_search.quick_seeds.payloads
  COMMAND fault_search --class payloads --seed 1 --count 20 --jobs 1)
foreach(class IN ITEMS contracts contracts-single)
  add_test(NAME fault_search.quick_seeds.${class}
    COMMAND fault_search --class ${class} --seed 1 --count 15 --jobs 1)
endforeach()
# These once missed the shortened limits only.
add_replay_tests(near_misses/*.toml --limit-percent 85)
# Sanitizers make a run about ten times slower.
if(CMAKE_CXX_FLAGS MATCHES -fsanitize)
  add_replay_tests(regressions/*.toml)
  return()
endif()
add_replay_tests(regressions/*.toml --reseeds 2)
foreach(name IN ITEMS cell-cut-from-controllers rain-* starved-*)
  add_replay_tests(cases/${name}.toml --reseeds 2)
endforeach()
# One seed of each of these takes 150 core-seconds in all.
foreach(name IN ITEMS controllers-down-long convoy full-area-lossy zone-flood)
  add_replay_tests(cases/${name}.toml --reseeds 1)
endforeach()
foreach(name IN ITEMS cruise fleet monsoon)
  add_replay_tests(${PROJECT_SOURCE_DIR}/scenarios/${name}.toml --reseeds 1)
endforeach()
add_replay_tests(cases/convoy-orthogonal.toml)
add_replay_tests(cases/port*.toml)
add_replay_tests(cases/recovery-from-a-cpu-shortage.toml)
add_replay_tests(cases/jammed-before-a-cpu-shortage.toml)
set_tests_properties(fault_search.cases.jammed-before-a-cpu-shortage PROPERTIES
  PASS_REGULAR_EXPRESSION "interfered_grant_epochs=[0-9]+. without a CPU shortage from 0.000")
add_replay_tests(cases/host-crash-in-election.toml)
add_replay_tests(cases/failover-under-12000-satellites.toml)
# The CPUs of the class `overload` suffice without its burst or fade.
add_test(NAME fault_search.quick_seeds.overload_control
  COMMAND fault_search --class overload --seed 1 --count 8 --jobs 1 --max-faults 0)
# Regressions of the realistic classes.
add_replay_tests(full_beams/*.toml --reseeds 2)
# What former failures' seeds meant before a generator changed.
add_replay_tests(former_seeds/*.toml)
# Seed 1 of the class `single` is known_failures/departures_leave_spare_units_in_rain.toml.
add_test(NAME fault_search.quick_seeds.single
  COMMAND fault_search --class single --seed 2 --count 7 --jobs 1 --no-charge-work)
foreach(class IN ITEMS no-fault several)
  add_test(NAME fault_search.quick_seeds.${class}
    COMMAND fault_search --class ${class} --seed 1 --count 8 --jobs 1 --no-charge-work)
endforeach()
# Former failures of the search. Charged work would give these seeds other histories.
add_test(NAME fault_search.former_failures.convoy.70913
  COMMAND fault_search --replay ${CMAKE_CURRENT_SOURCE_DIR}/cases/convoy.toml
    --reseeds 1 --seed 70913 --jobs 2)
set(classes small no-fault no-fault single several several no-fault several clocks small)
set(seeds 12000350 640186 1100128 1100197 640030 640086 4100290 5187 107 7000096)
foreach(class seed IN ZIP_LISTS classes seeds)
  add_test(NAME fault_search.former_failures.${class}.${seed}
    COMMAND fault_search --class ${class} --seed ${seed} --count 1 --jobs 1 --no-charge-work)
endforeach()
# Former failures with charged work. In the first two, the maps of contended beams were late.
set(classes no-fault several several several several several several several several single single)
set(seeds 9400195 9400497 9400487 9400518 5182 1100053 1100141 4100429 4100631 5500063 9100070)
foreach(class seed IN ZIP_LISTS classes seeds)
  add_test(NAME fault_search.former_failures.charged.${class}.${seed}
    COMMAND fault_search --class ${class} --seed ${seed} --count 1 --jobs 1)
endforeach()
# Minimums that once lost a floor without a cause.
set(classes no-fault single single several several several)
set(seeds 13000572 9700228 9800023 9600187 9700284 13000022)
foreach(class seed IN ZIP_LISTS classes seeds)
  add_test(NAME fault_search.former_failures.charged.${class}.${seed}
    COMMAND fault_search --class ${class} --seed ${seed} --count 1 --jobs 1)
endforeach()
# Former expected failures. Each also passed with three other values of `run.seed`, at 90% of the
# time limits. With 20 more, `clocks` 469 and `single` 5500004 failed once each; known_failures has
# those runs.
set(classes clocks low-limits low-limits small single single)
set(seeds 469 1237 2155 93002093 5300056 5500004)
foreach(seed IN ITEMS 5047 5298 640041 640178 920005 9400707)
  list(APPEND classes several)
  list(APPEND seeds ${seed})
endforeach()
foreach(class seed IN ZIP_LISTS classes seeds)
  add_test(NAME fault_search.former_failures.charged.${class}.${seed}
    COMMAND fault_search --class ${class} --seed ${seed} --count 1 --jobs 1)
endforeach()
# `check` once forgot a priority that lasted 112 ms.
add_test(NAME fault_search.former_failures.charged.single.9100108
  COMMAND fault_search --class single --seed 9100108 --count 1 --jobs 1)
# It also passed with 40 other values of `run.seed`.
add_test(NAME fault_search.former_failures.charged.low-limits.1349
  COMMAND fault_search --class low-limits --seed 1349 --count 1 --jobs 1)
# In these seeds, candidates once computed geometry for longer than their election timeout.
foreach(seed IN ITEMS 12 20)
  add_test(NAME fault_search.former_failures.dense.${seed}
    COMMAND fault_search --class dense --seed ${seed} --count 1 --jobs 1)
endforeach()
# In these seeds, a saturated leader once acknowledged users that it did not serve.
foreach(seed IN ITEMS 24 29)
  add_test(NAME fault_search.former_failures.starved.${seed}
    COMMAND fault_search --class starved --seed ${seed} --count 1 --jobs 1)
endforeach()
