# Every node process would load the shared libraries, and with them the system's choice of BLAS,
# which can start a thread per core. The reference LAPACK and BLAS are in subdirectories.
foreach(name Clp CoinUtils lapack blas)
  find_library(${name}_static_library lib${name}.a PATH_SUFFIXES ${name} REQUIRED)
  list(APPEND clp_libraries ${${name}_static_library})
endforeach()
pkg_check_modules(clp REQUIRED clp)
find_package(TBB REQUIRED)

skylease_add_library(bounds skylease_world)
target_include_directories(skylease_bounds SYSTEM PRIVATE ${clp_INCLUDE_DIRS})
target_link_libraries(skylease_bounds PRIVATE TBB::tbb ${clp_libraries} -l:libgfortran.so.5 bz2 z)
