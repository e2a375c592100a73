# Target definitions that all directories share.

add_library(skylease_options INTERFACE)
target_include_directories(skylease_options INTERFACE $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src>)
target_include_directories(skylease_options SYSTEM INTERFACE
  $<BUILD_INTERFACE:${PROJECT_BINARY_DIR}/generated>)
target_compile_features(skylease_options INTERFACE cxx_std_20)
# Without contraction, every process and every machine computes identical coverage.
target_compile_options(skylease_options INTERFACE
  "$<BUILD_INTERFACE:-Wall;-Wextra;-Werror;-Wno-missing-field-initializers>"
  -ffp-contract=off -fno-math-errno)
file(MAKE_DIRECTORY ${PROJECT_BINARY_DIR}/generated)

add_custom_target(generated_sources)

# Defines skylease_<name> from the .cpp and .proto files of the current directory.
# Further arguments are the libraries that it links.
function(skylease_add_library name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  file(GLOB schemas CONFIGURE_DEPENDS *.proto)
  foreach(schema IN LISTS schemas)
    cmake_path(GET schema STEM stem)
    set(prefix ${PROJECT_BINARY_DIR}/generated/${name}/${stem}.pb)
    add_custom_command(OUTPUT ${prefix}.cc ${prefix}.h
      COMMAND protobuf::protoc --proto_path=${PROJECT_SOURCE_DIR}/src
              --cpp_out=${PROJECT_BINARY_DIR}/generated ${schema}
      DEPENDS ${schemas} VERBATIM)
    list(APPEND generated ${prefix}.cc ${prefix}.h)
  endforeach()
  add_library(skylease_${name} STATIC ${sources} ${generated})
  target_link_libraries(skylease_${name} PUBLIC skylease_options ${ARGN})
  if(schemas)
    add_custom_target(${name}_schemas DEPENDS ${generated})
    add_dependencies(skylease_${name} ${name}_schemas)
    add_dependencies(generated_sources ${name}_schemas)
    target_link_libraries(skylease_${name} PUBLIC protobuf::libprotobuf-lite)
  endif()
endfunction()

# Defines the GoogleTest program <name>_test from the .cpp files of the current directory.
# Further arguments are the libraries that it links.
function(skylease_add_test name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name}_test ${sources})
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_test PRIVATE ${ARGN} GTest::gmock GTest::gtest_main)
  gtest_discover_tests(${name}_test TEST_PREFIX ${name}. DISCOVERY_MODE PRE_TEST
    DISCOVERY_TIMEOUT 60)
endfunction()
