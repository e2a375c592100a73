find_package(nlohmann_json REQUIRED)
find_package(pugixml REQUIRED)
find_package(tomlplusplus REQUIRED)
find_library(csv_library csv REQUIRED)
find_library(utf8proc_library utf8proc REQUIRED)

skylease_add_library(scenario skylease_world fmt::fmt)
target_link_libraries(skylease_scenario PRIVATE
  ${csv_library} ${utf8proc_library} nlohmann_json::nlohmann_json pugixml::pugixml
  tomlplusplus::tomlplusplus)
