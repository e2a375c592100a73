find_package(SQLite3 REQUIRED)

skylease_add_library(usage skylease_customer SQLite::SQLite3 fmt::fmt)
