find_package(TBB REQUIRED)
skylease_add_library(forecast skylease_radio skylease_topology TBB::tbb)
