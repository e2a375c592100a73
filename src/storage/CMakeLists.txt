pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET GLOBAL libxxhash)
skylease_add_library(storage skylease_core PkgConfig::xxhash)
