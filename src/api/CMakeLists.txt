find_package(Boost 1.81 REQUIRED COMPONENTS url)
find_package(nlohmann_json REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(Threads REQUIRED)
find_package(tomlplusplus REQUIRED)
pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET prometheus-cpp-core)

skylease_add_library(api
  skylease_operations nlohmann_json::nlohmann_json tomlplusplus::tomlplusplus ${CMAKE_DL_LIBS})

set(web ${PROJECT_SOURCE_DIR}/web)
file(GLOB assets CONFIGURE_DEPENDS ${web}/*.html ${web}/*.css ${web}/*.js ${web}/data/* openapi.yaml)
set(embed_script ${PROJECT_SOURCE_DIR}/cmake/embed_assets.cmake)
add_custom_command(OUTPUT assets.cc
  COMMAND ${CMAKE_COMMAND} "-DPATHS=${assets}" -DOUTPUT=assets.cc -P ${embed_script}
  DEPENDS ${assets} ${embed_script} VERBATIM)
target_sources(skylease_api PRIVATE assets.cc)

# See http_module.hpp for why this is a separate file.
get_target_property(api_sources skylease_api SOURCES)
set(module_sources ${api_sources})
list(FILTER module_sources INCLUDE REGEX "/api/http_module/")
list(REMOVE_ITEM api_sources ${module_sources})
set_property(TARGET skylease_api PROPERTY SOURCES ${api_sources})
add_library(skylease_http MODULE ${module_sources} worker_pool.cpp)
# Asio otherwise selects its allocator by the order of includes, which differs between files.
target_compile_definitions(skylease_http PRIVATE BOOST_ASIO_DISABLE_STD_ALIGNED_ALLOC)
target_link_libraries(skylease_http PRIVATE skylease_options
  Boost::url fmt::fmt OpenSSL::SSL PkgConfig::prometheus nlohmann_json::nlohmann_json
  Threads::Threads)
set_target_properties(skylease_http PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
add_dependencies(skylease_api skylease_http)
install(TARGETS skylease_http LIBRARY DESTINATION lib/skylease)
