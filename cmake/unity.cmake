# Compiles groups of a target's sources as one translation unit each, so that the compiler processes
# their headers once. See journal/build-time.md.
find_package(Python3 REQUIRED COMPONENTS Interpreter)

# Bounds the longest compilation and the compiler's memory.
set(SKYLEASE_UNITY_TOKEN_COUNT 50000 CACHE STRING "The most source tokens in one unity group")

# A group needs up to 2.5 GiB, and half of that on average.
cmake_host_system_information(RESULT memory_mib QUERY TOTAL_PHYSICAL_MEMORY)
math(EXPR max_job_count "${memory_mib} / 2560 + 1")
set_property(GLOBAL APPEND PROPERTY JOB_POOLS unity=${max_job_count})

function(skylease_append_targets directory result)
  get_property(directory_targets DIRECTORY ${directory} PROPERTY BUILDSYSTEM_TARGETS)
  list(APPEND ${result} ${directory_targets})
  get_property(subdirectories DIRECTORY ${directory} PROPERTY SUBDIRECTORIES)
  foreach(subdirectory IN LISTS subdirectories)
    skylease_append_targets(${subdirectory} ${result})
  endforeach()
  set(${result} ${${result}} PARENT_SCOPE)
endfunction()

# The group is named after its first source.
function(skylease_add_unity_group target first_source)
  cmake_path(GET first_source STEM name)
  get_property(index TARGET ${target} PROPERTY SKYLEASE_GROUP_COUNT)
  math(EXPR index "0${index} + 1")
  set_target_properties(${target} PROPERTIES
    UNITY_BUILD ON UNITY_BUILD_MODE GROUP JOB_POOL_COMPILE unity SKYLEASE_GROUP_COUNT ${index})
  set_source_files_properties(${first_source} ${ARGN} TARGET_DIRECTORY ${target}
    PROPERTIES UNITY_GROUP ${index}_${name})
endfunction()

function(skylease_assign_unity_groups)
  skylease_append_targets(${PROJECT_SOURCE_DIR} targets)
  foreach(target IN LISTS targets)
    get_property(directory TARGET ${target} PROPERTY SOURCE_DIR)
    get_property(sources TARGET ${target} PROPERTY SOURCES)
    set(schema_sources ${sources})
    list(FILTER schema_sources INCLUDE REGEX "\\.pb\\.cc$")
    list(FILTER sources INCLUDE REGEX "\\.cpp$")
    list(TRANSFORM sources PREPEND ${directory}/ REGEX "^[^/]")
    list(REMOVE_DUPLICATES sources)
    # An edit can introduce a name conflict, and so change the groups.
    set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${sources})

    # The linker takes whole objects, so the sources of skylease-node form their own groups.
    get_property(node_pattern GLOBAL PROPERTY node_sources_of_${target})
    if(node_pattern)
      set(node_sources ${sources})
      list(FILTER node_sources INCLUDE REGEX "/(${node_pattern})\\.cpp$")
      list(FILTER sources EXCLUDE REGEX "/(${node_pattern})\\.cpp$")
      string(APPEND target_lines "${target};${node_sources}\n")
    endif()
    if(sources)
      string(APPEND target_lines "${target};${sources}\n")
    endif()
    if(schema_sources)
      skylease_add_unity_group(${target} ${schema_sources})
    endif()
  endforeach()

  set(script ${PROJECT_SOURCE_DIR}/scripts/unity_groups.py)
  file(GLOB_RECURSE headers src/*.hpp tests/*.hpp)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${script} ${headers})
  file(WRITE ${PROJECT_BINARY_DIR}/unity_targets.txt "${target_lines}")
  execute_process(
    COMMAND ${Python3_EXECUTABLE} ${script} ${PROJECT_BINARY_DIR}/unity_targets.txt
      --max-token-count ${SKYLEASE_UNITY_TOKEN_COUNT}
      --include-directories ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/tests
    OUTPUT_VARIABLE commands COMMAND_ERROR_IS_FATAL ANY)
  cmake_language(EVAL CODE "${commands}")
endfunction()

skylease_assign_unity_groups()
if(CMAKE_CXX_COMPILER_ID STREQUAL GNU)
  # GCC takes the sources of a group for headers, whose classes must not have file-local members.
  # Some warnings depend on the groups, so warnings fail only the preset `develop` and `make lint`.
  # Its garbage collector starts at 1 GiB, which saves a tenth of the time.
  target_compile_options(skylease_options INTERFACE
    "$<BUILD_INTERFACE:-Wno-subobject-linkage;-Wno-error;--param=ggc-min-heapsize=1048576>")
endif()
