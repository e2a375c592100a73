find_package(nlohmann_json REQUIRED)
find_package(TBB REQUIRED)

skylease_add_library(checker
  skylease_bounds skylease_customer skylease_history skylease_scenario nlohmann_json::nlohmann_json TBB::tbb)
