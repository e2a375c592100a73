find_package(nlohmann_json REQUIRED)
find_package(ZLIB REQUIRED)
pkg_check_modules(zstd REQUIRED IMPORTED_TARGET libzstd)

skylease_add_library(history
  skylease_core nlohmann_json::nlohmann_json PkgConfig::zstd ZLIB::ZLIB)
