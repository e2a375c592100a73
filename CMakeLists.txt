cmake_minimum_required(VERSION 3.25)
project(skylease VERSION 0.1.0 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)

# Makes a clean build three times faster and the rebuild after an edit slower. The presets for
# building everything turn it on. See journal/build-time.md.
option(SKYLEASE_UNITY "Compile groups of sources as one translation unit" OFF)

find_package(Boost 1.81 REQUIRED)
find_package(fmt REQUIRED)
find_package(GTest REQUIRED)
find_package(PkgConfig REQUIRED)
find_package(Protobuf REQUIRED)
find_package(spdlog REQUIRED)

enable_testing()
include(GNUInstallDirs)
include(GoogleTest)
include(cmake/targets.cmake)

file(GLOB module_lists CONFIGURE_DEPENDS
  src/*/CMakeLists.txt tests/*/CMakeLists.txt benchmarks/CMakeLists.txt)
foreach(module_list IN LISTS module_lists)
  cmake_path(GET module_list PARENT_PATH module_directory)
  add_subdirectory(${module_directory})
endforeach()

if(SKYLEASE_UNITY)
  include(cmake/unity.cmake)
endif()
include(cmake/install.cmake)
