cmake_minimum_required(VERSION 3.25)
project(terminal_example LANGUAGES CXX)

find_package(skylease 0.1 REQUIRED)

add_executable(terminal_example main.cpp)
target_link_libraries(terminal_example PRIVATE skylease::terminal_transport)
