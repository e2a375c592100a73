# Sanitizers need dynamic linking. Without this program, a launcher runs `skylease` for every node.
if(CMAKE_CXX_FLAGS MATCHES -fsanitize)
  return()
endif()

add_executable(skylease_node main.cpp logging_libraries.cpp)
set_target_properties(skylease_node PROPERTIES
  OUTPUT_NAME skylease-node RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
# The targets of the modules would add shared libraries, so this names their archives. The linker
# takes only the objects that an access node or a gateway needs.
file(GLOB modules RELATIVE ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/src/*)
foreach(module IN LISTS modules)
  if(NOT module MATCHES "^(cli|node_program)$")
    list(APPEND archives $<TARGET_FILE:skylease_${module}>)
    add_dependencies(skylease_node skylease_${module})
  endif()
endforeach()
target_compile_definitions(skylease_node PRIVATE
  $<TARGET_PROPERTY:skylease_runtime,INTERFACE_COMPILE_DEFINITIONS>)
target_link_libraries(skylease_node PRIVATE skylease_options -static-pie
  -Wl,--start-group ${archives} -Wl,--end-group healpix_cxx nettle protobuf-lite sodium xxhash z zstd)
# mold also takes objects for the inline functions that they share, and with them the parsers.
target_link_options(skylease_node PRIVATE -fuse-ld=bfd)
set_property(TARGET skylease_node PROPERTY LINK_DEPENDS ${archives})

add_dependencies(skylease skylease_node)
install(TARGETS skylease_node RUNTIME DESTINATION lib/skylease)

# Of these modules the program needs only a part, which cmake/unity.cmake keeps apart from the rest.
# Each value is a regular expression for file names without their extension.
set(runtime_sources
  authenticator background_logging child_process cipher clock_correction cluster_directory
  control_channel cpu_placement daemon data_directory datagram disk_writer forwarder_monitor
  heap_reserve history_recorder keys machine_load node_file_reader node_loop node_process
  output_lock posix replay_filter replica_locks role_adapter supervised_arguments task_thread
  time_slice transport udp_socket)
list(JOIN runtime_sources | runtime_pattern)
set_property(GLOBAL PROPERTY node_sources_of_skylease_runtime ${runtime_pattern})
set_property(GLOBAL PROPERTY node_sources_of_skylease_deployment "impairments|nodes|path_delays")
set_property(GLOBAL PROPERTY node_sources_of_skylease_scheduler water_level)
