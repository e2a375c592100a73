skylease_add_test(http_server skylease_api)
# As for the program, see src/cli/CMakeLists.txt.
set_target_properties(http_server_test PROPERTIES BUILD_RPATH ${PROJECT_BINARY_DIR})
target_link_options(http_server_test PRIVATE LINKER:--disable-new-dtags)
