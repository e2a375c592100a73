find_package(nlohmann_json REQUIRED)

skylease_add_test(mutation nlohmann_json::nlohmann_json skylease_checker skylease_simulator)
target_compile_definitions(mutation_test PRIVATE
  DEPARTURES_PATH="${PROJECT_SOURCE_DIR}/tests/fault_search/known_failures/departures_in_a_shortage.toml")
